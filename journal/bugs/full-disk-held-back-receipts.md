# A full disk kept a halt from being confirmed

**Found by** a developer, from a tester's lead.

**How it showed.** On a real server with a full disk, `halt` exited with 1, and named a healthy node that had obeyed it, until its lease ended.

**Cause.** A receipt travels in a batch, and counted only once that was committed.

**Fix.** The owner also reads the latest batch that waits on the node's own connection. The same halt now exits with 0. A callback's receipt there clears its duty too, since it gives none before that.
A target is cleared by a later reading of the agent that stored its pending restore. That agent sets no treatment until it has stored another.

**Still open.** A node that has used up its credit sends no further batch, so it stays named until there is room. That errs on the safe side. More credit would unbound the server's
memory. A receipt outside the batches needs a new message, and was not built.

**Tests.** `tests/halting/test_halt_on_a_full_disk.py`, where `test_a_node_that_has_used_up_its_credit_confirms_a_halt_while_the_disk_is_full` is expected to fail.
