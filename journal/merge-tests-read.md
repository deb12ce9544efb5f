# A reading of the tests that the merge changed

This is a model's reading. It wrote none of the changes and ran no test, so it does not show that any passes.
It compared 0.7.0 with the merge at 7c7797d1, and then read the repairs. It covered removed and changed lines in tests/, verification/ and benchmarks/,
and lines added inside existing tests and checks. New tests were read only as replacements, and those for the watch's deleted sums were only confirmed to exist.

Twenty test functions of 0.7.0 are gone by name, and all are below. The merge added no skip or expected failure to a test of 0.7.0, and changed no `raises`.
The repairs then made expected failures of four of its demands. Most easings came from the parked work, and the merge's own entries had not listed them.

## Eased and still open

| Test | What was lost | Why, and what holds it |
|---|---|---|
| `test_a_lull_in_a_hold_is_idle_if_control_has_the_like` | A silence of ten hours beside three lulls of nine was withheld. **It now ships.** | The new rule for lulls. A strict expected failure has the old demand. |
| `test_the_cautious_answer_falls_short_of_no_way_to_settle`, now `test_some_answer_goes_…` | 96% of the move became 95%. | 96% is back, but for one shape, which is an expected failure. |
| `test_a_declared_time_longer_than_the_washout_…` | The interval's end went from under 2.5 to under 3.5. | The new estimator. An expected failure has 2.5. |
| `test_with_no_margin_the_first_line_names_…` | Seed 1 had to ship. Now 18 of 20 must, and seed 1 does not. | The same. An expected failure has seed 1. |
| analysis/test_bound, test_launch and test_rule | They turn off the wait for rare harm. | They still test the rest of the rule, but users get their early verdicts later. |
| `test_uneven_traffic_withholds_only_…`, idling at random | Uncounted, it was withheld. It must now ship. | The new rule for lulls. An expected failure of 0.7.0 asked that of one such cluster. |
| Three tests of hangs in analysis/test_untreated | Old seals in which both arms hang had to ship, and are withheld. | That is the safe side. New seals must still ship. |
| `test_a_keep_raw_of_under_a_day_needs_force_when_it_is_set`, `test_a_short_keep_raw_needs_force_when_a_pilot_is_extended` | A short `keep_raw` needs no `--force`. Only a text such as `6m` is refused. | [By design](teams.md). No test has the old demand. |
| `test_suspensions_that_keep_coming_last_ever_longer` | On that input, nothing bounds a suspension's length. | [By design](randomized-probes.md). A new test bounds the harm that is served. |
| `test_control_is_not_run_early_…`, `test_reports_from_just_before_the_start_…`, `test_a_suspension_that_began_without_a_quorum_…` | One minute before the start spared a sound run its suspension. They now have two. | [By design](merge-watch.md). It ends an expected failure. |
| `test_a_few_hangs_that_nobody_counts_do_not_ship`, `test_one_more_death_…_does_not_ship`, `test_a_numerator_that_is_renamed_…`, `test_lesser_harm_that_outlasts_six_suspended_hours_…` | These expected failures demanded a refusal. Their inputs must now ship with a warning. | [The harms still ship.](unseen-in-the-first-line.md) No passing check was lost. |

## Eased and restored

| Test | It had become |
|---|---|
| The promise check's `fates` and `nothing_partial` | They excused rows of the last 0.5 s, and of the first 50 ms. |
| The calibration's `launch` and `mishaps` | Targets of 85% were 82% or 70%, and those of 55% were 41% or gone. Some `matched` cases did not bind. |
| `test_a_leak_that_a_restart_cuts_short_is_not_shipped` | It took `undecided` or `worse`. Each case has one again, and for one that is `worse`. |
| web/test_attention | It took either cause of a halt. |
| schedule/test_forecast; observe/asking.py; the benchmarks' `create_in_the_past` | They tried again, where 0.7.0 asked once. |
| The toy run of `stores` | It had 8 s for 4. |
| `test_a_halt_costs_a_node_one_message_…` | Its expected failure moved from 1.5 s to 3 s. The first is now a plain case too. |

## As strict

| Test | Why |
|---|---|
| `test_providers_with_one_resource_…_both_count` | It demands one of the two outcomes that it allowed. |
| `test_both_ends_of_the_primary_metrics_bound_share_six_percent_…` | Five percent |
| `test_the_notes_of_three_servers_outlast_their_pods` | This expected failure named a remedy. backup/test_older_folders demands the outcome, where nodes live to witness it. |
| `test_a_harmless_treatment_that_belies_…` | Renamed, with two more cases |
| `test_only_the_same_harm_at_the_due_time_…`, `test_two_spells_or_uneven_ones_…`, `test_a_job_that_comes_as_treatment_resumes_…`, `test_a_neighbours_spells_…`, `test_the_peak_of_a_long_hover_…`, `test_spells_count_against_treatment_…` | They called deleted code. The whole runs beside jobs and limits keep their seeds and bounds. |
| `test_status_says_when_no_shard_is_left`, `test_a_heartbeat_with_every_spare_shard_…` | The same checks at the new limit |
| `test_a_node_is_granted_the_most_and_largest_experiments`; the promise check's stamps | Twice the bound, for twice the experiments |
| `test_etcd_commits_while_an_etcd_member_is_vacated_in_a_container` | One run for eight, but it forces the blocked write, and keeps the 2 s. |
| `test_a_commit_that_stalls_past_its_period_…`; node/test_copied_spools, test_green | Only the set-up changed, or output from before the SDK loads is left out. |
| `LIKELY_SEEDS` in simulation/test_races | It only orders the same seeds. |
| The promise check's `tallies` and `no_guessing` | The old check was wrong: 0.7.0's manual gives a lost block's rows no tally. That is now demanded, only of unsealed blocks before a loss. The excuse for a vague clock needs a region to be out. |
| The promise check's `upgrade`, which is new | Beside nodes that report no crash, it demands the withheld verdict and its clusters, with the same bound on the effect. |
| The simulation's `_is_vague` | It allows for a stored time's tick, and no longer for another experiment's edge. |

## Read afterwards

Another model read two later changes. The rule for lulls is 0.7.0's again, so the first row above, and the one on idling at random, no longer hold.
The simulation's check of a silence now also passes over repeated Hellos once a stream has had three replayed connections. That is the
ledger's own count of tries, and a Hello that a batch follows still ends a silence. So the old check demanded more than the rule says.
