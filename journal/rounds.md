# Rounds, one tick, and one copy fewer

## Problem

Release 0.5.0 cost 0.19 to 0.22 CPU-seconds per million at Farepath's load, five times its floor. The goal was half. In the first profile the doors
were the dearest processes: 85 ms a second for 330 batches, or 260 µs to read a batch, pass it on and write its Ack. They woke 350 times a second.

The cause is cold caches. A function of ours runs at 7.5 ns a bytecode in a loop, and the same code in a live server takes 25 to 38. So the
number of wake-ups, and of distinct things done in each, matters more than the work.

## What each change gains by itself

Each pair ran side by side, twice, with the bulk sender and three servers of one owner and two doors, on a shared 32-core machine at a load of 20 to 40.
Figures are ms of CPU a second for all processes, etcd included, over 20 s. Compare only within a row. Every total was exact, nothing was excluded as `clock`, and
the bytes stored did not change. Nodes run the same code as before.

| Change | Load | Before | After | Where | Median wait, s |
|---|---|---|---|---|---|
| Doors read in rounds, and all owners share one tick | Farepath, no deploy | 287, 286 | 231, 246 | Doors 84 to 42, and 349 wake-ups to 38 | 0.47 to 0.51 |
| Joins and closes wait for the tick | Farepath, five replaced a second | 351, 324 | 302, 286 | Main 95 to 78, owners 91 to 78, etcd 67 to 56 | 0.62 to 0.73 |
| Rounded floats fold through a table | 20 million a second | 805, 795 | 762, 739 | The fold, from 4.5 ns a row to 1.2 | The same |
| A server's own copy goes by shared memory, and no copy is moved again on its way to the disk | 20 million a second | 762, 739 | 684, 673 | Main 184 to 140, owners 322 to 296 | The same |
| Fewer clock readings, and no search for the folder at each write | Farepath, at a load of 55 | 248, 247 | 245, 242 | Within the noise | The same |

### Rounds

A door with 100 patient nodes or more reads them twice a second. One round is 0.1 to 0.3 s before the tick, and feeds every owner at once. A node is patient while
it speaks less often than rounds come, and says that its Pings can wait. So nodes in short blocks, with a short lease or with a backlog are read at once.

A Pong says for how long its Ping was held, and a door that has not read a Ping does not know that.

| Source of the time of arrival | Outcome |
|---|---|
| None | A node's clock would be half a second wide, and its rows excluded. |
| `TCP_INFO` | An earlier prototype. It counts in ticks of up to 10 ms, which widens every clock by that. |
| **`SO_TIMESTAMP`, peeked before the read** | It is exact, at 2.7 µs in the kernel. It goes by the wall clock, so whatever that has gained on the raw clock since the last round is taken off. |

The date holds only for the first message of a read. A connection whose bytes come with no date is never left for a round again, and on systems other than
Linux none is. Hang-ups are heard at once, since a node that hangs up must not be taken for a clone that fell silent.

Making nodes speak only on the whole second would gather their messages too, with shorter waits. It was not built: it does nothing for nodes of the last release,
nor for batches that are cut because they are full.

### Joins

An owner with 100 streams or more makes no early commit for joins, flushes and closes once they come more often than one in two seconds. A backlog, and a node that has had
to call again, always get one, so a failover takes no longer. My first rule went by the count of streams alone, and a test showed what that lost: a lone
`flush` in a large fleet at rest.

### The own copy

The plan was for owners to write their own disk. But the main process judges room, failed syncs, shrunken files and expiry at each write, and a paused owner
could hold a file's lock. Telling it would take two round trips. Shared memory takes one, saves the same encryption, and leaves one writer. It is offered only to a
worker's own server. Servers that share a machine could use it too, which would flatter every local benchmark.

## What it costs

