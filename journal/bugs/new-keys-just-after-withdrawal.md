# `up --s3` stalled if the old keys were withdrawn seconds before

## Found by

A model tester of the fixes to storage.

## How it showed

The keys were withdrawn, and `up --s3` was run at once with new ones. It still waited after 110 s, and a server kept the old keys.

## Cause

`Install.apply` asks once which servers their old keys keep from being ready. One that turns unready moments later is waited for, not restarted.

## Fix

`up` asks throughout its wait. It restarts any server that is not ready and still runs with old keys.

## Test

`test_up_restarts_a_server_that_its_old_keys_make_unready` in `tests/deploy/test_new_keys.py`.
