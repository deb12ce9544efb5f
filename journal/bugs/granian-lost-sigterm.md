# A Granian worker that never stopped

`test_sigterm_drains_and_closes_every_stream[granian-asgi]` once waited 90 s for a worker, on an overloaded machine. A hundred reruns passed.

We suspected the SDK's handler, which puts SIGTERM's default off. But every path through it ends at an alarm after 9 s. So we traced a starting
worker line by line, stopped it at each of 16 lines, and sent the server SIGTERM there.

| The signal comes | With the SDK | Without it | Without it, on `--loop asyncio` |
|---|---|---|---|
| Before Granian's `add_signal_handler` for SIGTERM (8 lines) | Stops | Stops | Not tried |
| After that, and before its loop runs (8 lines) | Never stops | Never stops | Stops, at the 4 lines tried |

So uvloop 0.24 loses a signal that comes before its loop has started, and Granian 3.0 waits for its worker without end. One worker can serve all of
the test's requests while the other is still starting, which a busy machine makes likely.

The test now waits until both workers have answered, on a path that records nothing. Its requests, limits and assertions are as they were.
An independent check confirmed that.
