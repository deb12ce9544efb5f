# A flip overtook a slow reading, and a healthy run was withheld

**Found by** the targets' contract, on a machine with three times more work than cores, and with processes paused at random.

**How it showed.** Two healthy fleets behind `--read` got `withheld`, for contamination of 1.5% and 5.1%. In their seals, 20 of 32 blocks ended unconfirmed, for up to 0.97 s.
The guard window of those 8 s blocks covers 0.4 s. No row was wrong.

**Cause.** A reading vouches only up to its start. If the flip came during one, the agent wrote the next arm straight after it, so nothing ever vouched for the time since
that start. A `--read` that takes seconds does the same to blocks of a few minutes.

**Fix.** A reading that would begin within twice its last length of a flip waits for that flip, by at most half of `--timeout`. So the flip is applied one whole reading
after it is due, which was the worst case before. A halt still starts a reading at once.

**What lost.** A second reading after one that a flip has overtaken would also cover a reading that stalls. But it would delay control by up to two readings.

**What is left.** A reading that stalls, or that a new grant starts just before a flip, still leaves its time unconfirmed. The contract's healthy runs keep 1.6 s of each block, so about 0.2 s
of that in all withholds them. So does a rollout that outlasts their washout of 6 s, as a StatefulSet's did twice in one such run, by under 0.1 s.

**Test.** `test_a_slow_reading_vouches_until_the_flip` in `tests/agent/test_vouching.py`. Four of its eight phases failed before.
