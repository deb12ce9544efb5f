# After a restore, an export into a used folder moved expired rows aside

## Found by

A model tester of the fixes to storage.

## How it showed

A run with lost blocks was exported, expired, and was exported again. All its rows left `raw/` for `earlier/`.

## Cause

No digest ties a lost block's rows to the run, so a file with any that the new export lacked was never carried over.

## Fix

They are carried if the file has seals, these are the same, and all their rows have expired.

A lost block that has expired in part is taken whole from the earlier file, if both exports end it with the same row.

## Test

`test_expired_rows_stay_when_a_lost_block_has_expired_too` and
`test_expired_rows_stay_when_part_of_a_lost_block_has_expired`, in `tests/reports/test_export_files.py`.
