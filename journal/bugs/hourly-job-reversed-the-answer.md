# An hourly job or a burst reversed the answer

**Who found it.** A model tester of verdicts, on a real server or with files.

**How it showed.** A change that made every request 5% slower shipped as 17% faster. A p99 that went from 25 to 60 ms was within its margin. Harm in bursts, or in the middle of each kept window, shipped as a gain.

**Cause.** The analysis estimated no single quantity. A ratio's washout was scaled by the kept window's requests, a quantile took its washout's effect from the mean, both blocks of a pair counted alike, and a pair's own slopes predicted its noise.

**Fix.** Each block and each washout counts for its own requests, and a ratio is that of whole blocks' sums. Washouts can only widen a quantile's interval. No prediction uses a pair's own blocks. [One quantity](../one-quantity.md) has the design.

**Tests.** The tests under "An hourly job or a burst reverses the answer" in `tests/analysis/test_against_a_launch.py`. Harm to a washout's tail that leaves its mean alone is still open, and is an expected failure there.
