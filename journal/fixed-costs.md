# The servers' fixed costs, and one key for each owner

## Problem

After the merge, Farepath cost 0.186 CPU-seconds per million, where the parked work alone had 0.125. The goal is 0.085 and then 0.06, and the floor 0.036.
At 2 million a second, 0.085 allows 170 ms of CPU a second. With the bulk sender, three servers took 365 to 378:

| | Owners | etcd | Main | Doors | Launchers | Readers |
|---|---|---|---|---|---|---|
| Loaded | 126 | 84 | 66 to 86 | 56 to 64 | 14 | 11 |
| Idle, with 40 open shards | 16 | 59 | 32 | 8 | 16 | 10 |

Most of the regression is etcd and its callers: the parked work had 31 in etcd, and about 5 in launchers. The merge kept 0.7.0's guards, so every transaction went through the JSON gateway
and was confirmed by a second call, and each launcher called twice a second for its note. The copies of the metadata did not show in any profile.

One call, in ms of CPU, at eight calls a second. etcd's is that of all three members, beyond idling.

| Call | etcd, by JSON | etcd, by gRPC | The caller: aiohttp; h2 |
|---|---|---|---|
| A commit of 13 heads | 7.8 | 4.7 | 1.5; 2.1 |
| The same bytes under one key | 4.0 | 2.4 | 1.0; 1.3 |
| A heartbeat | 6.1 | 2.7 | 1.0; 1.8 |
| A second member's read | 1.4 to 1.6 | 1.5 to 2.3 | 0.9; 1.2 to 1.6 |

So a write costs 4 ms whatever it holds, and what counts is how many there are.

## What each change gains by itself

Each pair ran side by side, once, with the bulk sender and no deploy, on a shared machine at a load of 15 to 57. Figures are ms of CPU a second. Like runs differ by 3 to 5%,
so for small gains only the process that was changed says anything. Every total was exact, and 1.99 bytes a measurement were stored throughout.

| Change | Before | After | Where | Its price |
|---|---|---|---|---|
| Nodes take their turns just before the even seconds. | 322 | 298 | Commits, 3.2 a second to 2.1, and in later runs 1.8 | See below. The median wait fell from 0.88 s to 0.68. |
| Calls to etcd use only aiohttp's parser. | 306 | 290 | Launchers 14.1 to 9.6, readers 11.5 to 10.0 | 90 lines that rest on a class which aiohttp does not document |
| A heartbeat sends no reads for its failure, and a launcher watches for a recovery. They ran together, and with the next. | 280 | 280 | etcd 60.2 to 56.7, launchers 9.0 to 8.1 | None. The note is as fresh as before. |
| A door copies each batch once less, writes in pieces, and checks each token once. | | | Doors 51.9 to 49.7, and 206 to 202 at 20 million a second | None |

### Speaking together

A commit every two seconds had been known to save 15%, and was refused because every batch would wait half a second longer. But a batch waits only because its node cut it at a random time.
So the tick stays at one second, and the nodes move: each keeps its interval of ten seconds, and takes its turn 0.4 or 0.5 s before an even second. The odd ticks then have nothing to commit.

- The owner asks for it in each grant, and only while its work is under a sixth of a core. A busier one could not answer two seconds' worth in time, and has little to gain.
- A busy node would spoil it for all. So its batch may grow from 1 MB to 2 while it waits for the next such turn, and its cut then takes twice as long.
- The harm watch hears of a large cluster every two seconds, not every second. That is half a second later on average, by arithmetic. Each of its looks, 2.5 s apart, still has news.
- Nodes of 0.7.0, agents, and nodes in blocks under 280 s do not take part. Joins and closes still get the next tick, so a deploy takes much of the gain.

The first version asked only once an owner had 100 streams, and gained nothing: 307 became 302. The nodes that had joined first were not told until their next grant, and were enough to fill every tick.

## The other design

`benchmarks/one_key` gives each owner one etcd key for all its heads, and lets a commit carry its server's heartbeat and time. An owner's steps already share one stored write.
It is complete enough to fail over and restart, with exact totals. Its commits still compare each shard's claim, and it has no migration and no fault tests.

| Side by side | The product | One key | And the heartbeat |
|---|---|---|---|
| ms of CPU a second | 300 | 296 | 293 |
| etcd's writes a second | 5.1 | 5.1 | 3.7 |

Then they ran by turns on a machine of their own, three times each. To save time, five benchmarks ran at once and shared one disk, so waits are far longer than alone.

