# A ratio stayed refused after its series had stopped expiring

**Found by** a model tester of the fixes to sources, by reading.

**How it showed.** An app that followed the advice, and restarted with `_created` or with lasting series, had its error ratio refused until the agent restarted too. So had a metric that was edited to read other series.

**Cause.** Our own fix for series that expire. It counted returns by the metric's name, for as long as the source was read.

**Fix.** Returns are counted by rule, and a restart leaves a count of one. Clearing the count would let an app that restarts often lose a burst more in each life. With one left, the first return in the new process refuses the ratio again.

**Test.** `test_a_refusal_for_expiry_ends_once_its_cause_is_mended` in `tests/agent/series/test_hard_cases.py`, and the one after it.
