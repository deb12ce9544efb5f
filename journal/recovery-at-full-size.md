# Recovery at full size

## The question for separate machines

Nine servers of four cores, in three zones, take 100 million measurements a second from 100,000 streams. One machine can neither send nor take that, and a killed process on it
refuses calls at once, while a lost zone is silent. Version 0.8.0 kept every total, but waited 78 s after all servers had stopped, and fell behind for good after a zone's loss. So we ask of the same machines:

1. Does the new commit path change that?
2. How long do noticing, electing, replaying, reconnecting, draining and sealing each take, beside their limits?
3. Which processes use the CPU meanwhile, and which shards move that need not?

Later runs asked what each change gains, what load nine servers recover from within the goals, how many servers the whole load needs, and what 100 experiments add. All took about 295 core-hours.

**The six servers that a zone leaves now keep up, and every total that was compared is exact. The goals for waits and cost are missed.** The machines are full during a recovery, so the sum of all CPU decides it.

## Before the changes

This is one run of 64740967. All servers were killed at 31 s, and started 5 s later. Experiments were halted at 55 and 150 s. The first zone was unplugged at 131 s, with two of etcd's five members, and a block ended at 135 s.
All 23,499,284,994 measurements were found in all ten experiments. A sender stalled for 2.3 s, which fails the rig's own check and is small beside these waits. [Where the time goes](where-the-time-goes.md) says how the tables are measured.

    --row fiftyfold --ramp 75 --processes 8 --experiments 8 --halts 55,150 --seconds 230 --boundary 135 --drain 300

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 281.5 | 138.0 | The last block ends at 135 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 99.5 | 99.6 | What was offered |
| Cores | 9.418 | 1.135 | 195.0 MB a second at 4.4 ns a byte, the rows at 1.4 ns, and 10,610 batches a second at 14 µs |
| CPU-seconds per million | 0.095 | 0.0114 | Cores used: owner 4.340, door 2.680, server 1.399, etcd 0.720, reader 0.237, launcher 0.043 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 21 | 5 | 19 | 7 | 0 | 48 | 11 | 6 | 78 | 36 |
| The least idle | 23 | 7 | 16 | 30 | 1 | 24 | 25 | 10 | 0 | 68 |
| After the fault at 31 s: mean | 27 | 8 | 23 | 11 | 0 | 31 | 33 | 7 | 83 | 29 |
| The least idle | 27 | 9 | 20 | 26 | 0 | 18 | 33 | 8 | 116 | -56 |
| After the fault at 131 s: mean | 30 | 8 | 20 | 8 | 0 | 34 | 34 | 5 | 78 | 60 |
| The least idle | 39 | 11 | 29 | 12 | 0 | 8 | 72 | 11 | 117 | 62 |
| From a block's end until 90% are sealed: mean | 30 | 7 | 19 | 7 | 0 | 37 | 32 | 5 | 76 | 60 |
| The least idle | 44 | 11 | 29 | 12 | 0 | 4 | 53 | 7 | 120 | 73 |

The negative figures for MB/s out, here and below, are an error of the meter over a restart.

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 18 | 11.4 | 23.2 | 8.3 | 57.1 | 1.1 | 0.0 |
| The busiest | 17.8 | 42.1 | 4.8 | 35.3 | 1.2 | 0.0 |
| After the fault at 131 s: mean of 13 | 22.7 | 34.6 | 17.0 | 44.1 | 1.3 | 0.0 |
| The busiest | 47.6 | 149.1 | 38.5 | 0.0 | 1.9 | 0.0 |
| From a block's end until 90% are sealed: mean of 13 | 20.4 | 31.9 | 13.9 | 50.0 | 1.1 | 0.0 |
| The busiest | 52.3 | 143.8 | 40.3 | 0.0 | 2.6 | 0.0 |

