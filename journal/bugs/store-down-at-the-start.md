# A store that was down at the start left harm running

## Found by

Model testers of first use.

## How it showed

Half of all requests failed for over four minutes, with no suspension.

## Cause

Silence was judged only against a usual rate, and none had been seen.

## Fix

Owners tell the watch whether any source is being read. If none is, treatment is suspended until one is.

## Test

`test_treatment_that_is_never_read_is_suspended_until_it_is` in `tests/contracts/sources/test_drawn.py`.
