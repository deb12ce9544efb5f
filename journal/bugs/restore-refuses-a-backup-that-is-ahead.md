# `restore` refused a backup that was made while fleet time was ahead

**Found by** a model tester of the operator's tools.

**How it showed.** An install began with its clock two hours ahead, which was then put right. Its backup was refused on right clocks, with "Set them right first", for as long as the gap.

**Cause.** `restore` compared the new install's time, which comes from the wall clocks, with the backup's fleet time. It took the clocks to be wrong, but either may be.

**Fix.** Fleet time resumes where the backup left off, as it does after a reboot with clocks that are behind. The keeper goes to the time in the key `restore` while that is unfinished, and the command waits until every server has it. `clock --accept` can then go to the wall clocks, by its usual rules. Two restores of one backup still get different times, from the clocks' fraction of a second.

Restoring at the earlier time was not built. Lost blocks, halts and leases all count on a restore being later than its backup.

**Cost.** Clocks that are truly behind no longer stop a restore, which then has too early a date. Nodes that ran on are set back by the backup's age.

**Test.** `test_fleet_time_resumes_at_a_backup_that_is_ahead_of_the_wall_clocks` and `test_time_resumes_at_a_backup_that_is_ahead_only_while_it_is_restored`.