| Seconds from the fault at 31 s | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| Electing: a server's last heartbeat fails | 9 | 9.9 | 10.6 | 10.6 | 10.6 |
| Electing: a server knows the assigner | 12 | 11.3 | 12.0 | 12.0 | 12.0 |
| Noticing: a server knows that another is down | 18 | 11.3 | 11.3 | 11.3 | 11.3 |
| Replaying: a shard is served again | 528 | 15.7 | 55.0 | 58.4 | 58.8 |
| Reconnecting: a node opens a connection | 100,315 | 23.0 | 37.0 | 40.0 | 43.0 |
| Draining: a batch is answered that waited over 5 s | 273,798 | 30.9 | 41.7 | 46.7 | 50.5 |
| A batch's own wait | 1,177,282 | 1.4 | 15.9 | 31.4 | 70.9 |

| Seconds from the fault at 131 s | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| Electing: a server's last heartbeat fails | 6 | 2.3 | 11.3 | 11.3 | 11.3 |
| Noticing: a server knows that another is down | 18 | 3.1 | 3.5 | 3.7 | 3.7 |
| Replaying: a shard is served again | 327 | 73.4 | 177.5 | 188.4 | 188.5 |
| Reconnecting: a node opens a connection | 35,666 | 10.0 | 29.0 | 32.0 | 113.0 |
| Draining: a batch is answered that waited over 5 s | 663,366 | 70.8 | 136.8 | 153.5 | 156.0 |
| Sealing: a cluster's seal is read, from its block's end | 400 | 46.0 | 58.7 | 76.9 | 143.2 |
| A batch's own wait | 1,304,886 | 5.2 | 47.4 | 102.0 | 139.0 |

| From, s | Million a second | Worst wait, s | CPU-s per million | Cores: doors | Owners | Main processes | Readers | etcd | Reconnections | Replays |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 42 | 2.3 | 0.176 | 2.4 | 3.3 | 0.9 | 0.2 | 0.6 | 0 | 0 |
| 10 | 99 | 2.1 | 0.094 | 2.7 | 4.2 | 1.4 | 0.2 | 0.7 | 0 | 0 |
| 20 | 100 | 44.3 | 0.096 | 2.7 | 4.4 | 1.4 | 0.2 | 0.7 | 0 | 0 |
| 30 | 10 | 46.1 | 0.374 | 0.4 | 1.2 | 0.9 | 0.0 | 0.1 | 0 | 0 |
| 40 | 41 | 38.5 | 0.391 | 5.6 | 5.2 | 2.0 | 1.4 | 1.7 | 34,300 | 401 |
| 50 | 142 | 28.5 | 0.134 | 7.9 | 7.2 | 2.6 | 0.4 | 1.0 | 34,871 | 6 |
| 60 | 153 | 20.9 | 0.125 | 7.5 | 7.9 | 2.6 | 0.2 | 0.8 | 28,130 | 14 |
| 70 | 151 | 10.6 | 0.098 | 4.5 | 6.4 | 2.8 | 0.2 | 0.8 | 3,014 | 18 |
| 80 | 99 | 3.1 | 0.117 | 3.0 | 5.0 | 2.6 | 0.2 | 0.7 | 0 | 89 |
| 90 | 100 | 2.2 | 0.106 | 2.9 | 4.5 | 2.3 | 0.2 | 0.7 | 0 | 0 |
| 100 | 100 | 2.0 | 0.107 | 2.9 | 4.5 | 2.3 | 0.2 | 0.7 | 0 | 0 |
| 110 | 100 | 2.2 | 0.105 | 2.8 | 4.5 | 2.3 | 0.2 | 0.6 | 0 | 0 |
| 120 | 100 | 2.1 | 0.108 | 2.9 | 4.7 | 2.2 | 0.2 | 0.7 | 0 | 0 |
| 130 | 59 | 139.0 | 0.215 | 5.0 | 4.8 | 1.8 | 0.2 | 0.7 | 16,497 | 94 |
| 140 | 69 | 134.3 | 0.185 | 5.0 | 5.3 | 1.6 | 0.3 | 0.5 | 12,349 | 41 |
| 150 | 69 | 129.5 | 0.187 | 5.2 | 5.5 | 1.4 | 0.3 | 0.6 | 4,441 | 11 |
| 160 | 80 | 120.6 | 0.151 | 3.6 | 5.8 | 1.5 | 0.5 | 0.6 | 2,322 | 2 |
| 170 | 89 | 113.9 | 0.130 | 3.3 | 5.6 | 1.5 | 0.5 | 0.6 | 0 | 5 |
| 180 | 94 | 105.8 | 0.119 | 3.1 | 5.2 | 1.7 | 0.6 | 0.5 | 0 | 5 |
| 190 | 92 | 96.1 | 0.121 | 3.1 | 5.2 | 1.8 | 0.5 | 0.5 | 0 | 0 |
| 200 | 88 | 86.4 | 0.129 | 3.3 | 5.3 | 1.8 | 0.4 | 0.6 | 0 | 12 |
| 210 | 93 | 76.6 | 0.119 | 3.3 | 5.3 | 1.5 | 0.3 | 0.6 | 0 | 2 |
| 220 | 93 | 66.6 | 0.115 | 3.2 | 4.8 | 1.6 | 0.3 | 0.7 | 0 | 0 |
| 230 | 81 | 56.7 | 0.145 | 4.0 | 5.3 | 1.4 | 0.3 | 0.6 | 2 | 11 |
| 240 | 77 | 46.9 | 0.140 | 3.7 | 4.7 | 1.5 | 0.3 | 0.6 | 55 | 35 |
| 250 | 41 | 17.3 | 0.168 | 2.1 | 2.6 | 1.4 | 0.3 | 0.5 | 0 | 19 |
| 260 | 35 | 10.0 | 0.167 | 1.8 | 2.2 | 1.2 | 0.2 | 0.5 | 0 | 13 |
| 270 | 33 | 0.0 | 0.151 | 1.5 | 2.0 | 0.6 | 0.3 | 0.5 | 0 | 25 |
| 280 | 19 | 0.0 | 0.148 | 0.7 | 1.1 | 0.5 | 0.2 | 0.3 | 0 | 17 |

