# Under ASGI, a client's hang-up was not `abandoned`, and could be an `error`

## Found by

A model tester of the clients.

## How it showed

Twenty clients left 0.8 s before their answer. None was abandoned, and the ten whose handler then raised were errors.

## Cause

Only `receive` tells of a hang-up, and most handlers never call it again.

## Fix

Once the handler first waits, a task reads ahead of it, by at most 1 MiB, and hands the same messages on. A client that has every declared byte has abandoned nothing.
A look without waiting, at the response's start, would be cheaper, but needs a server whose `receive` answers at once and can be cancelled without loss. It was not tried.

The first version read ahead anywhere. A model tester of the fix put the middleware beneath one that reads the body afterwards, and requests failed or hung. So it now does so only where
a known server calls it, directly or through those of Starlette's layers that never read (`test_a_hang_up_is_seen_under_add_middleware`). FastAPI's own class is on that list, and was not run.
**Still open:** beneath any other layer a hang-up goes unseen, as before. `test_a_hang_up_is_seen_beneath_another_layer` is expected to fail.

| CPU for a request, in µs, in three alternate runs on a loaded machine | Before | After |
|---|---|---|
| A handler that never waits | 14.2, 12.6, 15.2 | 18.7, 18.8, 19.1 |
| One that waits, with 100 requests at once | 22.6, 22.1, 26.9 | 82.9, 88.9, 80.8 |

## Test

`test_a_hang_up_is_seen_though_the_handler_never_listens`, and the tests after it.
