# On S3, a restore's retention deleted the history before it

**Found by** a model tester of the operator's tools.

**How it showed.** A backup was made under a retention that was then lifted. After a restore in place, that retention deleted the old history's objects, so giving the restore up found its raw measurements gone.

**Cause.** Both histories shared one folder of the bucket, and expiry deletes whole periods.

**Fix.** Each restore has its own folder, which the key `restore` names. A process reads that before it first touches an object, and remembers it once the install can no longer take a restore.
Turning the retention off at a restore was not enough, since `keep_raw` deletes too.

**Cost.** The bucket holds both histories until an operator deletes one.

**Test.** `test_a_restore_s_retention_deletes_nothing_of_the_history_before_it`.
