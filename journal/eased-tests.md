# The tests that had been eased

A model reviewer listed the tests that were eased from 992ea88 to 4a91c99c, and the expected failures that were changed to assert their fault.
This is the present state of each. Paths are under tests/, or else under verification/.

## Put back

| Test | It had become | Now |
|---|---|---|
| promise_check/losing_arm.py | A workload with no slow or mixed requests | It has them, and the loss must halt. Its verdict may be `withheld`, so `plain-loss` keeps the light workload and demands `worse`. |
| promise_check/worker.py | Caches that vouch merged no tokens. | Every node merges on 4% of requests. A cache that read a token would stop vouching, so those merge an unreadable one. |
| promise_check/read_checks.py | Suspended cells of the grid were skipped. | They must be sealed like any other. Only a block that still runs, or that a halt ended, may show as suspended before its seal. |
| simulation/world.py | The operator spared nodes that were catching up. | It marks them too. |
| agent/test_true_settings | A request every 5 ms, and none recorded while the cache was frozen or dead | Every 2 ms, and recorded through a freeze with what the cache holds. A dead process holds no setting to record. |
| agent/test_halt_reach | `halt` named only a frozen worker. | It names a killed one too, until that is marked. |
| node/test_on_flip_endings, test_green | A child began a request before it had to leave treatment. | It need begin none. |
| node/test_real_faults; agent/series/test_clock_put_right | Only a restore undid a wrong date. | `clock --accept` does. |
| upgrade/test_halt_through_an_old_server | Deleted | The same four cases, against the fields that 0.6.0 reads |
| agent/series/test_increases, late series | They brought no past under `added`. | Their pasts are back, with or without a start time. |
| The same, in random blocks | The first uncounted increase was named from second 4. | From second 0. Only the newer `observed` cases have 4, when their series begins. |
| The same, a slight doubt | Its page had `asked_up 1`. | It also runs without: with the old numbers under `observed`, and the exact count under `added`. |
| halting/test_after_incidents; calibration's halting_world.py | A new watch was given the usual levels. | Each also has a watch that knows none. |
| analysis/test_sheets | 12.5 among whole numbers was read. | It is refused. |

## Replaced by a check that is as strict

| Test | It had become | Now |
|---|---|---|
| promise_check/checks.py | `undriven` allowed exclusions, and nothing required any. | `vouching` requires them wherever a cache had the other arm applied. [The check of halts](many-halts.md) compares every included row with what served it. |
| analysis/test_guardrails | The relative interval agreed with the absolute one within 3%. | Exact agreement was [the fault](relative-intervals.md). test_relative demands it where control is known exactly, and otherwise that each end solves Fieller's equation, to the old tolerance. |
| analysis/test_rule | Any of nine early looks ended at -100%. | test_relative demands it of each look that has ends. |
| node/test_app_servers, for Celery | Its race between a kill and an exit was off. | [Two cases](telling-of-deaths.md) force each outcome, and demand no death and exactly one. |

## Held by an expected failure

| Test | It had become | The expected failure |
|---|---|---|
| promise_check/ending_checks.py | It excuses a killed process's last 13 s. | `test_a_request_that_began_just_before_its_process_was_killed_is_counted` |
| server/test_unknown_nodes | Seals name no newborn or clone. | `test_seals_name_a_node_that_is_cut_off_before_a_server_knows_of_it`, for a newborn. It passes for a clone. |
| halting/test_rules | 16 blocks, for 4 or 8 | `test_plain_harm_in_seals_halts_within_eight_blocks` |
| agent/series/test_increases | One restart goes unnamed. | `test_a_restart_that_reaches_the_very_same_count_is_counted_or_named` |
| agent/series/test_contract | It expected wrong answers. | Six in that file demand the truth. |
| analysis/test_bound | A hidden leak ships, with a caveat. | `test_a_leak_does_not_ship_when_rosters_show_that_a_restart_split_the_longest_hold` |
| analysis/test_silences | Hangs ship if nobody counts requests. | `test_an_uncounted_tenth_that_goes_unrecorded_in_the_hold_that_ends_the_run_does_not_ship` is the old test. `test_a_few_hangs_that_nobody_counts_do_not_ship` has fewer hangs. |
| halting/test_suspending, test_quiet_harm | Treatment resumes after hours, and not within 1,000 or 1,200 s. | `test_a_lasting_change_is_suspended_for_under_a_thousand_seconds`, `test_traffic_that_halves_for_good_is_suspended_for_under_twenty_minutes`. [Harm that heals in 20 minutes gives the same numbers.](bugs/six-hours-gave-harm-its-treatment-back.md) |

