# A restart passed for an expiry

**Found by** a model tester of the fixes to sources, and by a whole test run.

**How it showed.** After one restart of an app, its rare error series came back one by one, and the agent refused the error ratio for good, as if they expired. So it did after two lost samples in which a series had grown.

**Cause.** Our own fix for series that expire. It took every series that it had once forgotten for one that had expired, in whichever life of the process. And it excused a short absence only if the count had stayed the same.

**Fix.** A series has expired only if it went away in its process's present life. A short absence after which its count has not fallen is a lost sample, and is only named.

**Test.** `test_rare_errors_that_come_again_long_after_a_restart_are_no_expiry` in `tests/agent/series/test_hard_cases.py`, and `test_known_truth.py`.
