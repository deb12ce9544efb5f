# Seals lack a node that was born in a cut, or a cut-off clone, and name nobody

**Found by** a model tester of the core under load. The journal had admitted both.

**How it showed.** Five seals named nobody, and lacked about 1,560 rows, in each case.

**Cause.** The servers have never heard of the first node. For the second, a clone or its adopter went on with the stream that the original
still used, and the servers took them for one process.

**Fix, for the clone.** Each Hello has a digest of the sender's machine id, or else of its first network card's address. A door tells the owner whether a connection
ended with the node hanging up, or only fell silent. If a silent one's stream goes on from another place, seals name the stream as `lost`
from its last report until that place calls again, or its lease ends (`server/ingest/clones.py`). They do not wait, since a clone that has
lost its stream gives up what was not acknowledged. The finder had no virtual machine, and forged a copy of the spool on the same one.
That case is caught otherwise: an adopter takes no spool for dead while its process still maps another folder. So only the simulation
has tried clones on other hardware.

**What did not work, and what is left.** Silence alone is no evidence: every crash during a cut would be named for a whole lease. Nor are
addresses, which load balancers hide and change. The network namespace was part of the place at first, and the scenario
`stampede` then named containers that had stopped during a cut and lost nothing. With every card in it, so was a node whose
machine had gained one. At first a clone went unnamed if its door or owner restarted before the twin called, since the evidence was in memory.
A record for each connection that ends would be dear. So the roster keeps only the place of a stream's batches, and a connection whose end nobody saw counts as silent.
That costs 17 bytes for each stream, and names a process that did hang up, if its stream then goes on elsewhere under a new owner. Clones that see the same hardware ids,
or none, cannot be told apart, and nodes of 0.4.0 give no place.

**The newborn has no fix.** Take two runs that differ only in a node that starts behind a cut. Until the cut heals, the servers receive the
same bytes in both, so they act alike in both. In the run without the node, the block must seal within seconds and name nobody, and a seal
never changes. So it does in the other too. Waiting longer only lengthens the cut that shows it. Only a list of the fleet from outside could
tell the runs apart, and the product has none. What can be known is shown: such a node has no grant, so it runs control and would be
excluded, and when it calls, its rows are stored and listed as late under its name.

**Tests.** `tests/server/test_unknown_nodes.py`. The newborn's is expected to fail.
