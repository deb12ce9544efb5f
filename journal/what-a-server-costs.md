# What a server still costs, and what would lower it

## Problem

After [the rounds](rounds.md), Farepath cost 0.12 to 0.15 CPU-seconds per million, against a goal of 0.09 and a floor of 0.036. The other loads missed theirs too.
Waits had grown, and the whole machine's CPU had not fallen, so work might only have moved to the nodes.

Figures here are from a shared 32-core machine at a load of 40 to 120, in ms of CPU a second for three servers and etcd. Each pair ran side by side, once unless it says
otherwise, and like runs differ by about 4%. [Benchmarks](../docs/benchmarks.md) has the figures that count.

## No work moved to the nodes

For 14 million measurements from 300 real nodes, `switchback fleet` took 103.5 CPU-seconds with 0.5.0, and 102.3 after the rounds. That is 7 for each million, mostly for its
made-up requests and caches, or fifty times what Farepath's servers take. So the servers' saving is 1% of the machine's CPU, and cannot be seen there.

The longer waits are the price of the rounds. A batch waits half a tick, then the round's lead of 0.1 to 0.3 s, and then its commit. A join in a large deploy waits for the tick.

## What each change gains by itself

| Change | Load | Before | After | Its price |
|---|---|---|---|---|
| Inventories and the harm watch's totals go on standing connections, and owners with no shard are not asked. With the third row. | Farepath, no deploy | 221 | 208 | A server of 0.5.0 gets two requests for each look of the watch. |
| The scrub reads past the page cache. | The same, main processes only | 58.5 | 55.1 | None. The total did not show it: 208 and 212. At 20 million a second the cache had cost 5%. |
| A cluster's rounding says once whether any edge is inside a tick. | µs for a batch of 833 rows in an owner, three pairs on one core | 43.0, 42.0, 44.3 | 41.2, 39.9, 41.9 | None |
| With 100 streams or more, a server checks its time for new nodes every 0.4 s at most, not every 0.05. | 12,000 streams, with a deploy and a block's end | 589 | 544 | The median join took 1.04 s for 0.94, on a starved machine. |
| h2 checks no headers of etcd's. | Idle | Not measured by itself | | None |

Every total was exact, and nothing was excluded as `clock`. Farepath's median wait stayed at 0.68 s. Nodes, and what is stored, are unchanged.

I had not expected the checks of the time. Each new node has no fleet time, so its door asked its server, which called a peer and briefed every door. That woke five processes.

## What failed

| Attempt | Outcome |
|---|---|
| Cython on 23 hot modules of the door, the owner and the ledger, unchanged | A batch took 33 and 29 µs in the door for 31 and 27, and 72 and 60 in the owner for 68 and 60. |
| Debian's Python, which is built with profiles, in place of a plain build | 5% less for a batch. The image has it already. |
| OpenSSL on the socket itself between servers, as doors have it | Both ends of a 1.4 MB write took 1.95 and 3.04 ms with the socket corked, for 2.80 and 2.07. Plain TCP takes 0.9, and the cipher 0.7. |
| Three copies fewer of each batch in a door, and one in an owner | A batch of 26,000 rows took 35 to 41 µs in the door either way. |
| `__slots__` for a door's connections | 1.4 µs a batch, which is 0.3% with 24,000 streams |
| Keeping no batch's last groups | 2.9 µs a batch, but `check`, the forecast and a metric need them. |
| A smaller hash table in the nodes' zstd, on four kinds of rows | Batches decompress 3 to 12% sooner, which is under 1% of the heavy load. |
| `GOGC=400` for etcd | 50.0 became 50.6, idle. |
| Only etcd's leader opens a connection for its upkeep | 55.2 and 54.0 became 53.8 and 54.1, idle. |

My guess was that the interpreter was the cost, since it is half of every profile. But compiling it away gains nothing. The time seems to go to cache misses, on each
stream's objects and on code that runs once a second. This machine has no counters to prove that. No function of ours has over 6% of the whole, so no small native module would help.

## One owner for all shards

Each owner with a shard pays for a commit a second, so `benchmarks/one_owner` gives all of a small install's shards to one. Farepath took 196 for 217, with the same waits.
It is not used: the loss of that server would stop every cluster, where it now stops a third, and all replays would come at once.

## What is left above the floor

| | Now | Goal | Floor | What is above it |
|---|---|---|---|---|
| Three idle servers | 53 to 55 | 50 | 24 | Main processes 18, a third each for heartbeats and for calls about the time. Launchers 5, doors 5, readers 3, owners 1.5. etcd is at its floor. |
| Farepath, no deploy | 208 to 217 | 180 | 72 | Owners 75, main processes 57, doors 40, etcd 31, the rest 12. Real nodes at a seventh of the rate took 210 under a profiler, so nearly all is paid by the second and by the batch. |
| With a deploy and a block's end | 356 before these changes, and 294 in a later run | 220 | | Doors double, for handshakes and for two urgent Pings from most nodes. The window of 30 s has a block's end, which really comes once in 1,200. |
| 12,000 streams at a million a second, with both | 544 | 250 | 59 | The interpreter has 18% of all in doors and 24% in owners. The doors' kernel has 11%, and their TLS 7%. |
| 20 million a second | 984 before these changes, and 692 in a later run at a lower load | 500 | 300 | Before: the interpreter 30%, the kernel 26%, TLS 14%, copying and allocating 11%, zstd 7%, the fold 3% |

