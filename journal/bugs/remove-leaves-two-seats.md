# A removal left etcd two seats for good

## Found by

A model tester of the fixes to removal, waiting and older metadata.

## How it showed

The new server was rebooting during `remove`. It never got a seat, `wait` called the install whole, and the next restart stopped all writes.

## Cause

A server that is down gets no seat, a repeated `remove` dealt none, and `wait` missed only seats that had been dealt.

## Fix

`wait` fails while the folder has fewer than three seats, and says to repeat `remove`, which now deals the free ones.

## Test

`test_an_etcd_member_that_a_removal_left_free_fails_wait_and_is_dealt_by_a_repeat` in `tests/deploy/test_faults.py`.
