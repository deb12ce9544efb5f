# `rebuild` did not say which server was missing

## Found by

A model tester of the operator's tools.

## How it showed

On real machines it waited two minutes, and then complained of another server's missing log file.

## Cause

The report read a log that only `up` makes, and named the first server that was not ready.

## Fix

It names a server that does not run before one that only waits, and needs no log.

## Test

`test_a_wait_for_servers_on_other_machines_names_the_one_that_does_not_run` in `tests/backup/test_repairs_in_turn.py`.
