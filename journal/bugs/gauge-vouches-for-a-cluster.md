# A gauge made an unmeasured cluster pass for measured

**Found by** a model tester of the clients and connectors.

**How it showed.** The cluster with 90% of the weight renamed its route, and got 50% slower. Its memory gauge went on, and the verdict was "Ship it".

**Cause.** `unreported` took any row for a measurement of requests.

**Fix.** A cluster is measured only where its primary metric has values, and, if that is a gauge, some metric of requests too. At first any metric but a gauge would do, and a model tester shipped the same loss with a histogram of pauses.

**Test.** `test_a_guardrail_does_not_vouch_for_a_cluster_whose_requests_nothing_measures`.
