# After `give-up` and a rollback, nodes refused every grant

## Found by

A model tester of the operator's tools.

## How it showed

The servers went back to a snapshot from before a `give-up` of three clusters. The next experiment never reached the nodes.

## Cause

`give-up` puts revisions far ahead, and the rollback counted on from the servers' own.

## Fix

A rollback counts on from its witness's revision too.

## Test

`test_after_a_rollback_grants_outrank_those_that_followed_a_give_up` in `tests/backup/test_repairs_in_turn.py`.
