# A gauge made an unmeasured cluster pass for measured

**Found by** a model tester of the clients and connectors.

**How it showed.** The cluster with 90% of the weight renamed its route, and got 50% slower. Its memory gauge went on, and the verdict was "Ship it".

**Cause.** `unreported` took any row for a measurement of requests.

**Fix.** Where an experiment has any metric of requests, only those say that a cluster was measured.

**Test.** `test_a_gauge_does_not_vouch_for_a_cluster_whose_requests_nothing_measures`.
