# After a restore, `halt` trusted the lease that the backup had

**Found by** a model tester of the operator's tools.

**How it showed.** The backup had a lease of 20 s, and an edit then made it 15 minutes. Twenty seconds after the restore, `halt` exited with 0. A cut-off node then served 102 requests on treatment.

**Cause.** The end of the leases came from the backup's versions. The edit is lost, and a node that is cut off cannot tell of it.

**Fix.** The servers cannot know, so `halt` exits with 1 for a day, the longest lease, and says why. If the backup has the experiment's halt, no edit can have followed, and its own lease holds.

**Cost.** That exit of 1 comes also where there was no edit. The setting is still free for a new experiment after the backup's lease, since a day without experiments would cost more, and a node that is cut off takes no part in the new one.

**Test.** `test_after_a_restore_only_the_lease_s_end_clears_a_cluster` in `tests/reports/test_receipts.py`.