## After the changes

This is the same run at 6d6cd024, on other machines. All 23,670,666,508 measurements were found in all ten experiments, and the rig's own check passed.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 193.8 | 138.0 | The last block ends at 135 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 99.6 | 99.5 | What was offered |
| Cores | 8.110 | 1.130 | 192.5 MB a second at 4.5 ns a byte, the rows at 1.2 ns, and 10,623 batches a second at 13 µs |
| CPU-seconds per million | 0.081 | 0.0113 | Cores used: owner 3.425, door 2.466, server 1.395, etcd 0.599, reader 0.180, launcher 0.045 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 18 | 4 | 17 | 1 | 1 | 59 | 7 | 5 | 12 | 58 |
| The least idle | 24 | 7 | 23 | 7 | 1 | 38 | 19 | 10 | 0 | 60 |
| After the fault at 31 s: mean | 25 | 7 | 23 | 7 | 0 | 37 | 29 | 6 | 143 | -36 |
| The least idle | 29 | 8 | 27 | 13 | 0 | 23 | 37 | 9 | 136 | -54 |
| After the fault at 131 s: mean | 32 | 8 | 23 | 5 | 1 | 30 | 32 | 7 | 112 | 87 |
| The least idle | 40 | 11 | 29 | 10 | 0 | 9 | 65 | 10 | 99 | 58 |
| From a block's end until 90% are sealed: mean | 40 | 11 | 27 | 8 | 0 | 14 | 48 | 8 | 132 | 102 |
| The least idle | 44 | 12 | 30 | 12 | 0 | 3 | 74 | 10 | 101 | 65 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 18 | 9.1 | 16.4 | 3.7 | 70.8 | 1.2 | 0.0 |
| The busiest | 17.9 | 28.5 | 3.2 | 50.4 | 1.0 | 0.0 |
| After the fault at 131 s: mean of 9 | 38.6 | 45.2 | 30.7 | 7.0 | 1.9 | 0.2 |
| The busiest | 58.9 | 79.3 | 46.6 | 0.0 | 1.8 | 0.0 |
| From a block's end until 90% are sealed: mean of 12 | 52.7 | 72.8 | 35.9 | 1.7 | 2.4 | 0.2 |
| The busiest | 87.3 | 102.4 | 59.2 | 0.0 | 2.6 | 0.0 |

