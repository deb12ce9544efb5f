# A pause that an edit woke was backdated

## Found by

A model tester of the fixes to pauses.

## How it showed

A cluster joined a run late, under an old pause, and was resumed after 3 of its 46 blocks. The verdict said that it had been paused for most of the run, and shipped nothing.

## Cause

The woken pause kept the time at which it was asked for, when the cluster had no block.

## Fix

A pause that first reaches an experiment by an edit begins at that edit. Later edits leave that time as it is.

## Test

`test_a_pause_that_an_edit_wakes_counts_from_that_edit`, in `tests/schedule/test_pauses_later.py`
