# The time on treatment is assumed (open)

Model reviewers listed these. A leak ships if a restart splits the longest hold. A wrong `settles_within` ships a loss. `analyze` said that numbered blocks
cover 12 hours, whatever their length.

## Cause

The analysis takes the time from the schedule, from the user's word, or from a default of 20 minutes.

## What a fix needs

Rosters show restarts, but the panel keeps no ages of nodes. A run with no holds has no data against a wrong word.

`analyze` is fixed: it now refuses numbered blocks without `--block`. That breaks a documented command, whose verdict could be wrong.

## Tests

`test_numbered_blocks_need_their_length`, and two expected failures in `tests/analysis/test_open_bugs.py`.
