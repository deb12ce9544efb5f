# A bound on everything in a shard

## The problem

Two ordinary faults put every server in a crash loop. Late answers stayed in the checkpoint, one for each late batch, so 76 minutes of them
from Farepath's busiest cluster passed a segment's 64 MiB. And all the blocks that one dead node had held up sealed in one step, into one segment.
On `eef2d6d`, with long names to make it quick, the first crashed after 8,850 batches with a checkpoint of 74 MB. The second made segments of
109 and 131 MB, and sealed 0 blocks of 3,840. The error escaped the commit loop, so the server died, and so did each heir.

Both had one shape: something without a bound met a hard limit. So we listed all that grows in a shard.

| Grows with | What | Bound now |
|---|---|---|
| Lateness | Late answers | They move to the [archive](old-dedupe-marks.md) at 256 KiB. At 4 MiB the shard stops taking batches until they have. |
| Lateness | The late answers in one Ack | 512 KiB of new ones in a step. A retry gets 2 MiB, and calls again for the rest. |
| Churn | Dedupe marks | They move to the archive at 1,024. |
| Churn | Closed streams that an open block will list | The roster holds 20,000 in all. When it is full, those that closed in order are only counted. |
| Deaths | Streams that never closed | They are [gone](leaving-the-roster.md) after their grant and `missing_after`. Seals list the latest 1,024. |
| Drops | Missing spans in a seal | 20,000. Past that, each stream's later spans are named as one. |
| An outage | Blocks opened in a step | 128, and nothing else happens until all are open. |
| An outage | Seals in a step | 64, or 1 MiB. |
| An outage | Open blocks that hold data | 8,192 overdue blocks times metrics. The rest [move to the archive](waiting-blocks.md). At first a stream that was further ahead waited in its spool. |
| All of these | A checkpoint, or a step's reports | Stored in parts if need be. |

`server/limits.py` has the numbers, and asserts how they relate.

## Options

**For open blocks** we first meant to stop opening them. That does not work: a batch that the oldest block needs can hold rows of a much
later one, and the roster's upkeep assumes that every block that has begun is open. So every block opens, an empty one costs about 150 bytes
as its metrics are made by their first value, and the gate is on streams. It needs no look inside a batch. A stream that the oldest block
waits for is behind that block's end, so it always passes, and the gate cannot deadlock.

**Bounds alone, or parts too.** With bounds alone the worst seal is not provably small. A metric of random bits fills 87,000 buckets,
and a cluster may have 2,048 caches with 256 doubts each. Clamping histograms would have made extreme quantiles wrong. Parts cost 35 lines and
remove the cliff. They also let an install that is already stuck write the checkpoint that it could not. We made both stuck installs with
`eef2d6d`, and started the new code on them: all 3,840 blocks sealed within 25 s, and `audit` passed.

**A fault's reach.** Releasing a failed shard would send it round the servers, with its nodes' handshakes behind it. It stays where it is,
its ledger is thrown away, and it is replayed after 5 s. It then commits an empty step before it meets the bad input again, so a fault that
cleared on the next commit would flicker in `status`. It is shown for a minute. The simulator counts a contained fault as a crash, or this
would have hidden bugs from it.

**The format.** Seals gained fields, and `audit` must still reproduce old digests. An `Upgrade` record marks where a log's rules change, and
a block's seal has the format that the ledger had when the block opened. The head's format rises at the claim. Without that, an old server
would have rewritten a head and dropped the fields that it did not know.

## What failed

- The first cap on an Ack cut it short and hung up, even for a healthy sender whose new batches were late. With 64 experiments a raw client was
  hung up on after 31 batches. New answers are now limited where they are made, by ending the sender's turn.
- The old simulator could not have found either bug: it had nine nodes, 22 s of faults and real-sized segments. `--long` has 20 to 40 nodes for 200 s
  and segments of 48 KiB. With either bound lifted it finds the overflow by itself, which `tests/simulation/test_long_storms.py` checks.

## What still grows

- A shard remembers the sealed span of every experiment that ever covered it, at about 100 bytes each.
- Empty open blocks are limited only by the experiment's length. A week without servers, with 1 s blocks, is 90 MB for each shard until they seal.
- A step must fit in one segment. A withdrawal with over a hundred metrics of random bits would not, and would stop its shard.

## A leak that the long run found

In the first run of `benchmarks/late_day.py` the shard's owner stayed at 220 MB, but the process that stored its segments grew by 6 MB a minute:
232, 258, 282 and 306 MB. We suspected the read model's late notes. It was the channels that carry large writes, which are replaced every 45 s.
TLS keeps bound methods of its protocol, so each closed channel was a reference cycle that held 3 MB until a full collection, and a process that
only receives large buffers makes too few objects to cause one. A closed channel now lets go of its transport. The same run showed that the HTTP
port's new idle timeout closed channels that were in use, every 20 s.
