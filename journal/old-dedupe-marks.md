# Old dedupe marks

## The problem

A mark never expires, and all were in the checkpoint, which a busy shard writes every 43 s. `benchmarks/wear.py` showed 37 bytes
a stream. At about 1.8 million streams the checkpoint would pass a segment's 64 MiB, and stop each server that took the shard.

## Options

| Option | Outcome |
|---|---|
| Forget a stream some time after it closes | Not built. If the answer to its Close was lost, its spool can be sent again at any time, and would count twice. |
| Look old marks up in the store when a stream connects | Not built. Every new stream would wait for reads, and the ledger would need I/O. |
| Sorted volumes of 25-byte marks, stored once and held in memory | Chosen. |

One run each, with 75 streams a cluster replaced every 20 minutes, on a loaded machine. Before is 6ac98b3.

| | Before, 1 day | Before, 14 days | After, 14 days |
|---|---|---|---|
| Checkpoint | 203 kB | 2,800 kB | 144 kB |
| The largest server's memory | 97 MB | 141 MB | 117 MB |
| Takeover | 3.8 s | 1.9 s | 3.2 s |

Takeover was expected to show the growth and did not: the noise is larger than the load of a checkpoint.
With a volume made for every stream that leaves, 60 simulator seeds made 51 volumes and broke no promise.

## The second design: an archive

The volumes were all held in memory, at 25 bytes a stream. Farepath's 24,000 workers, deployed three times a day, would add 650 MB a year, and
fifty forks a second 108 MB a day. We had also noted that late answers stayed in the checkpoint, and had not seen that this would
[crash every server](bounded-shard.md). So we built the option that we had turned down.

| Option | Outcome |
|---|---|
| Skip the lookup for a stream that was born after the newest archived one | Not built. Its age comes from its own clock, and a paused machine's is wrong. |
| Sorted runs, merged by size, with a Bloom filter in memory | Not built. The filters still grow, and a merge has no bound. |
| A tree by the digits of the stream's id, whose pages hand their marks down when full | Chosen. It is 25 lines, has no merge, and nothing of it stays in memory. |
| Late answers in the same tree | Not built. Each level rewrites an entry about eight times, and a day has 65 million. They get a chain, and are written once. |

Both old objections had answers. The lookup starts when the Hello arrives, so it usually ends before the commit that the Hello waits for anyway,
and one search serves all the streams that wait. The ledger still does no I/O: a mark that comes back is in the Join record. While a Hello waits,
no block that its stream may have lived in can seal.

A retry that reaches far back is the slow case. When 750 streams at once asked again for their last 1,000 late answers, all had them after 46 s,
since each stream decodes the same pages for itself. A real sender lacks only what it had in flight.
