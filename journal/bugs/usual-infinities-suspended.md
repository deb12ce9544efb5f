# Infinite values that both arms had suspended a run

**Found by** a model tester of the harm watch's fixes.

**How it showed.** With timeouts of `inf` on 5% of requests, 6 of 14 runs that changed nothing were suspended and blamed.

**Cause.** Totals from before the start do not say which values were infinite, and an unknown share was taken for 0.

**Fix.** While the share is unknown, the bar is a half, and the first looks are learned as for any metric. The cost: under a half that are infinite from the first moment go unseen until control has run, unless every earlier row had the metric. A usual share of over a half is still suspended once. Storing the count by the minute would mend both.

**Test.** `test_infinite_values_that_both_arms_have_do_not_suspend_a_run_that_begins_on_treatment`.
