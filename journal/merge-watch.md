# One harm watch from two

## The problem

0.7.0 and the parked work (bd0dd2e5) both changed the watch. 0.7.0 changed what counts as bad: strays, lumps, infinite and missing values, and a limit
that only adds to the default rule. The parked work replaced what is done about it: [stages and fair bets](randomized-probes.md) for sums of evidence,
screens, and a watch on every server. Git deleted 0.7.0's `suspending.py` and `harm_watch.py` with their fixes. Taken alone, the parked watch gave
treatment back after six hours with half of all requests failing.

The merge keeps 0.7.0's monitor and the parked stages. Halts are confirmed by 0.7.0's receipts alone.

## What was ported, and how

| From 0.7.0 | Now |
|---|---|
| Two minutes of control, to learn what is usual | The event `control_seen` |
| Missing values suspend and never halt | Odds that would prove a harm give a rest of six hours, in a screen too. |
| Severe harm outlasts the six hours | Every event that resumes by time (`RESUMING`) passes one check. |
| A limit adds to the default rule | `_bad_columns`, for two arms and for screens. A cut-off node gets the nearer of the two levels. |
| Margins, saved work, and requests without the primary, in seals | The rule that drops a candidate heeds them too. It had blamed one that only cut misses. |
| The count of restarts | One key for each experiment, since different servers write them |
| Scores left to the next watch | Kept beside the parked `eased_s`, which also covers the first watch to die |
| `usual-levels/` formats 1 to 3 | Format 4 appends the parked parts, so older ones are read by padding. |

## What the two sides did to each other

**Short rests taught the watch that harm was a lump.** A metric that treatment takes to zero leaps back at each withdrawal. 0.7.0 rested for minutes, so
leaps were a minority of looks. With rests under 90 s they were the median after two suspensions, and the third return scored 0.05 s a report in place
of 10 s. Now a known size is not relearned until a harm has healed, and the flags for missing and infinite values are known to be flags.

**Harmful neighbours excused each other again.** Three experiments, each harming its own cluster, drew their resumptions from the same 90 s.

| Three starts, with and without a limit | Shared suspensions each | Harm served by all three | Last halt |
|---|---|---|---|
| 0.7.0 | 1 | 185 to 335 s | 1,400 to 1,675 s |
| Plain merge | 2 to 6 | 330 to 520 s | 1,230 to 1,920 s |
| Resuming 75 s apart | 1 | 215 to 235 s | 750 to 930 s |

The wait holds only between different witnesses, and for five minutes at most. Thirty experiments on one cluster are told apart by taking turns to withdraw,
and must all be back within five minutes.

**Many measurements show which side of the bar they are on,** by the parked rule. That is untrue of lumps, so it holds only for smooth metrics.

## A stray in the only minute before the start

One value can make that minute as bad as a harmful treatment, and its total does not show it. 0.7.0 ran control only if treatment belied the level.
The options were to distrust any level from under three minutes, or one that no second minute bears out. Two minutes are enough, since `Before` drops
the worse of two that disagree. So the second rule was chosen. A sound run whose nodes began within the minute before it can lose its first pair.

Against that, a share with under 1% failures no longer asks for control. Harm must add a point, so no level on control could make it harm.
Without this, an implied `error` that a deploy begins to record would suspend a healthy run.

## False halts

None of 76 harmless runs of 14 days was halted: 19 worlds of `halting/` on 4 clusters at 60/30, with four seeds from 7,000,000. So few show only that the rate is under about 4%.
One run with restless traffic ended with a suspicion. Daily incidents had 2.9% of requests suspended, wild noise 20%, and errors that hover at their limit 52%.
Those shares were not compared with either side. The other harmless worlds and the harmful ones were not run, apart from those in `tests/halting`.

## Tests that changed

The tests of the deleted sums, and their replacements, are in [the entry on probes](randomized-probes.md).

| Test | Change |
|---|---|
| `test_harm_that_creeps_or_heals_slowly_runs_for_at_most_an_hour`, `test_harm_is_withdrawn_without_a_quorum`, `test_harm_in_the_first_block_is_suspended_though_an_outlier_made_the_minute_before_as_bad` | They pass, and are plain tests. The last also names both suspensions. |
| `test_a_harmless_treatment_that_belies_the_only_minute_before_gives_control_two_minutes` | It is now `…with_only_one_minute_before_it…`, and has two more cases. |
| `test_control_is_not_run_early_where_the_time_before_is_borne_out`, `test_reports_from_just_before_the_start_spare_a_run_its_two_minutes`, `test_a_suspension_that_began_without_a_quorum_holds_until_it_is_stored` | They had one minute before the start, and have two, by the new rule. The assertions are the same. |
| `test_an_outage_keeps_two_experiments_off_treatment_only_for_minutes` | It allows one suspension where it allowed two, since 0.2% of errors needs no control. |
| `test_a_grant_carries_the_threshold` | At 0.1% of errors the default rule is nearer than a limit of 5%, and is expected. A case at 1% expects the limit. |
| `test_after_six_hours_only_the_clusters_that_stay_broken_stay_suspended_until_they_are_mended` | It reads the probe's odds in place of `evidence`. |
| `test_a_watch_that_cannot_read_says_so_to_the_owners`, `test_a_damaged_count_of_restarts_stops_no_owner` | Ages and counts are by experiment. |
| `test_lesser_harm_that_outlasts_six_suspended_hours_does_not_get_its_treatment_back`, an expected failure | `tests/analysis/test_unseen_clauses.py` runs the same input, and demands that the headline says so. |
| Those that build readings by hand | They have a column for each of 0.7.0's signals. |
