# After a restore, `halt` exited with 0 while the fleet ran treatment

## Found by

A model tester of upkeep.

## How it showed

An install was restored at new addresses. Its nodes still had the lost servers' grants, and ran treatment. `halt` named nothing, and nor did `status`.

## Cause

A restore takes every stream off the roster, and `halt` looked only at those on it.

## Fix

Nobody knows which nodes joined after the backup, so no receipts can clear a cluster. Each cluster of an experiment that a restore ended is named until its leases end.
A node with `on_flip` is named until it reports or is marked. The cost is that warning for one lease after each such restore, even if every node is back.

An experiment that is newer than the backup is unknown to the restored servers. `status` names each `on_flip` that reports it and has not confirmed control.
A node that never calls sends nothing, so the servers cannot know of it. For a day, the longest lease, `status` therefore says that there may be one.

## Test

`test_after_a_restore_only_the_lease_s_end_clears_a_cluster` and `test_a_restore_warns_of_experiments_that_are_newer_than_its_backup`.
