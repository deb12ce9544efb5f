# The agent deleted a pod that was on control

**Found by** a model tester of the agent's targets.

**How it showed.** In a first block on control, the agent of a ConfigMap deleted a StatefulSet's unready pod, though nothing had had treatment.

**Cause.** It deleted any unready pod that was not known to have control. That also took in a pod with the team's own value.

**Fix.** It deletes only a pod that is known to have started with treatment. That is one with a treatment's value, one that was made from a template
with the agent's mark of treatment, or one that started between two readings of a ConfigMap on treatment. A digest of the value would not do,
since the last experiment's control may be this one's treatment.

**Tests.** The last four of `tests/agent/kubernetes/test_no_damage.py`.
