# Three regions at 400 million a second

## The load

27 servers of four cores, in three regions of three zones, with homes. 30,000 streams each stand for a machine's relay with eight processes.
They send 400 million measurements a second for 600 clusters. The target leaves three things open.

| Question | Chosen | Why |
|---|---|---|
| How many clusters does each of the 100 experiments cover? | All 600 | It is the hardest reading: 100 stamps in each batch, and 60,000 seals at a block's end. |
| Where is the cluster with a quarter of the load? | In the first region, with fewer neighbours, so that the regions are even | They have as many servers each. Both faults hit that region. |
| How long is a block? | Five minutes | Nodes speak as seldom as with twenty. The last block then seals soon enough to check every total in real seals. |

A short `keep_raw` saves no disk here, since a running block keeps its log. So the load lasts under three minutes.

## The question for separate machines

One machine of 32 cores could not drive even 100 million a second. So it cannot tell us:

1. Do 108 cores take the load, and at what cost?
2. When a zone goes, can the six servers left in its region replay its shards within 15 s, while they take half as much again?
3. After a cut of a minute, does the region catch up without harm to the others?
4. Does a halt reach 30,000 streams within a second meanwhile?

A third of the install would answer the second, but not what 27 watches, 60,000 seals and one etcd cost. So we need the 27 servers.
With 100 experiments a sender costs up to 0.17 CPU-seconds a million, or 68 cores before its network. One that is starved never recovers, so they get 144.

Two runs of that shape on 32 quiet cores, at 10 million a second, had not given their totals when our limit of 320 s ended them.
After the load their servers still used 10 to 20 cores, which is more than we expected.

## What the machines showed

In the first try, runs A, B and C took 259, 222 and 272 million a second, at costs of 0.172, 0.113 and 0.097, with worst waits of 188 to 208 s.
A had 100 experiments on each cluster, and the others ten. That is a miss in all but exactness, and in halts with ten experiments a cluster. We had expected CPU to be the limit, and with ten the servers were half idle.

| Find | Evidence | Now |
|---|---|---|
| `status` got its server taken for dead. | In A, whichever server we asked was found dead about every ten seconds. Its disk forecast worked out each experiment's precisions for each shard. | Once for each experiment: 0.72 s became 0.09 to 0.14 s. In C no server was found dead, but C also had a tenth of the overlap. |
| Writes to the catalog starve commits. | In B the rate fell to between 19 and 230 million for the first 50 s, while etcd was busy and owners were not. The farthest region took nothing on 182 shards for 45 s. That is when 100 watches store their first grave levels. | They take turns. **That is not enough:** see below. |
| Ingest all but stops after a halt. | In C it fell from about 400 million to 32 and 23 million for 5 s, and was slow for 5 to 10 s more. In the last run, etcd timed out then. | Not traced. |
| A new experiment's watch reads the tail of every shard's log, for earlier totals. | Readers' profiles in A. A tail has up to 12 MB of raw batches, and crosses regions despite homes. | Not changed. |
| With 100 experiments a cluster, an owner is full. | In A, first owners ran at 0.85 of a core beside idle second ones, since the load model ignores experiments and moves wait out a block's end. The watches' questions took 10% of owners' samples, and grants 5%. | Not changed. |

### The catalog's one key

