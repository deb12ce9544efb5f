# The first line says what a run could not see

## Problem

Four kinds of run began with a bare "Ship it.": one with hangs that nobody counted, one with an extra death at each flip amid dozens, one whose
guardrail's series was absent in 58 of 60 blocks, and one whose harm outlasted six suspended hours. So did every run on existing metrics.
Where a caveat existed, it showed only with `--detail`, and never in the webhook.

## Options

| Option | Result |
|---|---|
| Withhold | Each has the bytes of a healthy run. For hangs, that [cost 11 of 29 to 21 of 21 sound gains](blind-spots.md). |
| Print every caveat | Most are about the estimate, such as carry-over, and nearly every run has one. Nobody would read them. |
| Open with other words than "Ship it." | Nothing that a user can set would remove the clause from a run on existing metrics, and scripts read those words. |
| End the headline with clauses from a closed list | Chosen. The headline is the one text that the command, the page, the list and the webhook all show. |

`blind_spots.unseen` has the list. It reads only the table, so every path to a verdict passes it: set-asides, suspensions, screens and files.

- **Deaths.** The bound is one-sided at 95%, on the arms' difference for each block. It takes the greater of the observed and the Poisson variance,
  since deploys come in bursts. Deaths under control alone give no clause.
- **Hangs.** The bound is that of the check `uncounted`.
- **Absent series.** Only treatment's blocks count. A rename under treatment alone is half of all values, and zeros under control cannot flatter it.
- **Unhealed harm.** A suspension does not store why it ended. One that lasted an hour, the watch's shortest wait, and has no recovery is taken to
  have been waited out. That also covers the suspensions that 0.7.0 stored.
- **Files** show neither deaths nor hangs, so `analyze` says that too.

## Tests that were replaced

These expected failures demanded a refusal that no rule can give without refusing their healthy twins. `tests/analysis/test_unseen_clauses.py` runs
each one's input and demands its clause, with a bound that holds the planted harm. Each has a twin with no such clause.

- `test_a_few_hangs_that_nobody_counts_do_not_ship`
- `test_one_more_death_at_the_same_time_as_dozens_of_others_does_not_ship`
- `test_a_numerator_that_is_renamed_and_then_renamed_back_is_no_zero_in_between`
- `test_lesser_harm_that_outlasts_six_suspended_hours_does_not_get_its_treatment_back`

All four harms can still ship. The user is now told.
