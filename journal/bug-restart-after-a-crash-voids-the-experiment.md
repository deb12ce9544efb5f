# A restart after a crash voided the experiment

A model tester of the fixes to `on_flip` found it. A cache's unnamed driver was killed, and replaced at once with no spool. The replacement restarted in order over two minutes
later, before the first was marked missing. No row was included from then on, and `halt` exited with 1 on control. That exit is a regression of dabaee4.

## Cause

The successor of a spare is no spare, so `Drivers._leave_place` finds no heir for the first driver.

## Fix

It is open, and no fix was tried, for lack of time. The tester suggests that a successor inherit `spare_from_us` with the place. That field also lets a driver end
without being missed, so a mistake there would include wrong rows, where this bug only excludes right ones.

## Tests

`test_a_crashed_driver_is_not_missed_after_its_replacement_has_restarted` in `tests/ledger/test_driver_places.py` is expected to fail.
