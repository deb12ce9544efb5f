# Two caches' drivers with no names counted as one

## Found by

A model tester of the fixes to `on_flip`, for named drivers. Their fixer left this half open.

## How it showed

The manual's example ran beside two caches. While one's driver was down, the other's vouched for both, so requests that the first cache served
on control were included as treatment. The other's call also paid a killed one's debt, and `halt` exited with 0.

## Cause

Two drivers of one cache and of two send the same reports, and the ledger took them for one.

## Fix

It takes the safe side for `role="cache"`. Such a driver leaves a place that the next one with no name fills, and the cluster is excluded
meanwhile. Only the one that fills it pays its debt. A deploy may start the successor first, so one that came within two
minutes fills the place too. Caches that send tokens, and forked children of a live driver, leave none. Scaling in now needs `mark --gone`.

Knowing a cache by its machine was rejected: every reboot and every new pod would be another cache, and two on one machine would still be one.

A model tester of this fix showed that any later driver paid the debt, and that a free place was forgotten in the next experiment. It now
counts in any that another driver drives.

## What is left

A driver that is replaced before an experiment, within two minutes of its own start, leaves a place free, since a new fleet starts just so.
A new cache's driver that ends within two minutes cannot be told from a deploy that was called off, and a third cache's new driver can fill a
place. Drivers with the default role are still one, or else every app that scales in would be excluded. Names settle the first two.

## Test

`test_the_driver_of_another_cache_does_not_answer_for_one_with_no_name` in `tests/agent/test_true_settings.py`, and the tests of drivers with
no name in `tests/ledger/test_drivers.py`.
