# With no quorum, nothing stops harm before the lease ends

**Found by** a model tester of doors, owners and the harm watch. It is still open.

**How it shows.** Two of three servers are lost, and half of treatment's requests then fail. Treatment runs until the lease ends, or someone halts it.

**Cause.** With no quorum, doors send their nodes away, so no server sees a batch, and no suspension could be stored.

**What was considered.** Owners withhold treatment when the watch cannot see, and could count an outage towards that. But the nodes are not connected then, and a node that
stopped by itself would break the promise that it follows the schedule for its lease. A fix needs doors that take batches with no quorum, only to judge them, and suspensions
that hold before they are stored, as halts do.

**Test.** `test_harm_is_withdrawn_without_a_quorum`, in `tests/halting/test_slow_harm.py`, is expected to fail.