| Seconds from the fault at 31 s | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| Electing: a server's last heartbeat fails | 9 | 11.4 | 11.6 | 11.6 | 11.6 |
| Electing: a server knows the assigner | 9 | 12.4 | 13.0 | 13.0 | 13.0 |
| Replaying: a shard is served again | 465 | 14.8 | 37.6 | 64.4 | 66.6 |
| Reconnecting: a node opens a connection | 100,649 | 20.0 | 30.0 | 34.0 | 37.0 |
| Draining: a batch is answered that waited over 5 s | 221,230 | 23.9 | 35.6 | 44.3 | 46.9 |
| A batch's own wait | 1,144,839 | 1.2 | 12.4 | 24.2 | 39.3 |

| Seconds from the fault at 131 s | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| Electing: a server's last heartbeat fails | 6 | 2.6 | 4.0 | 4.0 | 4.0 |
| Noticing: a server knows that another is down | 18 | 3.5 | 4.4 | 4.4 | 4.4 |
| Replaying: a shard is served again | 389 | 54.8 | 115.3 | 122.1 | 123.1 |
| Reconnecting: a node opens a connection | 43,009 | 10.0 | 23.0 | 30.0 | 35.0 |
| Draining: a batch is answered that waited over 5 s | 157,960 | 30.6 | 55.9 | 65.7 | 67.5 |
| Sealing: a cluster's seal is read, from its block's end | 400 | 29.9 | 32.0 | 40.9 | 54.7 |
| A batch's own wait | 1,248,410 | 1.2 | 6.4 | 24.7 | 46.3 |

