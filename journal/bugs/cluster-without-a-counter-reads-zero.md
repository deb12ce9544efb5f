# A cluster that lacked the error counter counted as having no errors

**Found by** a model tester of the clients and connectors.

**How it showed.** The cluster with 90% of the traffic had another name for its counter. Its failures rose twentyfold, and the verdict was "Ship it".

**Cause.** A ratio's unmatched zeros were dropped only if every cluster had them.

**Fix.** They are dropped in each cluster that never matched, and `recorded_everywhere` then names it. So a cluster that never has an error, and does not export a 0, withholds the verdict too.

**Test.** `test_a_cluster_that_never_matched_a_ratio_s_selector_clears_no_guardrail`.
