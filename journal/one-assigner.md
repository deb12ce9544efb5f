# One assigner, and one heartbeat a server

This replaces the mechanisms of `workers-and-balance.md`, and the polling of `group-commit.md` and `catalog-key.md`.

## Problem

Every process read every heartbeat two or three times a second, and made the whole plan. So etcd's work grew with the square of the processes, and agreement
rested on dampers: offers, muster, settle, refill, pins and their patience, and a sizer with three waits. Heartbeats and the catalog's polling rode with
commits, which were about to become rare. Ten predicates in five files said whether a server worked.

## What an idle install costs

`python benchmarks/idle.py`: three servers and etcd, in milliseconds of CPU a second. Three alternating runs of each on 32 virtual cores with no other work.
The host's other tenants made the runs differ, so compare within a column.

| | First | Second | Third | MB a server |
|---|---|---|---|---|
| Before (59b281b), one process a server | 77 | 106 | 125 | 238 |
| **After** | 68 | 92 | 81 | 249 |
| Before, eight processes a server | 450 | 646 | 656 | 1,269 |
| **After**, eight | 89 | 123 | 91 | 856 |

An idle worker went from 18 to 26 ms a second, etcd's share included, down to about 1. With one process the gain is a fifth, and I had expected a half. Pausing
the parts in turn, in one run that cost 70, showed why. etcd alone takes 16. The launchers' looks at it take 15, on both ends. The servers take 24, and cause 15 more in etcd.

| Option | Verdict |
|---|---|
| A heartbeat for each process | It is the third row. A worker shares its server's machine, clock and way to etcd, so its own heartbeat adds only that it is running, which a socket tells as well. |
| **One a second for each server, and watches** | Chosen. A server is dead 2 s after its last heartbeat, where it was 1.5 s after one of two or three a second. In the `halt` scenario the slowest of 28 nodes stopped after 35 ms. |
| Heartbeats straight to the assigner, and etcd only on a doubt | Not built. It could save about 15. But two servers that cannot reach each other would each take the other for dead, so etcd must arbitrate, and that is a second protocol. |
| Keep riding with commits | Removed. It would save that same 15 under load, or 0.007 CPU-seconds per million at Farepath. A heartbeat would then wait on a commit that is stuck on a disk. |
| Ask only the time keeper for the time | Not built. It saves two calls of six. Those calls are also what lets the first look after an election find a server dead. |

A watch is only a hint to make the next heartbeat now. One on a member that has lost its quorum falls silent, so it ends whenever calls turn to another member.

## How many processes

The plan was one for each core, always. The last row of the table is its price with no load: 600 MB and 20 ms more. Under load it is worse, since each process that
owns a shard makes its own commits. So the slots are fixed, and a slot's process starts when the assignment first asks for it. None ever retires. The number follows
from counts of streams, measurements and shards, and never from CPU time, so nodes that reconnect cannot start a worker. `SWITCHBACK_PROCESSES` gives the plain version.

My first weights were four times too heavy. These are single runs of `benchmarks/scale.py --row tenfold --kill 20` on a shared machine, with exact totals. They differ in more than the change.

| | Servers, load average | Processes a survivor | Peak memory | Connections for each node of the dead server | Longest wait |
|---|---|---|---|---|---|
| First weights, and an heir only if it has room | 3, 45 | 6, mostly at a tenth of a core | 2.5 GB | About 3 | 18 s |
| Lighter weights, an heir up to a whole core, 20 s before any other move | 5, 22 | 3 | 1.7 GB | About 1 | 5.9 s |

Nodes call the heir that their Welcome named. Choosing a better one costs each of them a second handshake, just when handshakes are the queue.

At fiftyfold (`--row fiftyfold-kill`: 8 servers of 4 processes, 407 shards), on the same machine at a load of 45 to 75, the dead server was the assigner. Its 63 shards
had owners 5 s after it was found dead, no other server was taken for dead, and 24 shards moved 32 s later. But many nodes had not reported the block's end when
the senders stopped, and the run timed out before its totals were checked. I did not find out whether the senders or the servers were short of CPU.

## When to move

I deleted the rule that kept moves away from a block's end, thinking that 5 s for a seal left room. A check of the deleted tests showed seals at 5.6 and 6.6 s. The rule
is back with no state: the assigner knows when blocks end from the catalog. A short block has no gap, which is what the old patience was for. But a move in its first
second delays nothing, so that second is spared. I first spared it for every block, and at tenfold 46 shards moved in the busiest second of twenty minutes.

## Mistakes that the simulator found

- A heartbeat that was made during an outage of etcd said "unable", so the first server to get a second one through was given every shard. Being able to store is now judged apart from being in touch.
- An owner that was cut off from etcd alone kept its nodes for 5 s, since that looks like an election. Its peers' answers about the time now say whom they have found dead.
- After a restart of all, a server could get fleet time before it became the assigner, and so skip the wait for the others.

## Failover

`python -m verification.scenarios NAME --size ci`, one run each at a load of about 50. From a batch's cut to its answer, the limit is 5 s.

| The busiest owner, which leads etcd and is the assigner | Longest wait |
|---|---|
| Is killed, or paused | 1.5 s, 2.2 s |
| Is cut off, in four ways | 1.8 to 2.3 s |
| Is cut off one way, in five ways | 1.9 to 2.9 s |

The relay stays. Two of those nine cuts are between the nodes and an owner that etcd and its peers can reach. No heartbeat shows that, and moving the shard could only strand other nodes.

## Upgrading

The servers of 0.2 read all heartbeats, and claim any shard that none lists if it hashes to them. Three things let the two kinds run together. A heartbeat keeps their fields.
The default owner is their heir, by the same hash. And the assigner leaves them whatever they list, and moves nothing for balance while one lives.

Giving new servers nothing until the last old one had gone would have been less code, and would have put the whole install on that one.
An old server cannot read a log that a new one has owned. So if an upgraded server stops in mid-upgrade, an old one may try to claim its shards before the assigner has moved them, and fail.
To shorten that risk, the assigner ignores their offers for balance. The first upgraded server thus owns nothing until the second stops.

## Keys that grow

Workers no longer have keys. A head is the only way to a cluster's totals and dedupe marks, so deleting one loses data. We built a rule that forgot, after a year, a cluster
that no experiment had named (a522e47), and took it out again: nothing acknowledged may be deleted unless the user asks. So each cluster name ever used keeps one small key.
Moving cold heads into a segment would lose nothing, and would change every reader of heads.

## What did not shrink

| `server/placement/`, and the coalescer | Before | After |
|---|---|---|
| Lines | 1,081 | 1,500 |
| Timing constants | 23 | 20 |
| Of those, dampers on moves and workers | 10 | 3 |

The review expected 500 lines fewer. What went was paid for by what is new: the election, the assignment's format, the link to workers, and running beside 0.2.
The count leaves out constants of work, such as `FULL_US`.