| From, s | Million a second | Worst wait, s | CPU-s per million | Cores: doors | Owners | Main processes | Readers | etcd | Reconnections | Replays |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 42 | 1.9 | 0.161 | 2.3 | 2.8 | 0.9 | 0.2 | 0.6 | 0 | 0 |
| 10 | 100 | 1.8 | 0.079 | 2.5 | 3.4 | 1.2 | 0.2 | 0.6 | 0 | 0 |
| 20 | 100 | 28.9 | 0.084 | 2.5 | 3.5 | 1.6 | 0.2 | 0.6 | 0 | 0 |
| 30 | 10 | 39.3 | 0.324 | 0.4 | 1.1 | 0.7 | 0.0 | 0.1 | 0 | 0 |
| 40 | 55 | 31.1 | 0.257 | 5.3 | 4.4 | 1.6 | 1.2 | 1.4 | 43,693 | 407 |
| 50 | 185 | 25.4 | 0.099 | 8.2 | 6.8 | 2.2 | 0.3 | 0.9 | 46,343 | 0 |
| 60 | 139 | 16.4 | 0.095 | 4.9 | 5.6 | 1.7 | 0.2 | 0.7 | 10,613 | 16 |
| 70 | 108 | 7.8 | 0.082 | 2.7 | 4.0 | 1.4 | 0.2 | 0.5 | 0 | 1 |
| 80 | 99 | 2.9 | 0.085 | 2.6 | 3.9 | 1.3 | 0.2 | 0.5 | 0 | 23 |
| 90 | 100 | 2.6 | 0.085 | 2.6 | 3.7 | 1.4 | 0.2 | 0.6 | 0 | 18 |
| 100 | 100 | 1.7 | 0.091 | 2.5 | 3.7 | 2.1 | 0.2 | 0.6 | 0 | 0 |
| 110 | 100 | 1.7 | 0.094 | 2.6 | 3.7 | 2.4 | 0.2 | 0.5 | 0 | 0 |
| 120 | 99 | 1.9 | 0.100 | 2.7 | 4.0 | 2.5 | 0.2 | 0.6 | 0 | 0 |
| 130 | 70 | 46.3 | 0.162 | 4.4 | 4.3 | 1.8 | 0.2 | 0.6 | 19,712 | 133 |
| 140 | 88 | 41.5 | 0.140 | 5.0 | 4.8 | 1.5 | 0.3 | 0.6 | 17,867 | 0 |
| 150 | 102 | 39.4 | 0.117 | 4.4 | 5.3 | 1.3 | 0.3 | 0.6 | 4,776 | 17 |
| 160 | 112 | 33.7 | 0.099 | 3.2 | 4.8 | 1.4 | 1.0 | 0.7 | 654 | 0 |
| 170 | 103 | 25.6 | 0.103 | 3.1 | 5.0 | 1.4 | 0.4 | 0.7 | 0 | 41 |
| 180 | 117 | 17.6 | 0.088 | 3.0 | 4.9 | 1.4 | 0.3 | 0.7 | 0 | 14 |
| 190 | 109 | 8.2 | 0.086 | 2.8 | 4.4 | 1.3 | 0.2 | 0.5 | 0 | 27 |
| 200 | 98 | 2.1 | 0.082 | 2.7 | 3.5 | 1.1 | 0.2 | 0.4 | 0 | 1 |
| 210 | 100 | 4.6 | 0.087 | 2.7 | 4.1 | 1.2 | 0.2 | 0.5 | 0 | 29 |
| 220 | 99 | 3.6 | 0.087 | 2.7 | 4.1 | 1.2 | 0.2 | 0.5 | 0 | 35 |
| 230 | 100 | 4.5 | 0.108 | 4.2 | 4.7 | 1.2 | 0.2 | 0.5 | 0 | 25 |
| 240 | 32 | 2.7 | 0.187 | 2.3 | 2.2 | 0.8 | 0.2 | 0.5 | 0 | 55 |

## Each phase beside its limit

These are seconds from the fault until the last had finished. The tables above count later moves as replays too, and this one leaves them out.

| Phase | All down: before; after | A zone: before; after | Limit | How the limit is counted |
|---|---|---|---|---|
| Noticing | | 3.7; 4.4 | 2 | A heartbeat must stand still for 2 s. |
| Electing | 12.0; 13.0 | Within the row above | 7; 1 | The outage, a second to start, and etcd's second for an election. Its members start in two turns of about 2 s each, so that a stale disk cannot win. |
| Replaying | 19.4; 17.8 | 22.2; 8.7 | 0.7 more; 0.4 more | 32 ms for each of an owner's 23 or 11 shards |
| Reconnecting | 43; 37 | About 33; 35 | 3 more; 11 | 0.5 ms of a door for each node. A node notices a silent zone at its next batch, within 10 s. |
| Draining | 50; 47 | Never under load; 68 | 4 more; 3 more | The backlog, at what all cores could spare if a million cost 0.08: 0.011 for the bare steps, and the rest for the tunnel |
| Sealing, from a block's end | | 143; 55 | 13 | Each node's next batch, and 3 s for new nodes |
| **The worst wait** | **46; 39** | **139; 46** | About 15; 14 | |

The largest gaps are reconnecting and draining, and they are one gap: both share cores that are 97% busy. After the zone's loss, the last to catch up were the three servers that had no idle time.

## All the runs

Each is one run, on its own machines. Those differ in speed by a factor of two, which moves a wait as much as most changes do. Waits are the worst, in seconds.

