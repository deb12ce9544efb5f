# A reading of the tests that changed after the renames

A reader who wrote none of the changes compared every existing test, checker and calibration target with its form at d1b18806. The question for each was whether it
is as strict as before. Renames, new arguments and added cases have no line here. The full calibration and the promise check were read, and not run.

## Still weaker

| Test | What changed | Why it stays |
|---|---|---|
| `test_long_storms.py`, seed 8 | It became an expected failure: 52,792 bytes do not fit in a segment. | The bug is open, and in the known issues. The mark took any failure. It now takes only a passed bound, and no crash or stall. The run ends there, so that seed's promises go unchecked. |
| `test_races.py`, a lone wall clock | The planted bug is sought in 127 seeds, from 32. | None of the first 32 shows it any more. The seed that shows it must now pass without it. |
| `sound/1%-gain`, `soon/3%-gain` | The targets are 45% from 55%, and day 7 from day 4. | These are the goals for power that were set for the new schedule. No safety target moved, and the expected failure still asks for day 4. |

## Weaker, and restored

| Test | What had been eased | Now |
|---|---|---|
| `test_races.py`, the other five bugs | They were also given 127 seeds. | 32 again. They first show on seeds 4, 5, 1, 6 and 1. |
| `test_targets.py`, `neighbours/nothing` | Neighbours got holds that can be told apart, and the harder case of identical holds left the quick run. | Both run, on the same numbers of seeds, and pass. |
| `test_lasting.py` | It tested the default schedule, and was pinned to layout 2. Several safety tests had no counterpart in layout 3, and the incident's had three seeds for six. | Five tests run on both layouts. |
| `test_restarts.py` | It tested the newest layout, and was pinned to 2. | It has layout 3 too. |
| The relay example | Its truth left out any block that the product itself called mostly unstamped. | Only blocks 9 to 12, around the relay's crash, may be left out. |
| `test_spool.py`, a rotten batch | The count of dropped rows came from the spool's own entry. | It is a fixed number again, 9,500. |
| `test_python_client.py`, recycled workers | Any text after the member's name passed, where a signature had been required. | The value must have a signed member's form and least length. |

The whole of `test_lasting.py` was also tried on the default schedule. Six cases failed: two by the new day of the verdict, three by `undecided` for an early `better`,
and one since a week now rules out a stall once in 40 hours, for 28.

## As strict

| Test | What changed | Why it is as strict |
|---|---|---|
| Promise check, `pages` | A suspended cell of a past block need not be sealed yet. | The old check was wrong: the page already marked waiting blocks so. The final seal must still show a suspension on treatment, and a seal that was shown must still be listed. |
| Promise check, `secrecy` | Events have nine more fields, and some digits. | Five must be empty and four are searched. Only texts that were fixed before any value are passed over, an unknown field fails, and the canary searches whole events. |
| The simulation's metadata, and `tests/schedule/world.py` | They use the product's `is_as_expected`. | The rule for revisions is the same, and `test_meta_contract.py` checks the new rule for a value's beginning. |
| The relay example's stopwatch | The truth is the service's own time, and not the callers'. | It does not come from Switchback, and the limit is still 20%. It no longer covers time outside the handler. |
| `test_regions.py` | A commit takes one trip, from one or three. | Stricter. |
| `test_one_speaker.py`, `test_set_ups.py` | Four expected failures became plain tests. | Stricter. |
| `test_targets.py`, `power/` | Three processes share the seeds. | The seeds and limits are the same. |
| `test_bounds.py` | It reads `ledger.tallies()`. | The bounds are the same. |
| `test_middleware.py`, a fresh member | It moved to `test_baggage.py`. | It tries every second, and each character but the last. |
| `test_caller_keys.py` | The test of 0.6.0's signature is gone. | That format is gone on purpose. A test shows that an old member excludes nothing. |
| `test_halting_verdict.py` | The lists of events begin with `started`. | They are still exact. |
| `test_openapi.py` | `launch` and `hand-over` need only answer 400. | They are new routes, and every earlier one must still succeed. |
| `test_arrays.py` | A `_Raw` view has no pinned line. | It must have the fields of its base. Every changed line only gains fields at its end. |
| `test_reader.py` | The summaries have a new digest. | Their format was raised with it. |
| `test_agreement.py`, a margin | The margin keeps its percent, and the range that contradicts it goes. | Both are checked exactly, on the same rows. |
| `test_toy_sizes.py` | The agent's benchmark is known by another line. | The middleware's benchmark has a toy run of its own. |
| The real-time phase | It has 16 to 30 workers, from 18. | No case's limit moved. |

Two tests that are newer than d1b18806 were eased too. `test_launch_guard.py` now expects a stop after 24 hours of deaths, from 16, with a change of the guard's rule.
The contract's managed cache now has a `--read` that prints `converging`, so the contract does not cover the manual's recipe, which has none.