The windows also hold a new install's first scrub, and the watch's extra folds in an experiment's first three minutes. Those are about 3% and 1.5% of Farepath.

What would reach Farepath's goal is known, and each costs something that matters more than 30 ms of CPU a second.

| Step | Gain | Why not |
|---|---|---|
| A commit every two seconds | 15% | Every wait, the harm watch and the confirmation of a halt are half a second longer, and a failover up to a second. |
| One door until it is crowded | 8% | A paused door's nodes would be twice as many, and would take twice as long to hear of a halt. |
| One owner | 10% | See above. |
| Rarer heartbeats and calls between servers | Idling's last 4 | A dead server is found later. |

For many streams, the relay is the remedy: it sends one stream for each machine. For the heavy load, larger batches would save about a tenth by estimate, at the price of the nodes' memory.

## What a quiet machine then showed

The single runs under "What is left above the floor" flattered us. In [three runs each](../docs/benchmarks.md#cost-when-nothing-fails), by turns with 0.5.0, the medians were:

| Load | Of 0.5.0's cost | Times the goal | Times the floor |
|---|---|---|---|
| Farepath, with real nodes | 67% | 1.4 | 3.4 |
| With a deploy and a block's end | 77% | 1.6 | None was computed. It is 4.8 times that of the row above. |
| 24,000 streams | 79% | 2.0 | 8.5 |
| 20 million a second | 75% | 1.7 | 2.9 |
| Three idle servers | 61% | 1.1 | 2.3 |
| 24 idle servers | 33% | 0.86 | None was computed. |

So Farepath is 66 ms a second above its goal, not 30. Reaching it would take the first three of those steps together, if their gains multiply, which was not tried.

A kill at 25 million a second first gave worst waits of 13.9, 9.1 and 4.6 s, where [b478974d](failover.md#acting-on-what-is-seen) gave 3.7 to 3.9.
The cores waited 267, 305 and 36 s in all for their host, counted over each run and the benchmarks that followed it, and senders stalled in the first two.
A lack of cores is known to cause such waits. [Run by turns](failover.md#a-suspected-regression), the two commits were alike but for one starved run.
In the third run, finding the victim dead took 1.4 s, owning its last shard 1.4 s more, and the worst wait was 1.7 s longer than both together.

## NATS JetStream

One run of `benchmarks/jetstream.py` at Farepath's size, with a deploy and a block's end, gave 0.147 CPU-seconds per million for Switchback. JetStream took 0.188 with one stream, and 0.246
with one for each cluster. It neither tallies, grants or seals, nor syncs before it answers. So we cost 78% of the better, and miss the goal of half.
[Three quiet runs](../docs/benchmarks.md#against-nats-jetstream) gave 75%.

## The interfaces

| What | Time | Where it goes |
|---|---|---|
| `blocks`, 40,000 seals, by turns | 3.8, 3.6 and 3.5 s became 1.9, 1.7 and 1.8. | One reader made every page, at 27 µs a seal. Now the clusters are dealt to all the servers. The command itself takes 12 µs a seal, for 15. |
| `export`, batches of 667 rows | 2.4 million rows for each CPU-second, unchanged | Parquet's writer alone takes 45% of that, so it is about twice its floor. Columns that cannot be null would save 6%, but change the schema. Each server runs two scans. |
| `export`, 40,000 one-second blocks with 4.8 million rows | 25 s, at low priority and a load of 76 | Tiny batches that cross many edges. No part has over a third. |
| `status` beside 1,000 finished experiments | 1.1 s at a load of 99, unchanged | 0.6 CPU-seconds in the command, and 0.4 in the servers |

### Every interface, by turns with 0.5.0

In [three runs each](../docs/benchmarks.md#other-interfaces) at 6f5b4c7d, `blocks` on 40,000 seals took 41% of 0.5.0's time, by the medians. `export` is no faster.
Of the figures that were worse in every new run than in any old one, these matter most. None was profiled.

| What | 0.5.0 | Now |
|---|---|---|
| The analysis of 400 clusters by 1,008 blocks | 0.81 to 0.93 s | 1.19 to 1.26 s |
| The same, with all that its page needs | 1.37 to 1.45 s | 1.68 to 1.95 s |
| `status`, with 400 shards | 0.40 to 0.48 s | 0.49 to 0.52 s |
| A small `audit` | 0.21 to 0.26 s | 0.28 to 0.31 s |

`plan` takes over 4 s on 768 rows in both releases, where it [once took 0.8](past-runs.md#interfaces).

Two benchmarks printed a check of their answers but did not assert it. Both checks failed in all three new runs, and in no old one.

- `series` counted 1,608,000 of 2,400,000 requests over OTLP. Its 100 sources shared one start, to the nanosecond, so [the rule for forks](../docs/specification/sources.md#choosing-counter) took 99 first exports
  for baselines. Each source now has its own start. The cost is read from the second export on, and was not measured again.
- In `audit`, the command exited with 1. At a small size, the digests of the replay differed from those in the log, which the benchmark writes without a server. Logs that servers wrote passed, in `interfaces`.

Each run had 200 s, which was too little for some. `reports --rebuild` gave no figure in either release. `valkey_cluster` had only the last part of that time, and gave one in six runs.
The float64 case of `stored_bytes` gave one in three, and two with 0.5.0. A script that was to write 400,000 seals straight into a log left under 200 to list in either release,
probably because it outran its 320 s. So **`blocks` has not been timed at 400,000 seals,** where 0.5.0 took 31 s.