| | The product | The other design |
|---|---|---|
| Cost, with the bulk sender | 0.154, 0.159, 0.155 | 0.145, 0.152, 0.164 |
| Median wait, s | 0.62, 0.62, 0.60 | 0.58, 0.62, 0.62 |
| A halt reaches the last node, s | 0.30, 0.30, 0.40 | 0.32, 0.30, 0.32 |
| Bytes a measurement | 2.00 | 2.00 |
| The sender's CPU-s per million | 0.26, 0.25, 0.25 | 0.24, 0.24, 0.25 |
| Worst wait after a kill, s | 3.2, **5.8**, 4.9 | 3.4, 2.4, 4.5 |
| Worst wait at 30 times the load, s | 3.1, 8.4, 9.5 | 2.7, 4.3, 5.6 |
| First Ack after a restart of all, s | 3.8, 7.2, 8.3 | 3.2, 4.1, 5.1 |
| The slice, with a kill: cost; worst wait, s | 0.065, 0.068, 0.067; 18, 22, 21 | It did not end within its 135 s. |

Since the slice ran differently, the two sides did not have the same neighbours, and these waits cannot be compared.
So two of them ran again, one at a time and by turns, on the shared machine at a load of 27 to 58. Every failover's totals were exact.

| | The product | The other design |
|---|---|---|
| Worst wait after a kill, s | 3.0, 2.4, 2.6 | 2.4, 2.7, 1.7 |
| First Ack after a restart of all, s | 9.4, 6.6, 3.9 | 14.3, 7.1, 3.9 |

Each also ran the slice once there, at 8 million a second with a kill, and with exact totals. The product's worst wait was 52 s and its cost 0.72, and the other's 24 s and 0.22.
But their senders stalled for 13 and 5 s, which spoils both runs. Why they did was not traced.
**The slice and the overload therefore have no fair comparison yet.**

**The product stays as it is.** The other design saves 2%, which is within the noise. Speaking together had already halved the commits that it makes cheaper.
It would be a new format for every reader of heads, and a paused main process would stop its owners' commits.

## What else failed

| Attempt | Outcome |
|---|---|
| An early commit for a join only once in ten seconds | 306 became 286 with one node replaced a second, about half of it noise. It was taken back, since a lone joiner after a burst waited for the tick. |
| One door for each server | Doors 53 to 45. Not kept: a paused door would hold twice the nodes. |
| OpenSSL on the socket for senders only | 2.8 ms for 2.7 MB, against 3.0. The receiver takes 3.1 either way. |
| Huge pages for all of a process's memory, Python's arenas included, and `GOGC=400` | 313 became 300, which is within the noise. |
| httptools as the parser | Not tried. uvicorn changes its behaviour once that is installed, and apps install this package. |

## The number

With 3,000 real nodes, by turns on a machine of their own. Every run acknowledged all that was recorded.

| | Cost | The whole machine's CPU-seconds, mostly the fleet's |
|---|---|---|
| 0.7.0 | 0.220, 0.224, 0.237 | 1,212, 1,146, 1,210 |
| c004495c | **0.145, 0.135, 0.145** | 1,197, 1,149, 1,251 |

**Both goals are missed.** That is 65% of 0.7.0's cost, and four times the floor. Just after the merge, on a busier host, it was 66%.
So this measurement does not show the gains above, which add up to about 14% with the bulk sender. The fleet's autoscaler buys early commits, and the features
that came meanwhile have a cost, but neither was measured apart. Nor was the merge's own commit run on this host, or JetStream.
[Later](cost-in-a-real-fleet.md), the cause turned out to be a deploy, and not the autoscaler.

## What remains above the floor

These are rough sums of samples, in ms a second, from real nodes' servers on the shared machine, before the last three changes.
The run cost 0.173, the sampling included. The floor is 72 in all.

| Part | ms | What would lower it |
|---|---|---|
| Python for each batch: doors 25, owners 33 | 58 | Native code for the whole path. No function has over 3 ms. Or half as many batches, which doubles what a vanished machine loses. |
| TLS, copies and the kernel, for 16 MB a second | 62 | Little: 2.3 ms a MB for each hop, whichever way it is called |
| zstd and the fold | 20 | This is floor. |
| Python for each shard's step, the watch, and commits | 35 | Fewer owners, or rarer commits |
| Heartbeats, with etcd's share, briefings and calls for the time | 48 | gRPC, about 8. A heartbeat that only compares, and is confirmed by an echo, about 7. Both are estimates. |
| etcd's commits, and its idling | 35 | |
| Doors' and main processes' wake-ups, disk writes and the first scrub | 45 | One door, 8 |
| Launchers and readers | 18 | |

Nothing here is over a fifth of the whole, and no single step that is known gains over 3% without fewer owners or longer waits.
