# An idle forked child took its parent's replies

A model tester of the fixes to `on_flip` found it. A child calls `on_flip` at the same flip as its parent, so both sent on one inherited socket, and either could read
the other's reply. It came with [the fix for a child that kept treatment](bug-forked-child-keeps-treatment.md).

## Cause

The callback may set the child's own copy of a setting, or reach outside through a connection, and the SDK cannot tell which.

## Fix

A callback now locks each Python stream socket that it sends on, until it returns, so the processes take turns. At first that held for a log's socket too, and a model
tester found requests waiting 3 s for logging's lock. Logs and datagrams now take no turns.

It stays open for a connection that the app's other threads use, for TLS, for clients in C, and under gevent or a profiler. Skipping a callback that seems to reach outside
was tried and undone, as it may set a copy too. Failing its I/O was rejected: that leaves a command in the client's buffer, and breaks a connection that the child owns.

## Tests

`tests/node/test_inherited_sockets.py`, whose second test is expected to fail.
