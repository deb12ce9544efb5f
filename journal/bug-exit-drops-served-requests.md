# An orderly exit dropped requests that were served

## Found by

A model tester of the clients.

## How it showed

Daemon threads went on answering while `sys.exit` closed the stream. Up to 1,000 of 1,610 requests were lost, and the seal named nothing.

## Cause

Only a fatal signal held back a `record` that came after the last cut.

## Fix

Every exit now does. The wait ends 2 s after closing, since a later exit handler may be waiting for that thread. A process that serves on
after that still drops what it records, with a warning. Naming a lost span at every exit with live threads was rejected, as it would mark
healthy deploys as missing.

## Test

`test_every_record_that_returns_in_a_daemon_thread_during_the_exit_is_stored` in `tests/node/test_on_flip_endings.py`.
