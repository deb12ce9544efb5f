# A webhook that was down could miss the latest verdict

**Found by** a model reviewer of the manual. A test then reproduced it.

**How it showed.** With 32 events waiting, more suspensions pushed out the only event that gave the verdict.

**Cause.** The oldest suspension or verdict was dropped, whether or not a later event replaced it.

**Fix.** The latest event of each kind is kept.

**Test.** `test_no_number_of_suspensions_pushes_out_the_latest_verdict`.
