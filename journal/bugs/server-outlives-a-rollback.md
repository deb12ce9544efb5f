# A server with no seat stayed on a lost history

## Found by

A model tester of the core under faults.

## How it showed

Only etcd's machines were rolled back. The fourth server called a halted experiment running, and its clusters acknowledged nothing.

## Cause

A server ignores any catalog that is older than its own copy, since reads overlap.

## Fix

Heartbeats do not overlap, so one that finds the store behind what the server had seen before it proves that the store went back. The server then ends, and its launcher starts it afresh.

## Test

`test_a_server_that_runs_through_a_rollback_of_the_metadata_drops_the_lost_history` in `tests/backup/test_repairs_in_turn.py`.
