# A relay that had stopped in order never showed a rollback

**Found by** a model tester of the core.

**How it showed.** Apps and relays were stopped in order, and the servers went back to a snapshot. A halted experiment then ran again, seals were replaced, and `status` said nothing.

**Cause.** A closed stream leaves a note of its last Ack. Nodes and agents told it to the servers as they began to look for orphans, and the relay looks for those in another way.

**Fix.** A relay tells a cluster's note when it starts that cluster's stream. It tells those of other clusters at its start, and keeps them. While it has no stream at all, it stays connected with the latest, and so greets a server that restarts.
At first it repeated them every ten minutes, and a model tester of this fix undid a halt in between.
Two more ways to lose the proof are closed for nodes and agents too. A short job's own note could replace one that no server had heard. And a spool with nothing left to send, and no proof of death, said nothing.

**Tests.** `tests/relay/test_last_answers.py`.