## The old test was wrong

| Test | It demanded | Why that was wrong |
|---|---|---|
| simulation/checkers/counting.py | That no row from a true clock is excluded as `clock` | A round trip does not show on which leg it was slow. A true clock behind an even link gets the same bytes as a clock that is off behind an uneven one, and including both [counted 758 rows of the washout](bugs/slow-link-misdates-rows.md). `_is_vague` allows only rows within that error of a kept window's end. That one experiment's edge excludes another's rows is a fault, which is fixed: see `tests/node/test_short_neighbour.py`. |
| agent/test_cut_off_primary | Exclusion after a primary has closed its connections | Those are [the bytes of a crash](bugs/cut-off-primary-serves-on.md). For a primary that falls silent, exclusion is demanded again. |
| node/test_app_servers, for Granian | That a starting worker obeys SIGTERM | uvloop [loses it without the SDK too](bugs/granian-lost-sigterm.md). |
| agent/test_overlapping_agents | That the cache is on treatment whenever the staying agent is killed | That agent sets control for a moment, as the manual says. A kill then leaves nothing to name. The check of halts kills running agents at any moment. |
| agent/test_deployments | That a slot moves to a server before the others know it for a primary | Valkey itself refused the test's command. The agent had no part in it. |
| observe/test_metrics | That the main process's gauge is 0 once the probe fails | The probe also fails for any worker, which can miss the quorum first. What does hold is the reverse, which is asserted with no wait. |

## Not put back

The models that fixed these areas give the reasons below. Nobody else has checked them.

| Test | It still allows | The reason given |
|---|---|---|
| agent/series/test_copies, test_forks, test_split_exports | Copies and writers that share an id are named, and not counted exactly. | Exact counts needed the guesses that f6413045 deleted. |

## A later reading

A model that had written none of these tests compared the rows above with the tests, but for those under agent/series. Two rows had no test with the old check:
the unrecorded tenth, and the suspensions' lengths. Both are expected failures now. Every expected failure that pytest collects is strict and has `raises`.

It also read the changes to existing tests from 61a0b785 to ad6faf03, and from ed0d584b to 2d6ae46e, and those to six files that no page had named.
Files that only gained tests are left out.

