# One vanished node stopped every acknowledgement in its cluster

**Found by** a model tester of the system's limits.

**How it showed.** A pod's machine vanished beside an experiment with labels. No healthy node was answered any more, for any experiment. Pods that then
stopped in order lost 77% of their rows, and each was the next silent node.

**Cause.** To bound its memory, a shard took no batch from a stream that was 8,192 summaries ahead of the oldest open block.

**Fix.** No batch waits for a node. [The tallies of overdue blocks move to the archive](../waiting-blocks.md), and a closing stream goes before any backlog.

**Tests.** `tests/simulation/test_waiting_blocks.py` and `tests/server/test_turns.py`.
