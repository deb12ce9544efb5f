# A ratio's numerator read as 0 after a deploy had renamed it

**Found by** a model tester of clients and connectors.

**How it showed.** With 20% errors on treatment, every seal had 0, and it shipped. The deploy came between `create` and the start.

**Cause.** That a selector had once matched stood for as long as the agent ran.

**Fix.** A process's evidence for a ratio ends with it. An export whose cumulative series all began since the last match can contradict that match.

**Still open.** A counter that is renamed in mid-run has the bytes of one that has yet to count. Its rows are marked and `status` names it, but the verdict takes the cluster's earlier match for all of its blocks. So it does for a renamed metric over OTLP under a lasting id.

**Test.** `test_a_numerator_that_a_deploy_has_renamed_is_no_zero`, and the one after it.
