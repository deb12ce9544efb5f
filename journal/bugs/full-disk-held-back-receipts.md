# A full disk kept a halt from being confirmed

**Found by** a developer, from a tester's lead.

**How it showed.** On a real server with a full disk, `halt` exited with 1, and named a healthy node that had obeyed it, until its lease ended.

**Cause.** A receipt travels in a batch, and counted only once that was committed.

**Fix.** The owner also reads the latest batch that waits on the node's own connection. The same halt now exits with 0. An agent's word on a target, and a callback's on its
setting, still count only once they are stored, so those stay named until there is room.

**Test.** `test_receipts_count_while_a_full_disk_holds_their_batches_back`.