| Run | What was new | Servers | Million a second | Streams | All down | A zone is lost | Does the backlog clear? | Running servers found dead under load |
|---|---|---|---|---|---|---|---|---|
| 1 | | 9 | 100 | 100,000 | 46 | 139 | No | 0 |
| 2 | Placement alone | 9 | 100 | 100,000 | 60 | 78 | In 90 s | 0 |
| 4 | The first changes to [doors](busy-doors.md) and [owners](owners-after-a-fault.md) | 9 | 100 | 100,000 | 49 | 71 | Not in 100 s | 1 |
| 5a | Patience while all are busy | 9 | 50 | 50,000 | 32 | 12.9 | In 15 s | 0 |
| 5b | | 15 | 100 | 100,000 | 32 | 17.6 | In 25 s | 0 |
| 6a | Cheaper looks of the watch | 9 | 100 | 100,000 | 39 | 75 | Not in 80 s | 0 |
| 6b | A halt's receipts are spread, and doors hold fresh batches. Its hosts were faster. | 9 | 100 | 100,000 | 43 | 30 | In 50 s | 0 |
| 7a | The hold is taken out. | 9 | 120 | 100,000 | | 106 | Not in 165 s | 0 |
| 8a | 6d6cd024 | 9 | 100 | 100,000 | 39 | 46 | In 70 s | 0 |
| 8b | The same, with values kept to 10% | 9 | 100 | 100,000 | | 49 | In 70 s, and it stays clear to 300 s. | 1 |
| 8c | | 9 | 50 | 50,000 | 27.5 | 8.4 | In 14 s, and it stays clear to 300 s. | 0 |
| 8d | | 15 | 100 | 100,000 | 30.6 | 15.5 | In 20 s, and it stays clear to 240 s. | 0 |

Each disk had 24 GB, and a survivor of nine writes 100 MB a second. So five minutes fit only at half the load, or with coarser values, which also spare the network a third.
Those disks were under a quarter free from the start, so repair made no third copies for the lost zone in any run.
In run 5a, two connected nodes were timed as hearing a halt after 30 and 48 s. Their sender had stalled, and we think that it began to time them after the halt had come.

### With 100 experiments and `pause --all`

Nine servers took 100 million a second from 100,000 streams. All were down for 5 s, and the pause came about 20 s after their return.

| Run | What happened | The worst wait | Totals |
|---|---|---|---|
| 3 | A block's end had already filled the machines. A server was found dead, and five owners hung. 200 s after the load, one owner still spent a core on grants, and some streams had not finished. We ended the run. | Not recorded | **Not compared** |
| 5c | With no block's end, and cheaper grants. Nine owners [hung in `status`](bugs/status-hangs-owners-after-a-pause-of-all.md), and ingest fell to a fifth. | 178 s | Exact |
| 7b | None hung, and ingest stayed at the 70 million that it had reached. But nine servers take only about 105 million of such rows, so the backlog did not clear in 250 s. | 238 s | Exact |

In run 7b the call took 10.4 s. Connected nodes heard within 4.5 s, and the others in 7 s at the median and 32 at worst.

## What each change of placement gained

| Change | Before | After |
|---|---|---|
| [The last to catch up are not taken for slow.](bugs/last-to-catch-up-taken-for-slow.md) | Three of six servers had twice the work of the others. The install took 90 million a second. | Up to 118 million, in run 2, which had no other change |
| A server is not judged by the backlog that it was sent. | In run 2, each taker was found slow in its turn. | Not measured alone. It still happens, 20 s later. |
| The scrub, the check for losses and spare copies go at an eighth of their pace while ingest is behind. | Main processes used 2.6 to 2.9 cores as the restart's backlog ended. | 1.3 to 1.7. That work now runs afterwards. |
| [A silent server gets all its slack while most are busy.](bugs/busy-assigner-taken-for-dead.md) | A running server was found dead in two of four runs. | In one of eleven. So it is rarer, and not gone. |

We first took "new data went to three of six servers" for a fault of the layout. The six disks filled about evenly wherever we looked, and a test now holds the layout to that. It was the shards that went to three of six.
After a zone's loss only its own shards move at once: 133 of 407 in run 8a.

