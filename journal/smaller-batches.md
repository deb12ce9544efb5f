# Two bytes a measurement

## The problem

The README's own example took 9.1 bytes a measurement in each copy: 22 TB for Farepath's two weeks, beside half a core. Nearly all of it was
noise. A time had 1.5 bytes of microseconds, though fleet time is known only to milliseconds, and a latency had 52 bits after the binary point.

## The layout

`python benchmarks/layouts.py`, on a busy machine. Each cell has the bytes a measurement without headers, then zstd's nanoseconds
a measurement to pack and to unpack. A batch is ten seconds of one node. The latency is within 0.1% in all rows but the first.

| Layout | 83 a second | 667 | 20,000 |
|---|---|---|---|
| Exact, in format 1 | 9.32, 60, 14.0 | 8.66, 17, 5.0 | 8.02, 10, 4.4 |
| Floored and rounded, still in format 1 | 3.32, 53, 19.1 | 2.47, 22, 6.8 | 1.91, 11, 4.9 |
| And with steps counted in milliseconds | 2.63, 45, 11.6 | 2.14, 15, 5.8 | 1.84, 9, 3.9 |
| Only the bits in which a column's values differ | 2.63, 21, 5.4 | 2.04, 9, 2.8 | 1.73, 6, 2.7 |
| **And flags as bits** | **2.49, 15, 3.4** | **1.95, 6, 1.6** | **1.67, 3, 1.6** |
| That, in one zstd block | 2.69, 11, 5.2 | 2.41, 6, 2.9 | 1.73, 3, 1.9 |
| That, on a logarithmic scale | 2.44, 16, 3.3 | 1.89, 6, 1.6 | 1.60, 3, 1.6 |

We first hoped to stay in format 1, which every server reads. But a multiple of 1,000 puts the same information in two planes, and planes of
zeros still cost a Huffman table's worth of time. It would have missed 2.5 bytes once headers were added, and cost the server more than before.

The logarithmic scale saves 3%, and was not taken. Its values are not floats with short mantissas, so whole numbers would not stay whole, sums would
need a table that every language computes alike, and a bucket's edges would not be among them. With mantissa bits, rounding and packing are separate:
rounding only clears low bits, and the packing is lossless for any column, so exact values gained from it too.
`pcodec` had been measured before, at about 100 ns a value to encode. A Rice code of our own was not built. It could win about 0.2 bytes on quiet nodes,
where tables cost most, but decodes a value at a time, and suits latencies with two modes badly.

The whole path, in nanoseconds a measurement at 667 a second, best of 15:

| | Bytes, with the header | The node's copy | The server's decoding, check and fold |
|---|---|---|---|
| Format 1 | 8.72 | | 8.2 |
| Format 2, exact | 7.22 | 27 | 6.0 |
| Format 2, at 0.1% | 1.97 | 25 | 4.2 |

On disk, from real nodes (`python benchmarks/stored_bytes.py`), that is 2.00 at 0.1%, 3.74 as float32 and 7.25 exact. Nodes with 83 requests a second take 2.83,
so a fleet of only such nodes misses 2.5: `python benchmarks/scale.py` gives 2.00 for `--row farepath`, and 2.88 for `--row workers`, with its 24,000 streams.
Their arrivals alone hold 0.6 bytes, and the headers and the roster's checkpoints add 0.3.

## When to round

An experiment can be created half a second before it starts. A node may have been cut off just before, and will not know for ten seconds. Rounding cannot be undone.

| Option | Why not |
|---|---|
| Round at the cut, by the last grant | The new experiment gets rounded values. They would be excluded for want of a stamp, but its export and its sums of excluded measurements would be inexact. |
| Round only if the server was heard lately | The same, for a shorter time. |
| Let a grant permit rounding for a minute, and make `create` refuse an earlier start | Safe, but two experiments created one after the other could no longer start together. |
| Ask the server before each cut | A second message for each batch, and messages are most of the server's cost. |
| Spool the exact batch, make a copy as it is sent, and let the owner refuse a copy that rounded too much | Chosen. |

A later simulated run found a value rounded in an exact experiment. Its node had dated it 0.27 s ahead, inside the next experiment, and the ledger
stores such a row at its arrival. Node and owner had both judged it by its date alone. Each now also allows for the experiments between the
earliest arrival and that date. The owner's check alone would do, but each refusal costs a connection.

The copy names the exact batch's checksum, so the chain of checksums and the dedupe do not care which arrived. The owner's check rests on the same
catalog as the opening of blocks, and the commit compares that. The choice also answered three other questions. The terms come with a grant on the
same connection, so a released server never gets format 2, even when a shard moves back to one. The spool's format did not change. And the agent and
adopted spools round with no code of their own. The price is 25 ns a measurement on the node, and a spool that is no smaller.

## What we got wrong

- At first a group that held an edge inside a millisecond just kept its microseconds. With 20-minute blocks that is one batch in forty. But a start
  that a script takes from the clock has microseconds, and with short blocks every group holds an edge. The group is now divided there.
- Flooring can also carry a measurement out of the start of a cache's doubt, which no node knows of. So doubts now begin on a whole millisecond.
- Rounding is unbiased for sums, but not for the histogram. A bucket's edges are among the rounded values, so a value can cross an edge away from zero and never
  towards it. A quantile's interval is widened on that side, and no precision keeps fewer bits than the buckets tell apart.
- Rounding up could have made a valid value just under 1e100 invalid, and subnormal values have no bits to give. Both are left exact.
