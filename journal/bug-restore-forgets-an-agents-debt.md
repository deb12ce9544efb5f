# A backup from before the start lacks what an agent came to owe

**Found by** a model tester of the operator's tools. **It is still open.**

**How it showed.** A backup was taken between `create` and the start. Later the servers' disks were lost, with an agent, its watchdog and its folder, while its cache was on treatment. After the restore `halt` exited with 0, and a new agent left the cache as it was.

**Cause.** An agent stores its debt only once the experiment has begun.

**What was weighed.** Naming the cache until an agent returns would hide the fault again as soon as one did. Presuming a debt would have that agent undo a treatment which was shipped after the backup. Neither was built.

**Test.** `test_halt_names_a_cache_whose_debt_a_restore_has_forgotten`, in `tests/backup/test_forgotten_debts.py`, is expected to fail.
