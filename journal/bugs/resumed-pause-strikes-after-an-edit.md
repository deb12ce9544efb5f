# A resumed pause struck another experiment after an edit

## Found by

A model tester of the fixes to pauses.

## How it showed

A team ran `pause --all` and `resume --all`, and nothing showed as paused. An admin later added one of its clusters to another experiment, which was paused there with no end.

## Cause

A pause leaves a dormant copy in every live history, but a resume lifts only those in the histories that it names or may write.

## Fix

An edit wakes no pause that has been lifted from an experiment which it stopped, and that stops no other. One whose experiments were only halted still wakes, since nobody has lifted it. Keeping a team's pause out of other teams' histories would have let treatment run on its paused clusters.

## Test

`test_a_pause_that_stops_nothing_any_more_strikes_no_cluster_that_joins`, in `tests/schedule/test_pauses_later.py`
