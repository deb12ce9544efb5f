# A wall clock that was ahead at `init` made later experiments seem restored

**Found by** a model tester of backups, as a lead from reading the code.

**How it showed.** We reproduced it on the agent's rule alone. An agent presumed that it owed control for every halted experiment that began before the wrong date,
though no restore had cut any short.

**Cause.** A grant's `opening` was the number from which revisions count on, and agents read it as the date of a restore. But `init` takes that number from one
server's wall clock, and a restore keeps it if it is the higher.

**Fix.** A restore's `opening` is the fleet time at which it began. That of `init` is negative, so it still names the opening, and no experiment began before it.
Revisions count on as before.

**Test.** `test_a_wall_clock_that_was_ahead_at_init_makes_no_experiment_seem_restored` in `tests/backup/test_cut_short.py`.
