# Farepath, through to a verdict

**The question.** With 3,000 real nodes and 40 cache clusters at 2 million requests a second, does an experiment reach a verdict through all three
failures at once: 2 s of skew, 400 joiners, and a cluster that delivers ten minutes late? Does its interval hold the truth, where that of a split by session does not?

No run had shown that. [The large run](large-run.md) with a process for each node overloaded its busiest caches, and was withheld. With ten nodes to a process
it said `better`, but its cut lasted 41 s, no split stood beside it, and the verdict's rules have since been replaced. The `late-metrics` scenario has the ten minutes, and asks for no verdict.

## The fewest machines

| Option | Outcome |
|---|---|
| A process for each node | Not repeated. It starved on 196 cores, and what it adds is the cost of 3,400 interpreters. A packed node has its own connection, stream, spool and clock too. |
| About 20 machines of four cores | Kept for a question that one machine leaves open. It has real power cuts and separate clocks. |
| The development machine | Other work keeps its 32 cores full, so it can only rehearse. |
| One quiet machine of 32 cores, with network namespaces | Chosen. At 6 to 12 µs a request, the fleet needs 12 to 24 cores. |

## Settings, fixed before the first run

`plan --nodes-per-process 75 --block 20s --blocks 42 --cut-blocks 30 --declared --skew 2s`, with the default seed.

- The busiest cluster, with a quarter of the traffic, is the late one. So 30 of its 42 blocks arrive after the cut.
- After ten minutes a node knows the time only within 0.3 s either way. Blocks of 20 s are the shortest that have the whole guard window of 1 s, as real blocks do.
- The joiners start 14 s into a block, in its kept window.
- The experiment declares what the demo does: the matched coin, and settling within the washout. Both are true of these caches, and a run of 14 minutes needs the second for any verdict.

It passes if the verdict is `better`, the interval holds the truth, the split's does not, every promise holds, and under 0.1% of the load is shed or unanswered.

## The second run's settings

During the first run, one process was using a whole core: the one with all 200 joiners of the busiest cluster. So before that run had any result,
I fixed a second, which deals the fleet to eight parts in place of two, with `--nodes-per-process 50`. The experiment, load, seed and faults are the same.

## What happened

