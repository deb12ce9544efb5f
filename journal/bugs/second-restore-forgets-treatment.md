# A second restore forgot that nodes may run treatment

## Found by

A model tester of the operator's tools.

## How it showed

A backup was made after a restore and before `resume`, and was restored later. `pause --all` exited with 0 while a node ran treatment, and a new experiment could take the setting.

## Cause

The run kept the first restore's stop, whose leases had long ended.

## Fix

Each restore stops anew every run that could have been resumed, and presumes that its caches owe control.

## Test

`test_each_restore_stops_anew_a_run_that_could_have_been_resumed` in `tests/backup/test_repairs_in_turn.py`.
