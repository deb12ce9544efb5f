# The race on separate machines

We raced two designs against release 0.3.0 (b56996e) with [the rig](storm-rig.md). In design A, [nodes connect to the owner](back-pressure.md), with back pressure.
In design B, a node keeps its connection to any server, which passes its batches on. B won, and [Benchmarks](../docs/benchmarks.md#when-machines-fail) has its final figures and the method.

Each figure here is one run, and is the longest wait in seconds from a batch's cut to its answer. Totals were exact unless a cell says that the run did not finish.

| Commit | Farepath: power, cut off | 24,000 streams: power | Cut off | All lose power (connections a stream) | Fiftyfold, and a power cut |
|---|---|---|---|---|---|
| b56996e | 3.2, 3.3 | Over 170, and did not finish | 10.1 | 116 (2.9), 146 (4.2) | Collapsed with no fault, and did not finish |
| A, afbb20d | 3.2, 3.2 | 15.2 | 12.6 | 103 (3.0) | Over 160, and did not finish |
| A, b82d741 | | | | 69 (1.7) | |
| B, 22f5041 | 3.7, 3.2 | 29.3 | 23.9 | 74 (1.0) | Over 163, and did not finish |
| B, 22fea3d | 3.2, 3.2 | 18.8 | 9.9 | 64 (1.0) | 79 |
| B, 2645f63 | 3.5, 3.6 | 18.1 | 9.3 | 39 (1.0) | 15.5 |
| B, 0bcd9f3 | | 13.0 | 10.2 | | |
| B, 6e2129f | | 15.1 | 8.3 | 36 (1.0) | |
| B, b82b9b0 | 3.2, 3.6 | 11.1 | 13.4 | 40 (1.0) | 10.0 |
| The same again | 2.8, 3.5 | 14.7 | 7.0 | 41 (1.0) | 8.1 |

The senders stalled for a second or more in all of b56996e's storms and in the first fiftyfold run of each design, so those figures show only that the run failed.
Release 0.3.0 wrongly declared two servers down after the power cut, and three at fiftyfold. Neither design did so to a server that had been running.
Two runs of one commit on the same machines differ by up to a factor of two with 24,000 streams, so small steps in those columns show nothing.

## What each round showed

The commits between rounds held several changes each, so a round's gain belongs to all of them.

- **B lost the first round to A when one server failed.** A node whose shard was moving stayed connected and kept pinging, and those Pings took a third of a door's time.
  The heir had 0.2 of a core, and took 8 to 10 s for a replay that took A under 2 s. Later Pings and earlier checkpoints brought the replay to 0.7 s.
- **Both designs failed fiftyfold for the same reason, and it was not a storm.** While the nodes joined there was no load, so nearly every shard went to its server's first process.
  On the slowest machine that process fell behind, and never caught up. The other servers took their share at full rate.
- **With the owners even, one server still fell 79 s behind.** It led etcd, and its host kept up to 45% of its time. On the same machines, the next commit waited 15.5 s at worst.
  The host then kept only 12%, so we cannot say how much of that gain is ours.
- **After a total outage, the calls cost more than the handshakes.** Nodes abandoned 13 calls each in B's first run, and 0.5 in its third, where the wait had halved.
  What remains is 7 s to start a server, and about 400 handshakes a second on each.
- **A reset was slower than silence.** A node took every reset for a hang-up on the whole fleet, and scattered its next call. Much of the gap was the machines, though:
  with the two faults swapped between the same two sets of machines, the power cut fell from 18.1 s to 13.0, and the other rose from 9.3 to 10.2.

## What is left

With 24,000 streams, both survivors are full for 12 s. Nodes find the loss at 800 a second, and the two servers finish about 600 handshakes a second between them. The halt that we call
in the middle adds a burst of its own. We did not run the fault without the halt, or on machines with real network cards.

## Overload

| Commit | Offered to three 2-core servers | Taken |
|---|---|---|
| b56996e | 50 and 100 million rows a second | 41 and 44 million, with 1 and 3 reconnections a stream |
| B, 22fea3d | 36 and 100 million | 33 and 37 million, with none |
| B, 22fea3d | 600 and 1,800 new streams a second | All 600; and 730, after 1,090 in the first ten seconds |
| B, 0bcd9f3 | 3,000 new streams a second | 385 |
| B, b82b9b0 | 1,000 and 3,000 new streams a second | 995 and 366 |

The hop costs B about a sixth of the capacity in rows. A flood of new streams leaves connected nodes unharmed, but it does not keep its own rate. The callers that do not fit in the
kernel's queue call again every second, and refusing 30,000 packets a second takes most of these machines. The senders stalled in every flood of over 1,000 a second.
