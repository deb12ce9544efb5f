# A restarted agent undid the team's hotfix

**Found by** a model tester of the agent's targets, on a real API server.

**How it showed.** The agent's pod was stopped during treatment, and the team deployed a third image. The next agent replaced that with
treatment, or with control after a halt. `status` was silent.

**Cause.** A write that had not been seen to finish claimed whatever the setting showed. What was asked for was consulted only for a write
that was converging or serving. A rollout always outlasts a stopping agent, so its write was always unfinished. The property test found the same
loss after a failed write, during an outage of the readings, and between a reading and its write, on Valkey and commands too.

**Fix.** Every reading first says whose value each setting has, whatever the phase (`agent/targets/third_values.py`). A write lists the values
that it may replace, and Kubernetes and Valkey check that as they write. [The entry on third values](../third-values.md) has the choices.

**Tests.** `tests/agent/test_rules_property.py`, `tests/agent/test_whole_writes.py` and `tests/agent/kubernetes/test_no_damage.py`.
