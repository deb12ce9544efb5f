# A rollback undid revocations, and `init` revived the first node token

## Found by

The project's own list of known issues.

## How it showed

A revoked token worked again after all servers came back from older disks, though a node had shown that. So did the first node token of an install that was emptied.

## Cause

Only the lost disks had heard of the revocation.

## Fix

An Ack's signature has a sketch of the credentials that have ended, and the install's folder notes the end of its first node token. Both fixes are partial: see [the decision](../one-beginning.md#revocations).

## Test

`test_a_token_stays_revoked_after_a_rollback_that_a_node_shows` in `tests/backup/test_repairs_in_turn.py`, and `test_an_emptied_install_refuses_a_first_node_token_that_was_rotated` in `tests/deploy/test_missing_disk.py`.
