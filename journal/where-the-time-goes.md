# Where the time goes

`python -m benchmarks.machines report` prints these tables for any run, and so does `python -m benchmarks.shapes`. Repeat one after each big change.
[Three regions](three-regions.md) has those of the larger runs.

## The question for separate machines

On one machine the servers share cores, caches and a disk with their senders, and their network is a copy in memory. So it cannot tell us
how much of a real server's time goes to computing, sending, its disk or waiting, how far that is from the limit of that machine, or why the last server is last.
Three servers of two cores and one sender answer that for Farepath, and for the most that those servers can take.

The commit path has been rebuilt since, and the ledger has a new format. Did that move the time, or only lower it? The same machines and the same run answer that.

## How it is measured

- **The limit** is what `benchmarks/limit.py` times on each server before the load: the bare cipher, socket, disk write, checksum, hash and unpacking of each byte, a histogram of each row, and a
  read and an answer for each batch. etcd, grants and seals count for nothing in it. So it is lower than the floor of 0.036 that [earlier pages](what-a-server-costs.md) use, which has etcd's idling.
- **A machine's time** is from `/proc`, each second. These virtual machines carry their traffic through a tunnel on their own cores, which is most of "network and other programs". The meter is in that too.
- **An owner's time** is from the servers' own `switchback_commit_phase_seconds`. Commits can overlap, so it can pass 100%.
- **Speed** is that of a small loop, against the median server's, timed once. It varied by a factor of two between runs on one machine, so it shows only large differences.
- The senders are the bulk sender, with the SDK's own link and pacing. Each table is one run.

## Farepath at full size, on the new commit path

This is the run of the next section again, at e9b7b418, with ledgers of format 8, on three fresh servers of two cores and a sender of six. All 669,095,051 measurements were found in both experiments.
No server was taken for dead, and no shard moved. The one negative rate below is an error of the meter, which we have not traced.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 322.3 | 313.0 | The last block ends at 310 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 2.0 | 2.0 | What was offered |
| Cores | 0.483 | 0.025 | 4.0 MB a second at 4.2 ns a byte, the rows at 1.5 ns, and 325 batches a second at 15 µs |
| CPU-seconds per million | 0.243 | 0.0125 | Cores used: owner 0.129, server 0.119, etcd 0.106, door 0.094, reader 0.021, launcher 0.013 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 3 | 4.04 | 4.07 | 4.07 | 4.07 |
| A node joins, before the load | 3,000 | 0.56 | 1.02 | 1.16 | 1.26 |
| A node joins, under load | 1,655 | 0.58 | 1.00 | 1.14 | 1.24 |
| A batch is answered, as the load sets in | 9,242 | 0.58 | 0.90 | 1.14 | 1.26 |
| The same, steady | 101,708 | 0.60 | 0.66 | 1.12 | 1.42 |
| The last batches are answered | 4,636 | 0.60 | 1.02 | 1.18 | 1.26 |
| The halt at 150 s reaches a node's machine | 2,994 | 0.08 | 0.10 | 0.12 | 0.12 |
| From a block's end: a cluster's seal is read | 80 | 12.21 | 12.25 | 12.25 | 12.25 |
| All of a server's clusters are | 3 | 12.21 | 12.25 | 12.25 | 12.25 |
| An experiment's `results` are in | 2 | 12.32 | 12.33 | 12.33 | 12.33 |
| The call of `results` alone | 2 | 0.11 | 0.11 | 0.11 | 0.11 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 6 | 2 | 7 | 3 | 1 | 82 | 2 | 3 | 5 | 2 |
| The least idle | 7 | 2 | 7 | 4 | 1 | 79 | 3 | 3 | 5 | -1 |
| From a block's end until 90% are sealed: mean | 8 | 2 | 8 | 3 | 1 | 79 | 3 | 3 | 5 | 4 |
| The least idle | 10 | 3 | 9 | 5 | 1 | 73 | 5 | 3 | 5 | 3 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 3 | 2.0 | 2.7 | 2.4 | 92.9 | 1.0 | 0.0 |
| The busiest | 2.0 | 2.7 | 3.0 | 92.2 | 1.1 | 0.0 |
| From a block's end until 90% are sealed: mean of 3 | 2.6 | 3.5 | 2.7 | 91.2 | 1.2 | 0.0 |
| The busiest | 3.0 | 3.9 | 2.7 | 90.4 | 1.3 | 0.0 |

