# `give-up` failed on an object that the store could not serve

## Found by

A model tester of the operator's tools.

## How it showed

Twenty bad bytes in SeaweedFS made a cluster's seals unreadable, and `give-up` ended with an error that named no object.

## Cause

It took only absence or wrong bytes for a loss.

## Fix

Bytes are lost if their holder fails to serve them both before and after it has served another pack. `give-up` names them apart, and `rebuild` takes them for damage.

## Test

`test_a_segment_that_is_listed_and_cannot_be_served_can_be_given_up` and `test_a_store_that_serves_nothing_has_lost_nothing` in `tests/backup/test_repairs_in_turn.py`.