[The figures](#the-first-two-runs) are below. The machine was held for 38 minutes. These are all the runs:

| Run | The truth | Switchback | Outcome |
|---|---|---|---|
| Rehearsal, 24 nodes | | | A wrong name in my change to the rig ended the fleet. |
| The same, with a cut of 40 s | +5.060 | +5.028 (4.793 to 5.233) | `better`, and exact |
| Full size, two parts | +3.095 | +3.073 (3.017 to 3.120) | `better`, and exact. It shed 0.116%, so by the rule above it failed. |
| Rehearsal of eight parts, 48 nodes | +6.096 | +5.968 (5.531 to 6.870) | `better`, and exact |
| Full size, eight parts | +3.056 | +3.041 (3.014 to 3.072) | `better`, and exact. It passed. |

The split by session found +0.006 (0.002 to 0.011): both arms read one cache, so it sees a five-hundredth of the gain, and is sure of that.
The caches did not overload. In the second run the busiest process used about two thirds of a core. The product needed no change.

The order of requests matters more than I expected. In numbered order the truth is +2.927, which lies outside both runs' intervals. So at this size, only
the keys as served can judge the interval, as [the large run](large-run.md#the-truth) had already chosen. The split cannot use those, because a cache is not told the session.
It is 2.9 points from its own order's truth, and the orders differ by under 0.2.

## What missed

**Catching up took 108 and 115 s,** against a goal of 20. Earlier releases took [53 s with real nodes, and 8 to 36 s with a bulk sender](past-runs.md#catching-up). [The cause](#why-catching-up-was-slow) is only partly established.

- I blamed the first run's on its process of 200 joiners. Some of that cluster's nodes still had no fresh time 78 s after the heal, which is also why the flip spread missed.
  The second run cured that, and was no faster. So the guess was wrong, or only part of it.
- In the second run the machine was 4 to 17% idle in the first minute after the heal, and the busiest server process used 35 to 61% of a core. Nearly all the shed load was the busiest cluster's.
- Blocks of 20 s make a node cut a batch every second, so the backlog was about 500,000 to 570,000 batches. Real blocks would make a tenth as many.
- The first late block sealed after 57 s, and the second after 85 s, with the kill between them. The other 28 took 31 s. A block waits for its slowest stream, so a few streams may have lagged far behind the rest.

The next thing to try is servers on machines of their own. I had put the kill 72 s after the heal, trusting the 53 s. It fell inside the backlog, so
these runs show that a kill there loses nothing, and say nothing of how fast a failover is.

**Three caches confirmed one flip 4 to 11 s late** in the first run, 38 s after the heal. Three million requests were excluded as `mixed`, nearly all in the washout, and none had a wrong label.
Each cache shared its process with dozens of nodes that were delivering their spools, which may be why. In the second run no cache was over 0.6 s late.

**Steady seals took 4.5 s at p99,** against the rig's 2 s. That target is older than today's timing, which waits 3 s for newborn nodes and promises 5 s. I left it as it was.

One server logged "Future exception was never retrieved" in the first run, for a timeout in `reader_link.py` during the audit. The audit passed.

## Why catching up was slow

I suspected a regression since 0.5.0: one commit a second with a small window, or the node's new backlog. **Neither explains it.** A sender that has spent its window
still asks for an early commit, and the rule for windows has not changed. From the heal to the last late batch's answer, with blocks of 20 s:

| Ten late minutes | 0.5.0 | 3d607af2 |
|---|---|---|
| Simulated, 4 nodes, 2,400 batches, three seeds | 1.45, 1.25, 1.65 s | 1.15, 1.05, 1.65 s |
| Simulated, 130 nodes, one 300 times as busy, 50,000 batches, one seed | 1.45 s | 2.15 s |
| Real servers on a quiet machine of 32 cores, 950 bulk nodes, 300 million measurements, alternating runs | 17.8, 18.5, 17.9 s | 21.4, 19.8, 18.4 s |
| The servers' CPU for a million measurements in those runs | 0.20 to 0.23 s | 0.19 to 0.21 s |

```sh
.venv/bin/python -m benchmarks.scale --clusters 2 --busiest 0.95 --nodes 1000 --rate 526000 --block 20 --boundary 14 \
  --backlog 600 --outage 12 --seconds 16 --settle 2 --ramp 4 --redeploy 0 --processes 20 --stall 30
```

So today's code may be a tenth slower, and has no margin on the goal with such short blocks. It is not five times slower. The bulk sender has the real session, but no spool on disk.
In one run of 0.5.0 its check found a sum of 5.1e16 off by 5, with all counts equal. A double's step is 8 there, so I take that for rounding.

The full runs had recorded each slow batch's cut and answer, in `stalls`. For the batches cut 590 to 595 s into the cut, the answers came this long after the heal:

| | First | Median | 75% | 99% | Last |
|---|---|---|---|---|---|
| First run | 27 s | 35 s | 50 s | 105 s | 106 s |
| Second run, the part with the hot nodes | 64 s | 75 s | 77 s | 81 s | 110 s |
| Second run, the other part | 65 s | 70 s | 72 s | 80 s | 80 s |

The two runs were slow for different reasons. The records do not name streams, so I know them only by their number and their part.

- **First run: the rig.** 727 streams were done within 54 s, and 207 took 69 to 106 s. That fits the one process with 200 joiners, which was already using a whole core.
- **Second run, the first 80 s: a full machine.** One owner process folds all of a shard. It got 35 to 61% of a core, at a load of 53 to 68 on 32 cores,
  and its pace followed its share: 4,100 batches a second at first, and 8,500 later. I did not measure how much of its waiting was for a core, and how much for the nodes or the disks.
- **Second run, the last 30 s: three streams.** The cluster has three hot nodes, at 30 times the mean, all in that part. By 81 s the slowest had delivered only 45 s of its 600.
  This part is the design, in both releases: a step gives each waiting sender an equal turn in bytes, so a node with 30 times the bytes has most of them left when the others finish, and every seal waits for it.
  It then sent about 20 batches a second, from a process that it shared with dozens of nodes.
- **The kill** added little to the others: the shard had a new owner within about 2 s, and they finished within 10 s of it.

Nothing was changed. To serve first the stream whose watermark is oldest would keep hot nodes level with the rest, but that changes fairness under overload, and is untried.
There is no expected failure, since the simulator charges no time for CPU and catches up in 2 s.

## The first two runs

There were two runs. The first had 75 nodes to a process, and only two processes for its joiners, which was too few. Effects are in points of hit rate.

| | Run 1, at 1437afcb | Run 2, at 2485f0ad | Goal |
|---|---|---|---|
| Verdict | `better` | `better` | `better` |
| Effect, and its interval | +3.073 (3.017 to 3.120) | +3.041 (3.014 to 3.072) | Holds the truth |
| The truth: the keys as served, replayed under each policy | +3.095 | +3.056 | |
| Measurements recorded, sealed and audited | 1,694,022,843 each | 1,694,909,488 each | Equal |
| Seals equal to the nodes' records in every count and sum | All 1,680 | All 1,680 | All |
| Wrong labels, changed seals, missing nodes | None | None | None |
| Load that the fleet shed; that no cache answered | **0.116%**; none | 0.065%; 0.00004% | 0.1% |
| Excluded: of all; outside washout | 0.74%; 0.05% | 0.53%; 0.02% | |
| Flip spread at p99: connected nodes; cut-off ones | **75 ms**; 305 ms | 6.5 ms; 304 ms | 20 ms if connected |
| The slowest joiner, from `connect` | **2.9 s** | 1.7 s | 2 s |
| Block end to readable, with no fault: p99; worst | **6.9 s; 8.3 s** | **4.5 s**; 4.6 s | 2 s; 5 s |
| The same at worst, for other clusters in the cut and catch-up, away from the kill | **8.9 s** | **6.5 s** | 5 s |
| From the heal until the 30 late blocks were sealed, across the kill | **108 s** | **115 s** | 20 s |
| Cores: the fleet; the three servers | 18.3; 1.3 | 22.0; 1.2 | |
| Cost, with faults, a batch a second from each node, and constant reads | 0.65 | 0.60 | |
| The largest server | 1,101 MiB | 1,233 MiB | |

A split by session finds +0.006 (0.002 to 0.011), so its interval misses the truth. That is a replay of the plan's 1.74 billion requests on shared caches,
and not a live run. It serves them in their numbered order, for which the truth is +2.927. A live cache gets them shuffled by its clients' batches.

The kill met the backlog, so the goals for a lost server were missed too: a seal took **90 and 98 s** (goal 8), and a batch from the cut waited **434 and 649 s** (goal 5).
Time is compressed: caches hold 3,813 keys, and the experiment declares the matched coin and `settles_within = "10s"`. Spools were in memory, and the machine was 62% and 74% busy.

## Again, for release 0.8.0

The second run's settings ran once more at fe9493f3, and [passed](../docs/benchmarks.md#farepath-through-to-a-verdict). Catching up took 30 s, where it had taken 115, so it was over before the server was killed.
The two are not a fair comparison, since they ran on different days and not by turns. We misjudged the spare room, and ran four parts of the outside check beside it for four minutes of the cut.
That filled the machine and spoiled those parts, and it may explain the slowest seals in the cut.