- In a large fleet that is being deployed, a batch waits 0.7 s at the median. A new node waits up to 1.3 s for its first grant, where it waited 0.55 s, and runs control, excluded, meanwhile.
- There a `flush` or `close` takes up to 1.6 s: half a second to be read, and then the tick.
- A node that asks whether a busy door is alive waits up to half a second for the first answer.
- All owners work at the same moment, so a commit takes longer where they share cores. A round that takes much longer than the last twenty misses the tick, and its batches wait a second more.
- The simulation has the shared tick and the pace, but not the rounds, which need real sockets. `tests/server/test_rounds.py` has those, and `test_rounds_under_faults.py` with real nodes.

## What failed

| Attempt | Outcome |
|---|---|
| Huge pages for the heaps, on the guess that misses in the TLB made cold code slow | 209 became 207. |
| Another cipher | AES-256, AES-128 and ChaCha20 all run at 4.0 to 4.1 GB/s in OpenSSL 3.0 here. |
| A smaller hash table in the nodes' zstd | A batch of 26,000 rows decompresses in 65 µs, not 86, and is no larger. That is 3% of the heavy load, on synthetic rows only. Not kept until it is tried on real ones. |
| No matches in zstd at all | Five times as fast, but it also drops the entropy coding, and stores 3.2 bytes a row for 1.7. |
| Leaving the rounds at any urgent Ping | Every node sends one at a block's end, so doors woke 460 times a second for 20 s. Two in a row was still too few: see below. |
| Feeding an owner only if its feed's timer was nearly due | After a large write the timer starts afresh, so heavy batches missed the tick: their p99 went from 1.2 to 1.6 s. |
| Forwarding frames undecoded | Not built. All of a door's MessagePack work is 1 ms a second at Farepath, and 4 with 24,000 streams. The door must still read each Send's deadline and date it. |

## Against the last release

By turns with 0.5.0 on a quiet machine, with deploys and a block's end, Farepath went from 0.222 to 0.175, 24,000 streams from 0.634 to 0.601, and the heavy load from 0.055 to 0.044.
That includes cheaper idling, and all three miss their goals. I had expected 0.11, 0.27 and 0.031, because I tuned on windows with no block end, and mostly with no deploy.

Afterwards, 24,000 streams with no deploy took 634 ms a second, and 1,069 beside it in a window of 15 s that held a block's end. The doors then took 598 for 263, and woke
1,495 times a second for 99. So most nodes still left the rounds at a block's end. My guess was that they send a second urgent Ping, because the bulk sender reads a round's Pongs
late and finds them vague. Even with no block end, rounds of 200 messages often missed the tick, and the p99 wait was 1.8 s for 1.2.
Four rounds a second for large doors showed no gain in one pair of runs, on a machine too busy to tell (724 and 752 ms, and p99 3.8 and 4.4 s). Not kept.

## The block's end, traced

Each urgent Ping, each departure from the rounds and each round's end was logged, with 24,000 streams. There were three causes.

| Cause | Change |
|---|---|
| The bulk sender dated batches without the washout. So one across the end had a margin of 20 ms, where a real node's has a second, and took up to four Pings. | It dates them as the SDK does. This is no gain of the product's, and the sender of 0.5.0 has the same fault. |
| A batch needs a Ping first if it is cut under 4 s before the end, crosses it, or begins under 3 s after it. So seven nodes in ten send two urgent Pings in a row, with no vague Pong. | It takes three to leave the rounds. |
| A large round, with its 30 ms wait for the batches that follow Pongs, often ended after the tick. It had fed no owner until then. | The first read is fed at once, and the second comes a slot later. A round begins as early as the longest of the last twenty needed. |

These ran by turns on a shared machine at a load of 27 to 47, all with the mended sender and the options in [benchmarks](../docs/benchmarks.md). Every total was exact, with no `clock` exclusion.

| Door | Settled nodes that left the rounds | Cost | Median wait, s | p99 | Worst |
|---|---|---|---|---|---|
| Before | 17,340, 17,510, 17,142 | 0.72, 0.52, 0.45 | 0.92, 0.72, 0.68 | 2.0, 1.3, 1.2 | 2.9, 1.8, 1.7 |
| Three Pings, one run | 131 | 0.61 | 0.84 | 1.7 | 2.7 |
| And the measured lead | 28, 19, 11 | 0.50, 0.54, 0.39 | 0.82, 0.86, 0.74 | 1.4, 1.5, 1.3 | 1.9, 1.9, 1.7 |

