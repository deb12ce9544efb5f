# After a rollback of over a day, published blocks were sealed again

## Found by

A model tester of the core under faults.

## How it showed

A node showed the rollback and the run halted, but 10 of 28 published blocks then got new, empty seals.

## Cause

Fleet time had resumed at the snapshot, and the lost blocks ended at that time. The lost history had gone further.

## Fix

A rollback loses the unsealed blocks up to the latest of fleet time, the wall clock and the witness's last answer.

## Test

`test_a_rollback_loses_every_block_up_to_its_witness_s_last_answer` in `tests/backup/test_repairs_in_turn.py`.
