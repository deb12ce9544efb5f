# A halt that waited for a rebuild erased the run's seals

## Found by

A model tester of the operator's tools.

## How it showed

etcd was lost, the run was halted, and the install was rebuilt. The run then had no seals, and `audit` and `wait` passed.

## Cause

Copies of the metadata leave out a horizon's move. The kept halt could commit before any server had moved it again, and a halted run ends at its horizon.

## Fix

A rebuild moves every horizon past the logs, and as far as a lease can have reached, before it opens the install. A run whose last edit is lost now ends where that edit began, and not at the last copy.

## Test

`test_a_halt_that_waited_for_the_rebuild_ends_the_run_after_its_seals` and `test_a_run_whose_edit_is_lost_keeps_the_seals_before_that` in `tests/backup/test_new_history.py`.