A commit compares [the catalog's key](catalog-key.md). From a far region its retry needs about half a second with no write. We inferred the starvation from the code and the timing, and did not count failed compares.

| Option | Verdict |
|---|---|
| A second key, which only writes that change a block's plan would move | The real cure. But servers of 0.5.0 would not write it, so it needs a gate for upgrades, and changes to restore and rebuild. Not built. |
| Write only when the catalog has been still | Short leases move it so often that levels might never be stored. Not built. |
| Turns among the experiments that still lack levels | Its test failed: each write moves the next experiment to the front. |
| Turns by name, 1.5 s apart | Chosen, as the smallest. The last of 100 gets its thresholds 144 s later. |

By itself, that raised the mean from 5 to 45 s from about 130 to 360 million a second. But the writes now last for 150 s, and the backlog that the halts left never cleared under load.
The median wait was 2 s in the first region, which had the busiest etcd member, 13 s at 70 ms from it, and 54 s at 140 ms. So distance from etcd decides, and the second key is the next thing to try.

### What is still open

Question 2 is. C was meant to lose a zone, and we failed to cause the fault in time. A last run, at 200 million a second with ten experiments and both faults, was ended
before its zone was lost, when our time on the machines ran out. It left no waits or totals. The runs took about 265 core-hours.

## The second try

It met the rate, and missed waits and cost. [Where the time goes](where-the-time-goes.md) says how the tables below are measured. Each is one run, and all took about 190 core-hours.

### What stands in the way

| Bottleneck | The measurement | Beside its limit |
|---|---|---|
| **A busy server is taken for dead.** Its heartbeat need only stand still for 2 s, and it shares a process with all stored data. Its shards then move, their replays load its neighbours, and they are taken for dead in turn. | At 400 million the logs have 62 such verdicts on running servers. After the cut, servers gave up 150 to 350 shards every ten seconds, and the far region took no more than its own load. | The servers were 29% idle on average at 400 million. The region with no starved server waited 5.8 s at worst. So the cores suffice, and the churn wastes them. |
| **Cost is by the batch and by the second, more than by the row.** | At a fiftieth of the rows and half the batches, the servers used 17 cores. At 400 million they used 40: owners 16, doors 9, main processes 8, readers 4 and etcd 3. | The bare steps need 3.9 cores, and the goal allows 22. In owners' profiles, taking batches is a sixth, and the fold under a twentieth. |
| **One reader publishes all seals, and one that a user asks must fetch them all.** | A block's 60,000 seals were first read 114 s after its end, and `results` took 4.6 s at the median and 20 s at worst, with no earlier answer to stand in. | A seal is due in 10 s. Publishing takes 24 to 44 s of one core in `benchmarks.readers`. |
| **The watch asks every owner from every reader.** | Hundreds of such calls timed out every ten seconds once a few servers were starved. At 400 million, 1 to 4% of rows ran control, excluded, counting the watch's first suspensions. | 27 readers by 54 owners, for each look |

The next step is the first: a server that still answers calls, or takes segments, should not be found dead so soon, and the heartbeat should leave the main process. We did not try it, since the bounds on failover rest on that rule.

### What each change gained

| Change | Before | After |
|---|---|---|
| A read that nobody asked for leaves a burst of seals to the publisher. | After a block's end all readers used 11 to 12 cores for a minute, and main processes 5 to 8 in place of 3.6. Each of 27 fetched all 60,000 seals. | Readers used 3 to 4 cores in the first minute, in a run with more load. |
| Our first measure of a burst was the size of each shard's last link. | It would never have fired: those were 460 bytes each on the real install. | It counts what has been followed, and the chains that remain. |
| Shares of a step go by each sender's rate. | On a starved server the busiest nodes waited 24 s, and the others 3 to 8. | Not measured by itself |
| Five etcd members get four threads each, not one. | With one, a read timed out as the first experiments claimed 600 shards, with members at 0.9 of a core. | Members reached 1.06 cores over ten seconds. The rig also began to create in two writes, so this was not measured by itself. |

### The question for nine servers

The shapes on one machine have no cluster at its true rate. The busiest sends 100 million a second, which one machine can neither send nor take. So before all 27 servers, we ask of nine, in three zones of one region:

1. How soon is that cluster split finely enough, and spread evenly enough, from a cold start?
2. When a zone goes, can the other six replay its shards and take half as much again, with no wait over 15 s, while they repair its copies?
3. What does a million cost on real machines, with 100 experiments?

### Nine servers, ten experiments

The full 133 million a second began at once, and the zone was unplugged at 110 s. All 20,718,844,933 measurements were found. The busiest cluster was in 29 shards within half a minute, and its backlog was gone after 50 s.
The zone's loss cost 10.1 s. The last were the busiest nodes, 20 s later, while one server's host withheld up to half of its CPU.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 95.6 | 88.0 | The last block ends at 85 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 137.0 | 132.7 | What was offered |
| Cores | 8.935 | 1.232 | 233.4 MB a second at 4.2 ns a byte, the rows at 1.3 ns, and 5,379 batches a second at 14 µs |
| CPU-seconds per million | 0.065 | 0.0090 | Cores used: owner 3.984, server 2.121, door 1.930, etcd 0.692, reader 0.155, launcher 0.054 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 9 | 7.71 | 7.91 | 7.91 | 7.91 |
| A node joins, before the load | 10,000 | 0.56 | 1.02 | 1.24 | 1.74 |
| A node joins, under load | 2,479 | 0.94 | 2.80 | 7.64 | 12.82 |
| A batch is answered, as the load sets in | 79,832 | 1.42 | 6.94 | 19.08 | 37.86 |
| The same, steady | 506,063 | 1.04 | 2.36 | 10.32 | 29.88 |
| The same, fault at 110 s | 158,801 | 1.14 | 3.12 | 6.98 | 24.16 |
| The last batches are answered | 42,185 | 1.10 | 1.70 | 4.76 | 11.86 |
| The halt at 70 s reaches a node's machine | 9,988 | 0.12 | 0.14 | 0.16 | 0.18 |
| From a block's end: a cluster's seal is read | 67 | 6.81 | 7.46 | 9.76 | 9.76 |
| All of a server's clusters are | 9 | 9.76 | 9.76 | 9.76 | 9.76 |
| An experiment's `results` are in | 11 | 10.06 | 10.57 | 10.63 | 10.63 |
| The call of `results` alone | 11 | 0.30 | 0.65 | 0.80 | 0.80 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 19 | 6 | 19 | 11 | 1 | 44 | 11 | 10 | 110 | 73 |
| The least idle | 20 | 7 | 17 | 28 | 1 | 27 | 18 | 13 | 92 | 80 |
| After the fault at 110 s: mean | 17 | 5 | 17 | 5 | 1 | 56 | 12 | 7 | 99 | 77 |
| The least idle | 27 | 9 | 25 | 16 | 1 | 23 | 31 | 14 | 173 | 120 |
| From a block's end until 90% are sealed: mean | 21 | 6 | 19 | 10 | 1 | 43 | 13 | 8 | 104 | 78 |
| The least idle | 23 | 7 | 14 | 34 | 1 | 21 | 26 | 16 | 78 | 78 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 18 | 11.6 | 29.1 | 13.3 | 46.1 | 1.6 | 0.9 |
| The busiest | 15.6 | 47.2 | 13.2 | 24.0 | 1.6 | 1.9 |
| After the fault at 110 s: mean of 18 | 11.0 | 27.7 | 11.9 | 49.4 | 1.4 | 0.0 |
| The busiest | 19.1 | 61.2 | 12.1 | 7.5 | 2.0 | 0.0 |
| From a block's end until 90% are sealed: mean of 18 | 13.9 | 24.7 | 8.9 | 52.5 | 1.8 | 0.0 |
| The busiest | 24.2 | 53.1 | 10.2 | 12.6 | 1.9 | 0.0 |

### Nine servers, 100 experiments

The load rose fiftyfold in one step at 140 s, and the zone was unplugged at 252 s. All 20,782,698,780 measurements were found in every experiment. The last was a server that lost 37% of its CPU to its host, and had the most load.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 341.7 | 218.0 | The last block ends at 215 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 159.4 | 132.9 | What was offered |
| Cores | 13.675 | 1.418 | 290.6 MB a second at 4.0 ns a byte, the rows at 1.2 ns, and 5,217 batches a second at 13 µs |
| CPU-seconds per million | 0.086 | 0.0089 | Cores used: owner 6.111, server 3.025, door 2.533, reader 1.033, etcd 0.920, launcher 0.053 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 9 | 3.68 | 4.44 | 4.44 | 4.44 |
| A node joins, before the load | 1,218 | 1.56 | 2.10 | 2.48 | 2.50 |
| A node joins, under load | 13,551 | 2.36 | 5.22 | 16.86 | 36.06 |
| A batch is answered, as the load sets in | 347,296 | 2.68 | 29.26 | 50.10 | 112.74 |
| The same, steady | 317,968 | 1.32 | 11.42 | 43.10 | 107.20 |
| The same, fault at 252 s | 155,287 | 2.54 | 9.92 | 28.26 | 49.90 |
| The last batches are answered | 35,648 | 2.02 | 5.28 | 10.12 | 12.94 |
| The halt at 200 s reaches a node's machine | 9,855 | 0.12 | 0.20 | 0.28 | 0.46 |
| From a block's end: a cluster's seal is read | 67 | 11.88 | 11.88 | 103.88 | 103.88 |
| All of a server's clusters are | 9 | 103.88 | 103.88 | 103.88 | 103.88 |
| An experiment's `results` are in | 101 | 116.04 | 124.44 | 126.41 | 126.66 |
| The call of `results` alone | 101 | 1.70 | 1.85 | 2.24 | 2.24 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 30 | 8 | 21 | 14 | 1 | 26 | 26 | 11 | 131 | 104 |
| The least idle | 30 | 8 | 13 | 37 | 0 | 11 | 39 | 11 | 116 | 127 |
| After the fault at 252 s: mean | 25 | 7 | 17 | 11 | 1 | 40 | 27 | 10 | 105 | 84 |
| The least idle | 43 | 10 | 27 | 11 | 0 | 8 | 65 | 13 | 142 | 110 |
| From a block's end until 90% are sealed: mean | 33 | 8 | 21 | 13 | 1 | 24 | 30 | 10 | 122 | 96 |
| The least idle | 32 | 10 | 11 | 40 | 1 | 7 | 55 | 19 | 106 | 98 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 18 | 22.6 | 44.8 | 22.7 | 21.7 | 1.8 | 0.3 |
| The busiest | 34.3 | 128.2 | 53.9 | 0.0 | 1.8 | 0.0 |
| After the fault at 252 s: mean of 16 | 21.7 | 67.8 | 46.4 | 22.2 | 1.5 | 0.0 |
| The busiest | 27.0 | 141.1 | 74.9 | 0.0 | 1.8 | 0.0 |
| From a block's end until 90% are sealed: mean of 18 | 29.7 | 43.7 | 30.0 | 21.5 | 1.8 | 0.2 |
| The busiest | 51.7 | 105.6 | 76.6 | 0.0 | 1.8 | 0.0 |

| Server | Sealed after, s | Oldest watermark, s | Speed | % kept by the host | Million a second | Cores | A commit's steps, ms | Its disks | Its etcd |
|---|---|---|---|---|---|---|---|---|---|
| s4 | 103.9 | 53 | 1.10 | 3 | 15.76 | 1.63 | 86 | 111 | 65 |
| s5 | 103.9 | 58 | 0.93 | 25 | 17.02 | 1.37 | 125 | 269 | 95 |
| s6 | 103.9 | 51 | 0.71 | 11 | 18.94 | 1.39 | 110 | 199 | 132 |
| s7 | 103.9 | 46 | 1.05 | 8 | 18.10 | 1.67 | 166 | 258 | 99 |
| s8 | 103.9 | 108 | 1.04 | 37 | 22.15 | 1.53 | 177 | 625 | 294 |
| s9 | 103.9 | 30 | 1.00 | 3 | 16.20 | 1.28 | 97 | 142 | 93 |
| s3 | 22.8 | 56 | 1.04 | 3 | 19.80 | 1.59 | 125 | 161 | 110 |
| s1 | 11.9 | 55 | 0.63 | 26 | 12.40 | 1.48 | 131 | 314 | 169 |
| s2 | 11.9 | 46 | 0.49 | 5 | 16.46 | 1.75 | 156 | 249 | 119 |

### The question for all 27

Nine servers held a third of the load through the loss of a zone, with ten experiments. With 100 they did not, when the load rose fiftyfold in one step while the watch was still
writing to the catalog, and three hosts withheld up to half of their CPU. So the load now rises over 70 s, after the cold start. Only the whole install can say:

1. Do five etcd members, up to 140 ms apart, serve 54 owners, 27 watches and 60,000 seals at a block's end?
2. Do the other regions go on while one is cut off for a minute, and how soon does it catch up?
3. Does the region with the busiest cluster bear the loss of a zone, when its commits also cross regions?

### 400 million, before readers left seals to the publisher

Blocks lasted 160 s. The far region was cut off at 348 s, and a zone of the first lost power at 428 s. All 89,779,976,952 measurements were found in every experiment. The last were the cut-off region's, and those of servers that were taken for dead
while all readers fetched all seals. Two machines whose hosts withheld the most CPU were replaced after this run.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Million a second, steady | 386.1 | 398.6 | What was offered |
| Cores | 46.291 | 4.043 | 737.5 MB a second at 4.5 ns a byte, the rows at 1.3 ns, and 16,040 batches a second at 14 µs |
| CPU-seconds per million | 0.120 | 0.0105 | Cores used: owner 18.168, server 10.205, door 8.373, reader 7.377, etcd 2.042, launcher 0.126 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 27 | 9.67 | 11.05 | 11.91 | 11.91 |
| A node joins, before the load | 30,000 | 1.74 | 4.02 | 6.16 | 7.34 |
| A node joins, under load | 22,523 | 1.06 | 8.20 | 69.70 | 100.64 |
| A batch is answered, as the load sets in | 2,523,314 | 1.00 | 1.64 | 10.56 | 41.08 |
| The same, steady | 1,075,958 | 1.34 | 4.06 | 20.82 | 141.02 |
| The same, fault at 348 s | 467,783 | 2.66 | 92.28 | 155.50 | 199.22 |
| The same, fault at 428 s | 464,694 | 5.64 | 91.32 | 113.94 | 134.86 |
| The same, all of region 0 from then on | 974,241 | 1.56 | 10.50 | 37.52 | 61.38 |
| The same, all of region 1 from then on | 978,878 | 1.38 | 6.14 | 30.02 | 71.80 |
| The same, all of region 2 from then on | 945,834 | 58.84 | 108.04 | 150.10 | 199.22 |
| The last batches are answered | 148,252 | 3.74 | 80.54 | 97.14 | 115.82 |
| The halt at 298 s reaches a node's machine | 29,223 | 0.52 | 0.62 | 0.78 | 1.30 |
| From a block's end: a cluster's seal is read | 2,101 | 69.60 | 229.60 | 229.60 | 229.60 |
| All of a server's clusters are | 27 | 229.60 | 229.60 | 229.60 | 229.60 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 35 | 8 | 23 | 7 | 0 | 27 | 32 | 9 | 113 | 90 |
| The least idle | 35 | 10 | 21 | 27 | 0 | 7 | 57 | 13 | 103 | 63 |
| After the fault at 348 s: mean | 32 | 7 | 20 | 8 | 0 | 32 | 28 | 8 | 94 | 75 |
| The least idle | 49 | 13 | 25 | 10 | 0 | 4 | 74 | 13 | 143 | 74 |
| After the fault at 428 s: mean | 38 | 8 | 22 | 9 | 0 | 22 | 43 | 9 | 113 | 89 |
| The least idle | 45 | 9 | 22 | 20 | 0 | 4 | 71 | 13 | 99 | 88 |
| From a block's end until 90% are sealed: mean | 26 | 4 | 5 | 6 | 0 | 59 | 3 | 2 | 3 | 3 |
| The least idle | 29 | 5 | 3 | 43 | 0 | 19 | 12 | 2 | 1 | 15 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 48 | 21.6 | 37.6 | 42.8 | 7.8 | 1.6 | 0.1 |
| The busiest | 35.9 | 57.8 | 67.8 | 0.0 | 1.7 | 0.0 |
| After the fault at 348 s: mean of 30 | 18.3 | 49.5 | 46.4 | 11.8 | 1.5 | 2.4 |
| The busiest | 30.8 | 91.3 | 88.7 | 0.0 | 2.8 | 0.0 |
| After the fault at 428 s: mean of 40 | 20.0 | 64.2 | 68.3 | 6.5 | 1.6 | 0.3 |
| The busiest | 42.8 | 137.3 | 196.9 | 0.0 | 2.8 | 0.0 |
| From a block's end until 90% are sealed: mean of 47 | 5.4 | 3.2 | 5.7 | 85.7 | 0.3 | 0.0 |
| The busiest | 5.9 | 9.5 | 11.0 | 73.6 | 0.6 | 0.0 |

### 260 million

A zone lost power at 145 s, and the far region was cut off at 255 s. The first region's six disks of 24 GB filled up after the load's end, and it stopped acknowledging, so totals were not compared.
The last were the far region's, for the churn above. The host withheld at most 21% of a server's CPU before the faults.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Seconds from the first row to `results` | 385.9 | 193.0 | The last block ends at 190 s, and a seal waits 3 s for nodes that are new |
| Million a second, steady | 259.5 | 259.5 | What was offered |
| Cores | 29.280 | 2.893 | 476.7 MB a second at 5.0 ns a byte, the rows at 1.4 ns, and 11,062 batches a second at 15 µs |
| CPU-seconds per million | 0.113 | 0.0111 | Cores used: owner 13.226, door 6.284, server 5.857, etcd 1.950, reader 1.858, launcher 0.105 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 27 | 12.31 | 14.56 | 15.02 | 15.02 |
| A node joins, before the load | 30,000 | 3.22 | 8.92 | 10.80 | 13.72 |
| A node joins, under load | 18,551 | 1.06 | 6.30 | 71.86 | 118.32 |
| A batch is answered, as the load sets in | 703,358 | 0.96 | 1.46 | 4.32 | 9.36 |
| The same, steady | 488,989 | 1.04 | 1.52 | 2.80 | 13.12 |
| The same, fault at 145 s | 318,643 | 1.00 | 1.54 | 4.02 | 10.22 |
| The same, fault at 255 s | 314,797 | 1.22 | 98.84 | 146.38 | 176.78 |
| The same, all of region 0 from then on | 982,943 | 1.06 | 1.96 | 6.72 | 28.32 |
| The same, all of region 1 from then on | 1,026,622 | 0.98 | 1.42 | 2.94 | 7.86 |
| The same, all of region 2 from then on | 999,288 | 1.64 | 95.50 | 135.30 | 176.78 |
| The last batches are answered | 72,219 | 1.60 | 53.90 | 74.00 | 92.58 |
| The halt at 115 s reaches a node's machine | 27,361 | 0.48 | 0.56 | 0.74 | 1.54 |
| From a block's end: a cluster's seal is read | 600 | 114.37 | 114.37 | 114.37 | 114.37 |
| All of a server's clusters are | 15 | 114.37 | 114.37 | 114.37 | 114.37 |
| An experiment's `results` are in | 101 | 157.61 | 188.16 | 195.92 | 195.92 |
| The call of `results` alone | 101 | 4.64 | 10.83 | 19.73 | 20.32 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 23 | 4 | 16 | 7 | 0 | 50 | 11 | 5 | 70 | 55 |
| The least idle | 31 | 6 | 19 | 21 | 0 | 23 | 27 | 10 | 80 | 53 |
| After the fault at 145 s: mean | 24 | 5 | 17 | 7 | 0 | 47 | 12 | 5 | 75 | 59 |
| The least idle | 40 | 9 | 22 | 6 | 1 | 22 | 40 | 10 | 86 | 88 |
| After the fault at 255 s: mean | 24 | 5 | 15 | 6 | 0 | 49 | 11 | 4 | 63 | 46 |
| The least idle | 33 | 7 | 18 | 20 | 0 | 22 | 31 | 10 | 104 | 113 |
| From a block's end until 90% are sealed: mean | 26 | 5 | 16 | 6 | 0 | 46 | 14 | 5 | 72 | 56 |
| The least idle | 39 | 9 | 24 | 4 | 1 | 22 | 38 | 11 | 122 | 69 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 54 | 11.5 | 15.4 | 22.2 | 50.9 | 1.2 | 0.0 |
| The busiest | 20.1 | 32.6 | 24.9 | 22.4 | 1.1 | 0.0 |
| After the fault at 145 s: mean of 48 | 12.7 | 16.8 | 25.0 | 45.5 | 1.3 | 0.0 |
| The busiest | 20.6 | 40.3 | 38.4 | 0.7 | 1.9 | 0.0 |
| After the fault at 255 s: mean of 47 | 7.4 | 12.3 | 12.5 | 68.1 | 0.8 | 0.0 |
| The busiest | 20.9 | 40.5 | 48.7 | 0.0 | 2.3 | 0.0 |
| From a block's end until 90% are sealed: mean of 48 | 13.1 | 18.6 | 23.3 | 46.3 | 1.0 | 0.1 |
| The busiest | 20.4 | 48.1 | 56.7 | 0.0 | 2.0 | 0.0 |

### 400 million, with a zone destroyed

The check found all but 11 of 51,182,347,990 measurements, in each experiment. Three nodes had joined after the load, and recorded those just past the last block that it read. We found all 11 in the next block's seals, in the two experiments
that we looked at. The rig now reads as far as its senders recorded. The last servers were those that took the shards of s2, s19 and s24, which their hosts starved.
Rates of 0 are of servers that owned nothing, or missed a scrape.

|  | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Million a second, steady | 404.1 | 398.6 | What was offered |
| Cores | 40.201 | 3.943 | 724.5 MB a second at 4.4 ns a byte, the rows at 1.3 ns, and 16,144 batches a second at 14 µs |
| CPU-seconds per million | 0.099 | 0.0098 | Cores used: owner 16.429, door 8.863, server 8.490, reader 3.615, etcd 2.701, launcher 0.105 |

| Phase, in seconds | How many | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| A server is ready | 27 | 9.04 | 10.61 | 11.11 | 11.11 |
| A node joins, before the load | 30,000 | 3.06 | 6.78 | 9.06 | 11.88 |
| A node joins, under load | 8,400 | 1.22 | 4.24 | 17.76 | 41.78 |
| A batch is answered, as the load sets in | 832,799 | 1.14 | 2.84 | 17.34 | 47.60 |
| The same, steady | 695,762 | 1.36 | 3.18 | 16.04 | 71.66 |
| The same, fault at 134 s | 472,727 | 1.56 | 9.30 | 37.30 | 60.72 |
| The same, all of region 0 from then on | 502,664 | 1.56 | 9.90 | 24.84 | 45.64 |
| The same, all of region 1 from then on | 506,085 | 1.12 | 1.62 | 2.44 | 5.76 |
| The same, all of region 2 from then on | 498,126 | 1.92 | 8.24 | 37.62 | 71.66 |
| The last batches are answered | 148,226 | 1.40 | 8.50 | 20.10 | 41.00 |
| The halt at 105 s reaches a node's machine | 27,427 | 0.46 | 0.62 | 1.44 | 14.64 |

| % of a server machine's time | Computing | In the kernel: sockets and files | Network and other programs | Kept by the host | Idle, for the disk | Idle | Queued for a core | Disk in use | MB/s in | MB/s out |
|---|---|---|---|---|---|---|---|---|---|---|
| Steady: mean | 31 | 7 | 22 | 10 | 1 | 29 | 29 | 9 | 117 | 96 |
| The least idle | 25 | 10 | 9 | 48 | 0 | 8 | 46 | 10 | 99 | 58 |
| After the fault at 134 s: mean | 32 | 7 | 24 | 7 | 1 | 29 | 32 | 9 | 125 | 102 |
| The least idle | 35 | 10 | 20 | 27 | 0 | 8 | 76 | 16 | 116 | 40 |

| % of an owner's time | Taking steps | Waiting for peers' disks | Waiting for etcd | Waiting for the tick | Commits a second | % tried again |
|---|---|---|---|---|---|---|
| Steady: mean of 45 | 18.3 | 34.5 | 51.8 | 18.9 | 1.8 | 0.0 |
| The busiest | 25.5 | 84.6 | 144.9 | 0.0 | 2.8 | 0.0 |
| After the fault at 134 s: mean of 38 | 19.2 | 50.6 | 53.8 | 21.5 | 1.7 | 2.5 |
| The busiest | 31.2 | 145.8 | 118.7 | 0.0 | 3.3 | 0.0 |

| Server | Sealed after, s | Oldest watermark, s | Speed | % kept by the host | Million a second | Cores | A commit's steps, ms | Its disks | Its etcd |
|---|---|---|---|---|---|---|---|---|---|
| s1 |  | 31 | 1.65 | 7 | 18.58 | 1.58 | 130 | 264 | 311 |
| s10 |  | 5 | 0.90 | 9 | 14.49 | 1.99 | 172 | 207 | 175 |
| s11 |  | 3 | 0.94 | 2 | 14.09 | 1.44 | 119 | 160 | 188 |
| s12 |  | 3 | 0.90 | 5 | 14.33 | 1.52 | 110 | 172 | 179 |
| s13 |  | 4 | 1.74 | 4 | 15.87 | 2.00 | 149 | 199 | 165 |
| s14 |  | 3 | 1.53 | 4 | 14.25 | 1.24 | 99 | 179 | 186 |
| s15 |  | 3 | 0.81 | 2 | 14.58 | 1.37 | 106 | 176 | 171 |
| s16 |  | 3 | 0.65 | 5 | 15.27 | 1.74 | 137 | 181 | 163 |
| s17 |  | 4 | 1.04 | 8 | 15.05 | 1.83 | 170 | 279 | 206 |
| s18 |  | 3 | 1.00 | 5 | 15.39 | 1.40 | 102 | 157 | 183 |
| s19 |  | 0 | 1.09 | 44 | 0.00 | 1.43 | 0 | 0 | 0 |
| s2 |  | 0 | 1.66 | 48 | 0.00 | 1.06 | 0 | 0 | 0 |
| s20 |  | 31 | 1.36 | 11 | 0.04 | 1.10 | 48 | 443 | 710 |
| s21 |  | 33 | 1.51 | 7 | 0.00 | 2.07 | 0 | 0 | 0 |
| s22 |  | 19 | 0.97 | 2 | 21.68 | 1.68 | 98 | 153 | 439 |
| s23 |  | 35 | 0.89 | 5 | 22.49 | 1.64 | 90 | 298 | 488 |
| s24 |  | 0 | 1.74 | 59 | 0.00 | 0.89 | 0 | 0 | 0 |
| s25 |  | 45 | 0.94 | 5 | 22.95 | 1.63 | 92 | 220 | 434 |
| s26 |  | 19 | 1.10 | 1 | 21.84 | 1.43 | 83 | 201 | 338 |
| s27 |  | 18 | 0.87 | 5 | 21.29 | 1.79 | 114 | 235 | 481 |
| s3 |  | 23 | 1.06 | 1 | 21.54 | 0.94 | 62 | 101 | 247 |
| s4 |  | 6 | 0.93 | 5 | 10.31 | 1.88 | 166 | 346 | 323 |
| s5 |  | 14 | 0.92 | 6 | 18.89 | 1.16 | 66 | 122 | 242 |
| s6 |  | 29 | 1.61 | 6 | 17.74 | 1.28 | 69 | 84 | 238 |
| s7 |  | 14 | 0.96 | 0 | 17.91 | 1.04 | 51 | 144 | 238 |
| s8 |  | 32 | 1.64 | 7 | 17.37 | 1.77 | 123 | 195 | 248 |
| s9 |  | 31 | 0.84 | 3 | 15.80 | 1.31 | 75 | 232 | 242 |

## The third try

### The question

No load has yet been shown to have both exact totals and no wait over 15 s through a lost zone. One machine can neither send nor take the busiest cluster's 100 million a second,
and its servers do not differ in speed. So we ask of nine servers in one region, and then of all 27 at three times the load that held there:

1. What is the largest load, with 100 experiments, at which a zone's loss makes no batch wait over 15 s, with every total exact?
2. What gives way just above that load, and how far is that from the hardware's limit?
3. At that load, do the other regions go on while one is cut off for a minute, and does it catch up under load?

After a zone's loss, six disks hold three copies of all that the region took. At 400 million that is 120 MB a second on each, so the full load may last for 150 s.

### The answers

1. **350 million.** The zone's loss cost 13.2 s, in one run. While its load rose from a cold start, a batch waited 15.1 s, when the busiest cluster was still in two shards. At 300 million the loss cost 10.7 to 12.1 s, in three runs.
2. At 400 million, the server that also runs the region's last etcd member has no idle time left, and yet gets an equal share of the shards.
3. The others go on. The region that was cut off took up to 2.2 times its own load on its return, but the disks let the load last for only 25 s more, so we did not see it catch up under load.

[The figures](../docs/benchmarks.md#at-400-million-a-second) are of runs 7, 8 and 9. These are all the runs, which took 237 core-hours. Waits are the worst, in seconds.
Each run has the changes of those above it. The zone was unplugged, its servers were killed, and their data was erased.

| Run | Servers | Million a second | What was new | As the load rose | Steady | The zone is lost: its region; the others | Cost | Running servers found dead | The most that a host withheld |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 9 | 133 | | 2.5 | 4.5 | **20.5** | 0.059 | 0 | 19% |
| 2 | 9 | 133 | A profiler ran. | 5.6 | 4.7 | **23.7** | 0.064 | 1, twice | 18% |
| 3 | 9 | 133 | A moved watch waits for owners that are replaying. | 4.1 | 3.9 | 14.6 | 0.065 | 0 | 12% |
| 4 | 27 | 400 | [A busy server gets more time.](busy-is-not-dead.md) | **25** | **29** | **47; 24** | 0.088 | 0 | 47% |
| 5 | 27 | 300 | | **56** | **52** | 10.7; **29** | 0.095 | 0 | 38% |
| 6 | 27 | 300 | Both other copies go to the other zone. A slow owner gets one call at a time, and is not taken for deaf. We replaced run 5's starved machine. | 6.8 | 7.9 | 11.1; 3.8 | 0.097 | 0 | 26% |
| 7 | 27 | 400 | A slow server is relieved sooner. | 8.5 | 5.6 | **29**; 8.3 | 0.080 | 0 | 34% |
| 8 | 27 | 350 | | **15.1** | 10.9 | 13.2; 4.4 | 0.091 | 0 | 37% |
| 9 | 27 | 300 | A block ends under load. | 11.3 | 9.0 | 12.1; 2.9 | 0.097 | 0 | 38% |

Every total was exact. In run 5 the check lacked one row of 66,383,466,642, which a node recorded just after the last block that it read. We found that row in the shard's next block, with its value, in all 101 experiments.
Run 5's long waits were in the second region, whose starved server was behind from long before the fault. Its experiments were created late, so its streams joined as the load began.

Run 3 held by only 0.4 s, and we took that as leave to run all 27 at 400 million. That was too hopeful. Nine servers have no commit between regions, and 27 machines nearly always include one that its host starves.

### The bottleneck, beside its roofline

These are cores, on the six servers left in the first region, from 8 to 38 s after the loss at 400 million. Each takes 22 million a second on average.

| | The mean of the six | The one with etcd | The limit |
|---|---|---|---|
| Our processes | 1.54 | 1.60 | 0.20, for the bare steps: a sixth of a third of 3.58 cores |
| etcd | 0.07 | 0.44 | |
| The network, which is a tunnel | 1.17 | 1.31 | 0.8 for 193 MB a second, at the tunnel's 4 ns a byte |
| Kept by the host | 0.26 | 0.40 | |
| Idle | 0.93 | **0.25** | |
| MB a second, in and out | 289 | 300 | 193: each byte comes in once, and goes to two peers |

So the region had 5.6 idle cores while that server's oldest watermark fell 27 s behind. It was counted as slow only 44 s after the loss, since no server is in the 20 s after a change, and a lag must first last.
At 350 million the same server had 0.85 of a core idle, and caught up. The other server with etcd, which the zone took with it, was found dead after 7.6 s, and its neighbours after 2.7 s. We did not trace that.

| Next step | What it should gain | State |
|---|---|---|
| Count a server's etcd member as work when its shards are dealt. | The region's idle cores would then take the backlog. | Not built |
| Send nodes to their owner's server. | A door passes most batches on to another server, which is about 65 of the 289 MB. | Not built |
| Make a batch cheaper. | Cost is by the batch and by the second. At a fiftieth of the rows the servers use 14 cores, at 300 million 29, and at 400 million 32. The goal allows 22, and the bare steps need 3.6. | Not built |

### What each change gained

| Change | Before | After |
|---|---|---|
| A moved watch asks again, for up to 10 s, while a live owner has not told its totals. | In an experiment's first two blocks, each one that moved read the checkpoint and raw tail of every shard that was being replayed. That was 30% of the readers' samples. They used 0.3 to 0.6 of a core for up to 25 s, and servers took in up to 320 MB a second. The worst waits were 20.5 and 23.7 s. | Readers used about 0.1 of a core, and servers took in up to 210 MB a second. The worst wait was 14.6 s. |
| With two zones left, a writer sends both other copies to the other zone. | About half of all writes had one copy there, and so waited for that server however slow it was. | On simulated disks, one server that syncs in 1 s delays no write. On machines it was not measured by itself. |

We first took the traffic after the loss for repair, but that begins only after a minute. Skipping a shard that no owner tells of would have been simpler, but a watch would then learn what is usual from part of a cluster.

### A block's end, and a region cut off

| At 300 million, with the zone gone | Run 5 | Run 9 |
|---|---|---|
| A block's 60,000 seals are read: half; the last | No block ended under load. | 13 s; 38 s. At 260 million in the second try, all took 114 s. |
| Worst wait after that end | | 20.5 s, in the first region. A slow server's shards had just moved, and one taker ran at 0.7 to 0.9 of a core. |
| Worst wait outside the region that is cut off | 6.5 s | 15.3 s, as the end of that backlog, and 2.8 s in the second region |
| Worst wait inside it | 128 s | 110 s |
| Shards that its servers gave up from its return until 300 s, of the 266 that it has | 528 | 438 |

While the region is cut off, its doors use 0.7 to 1.1 cores on each server, for nodes that keep calling. On its return every shard is given up once, and some move again.

In runs 4 to 8, the watch suspended about half of the experiments at 65 s, to learn what is usual, so 1 to 5% of a region's rows ran control. Run 9 had no such rows.
When the senders stop, the watch suspends experiments because requests have vanished. Neither changes a total.
