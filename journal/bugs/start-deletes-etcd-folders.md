# A start deleted an operator's `etcd-backup` folder

## Found by

A model tester of the servers' core.

## How it showed

A server with no seat deleted every `etcd*` folder in its data folder, at each start.

## Cause

`give_up_seat` found its two folders by a pattern.

## Fix

It names them: `etcd` and `etcd.old`.

## Test

`test_a_server_with_no_etcd_member_gives_up_any_that_is_made_for_it_and_deletes_only_its_own_folders` in `tests/deploy/test_faults.py`.
