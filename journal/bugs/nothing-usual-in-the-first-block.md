# Harm in the first block is missed if nothing usual is known

**Found by** reading the manual, and by a property test of the harm watch.

**How it showed.** Fifty times the latency is not suspended if the nodes start with the experiment, or if their only earlier minute holds a huge stray value. Harm that outlasts six suspended hours gets its treatment back.

**Cause.** The first level that is seen becomes usual until control corrects it. After six hours, harm is taken for an unrelated change.

**Fix.** None yet. Serving control until something usual is known would mend the first two, at the cost of excluded time at many starts.

**Test.** `test_harm_in_the_first_block_is_suspended_though_nothing_usual_is_known` and `test_harm_that_outlasts_six_suspended_hours_does_not_get_its_treatment_back` are expected to fail.

One more fault of the watch is open, from a model tester. A metric whose values all turn to `None` suspends nothing (`test_a_metric_whose_values_all_turn_to_none_suspends`).
