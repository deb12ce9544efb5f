# A rebuild passed over a damaged copy, and undid a revocation

## Found by

A model tester of the operator's tools.

## How it showed

One byte of a kept pack went bad, and later `metadata.sqlite`. Every command exited with 0, and a revoked admin token worked again.

## Cause

No log names a copy of the metadata, so nothing missed it or made it again. The rebuild skipped bad frames.

## Fix

Each copy is stored in two packs. A server that finds damage copies everything again. A rebuild refuses damage that no such copy makes up for. [The decision](../what-a-rebuild-proves.md) says what can still be missed.

## Test

`test_a_change_outlasts_the_unnoticed_loss_of_any_one_pack`, `test_a_server_that_learns_of_damage_copies_everything_again` and `test_damage_that_no_copy_makes_up_for_is_a_doubt` in `tests/backup/test_new_history.py`.
