# A restore promised control too soon, if the lease was lengthened after the backup

**Found by** a model tester of the operator's tools.

**How it showed.** The backup had a lease of 20 s, which an edit then made 15 minutes. `restore` and `halt` said "Even cut-off nodes run control by T". A cut-off node served 102 requests on treatment after T.

**Cause.** The edit was lost with the rest of that history. The restored install has the same bytes with it and without it.

**Fix.** Both now say on what T rests. The date itself cannot be known. The only sure one is a day later, the longest lease, and would block every new experiment on that setting for a day after each restore. We did not build that, but [`halt` exits with 1 for that day](halt-trusts-the-lease-in-a-backup.md).

**Test.** `test_a_restore_says_on_what_the_end_of_treatment_rests`.
