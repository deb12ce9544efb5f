# A paused owner declares a rollback, and every experiment ends

**Seen** in seed 50 of the simulation, once other changes had moved its history. No release has the check that was at fault.

**Cause.** An owner was paused, and its successor acknowledged a node's batches. The first woke with its old ledger, and that node called it before it had
learned that it was fenced. The node's Hello showed answers that the ledger lacked, which is the sign of older disks. Commits are fenced by the log's head,
but the note of a rollback is a write to the catalog, and nothing fenced that.

**Fix.** The owner first reads its log's head, and notes nothing if a later owner has claimed it. If the head is still its own after the Hello came, then
nobody else can have given that answer.

**Test:** `test_an_owner_that_is_only_behind_its_successor_notes_no_rollback`.
