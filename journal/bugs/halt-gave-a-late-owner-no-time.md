# `halt` gave no time to an owner that changed late in its wait

**Found by** a model that traced unsteady tests.

**How it showed.** With one frozen node, `halt` waits 14 s for its receipt. If the cluster's owner missed the last poll, `halt` said that no owner had answered for the cluster,
and did not name the node. Both answers exit with 1, but the second sends the operator to the wrong place, and eight tests that demand the first could fail by chance.
A shard moves back 21 to 28 s after a server is killed, and has no owner for up to 0.4 s.

**Cause.** The 8 s of patience for an owner or an agent counted from the command's start, so nothing was left of them after a wait for nodes.

**Fix.** Each kind of exposure gets its patience from when it appeared, and the whole wait still ends after a minute. That also covers an agent that has yet to reach the new owner,
and `pause`, which waits in the same function. The cost: if an owner goes for good late in the wait, `halt` answers up to 8 s later.

Forcing that moment showed a third answer. An owner that has just woken still reports the shards that it lost, so `halt` said "20 nodes" of a cluster with 10.
While two working servers report one shard, what is said of its cluster is now marked as pending, and `halt` asks again. `status` can still show the doubled count for that moment.

**Test.** `tests/halting/test_waiting_for_receipts.py`, on a clock that the test moves. 31 of its 47 cases fail without the fixes. On three real servers with 30 frozen nodes, an owner was stopped
from 12.5 to 15.5 s after the halt. The command of 0.8.0 named the owner's clusters in 3 runs of 3, and today's named their nodes in all.
