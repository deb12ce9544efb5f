# A cache that was measured by its hits could never ship

**Symptom.** The manual's first recipe for the agent was always withheld, "because nobody would have seen a crash". No test took it to a verdict.

**Cause.** 0.7.0 ships nothing where no stream reports deaths. With `--hits` the only stream is the agent's, and it reported only its clients' deaths.
The check was right: a treatment that crashed the cache left only an excluded span.

**Options.** Exempting such runs from the check would have let that treatment ship. Counting only a new `run_id` dates a death at the cache's return,
which may be in the other arm's block, and misses one that never returns. Counting every failed reading makes a death of each idle connection that is closed.

**Fix.** `targets/crashes.py`: a new instance, a refused connection, or two failed readings in a row are one death, at the last good reading. So a hang and a
cut in the network count too. Deaths withhold a verdict only if they lean to one arm, so that costs a healthy run nothing.
A command's `instance` is left out, since its own `--apply` may restart it, and such a target makes no measurements.

**Tests.** `tests/agent/test_crashes.py`, whose last test runs the manual's recipe as it is written.
