# What the middleware costs an app

## The problem

At 2 million requests a second the servers take a quarter of a core, and Python's middleware took 20, inside the latency under test. The goals were 2.2 µs a request
beside a floor of 1.1, 150 ns for a request in Go or Java, and 0.6 µs for Go's middleware. **Only WSGI with a list met its goal.**
[The manual](../docs/benchmarks.md#the-middleware) has the present figures. Other work kept the load between 10 and 60 throughout, so each figure stands beside its floor in the same run.

The earlier benchmark hid the worst case. Its app never waited and no server called it, so it never read ahead. A handler that waits paid 60 µs, and not 10.

## Python

Microseconds added to a request, as the least of 150 rounds, on a CPython 3.11 that was built without optimization:

| Step | ASGI | Its floor | WSGI, a list | Another body | Their floor |
|---|---|---|---|---|---|
| Before, as a median | 19.3 | 1.6 | 16.3 | 23.1 | 1.0 |
| The visit, its length and its outcome in C, with uvicorn asked of hang-ups | 4.7 | 1.1 | 3.0 | 4.9 | 0.9 |
| Skipping, the caller's frames and WSGI's wrappers in C too | 3.8 | 1.2 | 1.9 to 2.1 | 3.2 | 0.9 |

**Asking uvicorn,** by itself, takes a handler that waits from 30 to 41 µs down to 7 or 8, beside a floor of 2.1. Reading ahead needs a task and a queue for each such request.
Uvicorn's `receive` is a method of an object whose `disconnected` says the same. We look at it before anything that depends on it. We read ahead as before if it has no such field,
under HTTP/2, and for a long body, since uvicorn stops reading one that nobody takes. It also stops while it holds a pipelined request, so a hang-up is unseen then.

| Other option | Why not |
|---|---|
| Read ahead only once a request is 10 ms old | An overloaded server takes requests whose clients have gone already, and answers them quickly. Not built. |
| `send` as a plain function, with no coroutine of ours | It gained 0 to 0.4 µs. It cannot see a send fail, and callers may test that `send` is a coroutine function. |
| A fast path in C beside the whole middleware in Python | Each rule would be written twice. Not built. |

**What remains above ASGI's floor.** We took parts out in turn, in single runs with `-fno-plt`: 3.4 µs whole, 3.0 without finding the caller, 2.7 without the context variable too,
and 2.3 without reading any header. So 2.2 is out of reach with these rules. The rest is three coroutines, and calls by name, which the stable ABI makes us use.
That flag may gain 0.3 µs, which is within the noise, so it is not set. Hypercorn and Granian still read ahead, and that is now the worst gap.

## Go

| Change | Before | After | Floor of a request |
|---|---|---|---|
| The visit holds its context and its copy of the request, and the clock is read twice and not three times. With 64 MiB in use | 1,108, 1,261, 1,429 ns | 937, 946, 992 | 118 to 144 |
| The same with an empty heap, where the collector runs all the time | 2,050, 2,186, 2,706 | 1,440, 1,615, 2,047 | 115 to 143 |

Our first try still made two allocations. The compiler copied the handler's closure into the caller, and did not inline `WithContext` there. It is now a method.

A bare request did not change: 307 to 344 ns before, and 322 to 509 after. A profile gives 30% to two readings of the clock, 16% to the write with its two swaps,
and 18% to the functions that count and lock, with three more atomic operations. Go has no cheaper store that its race detector would accept. Nothing else has over 6%.

## Java

| Change | Before | After |
|---|---|---|
| Two lanes for each core, from 64 threads | 651, 2,427, 964, 432, 484 ns | 495, 490, 495, 453, 443 |
| A request borrows the first one's metric names, and reads the header into its own values | 328, 349, 375 ns, and 131 to 178 bytes | 297, 328, 344 ns, and 51 to 55 bytes. In another run, 100 bytes. |

The second pair is with both changes, from one thread. What remains is two readings of the clock, five atomic operations, and six copies that
[guard against a truncated file](java-client.md#a-truncated-file). Both clients now look an experiment up by its name, where they went through them all. That was not timed.
