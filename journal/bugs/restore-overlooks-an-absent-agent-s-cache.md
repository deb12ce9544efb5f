# A restore left treatment on a cache whose agent the backup did not know

**Found by** a model tester of the operator's tools.

**How it showed.** The backup was taken while the cache had no agent. Its later agent was lost with the server, during treatment. After the restore the cache stayed on treatment, and `halt` exited with 0.

**Cause.** A restore presumes that control is owed only for the settings that an agent on the backup's roster drove.

**Fix.** The first agent to speak for a target since the restore presumes the same for its own settings, from the halted experiments in its grant.
The servers could not, since they do not know which settings a new target has.

**What is left.** An agent that first starts once the experiment has left the grants presumes nothing. By then its treatment may have been shipped on purpose.

**Test.** `tests/backup/test_cut_short.py`.
