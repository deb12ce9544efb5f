# A ratio's numerator read as 0 after a deploy had renamed it

**Found by** a model tester of clients and connectors.

**How it showed.** With 20% errors on treatment, every seal had 0, and it shipped. The deploy came between `create` and the start. One in mid-run did the same.

**Cause.** That a selector had once matched stood for as long as the agent ran. And the verdict took one match in a cluster for all of its blocks.

**Fix.** A process's evidence for a ratio ends with it, or when it stops showing the name (`shown.py`). A page shows that at once. An export does if all its
series have begun since, if its deltas have a gap, or if a cumulative name is overdue. Rows are then marked, and the verdict takes a marked zero for true only if
the cluster shows the name in that block or a later one. The rest are invalid. If they are most of a cluster's values, it lacks the metric.

**What failed.** Making them invalid was not enough. Both arms had as many, so a run shipped with 80% of its guardrail invalid.
To make every marked row invalid would drop the zeros before each process's first error, and so overstate a healthy rate.

**Cost.** A cluster that has no error in the second half of a run, after a deploy, and exports no 0, withholds the verdict.

**No fix is possible** for a name that comes back, or that another process of the cluster still shows. A client shows a counter only once it has counted, so a healthy
process with no error yet lacks the name in just that way. `status` names the metric while no source has it.

**Test.** `test_a_numerator_that_a_deploy_has_renamed_is_no_zero` and those after it, and `test_a_numerator_that_is_renamed_in_mid_run_clears_no_guardrail`.
`test_a_numerator_that_is_renamed_and_then_renamed_back_is_no_zero_in_between` is expected to fail.
