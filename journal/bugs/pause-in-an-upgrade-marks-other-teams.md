# In an upgrade, a team's pause marked other teams' experiments as paused

## Found by

A model tester of the fixes to pauses.

## How it showed

With one of three servers upgraded, a team paused and resumed its clusters. Another team's run was then listed as paused, and its history showed the first team's credential and reason.

## Cause

Dormant pauses were passed on to peers. A server of 0.8.0 knows no such thing, and stored each as a pause in force.

## Fix

Neither the route nor the reader process passes on a pause that covers no cluster of its experiment, since it has no node to stop. So with no quorum, only the servers that were asked keep the dormant copy.

## Test

`test_peers_hear_of_a_pause_only_for_the_experiments_that_it_stops` and `test_a_reader_passes_on_no_pause_that_stops_nothing`, in `tests/schedule/test_pauses_later.py`
