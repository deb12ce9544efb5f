# The chart's hook overlooked a free etcd seat

## Found by

A model tester of the fixes to storage.

## How it showed

A removal had left two voters. `wait` failed, but the hook let one of them stop, and writes ended.

## Cause

The check counted the servers that are to have a seat. The hook's list comes from the servers, and does not say that.

## Fix

The hook holds a server that runs one of fewer than three members. One that runs none may stop, since it takes its seat by restarting.

## Test

`test_while_an_etcd_member_is_free_the_hook_holds_the_voters_and_no_other` in `tests/deploy/test_faults.py`.
