# The time on treatment is assumed (open)

Model reviewers listed these. A leak ships if a restart splits the longest hold. A wrong `settles_within` ships a loss. `analyze` said that numbered blocks
cover 12 hours, whatever their length.

## Cause

The analysis takes the time from the schedule, from the user's word, or from a default of 20 minutes.

## Why two stay open

**The restart.** Rosters show it, but a sound change with the same restart has the very same seals. So a rule can only withhold both. We weighed one that withholds
unless some process had three quarters of the longest hold, or of the longest life in the run if that is less. In 1,000 default schedules of 14 days, it would withhold 26% of
sound runs with a weekly deploy, and 76% with one each weekday. It would also refuse on day 14, after 39 hours on treatment, what shipped on day 6 after 24. We did not build it.
The first line claims only the time to settle, and a hold is twice that, so one restart leaves a part that is long enough.

**The word.** A run with no holds never stays on treatment for over two blocks. Harm that begins later leaves the seals of a sound change. Only ignoring the word would
help, and then no run of under two days could ship.

`analyze` is fixed: it now refuses numbered blocks without `--block`. That breaks a documented command, whose verdict could be wrong.

## Tests

`test_numbered_blocks_need_their_length`, and two expected failures in `tests/analysis/test_open_bugs.py`.
