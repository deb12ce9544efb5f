# A process at two ports counted twice if its page had no CPU time

**Found by** a model tester of the promises.

**How it showed.** The seals had 6,000 requests for 3,000, and named nothing, though both pages gave the same start time.

**Cause.** Only pages with `process_cpu_seconds_total` were compared, since nothing else tells one process from two forks with equal counts.

**Fix.** All targets with one start time are compared. Where the counts agree and there is no CPU time, one is counted and the other is named `uncertain`.

**Test.** `tests/agent/series/test_duplicate_probe.py`.
