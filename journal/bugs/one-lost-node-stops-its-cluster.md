# One vanished node stopped every acknowledgement in its cluster

**Found by** a model tester of the system's limits.

**How it showed.** A pod's machine vanished beside an experiment with labels. No healthy node was answered any more, for any experiment. Pods that then
stopped in order lost 77% of their rows, and each was the next silent node.

**Cause.** To bound its memory, a shard took no batch from a stream that was 8,192 summaries ahead of the oldest open block.

**Fix.** No batch waits for a node. [The tallies of overdue blocks move to the archive](../waiting-blocks.md), and a closing stream goes before any backlog.

**Tests.** `tests/simulation/test_waiting_blocks.py` and `tests/server/test_turns.py`.

Steady cost shows no change. Three servers took 2 million measurements a second from 3,000 nodes on 32 otherwise idle cores, with the old and new code run in turn.
Server CPU-seconds per million were 0.179, 0.154 and 0.145 at e066e9f5, and 0.157, 0.136 and 0.151 at 86272f13, which has this fix and the others of 0.9.0. That load has no backlog, so it says nothing of catching up.
