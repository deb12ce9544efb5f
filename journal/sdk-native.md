# The request path in Python or in C

## Problem

The SDK must cost at most a quarter of Statsig's Python core with `ddsketch`. Side by side, the peer took 7.25 us with
`get_experiment` and 3.98 us with `check_gate`. The Python SDK took 2.09 us on a busy node and 3.28 us at 660 requests/s.
[sdk-request-path.md](sdk-request-path.md) shows that it already did nothing twice: what remained was the interpreter.

## Both ways

`benchmarks/sdk.py`, medians of three, at a machine load of 56. [Past runs](past-runs.md#the-sdk) has the other shapes.

| | Busy node | Of that, on the request's thread | 200 nodes at 660/s | One node at 660/s |
|---|---|---|---|---|
| Python (`baseline`) | 2.09 us | 1.66 | 3.28 | 7.08 |
| C (be763b3), chosen | 0.45 us | 0.25 | 1.18 | 4.02 |

The price is 680 lines of C and a compiler at install. There is no Python fallback, since two request paths would drift apart.
The C holds only what runs for each request or each row, and calls Python for the rest. The page format did not change.

C also removed three subtleties. Sealing a page is now one step, so nothing walks on from `tell`. The check for newer knowledge
replaced the `Outlook` object. And a row is stored word by word in order, where `memcpy` had promised no order.

## The background thread

After the first commit (9667483) it was half of a busy node's cost. CPU in us a second at 100,000 rows/s, one run each:

| | 9667483 | 15da313 | What changed |
|---|---|---|---|
| Making and removing pages | 9,175 | 1,151 | Zeros come from one shared buffer, where a fresh 32 MB one faulted on every 4 KiB. Pages fill to three quarters. |
| Logging a cut | 2,661 | 1,403 | It searched the record for the whole batch, and now for its first 48 bytes. The file stays open. |
| The whole thread | 20,685 | 11,509 | |

| Not kept | Why |
|---|---|
| Leaving the link's timer alone when the new deadline is later | Built. It woke for nothing: 1.16 turns of the loop a node a second against 0.88, and 91 us in `step` against 92. |
| Reusing two pages, which an atomic seal makes safe | Not built. A page that lives over 30 s is written back, so every row would reach the disk at 40 bytes. |
| Lazy imports | Our modules are 11 ms of 86. The rest is mostly `asyncio`, `ssl` and `msgspec`, which `connect` needs at once. |

## The miss

One node at 660 requests/s costs a third of `get_experiment`, and half of `check_gate`. Its thread takes 1,715 us a second:

| Part | us a second |
|---|---|
| Waking: six calls of `select` | 275 |
| Encoding and compressing | 174 |
| TLS writes | 140 |
| Looking for orphans | 123 |
| The log, and new pages | 148 |
| Rows to columns | 100 |
| The rest: reads, answers, timers, the loop | 755 |

The same code takes 449 us a node when 200 share a process, so about three quarters of it is the cost of waking cold. No part
stands out, and my changes left the total where it was (1,705 before). I had expected the file and timer work to show.
Fewer batches would help, but sealing waits for each second's watermark, and a power cut may lose only the last second.

## Fewer wake-ups

Counting the loop's callbacks showed that each answer woke the reading task twice. The socket's callback only set an event, so the next
`select` reported the same bytes again, and the second read failed. Five processes of each variant ran side by side for 40 s, at 660 requests/s:

| Variant | us a request | On the request's thread | Outcome |
|---|---|---|---|
| 1c982ff | 5.05 | 1.57 | |
| Read in the callback; look for orphans at a cut's instant, and skip our own spool | 4.47 | 1.50 | Kept. `select` went from 5.6 calls a second to 4.0. |
| And take a small page's faults at once, with `MADV_POPULATE_WRITE` (4ddcade) | 4.32 | 1.32 | Kept. |
| A second round: 1c982ff, all the above, and a Ping sent with a batch | 4.26, 3.51, 3.49 | | The Ping's two lines gained nothing that showed, and were not kept. |

That is 15 to 18% less, and leaves 26 to 34% of the peer, depending on the hour. **Wrong guess:** that removing a part saves its share of
the profile. The parts share their cache misses, so the next one pays them. Of the 1,820 us a second left under the profiler, 630 are `select`,
the TLS write and read, and the append, and 200 are encoding. A tenth of the peer is 750 us a second in all, and the request's thread alone takes 600.
So no rewrite of the rest would reach it while a batch goes out each second.

Not built: a receive low-water mark, so that an answer waits for the next cut. A halt must still wake the node, and silence is judged before then.
Import time is unchanged: importing only the standard modules that the SDK needs takes two thirds of it.

## Bytes

Payload bytes a row, with the microseconds to compress and to decompress a batch. A random time, a log-normal float32 and two flags:

| zstd blocks | 30 rows | 100 rows | 667 rows | 20,000 rows |
|---|---|---|---|---|
| One (`baseline`) | 7.62 | 6.48 | 5.70, 18, 10.3 | 4.58, 251, 84 |
| One for each plane | 8.84 | 6.59 | 5.21, 44, 12.6 | 4.38, 240, 190 |
| Noise apart from the rest: four | 8.04 | 6.21 | 5.16, 31, 11.5 | 4.41, 208, 154 |
| The same, with matches of 7 bytes or more (chosen) | 8.19 | 6.08 | 5.15, 21, 8.0 | 4.39, 204, 155 |

Groups under 100 rows stay in one block. So does a batch that would need over 12, since each block gives up the GIL.
I expected decompression to get cheaper. It did at 667 rows, and takes nearly twice as long at 20,000 (8 ns a row).
The header adds 0.19, for 5.34. By my estimate the data's entropy is 4.8, so 5.0 with the header leaves no room for a code's tables.

## Checks

`make sanitize` runs the property tests under ASan and UBSan. It caught a planted off-by-one in the row buffer, and the leak test
caught a planted missing `Py_DECREF`. That test also found real, bounded growth: `PyObject_CallMethod` makes a new name for each
call, and the interpreter's method cache keeps thousands of them. The tests of `node` and `wire` also ran on CPython 3.12 and 3.13.
