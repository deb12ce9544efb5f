# An overlapping deploy paid another cache's debt

A model tester of the fixes to `on_flip` found it. One cache's unnamed driver was killed on treatment. The other cache's new driver started 3 s before its old one stopped.
`halt` exited with 0 while the first cache was on treatment, and `status` named the wrong driver.

## Cause

`Drivers._take_place` gives a newcomer the only free place, even another machine's, and its first call pays that place's debt.

## Fix

It is open, and no fix was tried, for lack of time. The tester suggests that a newcomer stay a spare while a driver lives on its own machine, or that it pay for another
machine's place only after two minutes in which no older driver ends. Drivers with names take no places.

## Tests

`test_an_overlapping_deploy_of_one_cache_s_driver_pays_nothing_for_another_s` in `tests/ledger/test_driver_places.py` is expected to fail.
