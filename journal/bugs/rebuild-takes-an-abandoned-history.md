# A rebuild took a history that had been given up

## Found by

A model tester of the operator's tools.

## How it showed

Servers started without their disks, somebody ran `init`, and the old disks were put back. A later rebuild from the bucket gave an empty install, and exited with 0.

## Cause

It took the history that began last.

## Fix

If more than one history has not been replaced by a restore or a rebuild, it lists them and refuses. The operator chooses with `--history`. Steps of the other histories are ignored.

## Test

`test_it_does_not_choose_between_two_histories` in `tests/backup/test_new_history.py`.
