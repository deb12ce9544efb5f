# Some sound runs could never ship

**Who found it.** A model tester of verdicts, on a real server or with files.

**How it showed.** A ratio of successes with no failure stayed `undecided`. An hourly job passed for carry-over. Errors at a fifth of their margin were withheld as harm in the washout. `analyze` refused the `matched` schedule.

**Cause.** An event had one size in the bound and another in the margin. Any move inside a kept window counted as carry-over. The check on washouts ignored the margin. `analyze` knew no halves.

**Fix.** An event has one size. A move that goes back before the next kept window keeps to the clock. Harm within a guardrail's margin is not grave. `analyze` turns one half over, and reads the rest as the fleet's schedule.

**Tests.** The tests under "Sound runs never ship" in `tests/analysis/test_against_a_launch.py`, and `test_a_file_of_the_schedule_is_understood`. A guardrail that is recorded only at night is still open, and is an expected failure.
