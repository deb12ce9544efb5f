# The pods of a ConfigMap never reached control

**Found by** a model tester of the agent's targets, in two ways.

**How it showed.** After a third value and then control, the pods served treatment through a halt. And once one of two workloads was deleted,
the other began 18 rollouts in a minute and finished none.

**Cause.** The agent forgot its write at the third value, so nothing was left to restore. And a write stopped at its first failure, and drew a new edition for each retry.

**Fix.** A setting that returns from a third value is written again unless it is serving. An edition is named for the ConfigMap's version, so a retry
changes nothing, and each workload is written whatever happens to the others.

**Tests.** `tests/agent/test_rules_property.py`, and `test_a_workload_that_is_gone_keeps_no_other_from_control_and_a_retry_replaces_no_pod`.
