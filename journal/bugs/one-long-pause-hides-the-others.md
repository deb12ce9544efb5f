# One long pause hid eight others

## Found by

A model tester of pauses, halts and credentials.

## How it showed

A small cluster was paused for 45% of a run. Eight pauses of the whole experiment began under treatment meanwhile, and it shipped.

## Cause

Pauses that overlapped were merged, whatever their clusters.

## Fix

The verdict also counts the most pauses of which no two touch, among those that stopped some cluster that was running. A count for each cluster would have missed eight pauses of eight clusters.

## Test

`test_nothing_ships_after_eight_pauses_under_treatment`, `test_pauses_of_one_cluster_after_another_are_not_hidden_by_a_long_one`, `test_alerts_during_a_pause_of_everything_are_one_episode`
