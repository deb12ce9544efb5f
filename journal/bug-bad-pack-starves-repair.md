# One pack that could not be written stopped the repair of all others

## Found by

A model tester of durability.

## How it showed

A server lacked 38 packs, and one other file of its gave errors on writes. It never fetched any of the 38.

## Cause

A failed write ends the round, and the next round began with the same pack.

## Fix

A pack whose write failed goes last, and is tried ever more seldom, down to once in five minutes. The log names its file. That
pack stays a copy short until the file can be written, or is deleted.

## Test

`test_a_file_that_cannot_be_written_holds_up_no_other_and_is_filled_later` in `tests/storage/test_repair.py`.
