# A second rebuild dropped everything since the first

## Found by

A model tester of the operator's tools.

## How it showed

After `give-up`, a backup, a restore and two rebuilds, 36 of 58 seals were gone, and the run was halted as a rollback.

## Cause

The revisions were ahead of the time, and a rebuild began only one past the last history's first. So older steps outranked the new ones.

## Fix

A new history begins past the highest revision that any step or copy holds.

## Test

`test_each_rebuild_outranks_the_last_though_revisions_are_ahead_of_the_time` in `tests/backup/test_new_history.py`.
