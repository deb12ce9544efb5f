# A driver that stood alone for a moment used up another cache's place

A model tester of the fixes to `on_flip` found it. One cache's unnamed driver had ended. Another's had forked workers and an `on_flip` of 4 s.
Then 1,685 of 2,910 included rows had the wrong arm, and `status` was clean. A cache that starts, and sends its first token 2 s later, does the same.

## Cause

`Drivers.take` hands out a free place at the first report that says `stands_alone`, and never takes it back. A child says so once its parent's call has
lasted 2 s, and a cache with tokens says so until its first.

## Fix

It is open, and no fix was tried, for lack of time. The tester suggests giving the place back when the claim is withdrawn. That needs care: a cache with tokens that
replaces one which never had a request would then free its own place for good.

## Tests

`test_a_driver_that_stands_alone_for_a_moment_leaves_a_free_place_free` in `tests/ledger/test_driver_places.py` is expected to fail.
