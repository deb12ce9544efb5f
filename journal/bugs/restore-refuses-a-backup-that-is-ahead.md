# `restore` refuses a backup that was made while fleet time was ahead (open)

**Found by** a model tester of the operator's tools.

**How it showed.** An install began with its clock two hours ahead, which was then put right. Its backup was refused on right clocks, with "Set them right first". Nothing is lost, and the refusal ends once the clocks pass the backup's time.

**Cause.** `restore` compares the new install's time, which comes from the wall clocks, with the backup's fleet time.

**Why it is open.** A fix was drafted but not tested: the keeper resumes fleet time where the backup left off. That sets surviving nodes back by the backup's age, and two restores of one backup must still get different times.

**Test.** The expected failure `test_fleet_time_resumes_at_a_backup_that_is_ahead_of_the_wall_clocks`, in `tests/backup/test_hard_restores.py`.
