# Living beside gevent and eventlet

## The problem

With `threading` patched, the SDK's thread was a greenlet. Its asyncio loop then ran on the app's own thread: requests hung under
`gunicorn -k gevent --preload`, and frameworks believed that they were in async code. Patching can come before our import or after
`connect`, so saving references at import does not help.

## Options

- **Ask each library for its originals** (`gevent.monkey.get_original`, `eventlet.patcher.original`). That is two code paths, and gevent
  changes classes in `selectors` in place. Not built.
- **Run as a greenlet, with no asyncio.** A second implementation of the link, and a request that computes would hold up a halt. Not built.
- **Load second instances of `_thread`, `_queue`, `select` and `selectors`.** Chosen. No patcher knows of them, and the same code runs
  with or without one. It passed on CPython 3.11, 3.12 and 3.13.

Sockets use `_socket` and the TLS session beneath `ssl.SSLSocket`. That needs the private `SSLContext._wrap_socket`. The public
alternative is a memory BIO, which takes several calls for each message, and each of those gives up the GIL.

## What must stay green

`on_flip` is the app's code and may use the app's green sockets, so it gets the app's kind of thread. `flush` and its relatives poll
every 5 ms on a green thread, so that other requests go on.

We first guessed that logging from the real thread was safe enough. A test that held a handler's lock while the node warned showed
otherwise: gevent coped, but eventlet printed "Cannot switch to a different thread" and the node never ran again. Writing to handlers
without their locks would break those that rotate files. So a green thread now logs the background thread's warnings. It exists only
if the process was patched before its first stream started.
