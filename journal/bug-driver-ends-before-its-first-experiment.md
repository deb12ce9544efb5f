# An unnamed driver that ended before its first experiment was never missed

A model tester of the fixes to `on_flip` found it. One of two caches' drivers stopped in order after `create`, 3 s before the start.
Then 527 of 1,053 included rows had the wrong arm, and `status` was clean.

## Cause

`Drivers.end` left a place free only for a driver that had made a call for some experiment.

## Fix

A shared driver now leaves a place if it has been granted an experiment. So scaling in such caches between `create` and the start needs `mark --gone`.
No tester has tried this fix.

It stays open with `shared=False`, and for a driver that ends before `create`. The first looks like a cache that has yet to send its first token, and the
second like a job that has finished.

## Tests

`test_a_driver_with_no_name_that_ends_just_before_its_first_experiment_is_missed` in `tests/ledger/test_driver_places.py`. Its case that is not shared is expected to fail.
