# Harmless changes were convicted

**Who found it.** A model tester of verdicts, on a real server or with files. The drawn worlds found the last case.

**How it showed.** A change that did nothing was `harmful` beside a neighbour with a slow tail. A level of 1.025 had a margin of 0. A gain whose flips cost something was `worse` before any hold, and even after the holds had shown the gain.

**Cause.** A quantile's gap was added to our blocks before neighbours were fitted. Any level up to 1.03 passed for a rate. A large loss in short blocks outranked everything else.

**Fix.** Beside neighbours, a verdict must also stand on the blocks' own quantiles. A level that is clearly over the ceiling is no rate. Short blocks prove no loss that is still shrinking when they end, or that the holds show to shrink.

**Tests.** The tests under "A harmless change is convicted" in `tests/analysis/test_against_a_launch.py`. We did not try the default schedule on a real Valkey. If noise hides the shrinking, a large loss still halts the run before its holds.
