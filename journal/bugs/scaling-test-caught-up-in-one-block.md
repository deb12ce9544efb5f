# A test of scaling replayed three blocks' steps in one

**Found by** repeated runs of the agent's tests on a very busy machine.

**How it showed.** `test_fewer_replicas_are_a_gain_and_no_deaths` saw a death.

**Cause.** The test learned the schedule from two commands, which took 9 s. Its scaler then took the overdue steps at once. The seals show a pod that stopped and
was replaced within block 3, which the agent rightly takes for a death.

**Fix.** The scaler starts before `create`, and asks for the schedule over HTTP. The checks, blocks and seed are unchanged.
