# Owners after a fault

## Problem

A lost zone cost waits of 78 to 95 s, while most batches waited 2 s. Catching up cost 0.13 to 0.20 CPU-seconds per million, against a goal of 0.06.
And [archiving the blocks that wait](waiting-blocks.md) had made a shard that is far behind half again to twice as dear.

## Where the time went

We sampled the owners' stacks and counted their steps through a kill, on servers of one core. Another engineer did the same on nine separate machines.

| Phase | Measured | Limit, and how it is counted | Why |
|---|---|---|---|
| Replaying | 16 to 19 s for an owner's last shard | 1.1 s: 33 shards at the 32 ms that one takes in `owner_recovery` | Four ran at once. Each read about 14 links in turn, each read took about a dozen turns of the loop, and each turn held a whole step. |
| Draining: a batch of 10,000 rows | 420 µs in an owner, of which 116 took the batch | About 60: zstd 21, the fold 9, and an estimated 30 to hash it and pass it through TLS three times | Each shard stepped three to five times a second, for four or five batches. A step costs 0.2 ms with warm caches, and 0.9 ms there. |
| Draining: the worst wait | 60 to 78 s | The outage, if the owner can take more than its load | Senders were served in the order of their coming, and large shards at half the pace of small ones. A Hello waited for one round, and its batches for another. |
| Sealing, with 3,000 blocks open | 22 ms a batch, on a busy machine | The seals themselves, at about 0.5 ms each | Each batch and each seal looked at every open block. |

Our first guess was that a backlog is dear because it is taken batch by batch. But Python's part in taking a batch was a fifth of an owner's time. Steps, looks and grants were more.

## What each change gains

Figures with three values ran by turns on a machine of their own. Every total was exact, and the seals had the same digests before and after.

| Change | Before | After | Its price |
|---|---|---|---|
| Sixteen replays at once, and a reader that is itself busy asks no second server | The last took 16 s | 6 s, in one run each on a busy machine | Up to 16 chapters in memory, of 12 MiB each |
| Replays get twelve turns of the loop after each step | | Not measured alone. With the row above, 128 of 139 shards were served within 9 s of a zone's loss. | Live shards are slower meanwhile. |
| Open blocks are looked up by their ends, and a seal copies a tally that it used to add to zeros | Far behind: 759, 560, 552 µs a batch | 379, 346, 354. Before tallies were archived, it was 352 to 388. | None |
| A cluster's part of a grant is encoded once | Greeting 500 nodes of 100 experiments: 54, 52, 49 ms | 10, 10, 9 | None |
| A pause travels by name, as a halt does | A whole grant to every node at once | It comes with the next Ack. Not timed alone. | None |
| Early commits wait 20 µs for each stream and each shard that has asked, up to the tick | 3 to 5 steps a second in each shard | One, by the rule, once ten shards of an owner with 5,000 streams ask. Not timed alone. | In a large owner, a node that calls again waits for the tick. |
| Half of a step, and three quarters of a cycle, go to Hellos and the oldest watermarks | | Shown only by tests of the order | A sender's turn may take 20 steps to come, and not 10. |
| A look of the watch walks no waiting senders | A sixth of a saturated owner, by its stacks | Not measured again | None |

An ordinary backlog gains little: `owner_recovery` went from 135, 137 and 133 µs a batch before tallies were archived to 127, 147 and 124.

## The whole

These have all but the last change, and the doors' fixes on both sides. The host was short of CPU in the first pair.

| | Before | After | Goal |
|---|---|---|---|
| `catch_up --kill 3`: sealed after, s | 18.6, 14.5, 13.9 | **15.4**, 13.5, 14.6 | 15 |
| Its owners' CPU-seconds | 11.6, 9.3, 8.8 | 10.5, 8.4, 9.3 | |
| One of three one-core servers is killed at 22 million a second: worst wait, s | 75, 30, 23 | **59, 28, 34** | 15 |
| The same: CPU-seconds per million while catching up | 0.135, 0.069, 0.063 | **0.115, 0.062, 0.074** | 0.06 |

**No gain shows in these whole runs.** They follow the host's speed from one run to the next. On nine machines, with the doors' fixes too, a lost zone went from 78 s to 71 in one run each.
Those machines were 97% busy, so the order of serving could only move the wait about. At half that load the worst wait was 12.9 s.

## What is missed, and why

- **Catching up at 0.06.** It is 0.10 to 0.16 on separate machines, of which owners are about half. An owner's profile is flat: no function has over 7%, and zstd, the fold and TLS are about a quarter.
  The limit for an owner is about 0.006. Only native code for the whole path of a batch, or larger batches, would come near it.
- **Ten late minutes** have no margin. One owner works for 9 s, the kill costs 1.6 s, and the wait for newborn nodes 3 s.
- **A step with one small batch still costs 7% more** than before tallies were archived: 168 to 173 µs, against 158 to 161. With 100 experiments the two are within 2%. At 50 steps a second, that is 0.06% of a core.
- **Farepath's steady cost is unchanged.** With the bulk sender and no deploy it was 0.102, of which owners were 0.028, main processes 0.027, doors 0.018 and etcd 0.020. We found nothing to add to [the list of fixed costs](fixed-costs.md#what-remains-above-the-floor).
- **With 100 experiments,** building each cluster's grants anew after every heartbeat was 9% of an owner. Only their expiry changes, so they could be kept, at the price of a shorter lease.

## What failed, or was not built

| Option | Outcome |
|---|---|
| A gap of 25 ms for each shard that has asked | Steps stayed at 200 a second for 130 shards, since few have asked early in a gap. So the gap now grows with the streams too. |
| The oldest first, one batch at a time | Each batch then had its own Ack, which a test forbids. Whole turns go by age instead. |
| Streams that are up to date first, and then the oldest | Not built. In an owner that is short of time, the few that are behind then bear all of the lack. That was the fault. |
| Hold a backlog while blocks that have all their reports wait to seal | Not built. It would archive nothing, but costs 3 s for each roomful, and a seal that is stuck would delay rows again. |
| Each segment names all those since the checkpoint | Not built. It saves round trips, but needs a new field, and sixteen replays already fill the calls to a peer. |
| Count the wait for newborn nodes from a backlog's Hello | Not built. It would save 3 s of the ten late minutes, but leaves a newborn node no margin in a crowd. |
| Merge a stream's batches | Not built. Each has its own number, checksum and late answer, and it would save a part of that fifth. |

The property test of groupings first failed, on the old code too. A request that is under way at a block's last report counts as unrecorded if the seal comes before the next batch.
That depends on arrival by design, so the rig now has none under way at that instant.