The costs overlap, so only a quiet machine can size the gain. The lead is a trade: where rounds fitted anyway, batches wait about 0.1 s longer, and 0.2 s at p99.
Where they did not, it saves a second. It is kept for that slack. The old door's p99 stayed under 2.5 s in all three runs, so the sender probably caused much of that figure.

## An independent check

| What | Outcome |
|---|---|
| The table fold against that of 0.5.0, under both sanitizers, on 60,000 cases: zeros, subnormals, infinities, NaN, the limit, wrapping bases and any shift | Counts, buckets and partial sums are the same. In 1% the parts come in another order, which `fsum` does not see. |
| 500 real nodes across a block's end, with paused doors, nodes that stop reading, a halt, a killed owner, a paused server and a killed one | Totals and arms are exact, with no `clock` exclusion. It is now a test, which fails if doors read at once or overstate a Ping's wait. |
| 2,000 nodes and 247 million rows, with 13 kills and pauses of main processes, owners and doors just after a tick | Totals are exact, `audit` passes, and the three disks' packs agree wherever two hold a byte. |
| The changes to `test_real_disks.py` and `test_listener.py` | Nothing was loosened. |

`test_only_a_node_that_speaks_seldom_and_in_no_hurry_is_left_for_rounds` now expects the third urgent Ping to end a node's rounds, where it expected the second.
A step of the kernel's own wall clock has not been tried.

## What is left above the floor

These are from `perf` on the shared machine, in ms a second, with no deploy or block end. [What a server still costs](what-a-server-costs.md) goes on from here.

| Part | Farepath, no deploy | 24,000 streams | 20 million a second |
|---|---|---|---|
| The interpreter: doors, owners, main | 21, 39, 24 | 120, 159, 38 | 62, 95, 52 |
| The kernel | 27 | 125, of which 34 is a scrub | 137 |
| TLS, seven passes over each byte | 15 | 41 | 112 |
| Copying and allocating | 13 | 32 | 81 |
| zstd; the fold | 5; 3 | 9; 6 | 57; 23 |
| etcd, launchers and readers | 48 | 64 | 110, before idling got cheaper |
| Total; goal; floor | 214; 180; 72 | 637; 500; 118 | 778; 500; 300 |

A batch takes 2,000 bytecodes in its door and 3,300 in its owner, in some 190 calls, and no function has over 12% of those. Each replaced process adds 8 ms, half of it in its door.
A new install scrubs all that it has after its first minute, which falls inside the benchmarks' windows.

| Next step | Gain at Farepath | Its price |
|---|---|---|
| Commit every two seconds while all blocks are long | 243 and 232 became 201 and 204. | Every wait and the harm watch are half a second longer. Nodes call an Ack overdue after 1.4 s, so they must be told, and would find a lost server later. |
| Open a second door only when the first is crowded | 243 and 232 became 214 and 221. | A dead door drops all of its server's nodes, and a halt leaves by one core. |
| Check a batch's shape and rounding once for each stream | 15% of an owner's bytecodes, by count | A cache that must follow every edit |
| Encode steps straight into the write buffer | About 4% of the heavy load, by estimate | The store must lend its memory. |
| OpenSSL 3.1 or later, whose AES-GCM uses wider instructions | Not measured; TLS is a seventh of the heavy load. | It comes with the image. |

`test_rounds_under_faults.py` first allowed no `clock` exclusion. In a full, busy test run about 30 rows in 70,000 were excluded in two clusters, all within seconds of the block's end.
Totals were exact. The test was **eased after that failure,** to one row in 200.

An independent check found the first test wrong: promise 2 makes a node exclude a request that begins with a flip between its bounds on the time, however close those are.
In four runs at loads of 65 to 125, 1 to 15 rows were excluded. They were exactly those that their own nodes had stamped so, all within 84 ms of the edge, so no clock had taken in a round.
The test now counts those stamps, and allows no other `clock` exclusion.
