# Where audits and exports run

## The problem

An audit of five minutes at Farepath's rate replays 600 million measurements. The server is one event loop, which also
ingests, and its peers take it for dead if it stalls for 1.5 s. No HTTP timeout may cut the work short.

## Options

| Where | Outcome |
|---|---|
| In the command, fetching segments over the API | Not built. A segment mixes sealed and unsealed blocks, so a reader's token would see unsealed metrics. |
| In threads of the server | Measured below. |
| In child processes, at niceness 10, that ask the server for each segment | Chosen. |

Two audits at once, of 60 million measurements each, from a store in memory. The event loop meanwhile got 1,500 messages a
second on 1,500 sockets. Two runs, on a shared 32-core machine with a load average near 28. The thread variant was the same
`audit` function under `asyncio.to_thread`, so it has no commit of its own.

| | Wall time | Delay of a message, p99 | Most |
|---|---|---|---|
| Idle | | 1 and 4 ms | 10 and 20 ms |
| Two threads | 12.2 and 11.1 s | 12 and 13 ms | 24 and 23 ms |
| Two children | 6.6 and 7.3 s | 4 and 5 ms | 25 and 25 ms |

**Wrong guess:** that threads would starve the loop outright, each socket waiting 5 ms for the interpreter's lock. They did not,
probably because numpy and zstd let go of it so often. Children still won: they finish in 60% of the time, the kernel can
rank them below ingest, and they can be killed when the client leaves. They cost about 90 MB each, and end after 5 idle seconds.

## One request for each cluster

A job with an id and polling would need state on a server that may die. Instead each cluster is one streamed GET, with a blank
line every 2 s as a sign of life. The command spreads clusters over the servers, and repeats a broken one elsewhere. We killed one
of three servers during an export of 4.8 million measurements: it finished in 5.4 s, and the documented query matched all 64 seals.
The cost is that the busiest cluster bounds the wall time, and that a broken scan starts again from its first block.

## On a real server

`python benchmarks/audit.py`, one server, 40 clusters, the same machine. A node flushed one measurement after another meanwhile.

| | Measurements | Wall time | CPU-s, server | CPU-s, children | Acknowledged in, median | Most |
|---|---|---|---|---|---|---|
| Idle | | 10 s | 0.7 | | 0.25 s | 0.25 s |
| `audit` | 602,701,200 | 37 s | 21 | 49 | 0.25 s | 0.33 s |
| `export` (`--seconds 60`) | 120,540,240 | 35 s | 8 | 47 | 0.25 s | 0.31 s |

The Parquet took 6.0 bytes a measurement. Ingest was nearly idle in these runs, and the machine had cores to spare. An audit on a
two-core server at full load has not been measured.

## The export's shape

- **It derives each tally afresh** from the stamp and the time, and refuses to finish unless its totals equal the seals'.
  Copying tallies from the ledger would have made the documented query prove nothing.
- **Late is a position in the log**: after the record that sealed the block. That can be days later, so the scan runs until it has
  met the number of late measurements that the reports announce. With none, it stops at the last seal.
- **Metrics are a struct, and undeclared ones a map.** A Parquet schema comes first, but a node may report any name at any time.
  Top-level columns would also collide with a metric called `block`.

## Many small segments

Timing 400 quiet clusters with one-second blocks (`benchmarks/interfaces.py`: 40,000 seals, 5 million measurements) gave an audit of 172 s.
I expected the replay to be the cost. Run in one process on the same files, it took 0.68 ms a seal, or 27 s in all. Most of the rest was
the trip for each segment: a pipe, the server's loop, a hedging task, a disk thread, and back, one segment at a time.

| Change | Why |
|---|---|
| The child reads its server's packs itself, and checks each digest | No work for the loop that ingests. A copy that is absent or bad, or 2 s late, is still asked of the server, which mends it. |
| A chapter's segments are read 16 at a time | One trip for 16. It should matter most on S3, where it has not been measured. |
| Progress is sent twice a second, not for each seal | The command spent 8 CPU-s, and now 1.5. |
| An export decodes all its batches together, and reads times only for a batch that crosses an edge | 2.2 CPU-s for 500 seals became 1.0. The rows of three clusters, up to 30,000 of each, compared equal. |

| Servers' CPU-s | 1c982ff | After 41d0702 |
|---|---|---|
| `audit`, 400 quiet clusters | 162 (172 s) | 14 and 19 (8.6 and 19 s) |
| `export`, the same | 105 (95 s) | 15 and 24 (17 and 28 s) |
| `audit`, 121 million at Farepath's shape: server + children | 5.3 + 7.7 (12.9 s) | 0.5 + 5.6 (3.6 s) |
| `export`, the same | 10.2 + 56.5 (54 s) | 2.6 + 41.5 (29 s) |

The load was 30 to 65. The first two rows include about 0.2 CPU-s a second of idle servers, and the later commit also has a faster fold.
The last two ran side by side. An export is now bound by its rows: writing Parquet takes 137 ns of each, over 20 columns with none above 30.
Declaring columns as required saved 1 ns each, and delta coding the integer labels saved nothing and doubled their bytes, so neither was kept.

## Encodings that every reader takes

Metrics were written with `BYTE_STREAM_SPLIT`. Spark 4.1.4 refuses that in a struct, and fastparquet 2026.11 everywhere. Trying them showed two
more faults. With pyarrow 27's default second version of data pages, fastparquet failed on every list and gave 1970 for every time, with no error.
With the first version and delta coding, it still gave wrong times after large jumps, as late batches make: 19,500 rows of 2 million.

| Bytes a value, with zstd, over 2 million made-up rows | Before | Plain |
|---|---|---|
| `time` | 2.02 | 2.20 |
| `row` | 0.01 | 0.05 |
| A log-normal double | 7.08 | 7.58 |
| The same, narrowed to 32 bits | 3.77 | 4.38 |
| 0 or 1 | 0.36 | 0.32 |

So all values are now plain or in a dictionary, for about a tenth more bytes.
