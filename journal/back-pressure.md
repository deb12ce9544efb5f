# The design that lost: back pressure, with nodes connected to the owner

## Problem

A busy server was taken for a broken one, its shards moved, and the handshakes of each move made more servers look broken. We built two cures and raced
them. In the one that we kept, a node stays connected to any server's door. This entry is about the other, in which a node still connects to its shard's
owner, and the owner pushes back. Its last commit is `b82d741`. Both had [the patient node](patient-nodes.md).

## What it was

| Commit | Change |
|---|---|
| `47bbab3` | A Pong says how long commits are taking. A commit yields every 30 ms, and not after each shard, so it does not queue behind every caller. |
| `72cb411` | Each process measures how late its timers ring, and says so. Every deadline of health grows by eight times that lag, so a slow loop moves no shard. |
| `c0d16af` | No caller is accepted while 1,024 wait for their Welcome. Handshakes get a third of a turn of the loop. A starting server leaves callers in the kernel's queue. |
| `f8fa5f0` | A shard that moves sends each node on when it next speaks, which spreads the handshakes over an interval. A halt still reaches those that are left. |
| `5380397` | After an outage of all, shards stay where they were, and a node calls its last owner first. |
| `b82d741` | Calls are paced by the size of the fleet, other calls cannot crowd out the last owner's, and the assigner waits for workers. |

## The race

These are single runs of `benchmarks/machines.py`, with 20-minute blocks and a fleet that is being redeployed. The small ones had three 2-core servers, and fiftyfold had
ten with 4 cores. The machines' network is a tunnel that took over half of a server in a storm. Waits are the worst from a batch's cut to its answer.
The first two columns are the first builds, before either was tuned.

| | Back pressure, `afbb20d` | Doors, `22f5041` | Release 0.3.0 |
|---|---|---|---|
| Farepath: one loses power; is cut off | 3.2 s; 3.2 s | 3.7 s; 3.2 s | 3.2 s; 3.3 s |
| 24,000 streams: one loses power; is cut off | **15 s; 13 s** | 29 s; 24 s | collapsed; 10 s |
| Connections a stream in the first of those | 0.59 | **0.33** | |
| A halt to connected nodes in those two | 4.7 s; 3.8 s | **1.2 s; 1.6 s** | |
| 24,000 streams: all lose power | 103 s | **74 s** | 115 to 146 s |
| Connections a stream in that | 2.96 | **1.00** | 2.9 to 4.2 |
| Fiftyfold, and the busiest loses power | 160 s | 163 s | collapsed |
| Connections a stream in that recovery | 1.03 | **0.10** | |
| CPU-s per million with 24,000 streams and no fault | 0.73 to 0.78 | 0.65 to 0.78 | 0.61 to 0.64 |

**Back pressure won one row clearly:** with 24,000 streams, it recovered from the loss of one server twice as fast. Its nodes on healthy owners noticed nothing,
while behind doors every node whose shard had been lost sent Pings, and those starved the heir's replay. That was not the design's fault: with fewer packets,
the doors of `22fea3d` took 19 s and 10 s. After a second round for each, the outage of all took 69 s at 1.72 connections a stream, against 64 s at 1.00.

We kept the doors. They tell of a halt three times as soon, a move costs them no handshake, and they work behind a load balancer. Back pressure needs everything
to go right to avoid a Redirect. When one worker started late, its shards moved, and every node of theirs paid twice. At fiftyfold, balancing alone cost it 45,000
reconnections before the fault, and the doors none.

## What each change gained

| Change | Gain |
|---|---|
| The patient node, before any of the above | The largest. With 12,000 streams, three servers on one core and one crash, the old node made the servers claim 54 shards where 18 had to move. With the new one they claimed 18, in each of six runs. |
| Calling the last owner, with the waiting queue at the start | 1.70 to 1.27 connections a stream after a crash of all, with 12,000 streams on one machine. The other changes were present too. |
| Counting only callers that have said Hello | The same crash's worst wait went from 38 s to 20 s, though the machine was less busy too. The first window counted handshakes, so slow callers filled it. |
| The gradual handover | When shards moved back on separate machines, the worst wait was 3.0 s. In release 0.3.0 it was 15 s after a cut. |
| `b82d741` | The outage of all went from 103 s to 69 s, and abandoned calls from 23 a stream to 4. |
| `behind_us`, the deadlines and the share of a turn | **Not known.** I ran each commit in turn on one shared machine, but the same code cost 0.18 and 0.50 CPU-s per million in two runs there, which hides any gain. No commit moved a shard wrongly. |

## Wrong guesses

- I expected the storm to need the servers' changes. On one machine it was gone as soon as nodes stopped leaving slow servers, and calls for the time stopped timing out.
- I thought that only a write which had failed should count against a server. But a write to a peer that is cut off hangs for 4 s first, which is too late. A write that hangs while the loop is quick has failed.
- The first handover let a node whose batch was in the lost commit wait for its next Ping, and missed the 5 s of a failover.
- A starting server that leaves callers in its queue saves their handshakes. But three such calls used up a node's allowance, so it never called its owner's worker, which started later.
