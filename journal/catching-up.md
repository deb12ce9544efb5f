# Catching up with ten late minutes

## Problem

Ten late minutes of Farepath's busiest cluster took 20 to 115 s to seal, against a goal of 15 s with a server killed meanwhile.
[An earlier entry](farepath-verdict.md#why-catching-up-was-slow) found two causes. With 20 s blocks a node piles up a batch each second, and hot nodes finish long after the rest.

## What was changed

| Change | By itself |
|---|---|
| A node that is cut off, and has ten batches waiting, cuts every 10 s whatever its blocks. | 600 batches become about 70. A rig that made 600 and then 60 had 48 s and 22 s. |
| Shares of a step go by a sender's rate ([where the time goes](where-the-time-goes.md)), and hot nodes have processes of their own in the rig. | Hot nodes had ended 6 to 8 s after the rest, and then 0.1 and 1.1 s after. The two were not measured apart. |
| A busy sender's window starts at its weight, and not at 32 kB. | 0.4 s after the rest, in one run. That is within the noise. |

A node's own watch sees its rows at each cut. In short blocks it may now act up to 9 s later, as it always has in long ones.

## Where it stands

`benchmarks.catch_up --kill 3` has 950 real nodes, of which three are hot, and 300 million measurements in 57,000 batches. Every measurement was in a seal.
The rig asks for the cuts itself, so a test in simulated time covers the first change.

| Load of the 32 cores | The last answer | Sealed | CPU of the two owners |
|---|---|---|---|
| 35 | 13.8 s | 17.1 s | 10.9 s |
| 27, with a profiler | 12.6 s | 15.7 s | 10.1 s |
| 23, with the third change | 12.8 s | 15.9 s | 10.6 s |

**The goal is missed by about a second.** The owner is at 96% of a core for 9 to 10 s. The kill costs 1.6 s, and the wait for newborn nodes 3 s.
Its profile is flat: 48% takes batches, 21% hashes and sends them to two peers, and 9% receives them. The rows alone would take 1.2 s at 4 ns each.

## What was not done

- **Packing at the cut.** The nodes spend 50 CPU-seconds, but that is 50 ms for a plain node, and each has its own machine. The owner is the limit.
- **Cutting every 30 s.** It would save perhaps 3 s, but a node's own watch would leave a harmful arm 20 s later or more.
- **Splitting a shard for its backlog.** That is the way to use a second core, but shards are never joined again.
