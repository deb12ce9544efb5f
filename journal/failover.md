# Failover

## Problem

With one of three servers lost, every node must be answered again within 5 s. The victim is the worst one: it leads etcd, and owns a cluster of
750 nodes. At 3,000 nodes and 2 million measurements a second, a kill cost 4.9 s and a pause 7.3 s. The one-way cuts had never been run at that size,
and cost 6.3 to 17.4 s. Later figures are in [past runs](past-runs.md#what-each-fault-cost).

Every figure here is from one run, on 18 virtual cores that the stand-in fleet kept nearly full. A server waited for a core a tenth to a quarter of the time.

## How we looked

Each node logged its calls, handshakes, redirects and Welcomes, and each server where its loop's time went every half second. Until then we had only the servers' logs,
and they ended where the trouble began.

I expected the replay to be the cost, and meant to build a warm standby. After the first changes, a paused owner's shards were all owned again at 2.6 s,
and its last node was answered at 7.4 s. The rest was nodes queueing for handshakes.

| A paused owner, seconds from the signal | First changes | All changes |
|---|---|---|
| Found dead by both survivors | 1.3 | 1.4 |
| Last shard replayed | 2.6 | 2.5 |
| Nodes' first calls | 1.6 to 2.7 | 0.7 to 2.1 |
| Last handshake | 6.9 | 3.0 |
| Redirects | 743 | 0 |
| Last node welcomed | 7.4 | 3.6 |
| and answered | A commit later | With the Welcome |

## What was serial, and what we did

| Step | What we saw | Change |
|---|---|---|
| Finding it dead | If the victim had written since our last read, its key looked fresh after the election, and the 1.5 s began again: 3 s or more in all. | Beats are dated. The first read after the election finds a server dead if its beat is old and it does not answer a direct call. |
| The node notices | 2.5 s after an unanswered batch, and up to a second more for a large one | 1.8 s, with the upload counted from when it began |
| The handshake | It came after that, while the survivors had been idle through the election. | The node calls the next server 0.8 s before it gives up. A false alarm costs one handshake, and moves nothing. |
| The redirect | Half the nodes called the wrong survivor. | Welcome lists the servers in the order of succession. |
| Spare calls | That did not end the redirects. A node that waited 0.7 s called the other survivor, was answered there first, and so lost its place in the queue. A reset of 3,045 connections drew 5,876 calls. | A node that was just connected waits up to 3 s. The reset drew 3,045. |
| The queue | 200 to 330 handshakes a second, though one takes 0.37 ms on a quiet core. They had 6 ms of each round. | 25 ms. With the row above, the last node was back from the reset in 2.5 s, not 4.1. |
| The first answer | One commit for the Hello, and the next for the batches | Batches follow the Hello at once. |
| The replay | 128 reads, each after the last, and each several turns of a busy loop | Every eighth segment names the earlier eighths, so the longest chain is 16. Checkpoints come every 64 segments. The median one is 11 KB, and takes 0.5 ms. |
| An owner cut off from the servers only | It answered pings, and sent its nodes away after 3 s of silence. The survivors sent them back, up to four handshakes each. | It sends them away once both peers have missed two calls. It tells callers that it is alone, and a server that doubts an owner holds its nodes at the door. |
| An election of over 2 s | The survivors would take themselves for cut off, and send every node away. | While peers answer, they wait 5 s. |
| A restart of all | The first server to be ready, by 0.3 s, took all 40 shards, and replayed them for 20 s beside 3,000 nodes. The longest wait was 42 s. | After a start a server waits up to 3 s for the others. |
| Two full disks | etcd had failed twice, so the launcher stood aside for 30 s, though there was room again. | It tries again once there is. |

The wait for the others first broke a test: nodes came back 3.1 s after a restart, because readiness travelled at the pace of heartbeats. Beats are now hurried
meanwhile, and the slowest of 12 simulated restarts is 2.1 s, against 2.75 s before any of this.

## Relays stopped the heartbeat

With the owner cut off from the nodes alone, one survivor relays over a thousand connections. That passed, in 4.9 s, and the trace showed why it was so near: the relaying
server's loop stood still for over a second, and its peer took it for dead. Its outgoing handshakes had no slice, as incoming ones have.

| A relay's call, by | CPU | Memory |
|---|---|---|
| `asyncio.open_connection`, on the server's loop | 1.69 ms | 63 KB |
| **The SDK's own TLS connection** | 0.66 ms | 26 KB |

With that, and 64 calls at a time, the same scenario gave 4.2 s. One connection that carries many streams would remove the cost, and needs a new protocol between servers.

## Not built

| Idea | Why not |
|---|---|
| A warm standby ledger | It doubles the steady cost of folding, and the replay now ends before the last nodes arrive. |
| A standing second connection from each node | Calling ahead gets most of that, with no steady cost. |
| TLS resumption | Of the server's CPU, a full handshake took 364 us and a resumed one 419 us. TLS 1.2 resumption took 147 us, but gives up TLS 1.3. |
| A faster election | 50/500 ms halves the stall, and costs more CPU; see `etcd-settings.md`. An election now ends about when a server may be called dead. |
| Taking a server for alone after one missed call | A survivor that is shaking hands misses one just when etcd is electing, and its peer would then send a thousand nodes away. |

One fault is still bound by etcd. A leader that can be called and cannot call keeps sending heartbeats on the connections that its followers opened. It must
first step down, and so the survivors had no quorum for 2.2 to 4.3 s. One traced run of it answered its last node at 5.1 s.

## The stampede

A new node has no grant, and needs up to two handshakes. It queued for each behind 3,000 nodes that had grants and spools, and were in no hurry. So after a bare
hang-up, nodes now scatter their calls over 1.5 s, which a dead server's shards need anyway.

The scenario also measured the wrong thing. 440 joiners with no reset took 4.6 s while the servers were two-thirds idle: they were all in one process, and each
step waited about 0.9 s for its interpreter. In ten processes, each was welcomed within 1.1 s. The joiners of both parts now have processes of their own.
With that change alone, the slowest took 4.3 s in the reset, on a machine that gave each server half a core. With the scatter too, and a quieter machine, it took 1.9 s.
The two effects were not measured apart.

## Acting on what is seen

At peak load the worst wait was 7.0 s with ten servers, and 12.6 s with twenty when the victim ran etcd. `benchmarks.failover` now loses the server that
leads etcd and assigns, by a kill or with its packets dropped, and can put 140 ms between regions. We traced each call to etcd in it.

| Step | What we saw | Change |
|---|---|---|
| A write that went to the dead leader | It is lost, and its caller waited a whole second, even if the election ended just after. | After 0.3 s the caller asks its member for the term, and gives up 0.1 s after there is a new leader. |
| Finding it dead | 2.04 s after a kill, though its machine had refused calls from the first second | A refusal is not slowness, so then an overdue heartbeat is enough: 1.25 s. A firewall can refuse too, so a refusal alone is not. |
| The verdict | The heartbeat, all heartbeats and the assignment were three reads, of 0.3 to 0.6 s each from another region. | While a server does not answer, the heartbeat reads them all. |
| Claims | Eight at a time, since each needed a connection | 64, on one |
| A node whose batch had arrived, but had no answer | By reading the code: after a reset it scattered its call over the fleet's whole time between calls, which is 7.0 s at fiftyfold. | It calls within 1.5 s. |
| Afterwards | A process that had turned to a far member stayed there, and paid a trip more for each commit. | It tries the nearest again every 30 s. |

Five servers took 10 million a second from 25,000 nodes on a shared machine, and the leader was killed. The releases ran by turns, and times are in seconds.

| | Found dead | Last shard owned | Worst wait | Worst before the fault |
|---|---|---|---|---|
| 0.5.0 | 1.8, 1.8, 1.8 | 2.6, 2.5, 2.6 | 3.1, 3.3, 3.1 | 1.2, 1.2, 1.2 |
| Now | 1.0, 1.4, 1.6 | 2.0, 2.1, 3.5 | 3.5, 2.8, 45.8 | 2.3, 2.2, 47.2 |

In the first and third new runs a sender stalled, for 1.2 and 8.7 s, which fails the rig's check. In the third the machine's load had risen from 10 to 39, and batches from
before the fault waited as long. Every total was exact. In the other two, shards moved half a second sooner.

An independent check brought such waits back in both releases, by giving all five servers the same few cores. These are single runs on a busy machine, and senders stalled in each.

| Cores for all servers | Worst wait before the fault, and after it: 0.5.0 | Now |
|---|---|---|
| Three | 28 s, 25 s | 4 s, 29 s |
| Two | 71 s, 60 s | 91 s, 86 s |

In each, only the killed server was taken for dead, the backlog drained once the load had ended, and every total was exact. So a lack of cores is enough to explain the 46 s.
These runs are too noisy to rank the releases.

On a quiet machine, seven servers took 25 million a second from 60,000 nodes:

| | Found dead | Last shard owned | Worst wait | Before the fault: median | Worst |
|---|---|---|---|---|---|
| 0.5.0, in one run, during which the host withheld some CPU | 1.9 | 2.7 | 5.2 | 0.60 | 1.4 |
| b478974d | 1.2, 1.2, 1.3 | 2.8, 3.1, 2.8 | 3.7, 3.9, 3.8 | 0.74 | 1.7 |

The victim is found dead sooner, but the last shard is owned no sooner, and steady waits have grown.
One machine cannot drive fiftyfold, so **the goal is shown only at a quarter of that rate.**

With three servers 140 ms apart at Farepath, and the victim's packets dropped, single runs on a busy machine gave:

| | Found dead | Last shard owned | Worst wait | Worst before the fault |
|---|---|---|---|---|
| Without the third and last rows, and with a linearizable read of the marks | 3.6 to 4.3 s | 7.2 s | 9.9 s | 3.1 s |
| With all | 2.2 to 2.6 s | 3.6 s | 6.2 s | 3.3 s |

So regions miss 5 s. What is left is a batch's wait for a far owner's tick before the fault (up to 2 s), the 2 s of silence, two reads and a claim (1.3 s), and a commit.
With more than three servers a new owner may also replay from another region, up to 16 reads in a row, which we have not measured.

**The trace also showed a healthy server being taken for dead.** A heartbeat's standstill was timed from the reader's own last heartbeat, though the read
that first saw it came 1.5 s later. It is now timed from that read.

## A suspected regression

At 4c6a9274, three runs of the kill at 25 million a second were slower than b478974d's 3.7 to 3.9 s. Times are in seconds.

| Run | Found dead | Last shard owned | Wait: median, p99, worst (goal 5) | The same, before the kill | Longest stall of a sender |
|---|---|---|---|---|---|
| 1 | 1.3 | 5.3 | 3.7, 9.4, **13.9** | 1.0, 2.2, 2.8 | 2.5 |
| 2 | 1.6 | 3.3 | 2.0, 6.7, **9.1** | 1.4, 3.5, 6.0 | 1.8 |
| 3 | 1.4 | 2.8 | 0.9, 2.4, 4.6 | 0.8, 1.5, 2.1 | 0.7 |

Every total was exact, and nothing was excluded as `clock`. The first two runs failed the rig's check that no sender stalls for a second.
The cores waited 267, 305 and 36 s in all for their host, counted over each run and the benchmarks that followed it.

To tell the code from the host, we ran b478974d and the later 741170ac [by turns](../docs/benchmarks.md#on-one-machine).
To build b478974d, add `--no-deps` where its Makefile installs the lock, as 7bc4becb does.

| Commit | Worst wait | The cores' wait for their host, in all |
|---|---|---|
| b478974d | 4.6, 4.0, 4.7 | 9, 12, 15 |
| 741170ac | **7.0**, 4.4, 3.9 | 57, 21, 5 |

These runs show no regression in the worst wait. The new median, 4.4 s, is within the old commit's range, and the old commit did not repeat its own 3.7 to 3.9 s.
In both sets, the runs that missed the goal had the most CPU withheld, and a stalled sender.
But b478974d never met so busy a host, so **we do not know whether the newer code suffers more when CPU is short.**
The median wait before the kill was longer in each new run: 0.80 to 0.90 s, against 0.74 to 0.78.

## Vacating a seat

A member that removes another holds its transport's lock until its last write to that one has ended. If the packets vanish and the socket is full, that is 5 s
for the write and 5 s for TLS's farewell.

| Option | Outcome |
|---|---|
| Wait until the write has timed out | A quiet socket fills at any later time. Not built. |
| Close etcd's socket from outside | It needs privileges that containers lack. Not built. |
| Open the dead member's two streams in its name, on each survivor | Chosen. etcd closes the old ones outside that lock, and the first byte on the new one says so. |

The longest pause between commits fell from 2.0 and 8.0 s to 0.07 s in two runs. The seat is vacated 2 to 10 s later. This uses etcd's protocol between peers, and has
run only against 3.4.23. If another release refuses it, the seat is vacated as before. Our first version left out the leader's own member, which is the one that matters.

## The wait of `halt`

The command waits until each node has had a batch committed 2 s after the halt, and a node speaks every 10 s. A node that is told of a halt now also speaks 2 to 3 s
later, at its own phase. In the simulation all have been heard within 4.3 s. That is one message more from each, all within a second. Older nodes take as long as before.

## Tests changed with these

| Changed | Why, and what it demands now |
|---|---|
| `test_etcd_commits_while_a_silent_member_s_etcd_member_is_vacated` timed the pause, as an expected failure | It waits until the socket is full, and demands that the commit after the removal does not outlast that socket. It fails without the fix. The limit of 2 s on any pause still holds. |
| `test_nodes_that_ran_through_a_long_stop_give_an_idle_install_its_time` allowed 100 ms | That held only if the node's drawn drift was 0. It allows 10 ms beyond half of what that node's clock drifts. |
| `test_no_measurement_is_included_that_finished_outside_the_kept_window` | It took a row after the experiment's end for one of an eleventh block. Those are left out. |
| The missed case of `test_a_halt_costs_a_node_one_message_until_its_next_ack` passed by the phase of a heartbeat | It demands 3 s of quiet, not 1.5, and is still missed. |
| The likely seeds of a planted bug in `test_races.py` | They only order the search, over the same seeds. |
| `test_members_are_compared_in_pages_at_one_revision` | It calls the moved functions, and also demands that a future revision has no digest. |
| `test_green.py` allowed no traceback in a program's output | With httpx2 installed, eventlet prints one as it patches even an empty program. Only what follows the patching is judged, which is all that the node prints. |

An independent check read each of these. It restored the limit of 2 s in the first, which had been dropped. The second's limit is now 10 ms without drift, and 110 ms with it.
