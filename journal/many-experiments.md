# An owner's cost with many experiments

## Problem

The large run had 100 experiments on every cluster, and its owners could not keep up. Rows were already folded only once, so the growth was elsewhere.
The bulk sender hid half of it, since its batches had no long requests and no counts of unrecorded requests. It now sends both.

`benchmarks.owner_cost` drives the real catalog, shards, ledgers and watch through one five-minute block, with each experiment's blocks beginning at its own time.
So a block opens and another closes every 3 s, two batches in three have two groups, and each batch is cut in nine places. That is about four times as many edges as 20-minute blocks have.

| ns a measurement | 1 experiment | 100 | The ratio |
|---|---|---|---|
| Before | 9.9, 10.4, 11.0 | 129, 162 | 13 to 15 |
| Now, at a load of 12 on 32 cores | 8.5 | 17.0 | 2.0 |
| Now, at a load of 25 to 40 | 7.5 to 10.4 | 19.7 to 24.0 | 2.1 to 2.6 |

Decompressing and summing the rows, which no design avoids, is about 4 ns. The goal was a ratio of 2. **That is met only on a quiet machine, and with no margin.**
The benchmark's digest of all seals and open blocks is the same before and after, with 1 experiment and with 100.

## What each change gains

Each was switched off alone. The figure is what its own part of the cost then rose by, with 100 experiments, where the whole was 24 ns. They are single runs on a busy machine.

| Change | Gain, ns |
|---|---|
| Only a block that is needed takes its sums (`ledger/untallied.py`). Otherwise all do at each opening and closing. | 12 |
| A list of stamps is decoded once, and then known by its bytes. | 5 |
| Which experiments are watched is worked out once a block. | 4 to 6 |
| The terms of rounding remember their answers. | 4 |
| A batch's copy has one count of unrecorded requests for all experiments. It also saves 3% of the bytes. | 3 |
| A grant is made once a block, and only its expiry is renewed. | 2 |

Three more cannot be switched off. Long requests are kept beside the sums, and were a third of the old profile, since each batch visited every tally and searched its stamps.
A slice's pieces are added up in C, and their histogram goes straight into the tally. A batch's times are searched for a cut in strides of 256 rows.

## Options that lost

- **Sharing sums between tallies in Python,** as a tree of halves. A prototype had 17 ns with simpler batches. Adding up two pieces in C takes well under a microsecond, so nothing needs sharing.
- **Handing out a grant again for a thirtieth of its lease.** That shortens leases. Renewing only the expiry gives the very same grants.
- **Knowing the counts of unrecorded requests by their bytes too.** They differ from batch to batch, and I estimated that four in five would be new. Hence the new field.
- **One remembered answer for a whole step,** valid until a block opens or ends. With staggered blocks that is every few steps. Each walk through the blocks now stops early instead.

The first list of sums was searched from its start for each block, and an existing test found that quadratic after an outage. It is now bisected.

## What stands in the way

At a load of 12, the 8.5 ns that 100 experiments added were these. Since then the terms of rounding and long requests have become a little cheaper, by less than the noise.

| Part | ns | Why |
|---|---|---|
| Checkpoints | 2.3 | Each 12 MB of log, all 100 tallies take their sums, and 270 kB are encoded. |
| Batches | 1.9 | Nine pieces a batch, and not one. |
| Steps | 1.7 | Several walks through 100 blocks, and new terms of rounding whenever any horizon moves. |
| Answers, seals and the watch | 2.5 | A grant has 18 kB. There are 100 times the seals, and 13 times the looks. |

A checkpoint could store the list of sums in place of handing it out, at the price of a second stored form of a tally. That was not tried.

## A new watch

It read the checkpoint and the raw tail of every shard, for totals by the minute, and did so for each experiment. It now asks the owners, once for all its experiments.
An owner's ledger may be ahead of its head, so it also keeps the totals that it last passed on, and says from when the reports would repeat them.
It says since when blocks have covered all time, too, and then no report is read. A shard whose owner is silent, or of 0.7.0, is read as before.
A prototype of this took readers and main processes from 3.2 cores to 1.5 at start-up. That was not measured again.
