# A watchdog's restore is taken for a rollback by hand, and the reverse

**Found by** a model tester of targets and halts.

**How it showed.** An agent was killed, and its successor started at once in another folder. The old watchdog set control again, and no later block got treatment.

**Cause.** `Handovers.explain` goes by time alone. It excuses control only around an overlap of two agents' connections, and then excuses a person's rollback too.

**Fix.** An agent that inherits a pending restore which its own folder lacks holds control until the last watchdog must have ended: for `--timeout`, until control is serving, and 2 s more. It then has the ledger store its restore again, since the watchdog's last word clears that. That time is excluded from a treatment block. Excusing control for as long was rejected, since it would undo a person's rollback.

**Still open.** Around an overlap, a person's rollback is still undone. The other agent's control has the same bytes, so that agent must stop writing it: as it starts, by trusting the restore that the ledger already has, and as it stops, by leaving the target to the one that stays.

**Test.** `tests/agent/test_lost_track.py`, where the open half is an expected failure.