| Test | Change | Finding |
|---|---|---|
| agent/test_vouching, a rollback by hand | It came 9 s after each piece of news, and not 3 s. | **Eased.** Two of its three cases have 3 s again. In the third, the agent holds control for 5 s, when a rollback changes nothing that could be read. It now comes in treatment's first second after that, and the test asserts that treatment is on. |
| analysis/test_unwatched | A gain that uncounted hangs could explain was withheld. It ships, and says so. | Its runs are sound, and [the rule was taken back](blind-spots.md). Runs with hangs are expected failures. |
| deploy/test_trust, an expired certificate; node/test_on_flip_endings, a parent's loop | They became expected failures. | Their fixes were undone. Each still demands the same outcome. |
| deploy/test_comparing | Two damaged members were replaced at once. | Stricter: one at a time, and both in the end |
| storage/test_recent_objects | A full disk was a failure with a certain text. | As strict: it demands that error's own class, and `full` alone in the health. |
| agent/test_lost_track; deploy/test_new_keys; halting/test_proof; analysis/test_unseen_harm | The repairs that [earlier readings](steady-tests.md) asked for | Each check is back. |
| web/test_other_clusters | Its fake lists shards. | The same assert |
| storage/test_await_copies (f57cb288) | `test_wait_does_not_count_on_a_full_disk` was deleted. It let `wait` succeed with a lower tolerance. | Stricter: `test_wait_and_the_hook_wait_for_the_same_faults` demands that `wait` fails, and names the disk. |
| ledger/test_calls (1abde1e5) | Other measurements under a used id were a repeat, dropped and named. | It asserted [a loss](bugs/accepted-call-is-lost.md). They must now be kept, and agent/test_retries counts them exactly. |
| analysis/test_counts (3b78342b) | The test that unwatched deaths ship with a remark was deleted. | It asserted the fault. test_unwatched demands `withheld` for both of its unwatched cases. |
| server/test_set_back (ad1c7084) | Every jump back had to be refused. | It asserted that a wrong date cannot be undone. A refusal is still demanded while an experiment or an older server runs, and what is over must stay so after either kind of jump. |
| analysis/test_untreated (d345208d) | An expected failure, on seals that lacked only one field, became 13 mixes of old and new seals. | Stricter: old seals lack every later field, as real ones do, and each mix must be `withheld`. |
| node/test_damaged_spools (a346a4c0) | The child stops its parent before it records. | The same assert. A cut could save the row that the test meant to wipe. |

## The last reading

A model reader that had written none of the code read every change to an existing test or checker from 15ea756d to e954f854. Files that only gained tests are left out.

