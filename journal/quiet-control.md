# What an idle install costs

## Problem

Three idle servers used 0.12 cores, which was a third of Farepath's cost, and 24 used 1.6. Bare etcd uses 0.024. Almost none of it is computing.
A process that wakes finds its caches cold, and spends 0.2 to 0.5 ms on what takes a tenth of that in a loop. So we counted wake-ups and calls.

## Each change

These are single runs of three servers on a busy machine, in ms of CPU a second. Like runs differ by a sixth, so only rows that ran side by side show small gains.
[The figures that count](../docs/benchmarks.md#an-idle-install) are from a quiet one.

| After | etcd | Main | Launchers | Owners | Doors | Readers | All |
|---|---|---|---|---|---|---|---|
| Nothing | 40.2 | 35.5 | 11.0 | 9.5 | 10.9 | 3.1 | 110 |
| gRPC, with [marks](etcd-marks.md) | 36.7 | 32.6 | 11.8 | 8.6 | 9.9 | 2.5 | 102 |
| The five changes below | 28.3 | 15.0 | 3.7 | 4.2 | 7.6 | 2.1 | 61 |
| Beside that: etcd's timers may be 10 ms late, not 2 | 26.5 | 15.0 | 3.8 | 4.2 | 7.5 | 2.1 | 59 |
| Beside that: **40 ms late** | 21.5 | 15.2 | 3.9 | 4.2 | 7.6 | 2.1 | 54 |
| Beside that: all heartbeats at one instant, with 2 ms | 26.6 | 12.4 | 4.3 | 4.2 | 7.4 | 2.0 | 57 |
| 40 ms, and doors that sweep twice a second | 18.4 | 14.9 | 3.6 | 4.4 | 4.2 | 2.0 | 48 |

The five were not measured apart, but for the columns that each touches.

| Change | Touches | What it replaced |
|---|---|---|
| Calls for the time, and between launchers, are a message on an open connection. | Main, launchers | Nine HTTP calls a second |
| Each answer has a number that changes with the server's inventory. While no pack changes, nobody asks for one. | Main | Three HTTP calls a second |
| The retention and the announcements are watched, and read once a minute otherwise. Launchers compare members without a quorum. etcd writes its database every 5 s. | etcd, main | 1.8 reads a second with a quorum, and six syncs |
| A spare owner is briefed every 10 s, or when there is news. | Owners, main | Nine briefings a second, each with a look into `/proc` |
| A process's periodic loops wake together, and the launcher runs on uvloop. | Main, launchers | A timer each |

Heartbeats at one instant were not kept. Every server would then be judged at the earliest moment that the rule allows, and some of the gain comes only from sharing a machine.

With 24 servers, the 19 launchers without etcd looked ten times a second for a file that they never have. That was about 45 ms a second.

## Calling etcd

One transaction with twelve reads, ten a second, against one member. CPU is in ms a call, beyond that of sleeping.

| Client | The caller | etcd | Besides |
|---|---|---|---|
| aiohttp and the JSON gateway | 0.94 | 2.77 | A connection for each call in flight |
| grpclib | 1.41 | 1.64 | |
| grpcio | 2.40 | 1.33 | 16 MB and threads in each process |
| Our own HTTP/2 frames, with protobuf and hpack | 0.46 | 1.34 | 260 lines |

We first chose our own frames, and they remain as `http_client/grpc.py` of commit 821c7722. An independent check against RFC 9113 found that they
read padding as part of an answer, ignored the server's limit on streams, could not read headers that span frames, and never renewed a stream's window,
so a watch would have fallen silent after 2 GiB. None of that had shown with etcd 3.4.23, and they had no test of their own.

**So h2 now makes the frames.** We keep only the connection, since a write must know whether it left, and the marks whether the connection is new.
Three runs each, on a busy machine:

| | Our own frames | h2 |
|---|---|---|
| The caller, in ms a call, by turns | 0.52, 0.39, 0.38 | 1.24, 1.07, 1.18 |
| Three idle servers' main processes and launchers, in ms a second, side by side | 19.0, 19.7, 19.3 | 23.6, 20.5, 24.2 |
| The whole idle install | 46.0, 49.2, 46.8 | 53.7, 47.1, 55.5 |

A GOAWAY still ends every call in flight as one that may have arrived. Only etcd 3.4 has been tried, since neither Debian 12 nor conda-forge had a later one.

We expected the gateway to be most of etcd's excess over its floor. It was a fifth of it at idle. More was Go's monitor thread, which wakes two or three times for each timer.
The price of late timers is that a leader with a slow sync may send its entries up to 80 ms later.

## Calling few peers

Every server called every other each second, since a vote on the time needs all, and so does the verdict that a server takes no calls.
Both are needed only once something is wrong. So while all is well a server calls the keeper and three others, and the keeper passes on the wall clocks and the inventories' numbers.
Any silence or other time makes it call all. It follows a minority's later time only once all have had their say, or else two wrong neighbours would win a tie.
With 24 servers that is about 115 calls a second, from 552.

Under load every pack that is written changes an inventory, so servers still ask all others every 2 s.

An independent check ran nine servers in three zones, with 120 nodes and 10,000 measurements a second. Each fault ran once. Pauses and cuts lasted 9 s.

| Fault | Worst wait |
|---|---|
| Paused: the keeper; two servers without etcd; the assigner's zone | 3.5; 5.0; 5.9 s |
| Cannot call: the keeper; another | 2.7; 2.4 s |
| Takes no calls: the keeper; another | 3.7; 4.4 s |
| Two that are not neighbours lose each other | 5.2 s |
| The keeper's zone hears the others, and is not heard | 7.8 s |
| A restart with wrong wall clocks: a zone an hour ahead; the keeper an hour behind | 1.2; 2.0 s |
| Destroyed: the keeper's zone; another | 4.4; 4.6 s |
| A rolling upgrade from 0.5.0, without zones | 1.8 s |

Every total was exact, and nothing was excluded as `clock`. Only victims were taken for dead. None of 4,060 readings of fleet time was before an earlier one from any server.
The same held with 900 nodes and ten times the rate, on a machine whose load average passed 500. There batches waited up to 40 s, and 15.7 and 18.7 s with a zone destroyed.
Three later runs of that size, at a load average of 77 to 97, destroyed the zone of etcd's leader and the assigner. The worst waits were 4.1, 4.5 and 4.8 s, as with 120 nodes.
So the number of nodes is not the cause. With everything on one core beside six busy loops, batches waited up to 36 s before any fault, and the zone was still found dead in 2.1 s.

Nobody was taken for dead when the keeper, or a whole zone, shared one core with twelve busy loops. Nor with 15 refused writes a second, or with syncs of 300 ms everywhere.
**But syncs of 700 ms on etcd's leader alone had living servers taken for dead,** up to eight of the nine. That happened in 3 of 8 tries, and in 6 of 7 with 0.5.0.
My guess was that one quick heartbeat ends the assigner's slack. Mending just that passed its test, and left 4 of 8 real tries failing. The logs showed that after
the handover, some servers stayed on the slow member, with timeouts grown to fit writes of 3 to 4 s. So a slow write now starts a search for a quicker member, and a
server that answers calls keeps its slack for 15 s. With both, 0 of 12 tries failed. They were not tried apart.

## What the new phases exposed

- A start took the earlier of two wall clocks that were 3 s apart, if the third server was a moment late. It now waits a second for that.
- Repair could refill a growing pack on a server that its writer did not write to. That copy was always a round behind, and only lucky timing had shown the install as whole.
  The first fix knew the writer's servers only if the pack grew in two rounds running, which zoned seed 19 showed. Repair now prefers whoever has the pack's end.
- A retention period that is as short as the time between looks took two looks, if one came a moment early.

## What is left above the floor

A main process spends 5 ms a second: a third on its heartbeat and briefings, a quarter on calls for the time, and an eighth on its workers' reports.
Less would need heartbeats that skip etcd while nothing changes, and workers that read their server's health from shared memory. Neither was built.
An experiment with 40 idle shards adds 16 ms, of which owners spend 9.5 on stepping and watching each shard every second.
