# A last reading of changed tests

This reading is model-made. The reader wrote none of the changes and ran only the test that it mended, so it does not show that the others pass.
It compared each changed test with its earlier form, and with its author's reasons. New tests were read only as replacements.

## Changed since b51761e5

It goes as far as 250feda3.

| File | What changed | Finding |
|---|---|---|
| agent/test_example, LRU against LFU | Both effects are recounted from the service's own answers. Against the copies that never flip, hits get 2.5 points more room, and latency is no longer compared. | **Stricter on counting, and eased on the truth.** It no longer notices carry-over of a fifth of the effect. That is justified, since [the old limit was two standard deviations of the copies' own noise](valkey-example.md#why-the-short-runs-test-failed-by-chance). |
| agent/test_example, the best of three | The limit is 2.5 points, from 5. The workload has shorter lives, three times the lookups and a washout of 2.3 s. | Stricter on the effect, and easier for the checks of carry-over. That is justified, since the old `settles_within` was false. The server is killed as before. Only four runs stand behind the new limit. |
| contracts/targets/run | The app sends at a fixed rate. | As strict. The old loop let the test's own probe move each arm's traffic. |
| contracts/targets/caches | A managed cache's next agent starts before the last has gone. | **Eased a little.** A deploy that waits for a lingering agent, and so loses two pairs, is no longer run. The test always said that each event comes in a washout. It now also covers two agents at once. |
| contracts/targets/test_recipes; contracts/sources | Helpers moved, and the query has a driver. | As strict |
| server/test_assigner | A lagging server gives up work at most twice, and not once. | As strict, for a new rule. The first step keeps its limits, the second has its own, and stillness lasts twice as long. |
| simulation/test_overlap | The first look is at 8 s, and not 13. | As strict, for a threshold of 10 s and not 20. The other looks keep their times, so the old threshold would pass too. |
| simulation/test_long_storms, seed 8 | It no longer shows its open bug, so it must pass like the other eleven. A staged storm is the expected failure. | Stricter. That seed's promises are checked again, and the staged storm may fail only by a passed bound. |
| simulation/test_long_storms, late answers | None of the 29 seeds shows the planted bug any more, so a staged storm does. | As strict for the product, since that storm must also pass with the bound. **It no longer shows that the random storms would find the bug.** |
| server/test_quick_failover; halting/test_watch_health, test_spare_owners | The fakes follow new interfaces, and cases were added. | As strict |
| server/test_homes | A test that is itself new waits three rounds for a home's shards, and not two. | Eased by a round, since a home now waits while its servers keep coming. |
| schedule/test_launch | A stage lasts 11 to 16 blocks, where it lasted exactly 10. | **Eased,** since a stage is now earned, and then begins at the horizon. A new test demands that exact block. The refusals are stricter. |
| halting/test_launch_guard; schedule/test_launch_live | A patch dates the stages, or the test waits until they are earned. | As strict. The instants and limits are the same. |
| deploy/test_trust, test_faults; agent/test_vouching | The cases for running programs of 0.6.0 are gone, or now demand a fault. | **Lost with their code.** The changelog has the upgrade step. |
| analysis/test_estimate, test_few_events | Two demands followed a cut of rate intervals. | Both were restored when the cut was taken back. |
| agent/series/test_central_example; analysis/test_set_aside; schedule/test_files; wire/arrays.txt | Messages, paths, and fields at the end | As strict |
| The calibration | Groups, quiet times and handovers were added. `power/` lays each run out as `create` does. | No target moved. The runs of `power/` differ, and the old ones were of a layout that no user gets. |
| The Kubernetes and Prometheus examples | Each process has its own share of the CPU, and the first starts `"now"`. | As strict |

### Could the recount fail by chance?

| Way | Finding |
|---|---|
| The harm watch suspends treatment, for the killed primary or a stall. | **It could, as it was read.** The estimate leaves out a pair with over 1.25% of a block suspended, and the recount allowed that only above a quarter. No run has shown it. The reader then allowed it for any block with a suspended row, which changes nothing in a run that has none. |
| The effect has a correction for washouts added. | Not with this seed. That needs six washouts that follow no flip, and it has four. Another seed or length could. |
| Predicted noise is taken out of the effect. | No. That needs 30 pairs, and there are ten. |
| A scrape falls between a search's counters and its histogram. | No. The service writes both in one turn of its loop. |
| The agent's clock is off. | Only by over 50 ms at the washout's end, or 250 ms at the block's. The product's own rule forgives up to 100 ms, but that needs every recent round trip to be slow. |

## Changed since 0.7.0, and named in no earlier reading

These are the 30 such files with the most deleted lines. Most of those lines were renames. No seed was changed.

| File | What changed | Finding |
|---|---|---|
| halting/test_watch_health | After a watch is handed over, the recovery must be stored by 620 s, and not 615. The server is also dead for one look. | **Eased by one look.** The case that keeps the watch still has 615. |
| schedule/test_api | A halt credential may list experiments, and is no longer shown to be refused `status`. A reader's may name clusters. | **Three refusals are gone,** with new rights for pauses and [teams](teams.md). Three other refusals were added for the halt credential. The rotated first token is now tested on a real install. |
| halting/test_suspending, test_cannot_judge; schedule/test_commands | Lengths of suspensions, two minutes before the start, and a short `keep_raw` | Eased, as [an earlier reading](merge-tests-read.md) says under the tests' names. Nothing more was. |
| halting/test_near_a_limit, test_clockwork, test_quiet_harm, test_slow_harm | Tests of deleted sums are gone. | The whole runs keep their seeds and bounds. Two expected failures now pass, and a new one has a new input. |
| agent/series/test_contract, test_copies, test_source_deaths, test_unknown_increases | Sources that do not say who they are must be refused, where they were counted or warned of. | Eased, as [an earlier reading](contracts-tests-read.md) says. Sources that do say keep their exact counts, and a refusal must be named and explained. |
| agent/test_clients | The agent tells of an inherited death however old, at its own time. | As strict. The ledger's tests now say in which blocks it counts, and an expected failure is gone. |
| verification/simulation/checkers/counting | A doubt of the clock is judged for each experiment, and only of confirmed stamps. | As strict. An unconfirmed row is excluded anyway, and another experiment's edge is no longer an excuse. |
| deploy/test_trust, test_turn | Two expected failures are gone. | Plain tests have their demands, one in server/test_expired_certificate. |
| deploy/kubernetes | Real controllers make and place the pods. | Stricter |
| agent/test_deployments, test_sentinels; backup/test_hard_restores | Helpers moved. The first no longer turns the harm watch off by itself. | As strict |
| analysis/test_by_label, test_edits, test_neighbours, test_results; halting/test_blind_spots, watch_rig; reports/test_receipts; deploy/test_histories; verification/scenarios/large/machine | Renames, and added cases | As strict |

## Changed after that reading

Another model, which wrote none of these three, read them.

| File | What changed | Finding |
|---|---|---|
| agent/test_example | The recount may leave out a pair with a suspended row. | As strict on a run with no suspension. It follows the estimate's own rule. |
| contracts/targets/test_targets | The washout is 10 s, and not 6. | **Its timing is eased.** The product was right to withhold when a rollout outlasted the washout, so the test's premise was wrong. Its events and demands are the same. |
| agent/series/test_central_example | Of two stores, one may be withheld by a check that has false alarms, or by a stall. Each arm's usual block must have the right count. | **Eased on the verdict, and stricter on counting.** A fault that made such a check fail for one store alone, and left its counts right, would now pass. |
