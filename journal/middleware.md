# What the middleware may believe, and when a request ends

## The problems

Each can be reproduced on a real server with the last release.

- The request lived in a context variable, and a context outlives its request. A task that a handler started still answered
  treatment 6 s after a halt, and so did a skipped path on a connection to which asyncio had leaked the context.
- Any caller could send a `switchback.CLUSTER` member, and an unreadable one counted as a disagreement. With 3% of callers doing
  so, the contamination check withheld the verdict. The docs said to strip the header at the edge, which nobody does by default.
- A client that hung up counted as a server error under Django, `skip` missed behind a path prefix, and wrapping a file's response
  turned `sendfile` off.

## A request that has ended

| Option | Result |
|---|---|
| `current()` raises after the response | It breaks background tasks that work today. |
| Answer control | Safe after a halt, but a long-lived task would run control through every treatment block, on the cache that treatment shares. |
| **Answer the arm of the moment** | It follows flips and halts, and the measurement keeps the stamp that it began with. |

The visit is marked as ended before the last message goes to the server, not after. Uvicorn starts a connection's next pipelined
request from inside that call, in a copy of our context, and that request must not look like a nested one.

## Baggage

| Option | Result |
|---|---|
| Ignore members that cannot be read | An outsider can write a readable one: the format is public. |
| Ignore all incoming members | Nothing can sway a result, but a documented check between services is gone. |
| Sign the stamps | Whoever we call holds a valid member, and could replay it for the rest of the experiment. |
| **Sign the stamps and the time** | A replay differs from our own stamps only within 10 s of a boundary, or of the signer being unconfirmed. |

The member carries the stamps as this node applied them, and not after merging the caller's. Otherwise a replayed member would make a
request mixed, that request would sign a fresh mixed member, and the exclusion could circle for ever. The signature is a W3C property
after the value, which the last release skips, so the two releases can call each other during an upgrade.

A caller could also break our outgoing calls: httpx refuses a header that is not ASCII, and a header filled to the standard's
8,192 bytes is over gunicorn's limit for a line. Members must now match the standard's grammar, and the header stops at 7 KiB.

OpenTelemetry's client instrumentation replaces the header. Putting our member in its context fails when its server middleware is
inside ours, since that starts from an empty context, and it would send our member to every third party. So we wrap its global
propagator, only once the app has asked for our header, and change only calls that carry that header.

## The end of a WSGI response

Servers recognise bodies by type, so one wrapper for all of them changes behaviour.

| Body | Who depends on it | What we return |
|---|---|---|
| A list | Granian sends it in one piece with a length, and never closes it | A subclass of `list` that notes its last chunk, its closing or its deletion |
| `wsgi.file_wrapper` | gunicorn tests its class, and uWSGI its identity | The same object, with `close` hooked |
| Anything with a length | wsgiref and waitress work out `Content-Length` | A wrapper with that length |

## What is left

Once the client has left, no exception counts as an error. A real crash in that time is missed. Telling it from a framework's own
reaction would take a list of each framework's exception classes.

Under WSGI, a hang-up during an upload shows only as an exception from `wsgi.input`. Seeing it would mean giving the app a proxy in
place of the server's stream, so we do not, and a framework that answers 500 to it is believed.
