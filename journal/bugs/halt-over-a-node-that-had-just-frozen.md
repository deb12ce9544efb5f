# A report of `halt` exiting with 0 over a node that had just frozen (not reproduced)

**Found by** a developer, in 3 of 20 runs of a draft test. Each came in block 0, after a server's wall clock had stepped a day ahead. No log was kept.

**What was tried.** On real processes, 88 trials gave no such exit: 24 of that test's own steps, 12 with blocks of 10 s, and 52 that halted within half a second of the freeze and then asked five times a second
for 16 s. All had the step.

**What the code allows.** A node on the roster is passed over only if it has given a receipt, has ended, has reported past the last block, or was born after its owner knew of the halt. The last looked
likeliest, as the ledger's time goes back when a clock's error shrinks. But a birth is a lower bound and the ledger's time an upper one, so they cannot cross. No wall clock enters any of the four.

**What is left.** A node that was still running would have given a true receipt, so the draft may not have frozen it. That is a guess. Nothing was changed.

**Test.** `test_a_node_that_froze_just_after_its_first_grant_is_named`, in `tests/halting/test_just_frozen.py`, plays those steps in the simulator. It never failed.
