# A rig that can tell a storm from a stalled sender

Every figure that we had for fiftyfold was suspect. The bulk sender stalled for 16 to 24 s at a block's end, and it shared its cores with the servers.
A stalled node looks to a server like a crowd that arrives at once, so the sender could start the very storm that it was meant to measure.

## What was wrong with the sender

| Fault | Effect | Now |
|---|---|---|
| Each node replayed every change of stamp. An edge took ten calls to `decide`, or 1.4 ms a node with ten experiments. | 140 CPU-seconds inside eight seconds, for 100,000 nodes | A node dates its rows by the lower bound of its fleet time, and stamps them as an exact clock would. That takes one call for each cluster, process and edge. |
| It had its own copy of the pacing rule. | It could drift from the SDK, and would have missed the change to a flat rate of messages. | It runs the SDK's `Pacer`, `Link` and `GrantHolder`. The same file drove three versions of the SDK unchanged. |
| Its batches had no dating. | They never met a deadline or waited for a Pong. | They go through `dating_of`. |
| A node's first replacement came after half its lifetime at the earliest. | A run of a minute had no churn. | Each node is replaced once in ten minutes, at an even rate from the first second. |
| Nothing failed when it stalled. | We published a stalled run. | A timer of 50 ms that is a second late fails the run. |
| It ran on uvloop, which fires a timeout before it reads an answer that has already come. | Real nodes do not. | It runs on asyncio's own loop. |

We did not time these one by one. Together, the longest stall at a block's end with 24,000 streams is 0.04 to 0.08 s, and at fiftyfold 0.26 s.
Fiftyfold takes 23 of the senders' 64 cores.

The sender does not model the rows that a real node excludes as `clock` beside an edge, or the rows that a newborn records before its first grant.
The rig reports the time from birth to the first grant apart from the waits, so that a slow join cannot hide.

We considered the real `Spool` on a folder in memory. It would compress every row twice and unpack it once, and so we kept a small stand-in.

## The stall check earned its place twice

- Our first three runs on separate machines failed it. The launcher counted cores with `nproc`, which obeys `OMP_NUM_THREADS`, so each machine ran 6,000 nodes in
  one process. The waits looked plausible, and we would have believed them.
- In storms the senders then stalled for 3 to 4.6 s, every 40 s. Each failed call leaves a cycle of references, and we had made collections rare to save CPU.
  With frequent small collections, the worst stall in the same storm was 1.0 s.

## Twenty-minute blocks in a three-minute run

No command creates an experiment in the past or shows an open block, and both refusals are right. We saw three ways around that.

| Way | Why not |
|---|---|
| Wait out the block. | A run would take over 20 minutes instead of three. |
| Add an experiment with short blocks as a witness. | Short blocks change how often nodes speak, which is what we measure. |
| Move the machines' clocks. | It needs root, and a jump of fleet time is a fault of its own. |

So `behind_the_api.py` writes the experiment with the catalog's own code, and reads the last block from the shards' logs as a new owner would. Everything else in the rig uses the
commands, the API and the servers' logs. The rig imports the code of the commit under test, and so follows its formats.

## Measuring a halt

A halt is final, so each run has a spare experiment to halt. Just before the call, each sender notes which nodes are connected. A node counts as connected if it hears
of the halt on that same connection. The time runs from the start of the call, so it includes the 0.5 s that the client loses if it first tries a dead server.

## What the machines cost

The virtual machines' network is a tunnel that runs on their own cores, at a higher priority than the servers, and costs by the packet. In a storm on two cores it took 0.6 of a
core and the host took 0.2, and the servers' processes were left with 0.8 to 0.9. While nodes called a closed port, a machine was 90% busy before its server had started.
That is harsher than a real network card. It also found costs that loopback had hidden: every Ping, and every call to a closed port.