| Server | Sealed after, s | Oldest watermark, s | Speed | % kept by the host | Million a second | Cores | A commit's steps, ms | Its disks | Its etcd |
|---|---|---|---|---|---|---|---|---|---|
| s1 | 12.3 | 11 | 1.00 | 4 | 0.51 | 0.19 | 19 | 26 | 28 |
| s2 | 12.2 | 11 | 1.84 | 5 | 0.68 | 0.16 | 20 | 26 | 20 |
| s3 | 12.2 | 11 | 0.88 | 0 | 0.81 | 0.13 | 18 | 27 | 21 |

**The time is where it was.** The machines are 82% idle, and an owner waits for the tick 93% of its time. Of the 9.3 s over the limit, 9.2 are the wait for each cluster's slowest node, which speaks every 10 s.

**There is no tail.** The last cluster sealed 0.04 s after the median one. The slowest 1% of batches missed a tick, and waited for the next.

**The new commit path shows no gain in cost at this size.** A million cost 0.243 CPU-seconds, against 0.200 before. Each is one run, on other machines, whose speeds differ by a factor of two, so that shows no loss either.
The cost is 19 times this run's limit. Taking steps is 2% of an owner's time, and etcd, the main processes, doors, readers and launchers again take 73% of the CPU. So only fewer messages and wake-ups can lower it.

## Farepath at full size, before the new commit path

40 clusters, 3,000 nodes and 2 million measurements a second for 330 s, with a deploy, a second experiment to halt, and `status` every 10 s. Blocks last 280 s, which is the shortest at which nodes
speak as seldom as with 20 minutes. A pair of them was sealed and judged. All 669,179,383 measurements were found in both experiments, after all three servers had been killed and started again.

    --row farepath --block 280 --boundary 30 --seconds 330 --ramp 20 --halts 150 --processes 4 --reuse 20

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 323.7 | 313.0 | The last block ends at 310 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 2.0 | 2.0 | What was offered |
| Cores | 0.400 | 0.040 | 4.0 MB a second at 8.3 ns a byte, the rows at 1.4 ns, and 326 batches a second at 12 µs |
| CPU-seconds per million | 0.200 | 0.0199 | Cores used: owner 0.109, etcd 0.093, server 0.089, door 0.076, reader 0.017, launcher 0.015 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 3 | 4.60 | 4.75 | 4.75 | 4.75 |
| A node joins, before the load | 3,000 | 0.72 | 1.06 | 1.62 | 1.68 |
| A node joins, under load | 1,660 | 0.58 | 0.98 | 1.08 | 1.20 |
| A batch is answered, as the load sets in | 9,200 | 0.68 | 1.08 | 1.20 | 1.30 |
| The same, steady | 102,272 | 0.70 | 1.10 | 1.22 | 2.10 |
| The last batches are answered | 4,522 | 0.64 | 1.06 | 1.16 | 1.20 |
| The halt at 150 s reaches a node's machine | 3,000 | 0.10 | 0.12 | 0.14 | 0.14 |
| From a block's end: a cluster is sealed | 80 | 13.19 | 13.54 | 13.54 | 13.54 |
| A server has sealed all its clusters | 3 | 13.54 | 13.54 | 13.54 | 13.54 |
| An experiment's `results` are in | 2 | 13.66 | 13.68 | 13.68 | 13.68 |
| The call of `results` alone | 2 | 0.12 | 0.13 | 0.13 | 0.13 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 5 | 1 | 6 | 2 | 1 | 86 | 1 | 2 | 5 | 2 |
| The least idle | 5 | 1 | 6 | 4 | 1 | 83 | 2 | 3 | 5 | 4 |
| From a block's end until 90% are sealed: mean | 7 | 1 | 7 | 2 | 0 | 82 | 2 | 2 | 5 | 4 |
| The least idle | 6 | 1 | 7 | 4 | 1 | 81 | 2 | 2 | 5 | 4 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 3 | 1.5 | 2.1 | 2.7 | 93.7 | 1.1 | 0.2 |
| The busiest | 1.7 | 2.4 | 3.0 | 92.9 | 1.0 | 0.6 |
| From a block's end until 90% are sealed: mean of 3 | 2.2 | 2.7 | 3.1 | 91.9 | 1.4 | 0.0 |
| The busiest | 2.3 | 3.1 | 3.2 | 91.4 | 1.3 | 0.0 |

| Server | Sealed after, s | Oldest watermark, s | Speed | % kept by the host | Million a second | Cores | A commit's steps, ms | Its disks | Its etcd |
|---|---|---|---|---|---|---|---|---|---|
| s1 | 13.5 | 11 | 1.28 | 1 | 0.51 | 0.13 | 10 | 18 | 24 |
| s2 | 13.5 | 11 | 0.74 | 1 | 0.68 | 0.14 | 15 | 18 | 23 |
| s3 | 13.5 | 11 | 1.00 | 4 | 0.81 | 0.13 | 16 | 23 | 28 |