| Test | Change | Finding |
|---|---|---|
| promise_check/checks.py, `vouching` | A guard window's row may stay washout if the cache left its arm inside that window. | [The old check was wrong.](bugs/promise-check-blamed-the-guard-window.md) The ledger's rule is older than this change, and the analysis takes such rows together with excluded ones. On 20,000 made-up records the old check found 2,139. The new one drops 202, all washout in a guard window, whose cache left its arm no earlier than the clocks' error before it. CI's record is lost, so its cause is inferred. |
| promise_check/doctor.py | The falsified cell of the grid is sealed on the other arm. | As strict. The old letter could be the truth. |
| halting/test_harm_in_an_outage | The set-up waits for the harm watch. | The same asserts and limits. It has [since been put back](#the-eight-that-070-had-eased). |
| agent/series/test_what_users_see, scaling | The scaler learns the schedule sooner. | The same asserts, blocks and seed |
| node/test_native | A payload past the limit must be refused. | The old test was wrong for that one input. The rest is as strict. |
| deploy/test_turn | Every order of starts has the operator's word where most disks are empty. | It had demanded [the fault](bugs/emptied-majority-rejoins-in-silence.md). In every state, the word only lets more members start, so safety is checked as strictly. |
| The same, commit notes | Eight mixes of logs went, and so did a member that `recover` left out and that was then emptied. | The mixes still pass. The other case is **eased**: it now needs a second `recover`, [the price of not undoing a halt](bugs/older-folders-of-every-server.md). Since that reading, the mixes are back and an expected failure holds this case. |
| analysis/test_statistics | A loss of 0.2% is `withheld`, where it was `better`. | It had demanded [the fault](bugs/summary-excused-lost-slow-requests.md). A smaller loss must still ship. |
| agent/series/test_source_deaths, a short job | It ends as `exited`, not `complete`. | Still no death, but 2 s are now named `uncertain`. [That cost is recorded.](bugs/long-job-was-a-death.md) |
| The same, a federated replica | It is away for 80 s in one block, not 120 s over two. | **Eased** for a page with no `up`, which an expected failure holds. The old case with `up` still passes. |
| agent/test_clients | A death is dated by the last sign of life, and needs no orderly stop. | Stricter. But a new test asserts that [a death in an earlier block is dropped](bugs/client-killed-with-its-agent.md), and no expected failure holds that. |
| agent/series/test_histograms; reports/test_receipts | A wrong sum is named from the first reading, and a restored experiment is doubted for a day. | Stricter |
| reports/test_history; analysis/test_sheets | Five days of history; a plan with no holds | The same asserts. Their old plans are now refused. |
| deploy/test_faults; ledger/test_callbacks; backup/test_cut_short; halting/test_blind_spots; analysis/test_plan_power | Fuller fakes, and more seeds and cases | The same asserts |

These expected failures are gone.

| It was about | Now |
|---|---|
| A first wrong sum, a plan beside gaps, a watchdog's word, an emptied majority, older folders, a backup that is ahead, starved servers, lost slow requests | Each passes, with the same demand. The watchdog's word is owed only to a twin. |
| A restore's objects; a stray in the only minute before the start | Each passes at the level where it was fixed: the whole restore on SeaweedFS, and the whole watch. A stray that matches the harm is a new expected failure. |
| A plan from one day | It must be refused, and one from four days must have the same power. |
| A cut-off node after a jump ahead | It passes in the simulator, and in halting/test_real_jump_ahead. At e954f854 that test repeated `halt` until the node was named, which is **weaker**. It now demands that of the first `halt`, in a form that passed 8 runs of 8 for the reader, and 36 of 36 since. |
| A child whose `on_flip` waits for its parent's loop | **Not fixed.** The test now asserts that the child stays on treatment and that `close` says so. [The old demand was unsafe](bugs/children-forked-on-treatment.md), and the manual has the limit. |

All 87 tests with an expected failure are strict and have `raises`. The known issues name each, by itself or by its file or folder, and every test that they name is one of them.

## The eight that 0.7.0 had eased

A model reviewer read every line that was removed from the tests and checkers from 4a91c99c to 0e5e88ec. It found no changed seed, and these eight with no replacement as strict.

| Test | It had become | Now |
|---|---|---|
| agent/test_deployments; deploy/test_s3 | `auto_halt = false`, lest the watch or a verdict on noise stop the run | **Put back.** The five cases passed twice each with the halt on. They still begin once all nodes have joined, since a block that seals sooner knows nothing of them. |
| halting/test_harm_in_an_outage | The set-up waited for the harm watch before etcd went. | **Put back**, with the old 45 s. A new case also kills every reader, so that no watch can be there. The node then withdraws by itself after about 30 s, and its suspension is stored later. One case still waits, to try the watch. We first expected the owners' `expired` after 45 s, but the node is sooner. |
| analysis/test_unseen_harm, a hang beside lulls as long | Its input gained hung requests or a death. | The old input is back. It has a sound run's data and ships, and [its first line must say so](wrong-answers-of-the-analysis.md#tests-that-had-been-eased). |
| The promise check's `unheard` | A node that closes ended with its last flush. | Read by a model that had not written it. It was too wide for a flush that gave up, since that node still has rows to send. Only one that succeeded now ends a node. |
| The promise check's `fates` | Rows that returned after the end were excused without bound. | At most 20 ms of a node's rows are. Workers stop a second before the end, and look at the time every 5 ms. A first form also bound the nodes that outlast a screen by design. |
| node/test_on_flip_endings, a parent's loop; agent/test_clients, a death in an earlier block | Both passed by asserting the fault. | The first stays: [the old demand was unsafe](bugs/children-forked-on-treatment.md). The second [is fixed](bugs/neighbour-drops-a-client-s-death.md), and ledger/test_deaths demands the death in each open block that holds it. |
| analysis/test_checks, a large loss; server/test_long_stops, two tests | `withheld` for `worse`, and an operator's `clock --accept` | **Not put back.** Both err safely, and [here is why](wrong-answers-of-the-analysis.md#tests-that-had-been-eased). |
| reports/test_expired; agent/test_blindness; the promise check's expiry | Instant checks waited up to 120 s and 90 s, or 20 s for a seal. | The first two have 5 s, which is the longest between two looks of the retention. The third keeps the 20 s that are promised for a seal. |
| The whole suite | 18 workers for 28, and no garbage collection in two tests | **Not put back**, and not run at 28 since. Without a collection, a test's own process does not stall a block that it serves. |
