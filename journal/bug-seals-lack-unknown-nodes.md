# Seals lack a node that was born in a cut, or a cut-off clone, and name nobody

**Found by** a model tester of the core under load. The journal had admitted both.

**How it showed.** Five seals named nobody, and lacked about 1,560 rows, in each case.

**Cause.** The servers have never heard of the first node. For the second, a clone's adopter closes the stream that the original still uses.

**Fix.** None. Both are open.

**What did not work, and what is left.** The first has no fix. Until the cut heals, the servers see exactly what they would see with no such
node, and a seal never changes. The node has no grant, so its rows would be excluded anyway, and the block's late notes name it afterwards.
The second sends the same bytes as a crash during a cut. The safe side is to go on naming a stream for its lease whenever an adopter closes
it before its door has seen its connection end. That needs a new message from doors, or else every quick restart would be named too. It was
designed and not built.

**Tests.** Two that are expected to fail, in `tests/server/test_unknown_nodes.py`.