**The machines mostly wait, and for the clock.** They are 86% idle, and an owner waits for the next tick 94% of its time. A commit takes 60 ms, and a batch waits 0.7 s.

**There is no tail.** All three servers sealed within the same poll. A seal waits for the slowest node's next batch, which is due within 10 s, and then 3 s for new nodes. The slowest 1% of batches just missed a round and a tick.

**The cost is ten times the limit, and little of it is for rows.** Owners take 14 ms a commit for their steps, which is 41% of their CPU. etcd, the main processes, doors, readers and launchers take 73% of all.
So at this size only fewer messages and fewer wake-ups can help.

## The same servers at thirty times the load

    --row farepath --rate 60e6 --block 280 --boundary 35 --seconds 60 --ramp 20 --processes 7 --reuse 50 --stall 10

All 3,894,575,193 measurements were found.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 57.8 | 38.0 | The last block ends at 35 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 60.4 | 59.9 | What was offered |
| Cores | 2.303 | 0.481 | 99.8 MB a second at 3.6 ns a byte, the rows at 1.4 ns, and 2,519 batches a second at 13 µs |
| CPU-seconds per million | 0.038 | 0.0080 | Cores used: owner 0.950, door 0.621, server 0.470, etcd 0.212, reader 0.031, launcher 0.019 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 3 | 3.74 | 3.75 | 3.75 | 3.75 |
| A node joins, before the load | 3,000 | 0.66 | 0.98 | 1.64 | 1.70 |
| A node joins, under load | 316 | 0.88 | 1.70 | 3.76 | 4.04 |
| A batch is answered, as the load sets in | 30,302 | 1.06 | 2.60 | 9.46 | 14.34 |
| The same, steady | 110,778 | 1.02 | 1.76 | 6.36 | 19.50 |
| The last batches are answered | 15,679 | 0.78 | 1.26 | 1.50 | 2.64 |
| From a block's end: a cluster is sealed | 40 | 7.87 | 8.42 | 22.45 | 22.45 |
| A server has sealed all its clusters | 3 | 13.08 | 22.45 | 22.45 | 22.45 |
| An experiment's `results` are in | 1 | 22.83 | 22.83 | 22.83 | 22.83 |
| The call of `results` alone | 1 | 0.38 | 0.38 | 0.38 | 0.38 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 28 | 10 | 33 | 10 | 0 | 18 | 64 | 2 | 125 | 93 |
| The least idle | 29 | 11 | 34 | 10 | 0 | 16 | 71 | 2 | 123 | 103 |
| From a block's end until 90% are sealed: mean | 31 | 11 | 32 | 12 | 0 | 14 | 80 | 2 | 123 | 92 |
| The least idle | 33 | 12 | 33 | 13 | 0 | 10 | 92 | 0 | 120 | 108 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 3 | 29.1 | 77.7 | 37.5 | 2.2 | 4.6 | 1.1 |
| The busiest | 42.8 | 115.2 | 58.0 | 0.0 | 5.7 | 0.9 |
| From a block's end until 90% are sealed: mean of 3 | 37.0 | 101.5 | 48.0 | 2.7 | 4.7 | 0.0 |
| The busiest | 62.6 | 169.8 | 69.7 | 0.0 | 6.3 | 0.0 |

| Server | Sealed after, s | Oldest watermark, s | Speed | % kept by the host | Million a second | Cores | A commit's steps, ms | Its disks | Its etcd |
|---|---|---|---|---|---|---|---|---|---|
| s1 | 22.5 | 17 | 1.00 | 9 | 16.91 | 0.76 | 53 | 133 | 68 |
| s2 | 13.1 | 12 | 1.91 | 10 | 24.02 | 0.79 | 75 | 201 | 101 |
| s3 | 13.1 | 11 | 0.98 | 10 | 19.14 | 0.75 | 57 | 157 | 67 |

**The machines are busy, and half of that is the network.** The tunnel and its kernel work take as much as the servers do. In a profile of one server, its Python processes had 54% of the samples:
17 points in the interpreter, 16 in the kernel, 8 in TLS, 7 in copying and allocating, 2 in the fold and 2 in zstd. So 60 million a second is near the most that these machines take.

**The tail was ours.** 37 clusters sealed within 8.4 s, and the split cluster in 13. The two that took 21 and 22 s each had a node that sends 30 times the mean, and those nodes' batches waited up to 19.5 s.
A sender's window was an equal share of its shard's step, among all that had spoken. At a block's end all speak, so the busy node's window fell to about one batch a commit. Now it gets what the others leave.
The same limit, and a quarter of the load in a shard that was not yet split, are the likely causes of the 14 s as the load set in.
