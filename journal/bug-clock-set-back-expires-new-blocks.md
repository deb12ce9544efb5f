# After a clock was set back, new blocks counted as expired

## Found by

A model tester of storage.

## How it showed

A server ran for seconds with its clock a day ahead. After that was mended, all 8 blocks of a new experiment sealed wholly
excluded, and `export` and `audit` called them expired.

## Cause

A chapter's date was the highest that its owner had ever seen, so every later chapter was dated tomorrow. Readers walked back past
the block's start, into chapters that had expired.

## Fix

An owner that finds its log dated well ahead of the present ends the chapter there, with the present as its date. Readers take no
earlier chapter to be later than that one. Just resetting the date at each checkpoint was not enough: the chapter that holds the
jump would still be dated tomorrow.

## Test

`test_a_clock_that_was_ahead_expires_no_later_block` in `tests/storage/test_kept_rows.py`.
