# A screen's estimate was not the fleet's

**Who found it.** A model tester of verdicts, on a real server or with files.

**How it showed.** With clusters of 95% and 5%, the best candidate was dropped. A p99 was the mean of the clusters' own. A candidate that harmed a rate of successes, or the mean of a primary quantile, won.

**Cause.** A level for each turn gives a cluster of weight w a say of w(1 - w). The screen had margins and quantiles of its own.

**Fix.** Weights are raised until each cluster has its share of the say, and turns get no levels where that cannot be done. A quantile comes from each arm's merged histograms. A rate is judged by its failures, and a primary quantile's mean is a guardrail.

**Tests.** The tests under "A screen drops the best candidate" in `tests/analysis/test_against_a_launch.py`. A screen still has its own regression, and reads no washouts.
