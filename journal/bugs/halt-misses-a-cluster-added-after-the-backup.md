# After a restore, `halt` passed over a cluster that a lost edit had added

**Found by** a model tester of backups, as a lead from reading the code.

**How it showed.** We reproduced it on the servers' reports alone. A cache and an `on_flip` in such a cluster said that they owed control for the experiment.
Neither `halt` nor `status` named them.

**Cause.** Both looked only at the clusters in the backup's versions of the experiment.

**Fix.** For an experiment that a restore ended, a shard counts too if an agent or a callback there names it.

**What is left.** A node that never calls sends nothing, and the edit is gone, so no server can name it. `halt`, and for a day `status`, now say that an edit may have been lost.

**Test.** `test_a_cluster_that_an_edit_added_after_the_backup_is_named_by_its_own_word` in `tests/reports/test_receipts.py`.
