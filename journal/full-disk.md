# Getting out of a full disk

## The problem

Fill the disk with no retention, then set one. The command said "deleted after 8s", and nothing was ever freed. It looked like one fault, and was four.

1. The block that was open when the disk filled could not seal, and an unsealed block kept everything since it began.
2. All that was stored before the first retention was one era. So that block kept all of it, and even with no block, a retention of a day would
   have freed nothing for a day.
3. A shard's last checkpoint shares a pack with up to 256 MiB of measurements. On a small disk that pack is everything. Only a new checkpoint
   frees it, and that needs room.
4. The committer retried the refused write for ever, so no mark, seal or checkpoint could get past it.

## Options

Only the last of each table was built.

| To get the open block out of the way | Why not |
|---|---|
| Keep room, and seal it | This was our first guess. But the block waits for measurements that are in spools, and they may be larger than any reserve. To seal without them would make good data late. |
| Keep only the packs that it needs | Every pack mixes all shards, so a block that waits for three days needs every pack of those days. |
| Let it seal without its raw data | Chosen. The tally is in the checkpoint. Raw data is read again only to exclude a part of a block in which a cache was in doubt, and excluding the whole block instead is always safe. |

So a block keeps its raw data while it runs, and for the retention after that. With cache agents it does so for up to `missing_after` longer, and
on a full disk not at all.

| To keep room for checkpoints and seals | Why not |
|---|---|
| Servers announce "nearly full", and owners stop taking batches | The news takes up to two seconds, and a backlog can write the whole margin of a small disk in that time. |
| A flag on each write that may use the reserve | It changes every layer down to the channel between servers, and the checkpoint would still land in a raw pack, and keep it. |
| Write such steps to the kept shelf, which may use three quarters of the reserve | Chosen. The pack's name is the flag. The head then leads to no raw pack, and that fact is how retention learns that the disks are full. |

The cycle that meets the full disk has already changed its ledgers, so it is dropped, and its shards are replayed. Nodes reconnect once. In the steps
that follow, the ledger's time stands still. That one rule gives the rest: nobody falls silent, and no block becomes due that a newborn node
could not have registered for.

Each fill leaves one checkpoint a shard on the kept shelf for good. A retention that is too long for its disk fills it once an era.

## What we nearly got wrong

- Dropping the cycle disconnects the nodes, and a node gets grants and halts only once its Hello has been committed. So a full disk would have
  stopped halts. A stream that is on the roster is now greeted without a record.
- With hourly eras, "the newest nine never expire" protected nine hours of a 30-day retention from a clock that leaps ahead, where it had protected
  half. Short eras now count for only their length.
- An era that began while fleet time was ahead would have held up the next for as long as the error. Dates in the future are now pulled back.
- The launcher trimmed its log by copying it first, which fails on a full disk, just when the log grows fastest.
