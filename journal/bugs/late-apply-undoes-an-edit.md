# A repeated `apply` undid a later edit

## Found by

A model tester of pauses, halts and credentials.

## How it showed

An `apply` changed nothing. When it came again, it removed a limit that had been added since.

## Cause

A request was remembered only in the version that it made.

## Fix

The first try stores which edit it saw, and no try changes anything after a later one. A request that was held up is dated by how long it says that it has waited.

## Test

`test_a_repeated_apply_undoes_no_later_edit`, `test_a_repeated_apply_puts_back_no_webhook`, `test_an_edit_that_was_held_up_undoes_no_later_one`
