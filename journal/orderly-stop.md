# Closing a stream when the process stops

## The problem

Streams closed only in `atexit`. A rolling deploy of uvicorn onto fresh disks closed none, and every seal then waited 30 minutes.
Reading the servers' sources showed four ways to end without `atexit`:

| Ending | Who |
|---|---|
| SIGTERM with its default action | Plain Python. Also uvicorn, which drains, restores the handler that it found, and raises the signal again. |
| `os._exit` | Forked children of `multiprocessing` and of Celery's billiard |
| C's `exit` from a signal handler | uWSGI, which skips Python's finalization if a request is running |
| SIGKILL from a master | Timeouts. This is a crash, but it may come just before the disk goes. |

## Options

Only the last was built. The others were rejected on reading, so they have no numbers.

- **A Python handler that chains to the previous one.** uvicorn imports the app after it has installed its own handler. We would
  close before the drain, and it would then restore the default over us. A Python handler also shows in `getsignal`, can be set only
  from the main thread, and makes SIGTERM wait for any long call in C.
- **Hooks for each server** (ASGI lifespan, `worker_exit`, Celery signals). They miss apps with no middleware, and every new server.
- **A helper process that adopts the spool when a pipe closes.** It needs no patching and covers SIGKILL. But a container ends with
  its main process, so the helper dies in the very case that it is for. The dying process has to be held back.
- **Exec a closer from the signal handler.** It stops all threads at once and needs no GIL. But it cannot run `on_flip`, loses a spool
  that is in memory, and under uWSGI there is no interpreter to exec.
- **A C handler that stands in only for the default action.** Chosen. It wakes the SDK's thread, which closes the streams and then
  raises the same signal. An alarm bounds the delay.

With one server on loopback, a process died 0.33 s after SIGTERM (five runs, 0.325 to 0.349 s).
The price is two wrapped functions, `os._exit` and `_signal.signal`, since neither has a hook or an audit event.

## Details that mattered

- If the app ran on during the close, uvicorn would return from `raise_signal` and exit with 0, and later requests would be dropped
  in silence. So a pending call stops the main thread, and a `record` that comes after the last cut never returns.
- A container's first process ignores a signal that has the default action. Standing in for it there would stop the app for good.
- The SDK's thread blocks signals. Before, an app that blocked SIGTERM to use `sigwait` was killed through our thread.

## uWSGI, and two wrong guesses

uWSGI's master forks from C without the GIL. Noticing the fork afterwards is not enough, because our thread may hold the GIL at that
moment, and then the worker can never get it. Under uWSGI we run Python's fork hooks around its forks. For any other fork from C, a
flag that `pthread_atfork` sets sends the next `begin` or `record` to the same clean-up.

The first guess was that a C `atexit` hook would be enough for its exit. A worker that was stopped in the middle of Python code
left its stream open in both tests, since no Python code can safely run on top of an interrupted interpreter. We now pass the signal
to uWSGI between two instructions.

The second was that our own thread could retry a signal that never reached an instruction. uWSGI 2.0.26 keeps the GIL while it waits,
so the thread never ran, and idle workers hung until the master killed them after 60 s: 4 of 12 tests failed. An alarm replaced the
retry, and all 12 pass on 2.0.26. With that version's defaults the master also closes its stream before it forks, as it would be
silent ever after.
