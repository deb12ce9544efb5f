# After a restore, `wait` and `give-up` denied a loss that `audit` failed on

## Found by

A model tester of the operator's tools.

## How it showed

A backup that lacked a log's end was restored. `wait` passed, `give-up` found nothing, and `audit` and `export` failed for good.

## Cause

The restore went on from the checkpoint, so no log named the lost steps any more.

## Fix

Whenever a restore or a rebuild cuts steps off, a segment that no server has stands for them. `wait` then reports the loss, and `give-up` ends it.

## Test

`test_the_end_of_a_log_that_a_repair_cuts_off_is_still_there_to_give_up` in `tests/backup/test_repairs_in_turn.py`.
