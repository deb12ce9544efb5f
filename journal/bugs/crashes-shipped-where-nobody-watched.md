# Crashes shipped where nobody would report them

**Found by** a model tester of the newest code.

**How it showed.** A crash in every block of treatment shipped in 99% of simulated runs, if its apps were an agent's unnamed clients or old nodes.

**Cause.** The check `unwatched` always passed.

**Fix.** It now [bars shipping](../blind-spots.md), and names the step that lifts it. Hangs that nobody counts still ship.

**Test.** `tests/analysis/test_unwatched.py`, where `test_a_few_hangs_that_nobody_counts_do_not_ship` is expected to fail.
