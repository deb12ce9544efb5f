# With no quorum, nothing stopped harm before the lease ended

**Found by** a model tester of doors, owners and the harm watch. It is fixed for nodes that are connected, and open for the rest.

**How it showed.** etcd's members lost each other, and half of treatment's requests then failed. Treatment ran until the lease ended, or someone halted it.

**Cause.** The watch looked only while its server had the metadata store, owners showed it only what they had taken in, and a suspension
did nothing until it was stored. Yet doors keep their nodes while all the servers lack the store alike, so the batches were there to be seen.

**Fix.** In that state (`Core.outwaits_quorum`) the last time keeper goes on looking, and owners count the batches that wait, as they do on a full disk.
The watch holds a suspension that it cannot store, and sends it with each look. Owners expire the grants that it covers until it is stored.
The watch often moves when the quorum returns, which lost the suspension in a first try. Now the old watch stores it all the same.
Harm was withdrawn after 24 s, against 20 s with a quorum. A harmless experiment follows its schedule through the outage.

**What lost.**
- *Control for all after 45 s with no quorum.* It stops harmless experiments too.
- *Each node judges its own measurements.* A node cannot undo a setting that an agent applied, and it would exclude just the rows that show the harm.
- *A lone server keeps its nodes.* We tried it on real servers. The harm still ran, since nobody takes over the lost servers' shards without a quorum. And a cut-off server then kept nodes that had others to go to.

**What is left.** A server that has lost two peers as well sends its nodes away, since it cannot tell that from being cut off itself, when they would do better
elsewhere. Those nodes see the same bytes as ones in a cut-off zone, which are promised their lease. Nor can a node be told anything
if its owner is lost in the outage, or if it has had to call again, since a grant follows a commit.

**Tests.** `tests/halting/test_harm_in_an_outage.py`, whose `test_harm_is_withdrawn_without_a_quorum` is expected to fail, and the two tests
without a quorum in `tests/halting/test_watch_health.py`.
