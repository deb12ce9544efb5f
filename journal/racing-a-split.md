# What races a split, and lists that are too short

## Problem

Five faults were found from outside, all in corners that the simulator never reached. Its fleets were smaller than every cap on a list, its operator
asked one shard directly, its halts landed promptly, and it never ran `audit`. So it was taught first, as the `--races` storm.

| Fault | How the simulator finds it |
|---|---|
| Past 1,024 gone streams, the rest were in no list and no count. | Every cap is 2 or 3, and the gone are recounted from the log. |
| A halt that committed late took away a block that only some shards had opened. It never sealed. | The write is held in the network. In the end every opened block must be sealed or dropped. |
| A mark that raced a split was answered as done and dropped, or as absent. | Each answer is compared with the log. |
| `audit` failed when one shard's part had expired. | The production audit runs with one pack after another expired: 13 of 45 seeds failed. |
| A reboot with a wrong clock sealed the future. | See [fleet time](fleet-time.md). |

With packs of 32 KiB the audit found nothing in 24 seeds, because nearly every expiry took the whole run with it. It needed small packs, and a `keep_raw`, which
puts chapters in a lane that outlives their steps.

## Counting the gone

| Option | Outcome |
|---|---|
| List them all | A fleet that is killed at each deploy has tens of thousands a day, in every seal, for ever. |
| Count what falls off the list | The count stays too high for a day after they return, since nobody knows that they were in it. |
| That, and note in each dedupe mark when its stream went | Chosen. Marks are kept for ever anyway. One that returns after a split is taken off in its new shard, so a shard's count can be negative and the sum is exact. |

Old logs must replay to their old digests, so this is format 3.

## The block that a halt took away

| Option | Outcome |
|---|---|
| A new shard copies its parent's open blocks | It mends the reported case only. Two old shards can also differ on whether they heard the halt first. |
| Every shard opens whatever any other has | It has already totalled those rows as outside any block, and the block is in no schedule. |
| A halt never shortens the schedule below the horizon | Every halt would seal more blocks of control, to guard against a rare one. |
| A shard of several drops what the schedule no longer has | Chosen. It also frees blocks that are stuck already. A lone shard still seals its block, which loses nothing. |

## Marks

A step now says of each mark whether it took. Each shard's answer names the end of its range, and the asker follows those ends until every id is covered.

I thought that was all. The simulator then found a former owner, cut off from etcd, that answered "absent" from its stale roster, in 3 of 45 seeds.
Only a commit proves ownership, so every shard now commits a step for a mark, even if the stream is not its own.

## Expired parts

The scan took another shard to be done with a block when the block ended, but it may close its part half an hour later. Using the seal's time
instead calls whole blocks expired, when a shard was born between the closing and the seal. My second try asked each shard, and failed the same test. The scan now
follows the parts as a merge does, and reads each needed log up to its closing. That happens only when expiry has cut a log short.

## The roster's cost

Ten experiments that end together, on a busy machine. Each figure is the best of 15, and the digests did not change.

| Change | Before | After |
|---|---|---|
| Sort only what a seal lists, and look closely only at streams with a gap: ten seals of 4,000 streams | 92 ms | 9 ms |
| The same, with 2,000 streams, which are all listed | 18 to 35 ms | 7 to 10 ms |
| Blocks that are alike share one look for an awaited stream, with 2,000 | 1.1 to 1.7 ms | 0.1 to 0.2 ms |
| Compress a step's seals together, which takes about 4 ms, with 2,000 | 1,062 kB | 41 kB |

A count of owing streams would end the look altogether, but it is more state to keep right through joins, marks, splits and rewinds. A table of
rosters in each link would save the same bytes as compression, but readers decode one seal at a time. Seals in different steps still repeat their roster.
