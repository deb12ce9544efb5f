# Splitting a cluster over shards

## The problem

A shard was a whole cluster and lived in one process. At tenfold the busiest cluster filled a core and sealed up to 141 s late. At fiftyfold
it has 25,000 streams and 25 million measurements a second, and the roster refused more than 20,000. Its seal would have listed every stream,
1.4 MB for each experiment and block.

We wrote the checker for "a stream is live in two shards" and planted that bug first. Then came the pure parts, with a property test: any split of any
history gives the seals, digests and late answers of one ledger. It found no fault in the merge, since sums were exact already.

## Options

| Question | Chosen | Turned down |
|---|---|---|
| Who splits? | The owner. It alone knows the roster, and its compare on its own head guards the new shard's keys too. | The assigner. It would need a second protocol to ask the owner. |
| Where? | At the middle of the range, in two hex digits. Ids are random, names stay short, and 256 shards is a bound for free. | The median stream. It helps only clients whose ids are not random. |
| How does the new log begin? | With a checkpoint of its own that has no tallies. It opens the open blocks again, as after any outage. | As a fork of the old log, which needs no write. But then refold, audit, export and backup each have to skip the parent's records, and a refold that stops when its count is reached could stop among them. |
| Old marks and late answers? | Both halves point to the same archive, whose pages never change. | Dividing the archive, which has no bound. |
| Agents? | They stay with the first shard, whatever their ids. | Routing them by id. A cache outlives its agents' streams, so its vouches would have to be merged too. |
| Where do parts wait? | In the shard's state, with a copy that its head points to, until the seal. | A chain of parts. It would be kept for ever, and nobody would read it twice. |
| Late notes? | In each shard's own reports. Readers add them up. | Passing them through the first shard, which a late backlog would then load. |
| What counts as traffic? | Values by the time of their batch's watermark. | Values by arrival. Ten late minutes would split a small cluster for good, and a shard that had fallen behind would look no busier than its core. |
| A large roster? | Over 2,000 streams, the seal lists the agents and the missing, and counts the rest. | A roster stored once under its digest. An autoscaled fleet of that size has a new one in every block. |

Only the last was measured. For 25,000 streams in eight shards, 10 of them missing and no measurements:

| | Listing all | Counting the rest |
|---|---|---|
| Seal | 1,390 kB | 1.5 kB |
| One shard's part | 172 kB | 0.2 kB |
| The merge, in the first shard's step | 18 ms | 8 ms |

The price is that `blocks` cannot name the nodes that served a large block well. `export` still does, while the raw data lasts.

**Shards are not joined again.** An idle shard costs a head and a few small commits for each block. Joining needs two archives under one root, and a
second transaction over two owners' heads. A cluster that has once been large usually is again the next day.

## Closing together

A shard with no streams sees nothing of an outage, so alone it would close 3 s after the block's end, and make late a node that was born in the cut.
So the first shard waits until every other says that it could close. `tests/server/test_split.py` removes that wait, and nodes are then left out.
Saying so binds nobody: a shard that has since gained a stream closes later, and the seal waits for its part.

A part names the end of its range, and a seal needs parts that cover every id. So a split at any moment of this needs no rule of its own.

That makes four commits in a row. In the simulator, with 10 s blocks, one shard seals after 4.1 s. Four shards took 4.82 s, since each commit waited out the
200 ms gap between early commits. News from another shard now skips that gap, and they take 4.3 to 4.4 s. Announcing readiness 3 s ahead would save one more
commit, and was not built.

## On real servers

One run of each, with senders and three servers on one 32-core machine. No run had that machine to itself, so the times read high.

| Run | Shards | Result | CPU-s per million | The busiest cluster's seals |
|---|---|---|---|---|
| `scale.py --row split`: 16 million a second in one cluster, 10 s blocks, a server killed. The next run shared its machine. | 1, then 4 under load | 1,204 million exact, none late, `audit` passed | 0.067 | 7 to 14 s late in the first four blocks, with the splits and the kill, and then under 5 s |
| `rolling_upgrade --clusters 1 --nodes 4200 --rate 40000`, with nodes of release 0.2 | 1 until the last old server had gone, then 2 | 2.5 million exact, none late, `audit` passed | | 19 s at worst |
| 25,000 streams and 25 million a second in one cluster, ten experiments, 20-minute blocks, at a load average of 55 | 8 | 1,461 million exact, none late | 0.095 | 41 s |
| The same, with a server killed | 8 | 1,706 million exact, none late, `audit` passed | 0.101 | 64 s |

The last two are `scale.py --clusters 2 --busiest 0.98 --nodes 25500 --rate 25.5e6 --experiments 10 --block 1200 --processes 8 --precision 0.1% --reuse 50`, with a ramp
of 40 to 50 s. **They miss the 12 s that such a seal may take.** The small cluster beside it, which is not split, took 18 and 23 s, and the servers used 2.2 cores.
So we suspect the loaded machine, but have not shown it.

**The whole fiftyfold row did not run.** In `--row fiftyfold-kill` the twelve sender processes made about 28,000 connections in the ramp, recorded a tenth of
the load and left 77,668 streams unfinished, while the servers used 5 cores. Two runs before it timed out. The upgrade also failed once, at a load average of 80:
with one old server left, the unsplit shard fell behind its 4,200 old nodes, and blocks stopped sealing.

## What failed

- We guessed that a new shard's first chapter could be dated zero. Retention then took the expiry of that shard's first segments for the loss of every
  earlier experiment's raw data. It is dated at the split.
- The simulator's smallest window for open blocks showed that a report which the server itself had held back restarted the wait for newborn nodes.
  That was so without splits too, in 1 seed of 300, and was mended in the sealing rules.
- In 2,400 seeds, with 4,691 splits and 39,538 merged seals, three still missed the deadline for sealing. All three have that window of 3 summaries,
  where production has 8,192. They were sealing when time ran out, at about a block in 1.5 s. In the two that we traced, two processes shared a stream, so each
  block also waited for an operator's mark. A split cluster takes longer over each such round. This is not mended.

## What is left

- A block that ends during a split seals late, because the moved nodes reconnect and the new shard waits for newborn ones.
- The other shards refold only after the first has, so a block with doubts takes up to twice as long.
- `audit` and `export` read all of a cluster's shards in one process.
- Nothing splits until the last server of release 0.2 has gone, so a cluster that is too large stays so during the upgrade.