| Option | Outcome |
|---|---|
| Move nothing while most servers lag | It would keep a zone that returns from helping. A shard may go from an owner that lags to one that does not. |
| Write two copies while a zone is down | Not built. It would save a third of the disks' and peers' traffic. But a second loss would leave one copy, and each write would wait for one given peer. |
| Let a verdict of death end at any heartbeat after the assigner's read, and not its write | We guessed that this race cost 2 s after a restart. A test that forced it passed on the old code, so the change was dropped. |
| Starve every simulated server, to repeat the false verdicts | None came in 18 runs. |

## Beside 0.8.0, on one machine

The two ran by turns on 32 quiet cores, each with its own benchmark. Ours keeps the senders off the servers' cores, which may favour it. One of three servers was killed, and all six totals were exact.

    python -m benchmarks.scale --row fiftyfold --servers 3 --server-processes 4 --cores 1 --clusters 130 --nodes 22000 --rate 22e6 \
        --processes 10 --ramp 30 --kill 20 --boundary 5 --seconds 60 --drain 120 --stall 30

| | fe173763 | c000d59a |
|---|---|---|
| The worst wait, s | 59.7, 51.2, 28.1 | 24.1, 41.5, 41.7 |
| The slowest 1%, s | 54.0, 36.0, 22.2 | 13.9, 28.0, 29.7 |
| The median wait, s | 1.7, 1.3, 1.2 | 1.6, 6.5, 6.8 |
| CPU-seconds per million | 0.118, 0.098, 0.087 | 0.089, 0.111, 0.117 |

**No gain is shown here.** The two servers that were left were full, so each run's wait followed its cost, which varied by a third at one commit. Serving the longest wait first shares a lack among all, so the median is worse.

## What stands in the way

| Missed | The bottleneck | Its limit | The next step |
|---|---|---|---|
| A lost zone in 15 s | A survivor spends 0.8 cores on doors, 0.8 on owners, 0.25 on its main process and 1.1 on the tunnel, and its host keeps up to 0.5. Six take 115 to 130 million a second, which leaves little for a backlog. | The bare steps need 0.2 cores of each. | Fewer messages for a backlog, and nodes that call their owner's server, which would save a hop |
| A restart in 25 s | It is 27.5 s even with room to spare. Doors open after 9 to 13 s, and handshakes and the backlog then share the cores. | About 15 s | Start etcd's members in one turn when their logs are equal enough. |
| 0.06 CPU-seconds a million while catching up | It is 0.10 once nodes are back, and 0.14 while they return. Steady work costs 0.08, and the profiles of doors and owners are flat. | 0.011 | Native code for the path of a batch |
| A halt in 10 s for nodes that are not connected | They hear when they get in, which took up to 13 s more. | The time to reconnect | The same as for a restart |
| 100 experiments at this size | Steady work costs 0.135 to 0.157, so nine servers have nothing to spare. | 0.012 | Keep grants between heartbeats, and make a batch's 100 stamps cheaper. |

The rows were not near their goals, so we did not run twice the load or 27 servers. Nor did we alternate with 0.8.0, whose worst waits on such machines were 78 and 95 s.

Three faults of placement showed in the last runs, and are not mended. Each costs only time.

- **Relief goes too far.** A slow server's steps last for ten minutes, so the others may then count as behind in their turn. In run 8a about 160 shards moved in the 100 s after the first 133, and later moves made batches wait up to 5 s. In run 8b they had all but ended after 130 s.
- **While most lag, nobody counts as slow.** In run 7b, three servers had a core idle for minutes beside five that were full.
- **If no server has fleet time yet after a restart, the assigner deals all shards anew.** In run 8c that made 679 replays, where 407 would do.

The steady cost at Farepath was 0.142, 0.153 and 0.144 CPU-seconds per million at 1bd0be60, by turns with 0.164, 0.195 and 0.162 at fe173763. The goal of 0.075 is missed, and none of these changes aimed at it.
Before them, it was 0.139, 0.184 and 0.148, by turns with 0.253, 0.271 and 0.219 for 0.7.0.
