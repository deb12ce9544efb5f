# Recovery at full size

## The question for separate machines

Nine servers of four cores, in three zones, take 100 million measurements a second from 100,000 streams. One machine can neither send nor take that, and a killed process on it
refuses calls at once, while a lost zone is silent. Version 0.8.0 kept every total, but waited 78 s after all servers had stopped, and fell behind for good after a zone's loss. So we ask of the same machines:

1. Does the new commit path change that?
2. How long do noticing, electing, replaying, reconnecting, draining and sealing each take, beside their limits?
3. Which processes use the CPU meanwhile, and which shards move that need not?

The first run blamed placement for most of the zone's cost. So a second asks whether the six keep up once that is mended, by itself.
A third asks what 100 experiments and `pause --all` add.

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

## What the changes to doors and owners gain

A fourth run repeats the first, with all three sets of changes, to see what remains.

The machines were full in both recoveries. So the next runs ask what load nine servers recover from within the goals, and how many servers the whole load needs. They also try 100 experiments again.
One more pair runs side by side, to say whether doors should hold fresh batches back while older callers queue.
The last runs keep the load on for five minutes, and ask whether 120 million keep up, and whether `pause --all` is now harmless.
