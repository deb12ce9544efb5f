# Past runs

Each of these was measured at the commit that was current at the time, and most of them before nodes began to report every ten seconds.
They are kept for their misses and their methods. [Benchmarks](../docs/benchmarks.md) has today's figures.

## What each fault cost

Each figure is from one run of `python -m verification.scenarios NAME --size full`. The servers and the fleet shared 18 cores of a 32-core AMD EPYC virtual machine,
and other work ran on the rest. The fleet kept those 18 nearly full, and shed up to 5% of its load. A **bold** figure misses its target.
The figures for `crashes` are of this release, on all 32 cores beside other work. The others are of release 0.2, whose nodes spoke every second.

### Servers

The wait is the longest that any one batch took from its cut to its answer, from the fault on. Its target is 5 s. A run counts only if
a batch of the busiest cluster met the fault within a second, and no node put off a cut.
The victim owns the busiest cluster, leads etcd and is the assigner. After a scenario's first fault, it also has about half of all the nodes. Redundancy is the time
from the fault's end until every pack has three copies and every etcd member votes, with no operator. The scenario looks only once every node has had an answer,
so that figure can be two intervals too long.

| Fault | Scenario | Wait | Wait as it ends | Redundancy |
|---|---|---|---|---|
| Killed | `crashes` | 2.9 s | 3.3 s | 17 s |
| Paused, then woken | `crashes` | 3.3 s | 2.9 s | 18 s |
| Each clock in turn stepped by an hour | `crashes` | 2.4 s | | |
| All killed for 15 s, and one clock set back | `crashes` | | 13.9 s (no target) | 19 s |
| Cut off from everything | `partitions` | 3.7 s | 2 s | 7 s |
| Cut off from the other servers | `partitions` | 3.6 s | 2 s | 9 s |
| Cut off from one other server | `partitions` | 3.5 s | 2 s | 8 s |
| Cut off from the nodes only | `partitions` | 4.4 s | 2 s | 3 s |
| Unheard by the servers | `one-way` | 3.9 s | 2 s | 9 s |
| Deaf to the servers | `one-way` | 4.1 s | 2 s | 9 s |
| Cannot call servers | `one-way` | 4.9 s | 3.5 s | 7 s |
| Cannot be called by servers | `one-way` | 3.5 s | 2.8 s | 5 s |
| Unheard by the nodes | `one-way` | 3.7 s | 2 s | 3 s |
| Corrupt disk, etcd's files too | `disks` | 2.9 s | 2 s | 10 s |
| Rolled-back disk | `disks` | 2 s | 2 s | 12 s |
| All three disks emptied, each after the last repair | `disks` | 3.7 s | 3.7 s | 18, 30 and 38 s |
| One disk full | `full-disk` | 2.8 s | | |
| Two disks full | `full-disk` | Until there is room | 4.5 s (no target) | 9 s |
| Two start, one with a stale etcd disk, before the third | `stale-etcd` | Until the third starts | 12 s (no target) | 26 s |

About 1.5 s of a wait is etcd's election, and finding the server dead. The rest is mostly the new owner's CPU, for handshakes and the replay.
A server that cannot call has the least margin, since etcd takes 2 to 4 s to replace such a leader. It can exceed 5 s,
and so can a power cut on 2-core servers: see [the large run](../verification/scenarios/large/README.md).

### Nodes

| Fault | Scenario | Measured | Target |
|---|---|---|---|
| Wall clocks over 2 s and stepping, 150 nodes frozen, slow requests | `flip-skew` | 99% of flips within 11.4 ms of the first, by the nodes' clock bounds. A polling thread saw 29 ms. | 20 ms |
| | | Nothing excluded outside washout on healthy nodes | 0.1% |
| 400 nodes join on stale spools as 3,247 connections are reset | `stampede` | All confirmed in 1.3 s. No node waited over 2.5 s for an answer. | 2 s |
| 400 join with no reset | `stampede` | All confirmed in 0.9 s | 2 s |
| The end of a 20-minute block | `tests/test_timing.py` | The peak rate of batches is 1.25 times that of mid-block. After a short block, every node reports within a second. | 1.25 |
| A halt | `halt` | All 3,045 nodes in 0.15 s | 1 s |
| The busiest cluster cut off for ten minutes, gaining 100 nodes | `late-metrics` | Its blocks waited, and the last sealed 53 s after the heal, with all 100 and nobody missing | |
| | | Other clusters sealed within 2.2 s of a block's end | 5 s |
| Cut off past the lease, then past `missing_after` | `long-cut` | Control and excluded within the lease. All 745 named missing after 45 s, as set, and answered late. | |

The stampede's joiners run 40 to a process, beside little other load. Hundreds of nodes in one process wait for its interpreter, and take longer.

A node that was born in a cut dates its unstamped measurements by its first round trips, so one near an edge can land in the neighbouring block.

## The large run

[Its README](../verification/scenarios/large/README.md) has the method.

Two runs on the same 139 virtual machines, with 196 AMD EPYC cores in all: three 2-core servers, an observer, and 135 for the fleet, of which 116 had one core.
It has not been run on 1,000. The machines' speeds differ by up to a factor of two, and their network is a tunnel that uses their own cores.
Each run had 3,400 app nodes, 45 cache nodes and 2.0 million requests a second. A **bold** figure misses its target.

| Figure | `--nodes-per-process 10`: 540 processes | A process for each node: 3,445 | Target |
|---|---|---|---|
| Load shed, and not answered by a cache | 0.02%, 0.01% | **0.24%, 20%** | 0.1% |
| Flip spread of connected nodes, p99, with wall clocks 2.1 s apart | 12.6 ms | 11.4 ms | 20 ms |
| The same for nodes that were cut off, and each reading's error | 18 ms; 1.7 ms | 24 ms; 2.7 ms | |
| Excluded, of all that was sealed | 0.66% | 5.3% | |
| Excluded outside washout: of all, and of those with a stamp | 0.16%, none | 1.6%, **1.2%** | 0.1% of the latter |
| The slowest joiner: from `connect`, and from its process's start | 1.1 s, 9.5 s | 1.8 s, 31 s | 2 s from `connect` |
| Steady seal delay, median and p99, as the watcher saw it | 1.8 s, **2.2 s** | 1.9 s, **2.3 s** | p99 2 s |
| The same, by the seals' own times | 1.4 s, 1.5 s | 1.4 s, 1.4 s | |
| The slowest seal around the power cut | 4.1 s | **8.2 s** | 8 s |
| A node's longest time between two answers, at the power cut | **6.4 s** | **6.1 s** | 5 s |
| Catch-up after a cut of 41 s | 9.4 s | 7.6 s | |
| The busiest server's mean CPU, and the most memory | 0.28 cores, 502 MiB | 0.29 cores, 508 MiB | 1.2 cores, 2 GB |
| Measurements recorded, sealed and recounted by the audit | 481,342,252 each | 481,314,226 each | Equal |
| Seals that differ from the nodes' records, or changed; wrong labels | None | None | None |
| The truth, in points of hit rate | +3.59 | +4.02, among the requests that were answered | |
| Switchback | `better`: +3.62 (3.57 to 3.66) | `withheld`, for contamination: +2.6 (1.6 to 3.7) | |

These machines are too few for a process for each node. The fleet's own caches were overloaded in that run, so it shows that the promises and the
checks hold on a starved fleet, and not the effect. There, each 4-core machine was listed four times, at ports 200 apart.

## Power cuts on real machines

One run of [the large run](../verification/scenarios/large/README.md), with other faults, had three 2-core servers and seventeen 4-core fleet machines,
all virtual, with 3,400 nodes at 2 million measurements a second. A power cut dropped every unsynced write.

| Faults, in order | Outcome |
|---|---|
| Power cut on one server; a partition; 40 ms of delay with jitter and 3% loss; power cut on all three; a one-way partition; power cut on all three while two disks were slowed | All 481,391,262 measurements were acknowledged and sealed. Every count and exact sum equalled the clients' in all 960 seals. No label was wrong, no seal changed, nobody was missing, and `audit` passed. |

After a cut on all three, they came back with no operator but a restart. Nodes waited up to 19 s for an answer, and seals ran up to 29 s late.

## A rolling upgrade

`python -m benchmarks.rolling_upgrade --old OLD/bin/switchback` upgrades three servers from 0.2, with 60 nodes of 0.2 at 30,000 requests a second and blocks
of 4 s. In three runs on a shared 32-core machine, each restart took 11 to 13 s until `wait` returned. All 2 million measurements of each run were
acknowledged and sealed, none was late or missing, and no seal came more than 7.2 s after its block. Shards are neither balanced nor split
while a server of 0.2 runs.

## etcd

Three members of etcd 3.4.23 on loopback, on a shared, busy 32-core machine.

| | Measured | Command |
|---|---|---|
| CPU of all three: idle; at 36 transactions a second | 2.4%; 11% of a core | `python -m benchmarks.etcd_timing --kills 20 --starve 8` |
| Writes stall when the leader is killed | 1.05 s (0.81 to 1.39) | The same |
| Elections in 30 s, on two overloaded cores | 0 | The same |
| `up` after random kills and one harmed disk | 3.9 s, at most 6.4 s | `python -m benchmarks.etcd_soak --rounds 40 --seed 5` |
| With one server dead, from killing a second until it takes writes again | 3.6 s, at most 10.5 s | `python -m benchmarks.etcd_soak --one-dead --rounds 15 --seed 2` |

## Storing and repairing segments

`python benchmarks/segments.py` runs three server processes on loopback, with TLS and real syncs. These figures are from a
32-core AMD EPYC virtual machine with one ext4 disk, busy with other work (load average 18 to 34). The ranges are of three runs.

| | 11 MB/s | `--megabytes-per-s 110 --seconds 10`, one run |
|---|---|---|
| CPU-seconds per GB, for all three copies | 7.7-9.6 | 4.8 |
| A put, median | 11-14 ms | 100 ms |
| A put, 99th percentile | 42-110 ms | 224 ms |
| A get from the local disk | 0.16-0.28 ms | 0.50 ms |
| Refilling an emptied server, from the moment it is emptied | 220 MB in 5.2-10.1 s | 1,100 MB in 25 s |

## Bytes on disk

| Bytes on disk in each copy, for a log-normal latency and two flags | Nodes with 667 requests a second | With 83 |
|---|---|---|
| Exact | 7.25 | |
| As `float32` | 3.74 | |
| With `precision = "0.1%"` | 2.00 | 2.83 |
| Outside experiments | 0.03 | |

Each figure is one run of `python benchmarks/stored_bytes.py`: 150 s of real nodes with random arrivals, and all that the folder of segments gained.

## Backups

`python benchmarks/backup.py [--servers 1] [--s3 URL]`: 40 clusters, and 4 million measurements a second. Servers, senders and the command
shared eight cores of an AMD EPYC, and one disk, with other heavy work. Each time is from one run, and includes the command's start.

| | One server | Three servers | Three on SeaweedFS |
|---|---|---|---|
| First backup of 1.0 to 1.1 GB, under load | 9.5 s | 24.0 s | 20.0 s |
| A repeat that adds 0.2 to 0.3 GB | 4.3 s | 7.4 s | 11.0 s |
| A repeat with nothing new; with `--verify`, of 1.3 to 1.4 GB | 1.6 s; 3.3 s | 3.3 s; 5.2 s | 4.3 s; 4.4 s |
| Restore of that, with its check and the servers' start | 9.9 s | 25.7 s | 14.3 s |

## Short-lived workers

`python benchmarks/short_lived.py` runs each of these cases for 20 s against a real server, with blocks of 5 s:

| Case | Served | Sealed | Excluded |
|---|---|---|---|
| A child for each job, 50 a second | 1,000 | 1,000 | 0 |
| gunicorn, 4 workers, `--max-requests 100`, with or without `--preload` | 6,001 | 6,001 | 3 |

## LRU against LFU on Valkey

It runs three copies of a [fare search](../examples/valkey/fares.js) in Node.js, which has the stock Prometheus client and knows nothing of Switchback.
Each copy has two pods, and a Valkey cluster of three primaries and a replica. All get the same 8,000 lookups a second. Partway through, the pods are replaced
one at a time, and later a primary is killed. One agent flips the first cluster every 20 s, with a washout of 10 s, and [scrapes](../docs/existing-metrics.md) its pods.
The others stay on LRU and on LFU, and their difference is the truth. The command fails if that lies outside Switchback's
interval, which chance alone does about one time in twenty.

Two full runs on Valkey 9.1, on a busy 32-core AMD EPYC machine. Figures are the effect of LFU.

| Metric | The truth | Switchback, with its interval |
|---|---|---|
| Hit rate, in points | +5.79 | +5.90, from +5.41 to +6.39 |
| | +6.09 | +5.94, from +5.63 to +6.25 |
| Latency, in ms | -2.25 | -1.77, from -8.29 to +4.74 |
| | -2.50 | -1.96, from -4.78 to +0.86 |

Latency is a guardrail here, which gets a wider interval than the primary metric. Ten minutes on so busy a machine do not tell its effect from zero.
Fares expire within 8 s, which is what lets so short a washout work. A real cache needs minutes, or more.

## The speed of the analysis

The analysis of 400 clusters, 1,008 blocks, three metrics and two quantiles takes **1.7 s** on one core of a busy machine (`speed/`). The target is one second.

## Verdicts on running servers

These runs used three local servers and the [stand-in fleet](../src/switchback/fleet/README.md), with deploys and vanishing machines, under the default coin. Blocks were 10 seconds, and `settles_within` was the washout.

    python benchmarks/main_job.py --changing --clusters 8 --nodes 300 --rate 200000 --seed 11 --treatment NAME

| Treatment | Result |
|---|---|
| `shared-database` | `worse`, by 1.339 ms (1.293 to 1.385). A replay gives the truth as 1.314 ms. |
| `fails-fast` | `harmful`. With no limit set, it halted itself after three pairs of blocks. |

With a limit, `benchmarks/halting.py` had all of its 40 nodes on control 19 seconds after the harm began.

## The demo

On a 32-core AMD EPYC virtual machine with Python 3.11, shared with other work. [The main job](#the-main-job) has the fleet at full size, and its CPU.

| Run | Result |
|---|---|
| `taskset -c 0,1 switchback demo`, also beside three busy loops on those cores | 72 to 75 s |
| The demo with seeds 1 to 5 | The switchback is within 2% of the truth. The session split misses by 97% or more. |

## Benchmarks from before the new data path

### The main job

```sh
.venv/bin/python benchmarks/main_job.py
```

Three servers with etcd, TLS, fsync and three copies, all on one machine. The stand-in fleet runs 40 clusters and 3,000 app
nodes at 2 million requests a second for five minutes, in 10-second blocks. The busiest server is killed midway. The command
fails unless every cluster's sealed totals equal what its nodes recorded.

One run, on 18 cores of a 32-core AMD EPYC virtual machine whose other cores were busy:

| Figure | Result | Goal |
|---|---|---|
| Recorded, acknowledged and sealed | 601,963,413 each | |
| Server and etcd CPU | 0.25 CPU-seconds per million, 0.033 of it in etcd | |
| SDK, with its background work | 0.70 µs a request, and 4.1 with the stand-in's caches | |
| Block end to readable, away from the kill | median 1.6 s. At most 1.7 s in 29 blocks, and **3.1 s** in the one in which the fleet stops. | p99 2 s |
| The same, just after the kill | worst 7.0 s | 8 s |
| Stored | 4.4 bytes a measurement a copy | 6 |
| Memory of the largest server, with its etcd | 477 MB | 2 GB |

A cluster that falls silent, or has fewer than about ten nodes, seals after 3 s. It cannot be told from one that was cut off and may have gained nodes.

#### On a fleet that changes

```sh
.venv/bin/python benchmarks/main_job.py --changing
```

The same load runs through one compressed day, so the autoscaler adds and removes nodes. Every app node is replaced three times, and 5% of
them vanish with their disks. No server is killed. The command fails unless all of these hold:

- Every seal equals the clients' record, but for what the nodes that it names had unanswered.
- No seal names or waits for a node that stopped in order.
- The verdict is right, and its interval holds the truth of a full launch or its estimate is within 15% of it.

| `--treatment` | What it does | The right verdict |
|---|---|---|
| `lfu`, the default | Evicts by LFU | `better` |
| `kills-nodes` | The same, and each app node dies 30 times an hour | Anything but `better` |
| `shared-database` | LFU, with 30% more work for the database that all clusters share | `worse` |
| `fails-fast` | 72% of requests fail at once | `harmful`, after it has halted itself with no limit set |

For a small machine, add `--clusters 8 --nodes 300 --rate 100000 --cache-keys 600 --seconds 160 --block 5`.

#### Against `baseline`

```sh
.venv/bin/python benchmarks/main_job.py --seconds 70 --no-kill --json
```

Run at 381d0d1 and at `baseline` in turn, three times, on a 32-core AMD EPYC virtual machine that ran nothing else. The sealed totals
matched in all six. The median, with the worst in brackets. The CPU includes connecting 3,000 nodes, which weighs on a run this short.

| | Now | `baseline` |
|---|---|---|
| Requests a second, of 2 million offered | 2.00 million (2.00) | 1.86 (1.84) |
| Server and etcd CPU-seconds per million | 0.454 (0.467) | 1.29 (1.44) |
| Of that, etcd | 0.058 (0.060) | 0.184 (0.205) |
| The fleet's CPU a request, caches included | 5.9 µs (6.0) | 10.5 (10.8) |
| Block end to readable, median | 1.74 s (1.78) | 1.57 (1.60) |
| Block end to readable, p99 | **3.15 s** (3.17) | 6.99 (7.07) |
| Bytes a measurement a copy | 4.41 (4.41) | 4.74 (4.74) |
| Memory of the largest server, with its etcd | 339 MB (353) | 393 (401) |

**The p99 misses the goal of 2 s.** The slow seals are all of the last block, in which the fleet stops. Every seal of the seven blocks
before it was readable within 1.9 s, in all three runs.
The median seal is later than at `baseline`, which could seal without a node that was born in a short outage.

#### Against ClickHouse

```sh
.venv/bin/pip install -e '.[bench]'
.venv/bin/python benchmarks/clickhouse.py --seconds 30 --ramp 6 --settle 6 --block 20 --processes 4
```

The bulk sender offers Farepath's load. The same batches are then read back from the log and inserted into the ClickHouse engine
(`chdb`), with a summary view. ClickHouse keeps one synced copy, and pays for no network, decoding or dedupe.

Three runs on a busy 32-core AMD EPYC virtual machine: the first two on six of its cores, and the third on 18. Each takes about 150 s.

| CPU-seconds per million | First | Second | Third |
|---|---|---|---|
| Switchback, steady | 0.245 | 0.220 | 0.268 |
| ClickHouse, 450 batches an insert | 0.43 | 0.40 | 0.48 |
| ClickHouse, 10 million presorted rows an insert | 0.091 | 0.091 | 0.11 |
| Switchback's over ClickHouse's, at 450 batches | 0.57 | 0.55 | 0.56 |

With connecting and closing the nodes, Switchback took 0.37 and 0.35 in the first two.

**The goal of half ClickHouse's cost is missed,** narrowly. Most of ours is moving bytes, over 3,000 TLS connections and to three
synced copies. [The journal](server-cost.md) has the profile and the designs tried.

### The SDK

```sh
.venv/bin/pip install -e '.[bench]'
.venv/bin/python benchmarks/sdk.py
```

A request is `begin`, `arm` and `record` with three values. The figure is the CPU of the calls and of the background thread
that ships them to a real server over TLS. The peer is Statsig's Python core 0.24.2 with three `ddsketch` sketches, in the same
command. It runs offline, logs no exposures and ships nothing. `check_gate` is its cheapest call.

CPython 3.11 on a 32-core AMD EPYC virtual machine. The lone node's figures are the median of three runs with no other users, with the worst in
brackets, and release 0.2 ran in turn. The other rows are from one run at a load of about 55. Each share is from within one run.

| µs a request | Switchback | Release 0.2 | Peer, `check_gate` | Share |
|---|---|---|---|---|
| One node in an otherwise idle process, 660/s | 2.13 (2.24) | 3.27 (3.33) | 9.44 | **22%** (25) |
| One node, 100,000/s | 0.63 | | 4.17 | 15% |
| 200 nodes in a process, 660/s each | 0.83 | | as above | 20% |

The goal is 15%, and **a lone node at a low rate misses it.** About half of its cost is on the request's thread, whose caches are cold
after each pause. The node takes 0.14% of a core in all. Each of 200 idle nodes takes 77 µs a second.

The other shapes were measured at release 0.2, on a machine at a load of about 56, so they do not compare with the table above.

| Other shapes | Now | `baseline` |
|---|---|---|
| With `merge`, 100,000/s | 0.41 µs (0.51) | 2.44 (2.71) |
| Ten experiments, each asked for its arm | 0.93 µs (0.95) | 3.10 (3.42) |
| Sparse metrics: 64 sets, interleaved | 0.96 µs (1.00) | 3.28 (3.50) |
| 100 float64 metrics, 5,000/s | 13.4 µs (15.5) | 24.5 (25.0) |
| Each of 200 nodes, to join | 5.4 ms (6.1) | 7.9 (8.2) |
| Importing the SDK, wall time | 234 ms (247) | 180 (244) |
| The first `connect`, wall time | 15 ms (18) | 16 (18) |
| Bytes a measurement in a batch, from `benchmarks/ledger.py` | 5.34 (5.34) | 5.89 (5.89) |

Importing takes 109 ms of CPU (119 at `baseline`), most of it in `asyncio`, `ssl` and `msgspec`. The bytes are for 667 rows
of a random time, a log-normal float32 and two flags, with the batch's header.


### Interfaces

All on a 32-core AMD EPYC virtual machine that other work kept at a load of 45 to 65, pinned to eight shared cores.
Waits are therefore longer than on a quiet machine, and vary by up to a factor of two between runs.

```sh
.venv/bin/python benchmarks/interfaces.py
```

This times the real command or HTTP call against three servers. Each figure is the median of three runs after a first, or the only
run if that took over 15 s. Byte code is cached, as it is after `pip install`.

| Interface | Small | Large | The large input |
|---|---|---|---|
| `--help` | 0.2 s | | |
| `status`, `list` | | 0.43 s, 0.20 s | 400 shards, 18 experiments |
| `create`, `edit`, `halt` | 0.20, 0.26, 0.17 s | 0.21, 0.24, 0.14 s | 400 clusters by 1,008 blocks |
| `schedule --json` | 0.19 s | 0.20 s | the same |
| `blocks`, `blocks --json` | 0.20, 0.24 s | **5.6, 6.4 s** | 40,000 seals: 400 clusters by 100 one-second blocks |
| One block's story | 0.25 s | 0.27 s | the same |
| `results`, with no new seals | 0.25 s | 0.25 s | the same |
| `results --html` | 0.49 s | 0.47 s | the same |
| `audit` | 0.55 s | 19 s | the same, with 5 million measurements in very small batches |
| `export` | 0.64 s | 28 s | the same |
| `analyze`, CSV | 1.2 s | 2.9 s | 4.8 million rows, 252 MB |
| `analyze`, Parquet | 0.56 s | 2.0 s | the same rows, 50 MB |
| `plan` from a file | 0.80 s | 2.8 s | the same |
| Pages: an experiment, a block | 70, 31 ms | 91, 37 ms | 40,000 seals |
| Pages: the list, the fleet | | 15, 140 ms | 400 shards, 26 experiments |

The small experiment has 2 clusters by 12 blocks, and the small file 768 rows.

| Larger still | Size | Cost | Command, in `benchmarks/` |
|---|---|---|---|
| `audit`, one server | 121 million measurements | 3.6 s, 6.1 CPU-s | `audit.py --seconds 60 --export` |
| `export`, one server | the same | 29 s, 44 CPU-s, 6 bytes each | the same |
| The first `results` on a server with an empty disk | 400 clusters by 1,008 blocks, 10 experiments | 8.1 to 9.7 s, and 1.0 GB of memory | `reports.py --experiments 10` |
| Then another experiment's, and the same one's again | the same | 2.8 to 5.7 s, and 2 ms; 1.3 GB of memory at most | the same |
| A first page of 1,000 blocks, and a later one | the same | 1.3 s, 0.09 s | the same |
| Summarizing every block as it is sealed | the same | 1,717 CPU-s and 2.0 GB in 14 days | the same |
| Making the summaries anew | 400 clusters by 1,008 blocks | 67 to 80 CPU-s | `reports.py --rebuild` |
| An experiment's page after new seals, and with none | the same, without quantiles | 1.3 s, 21 ms | `web.py` |
| Opening it in Chromium, and drawing its grid | 595 kB, or 69 kB as sent | 0.3 s, 2 to 7 ms | the same |

These are single runs on a busy machine, but for three of the first `results`. It reads over TLS on loopback, and meets the most seals that
no summary has yet. The other figures of `reports.py` leave out fetching the seals from their chains.

| The agent, middleware and provider: `benchmarks/agent.py`, one run | One experiment | Ten |
|---|---|---|
| One flag over OFREP, or all | 0.20, 0.23 ms | 0.30, 0.37 ms |
| One flag, beside record calls of 10,000: the median of the 20 worst | 22 ms | 31 ms |
| Recording 1 or 100 measurements | 19, 20 ms | 16, 15 ms |
| Recording 5,000 | 51 ms | 80 ms |
| Recording 5,000, each with other metric names | 230 ms | 160 ms |
| ASGI or WSGI middleware, CPU, on a busy machine | 6.7, 6.7 µs | 7.5, 7.2 µs |
| WSGI, with 8 KB of baggage, on a busy machine | 21 µs | 19 µs |
| A flag through the Python provider, CPU | 14 µs | 25 µs |

### Scale

The bulk sender builds batches with numpy from new random data, but each of its nodes has its own stream and TLS connection, and runs the SDK's own
protocol code. One node in 500 sends 30 times what its neighbours do. Unless a row says otherwise, every cluster's counts and sums equalled the seals.

#### On separate machines

Run `switchback server` on the servers, and follow `benchmarks/machines.py --help`. For ten times Farepath:

```sh
python benchmarks/bulk.py create --clusters 400 --experiments 10 --block 60
python benchmarks/bulk.py send --clusters 400 --nodes 30000 --rate 20e6 --seconds 240 --ramp 50 \
    --start UNIX --processes 1 --index I --count 51 --out I.sent     # for I from 0 to 50
python benchmarks/bulk.py check *.sent
```

These are single runs on AMD EPYC virtual machines, whose speeds differ by up to a factor of two. Their network is a tunnel that uses their own cores.
Its CPU is not counted here, and was about half as much again.

| Load | Servers | Taken | CPU | Largest server | Block end to readable |
|---|---|---|---|---|---|
| Farepath, one server down | 3 of 2 cores | 2.0M/s | 0.21 s per million; 11% of each server | 393 MB | median 1.7 s, p99 1.9 s |
| Tenfold, with 7.5% in the busiest cluster | 9 of 4 cores | 19.8M/s, steady | 0.39 s per million | 1.6 GB | 10 to 15 s |
| Tenfold with nine experiments, a quarter in the busiest | The same | 19.6M/s; all answered at the end | 0.35 s per million | 1.8 GB | Sealed at a median of 5 s, but the busiest cluster at **up to 141 s** |
| Tenfold, a quarter in the busiest, which fell to the slowest machine | The same | **17.8M/s**; totals not checked, since that cluster had not caught up | 0.40 s per million | 2.9 GB | 8 to 10 s, and the busiest cluster **did not seal** |
| Only that busiest cluster: 7,500 nodes, ten experiments | 3 of 4 cores | 5M/s, steady; totals not checked | 0.26 s per million | 1.4 GB | Not timed |

**Two goals for tenfold are missed.** One cluster is served by one core, and 7,500 nodes at 5 million a second fill one of these, so a quarter of the load in one cluster
is not reliably steady. And it takes 17 to 19 times Farepath's CPU, not ten: it has ten experiments, a seal of each every minute, and 18 processes that
each commit. [The journal](tenfold.md) has the profiles.

#### Capacity and overload

The same machines, as servers of one core, with equal clusters and 60 s of load. Batches are ten or more times Farepath's, so these rates are higher than its shape would give.

| Servers | Nodes | Offered | Taken | Largest server |
|---|---|---|---|---|
| 3 | 1,800 | 12M/s | All | 534 MB |
| 6 | 3,600 | 24M/s | 22M/s | 826 MB |
| 12 | 7,200 | 48M/s | 35M/s | 1.0 GB |
| 3 | 1,800 | 30M/s | 21M/s | 675 MB |
| 3 | 4,500 | 30M/s | **4.6M/s**, rising to 9 as the backlog drains | 900 MB |

The rest waited in spools, and was taken later. In the last row, 1,500 connections and the tunnel share one core, and the servers do not keep their full rate.

#### On one machine

Single runs of `benchmarks/scale.py`, on 18 cores of a 32-core AMD EPYC virtual machine whose other cores were busy.

| Load | Options | Result | Block end to readable |
|---|---|---|---|
| Growing from 3 servers to 6 at 4M/s | `--grow 6 --nodes 1500 --rate 4e6 --settle 15 --processes 4` | Nothing lost or late. `up` restarts each old server once, as etcd grows to five. | median 1.5 s, worst 5.7 s |
| 10,000 nearly idle nodes | `--nodes 10000 --clusters 200 --rate 5000 --ramp 15 --processes 8 --seconds 45` | 1.1 cores in all; 428 MB | median 2.0 s, worst 2.0 s |
| Churn: 150 new nodes a second | `--nodes 1500 --rate 1e6 --lifetime 10 --seconds 45 --processes 4` | 0.8 cores in all; 295 MB | median 1.5 s, worst 1.6 s |
| Tenfold's busiest cluster | `--clusters 1 --nodes 7500 --rate 5e6 --experiments 10 --block 20 --ramp 25 --seconds 70 --settle 25 --processes 8` | Steady, with 0.8 cores on its owner; 1.1 GB | median 4.5 s, worst 6.5 s |

#### Catching up

```sh
.venv/bin/python benchmarks/scale.py --down --backlog 600 --outage 600 --seconds 660 --ramp 6 --block 20 --processes 3
```

One server is down, and the busiest cluster is cut off for ten minutes: 300 million measurements. One run, with the senders and both servers on
six cores of the same machine, at a load of about 20:

| | Result | Goal |
|---|---|---|
| Time to catch up, beside live traffic | 36 s | 60 s |
| Other clusters, block end to readable | median 1.9 s, **worst 2.4 s** | p99 2 s |
| The largest server | 520 MB | 2 GB |

### Disks or S3

```sh
make seaweedfs
PYTHONPATH=. .venv/bin/python benchmarks/stores.py --nodes 600 --rate 1e6 --seconds 30 --settle 6 --ramp 3 --block 4 --processes 1
```

Three servers take a million measurements a second from 600 bulk nodes in 40 clusters, in 4-second blocks. Both stores have TLS
and syncs on. The disks keep three copies. SeaweedFS 4.18 keeps **one**, on loopback, so a real store costs more and answers later.
The range over alternating runs, three on disks and two on S3, on six cores of a 32-core AMD EPYC virtual machine at a load of about 30.
The sealed totals matched in all five.

| | Disks | S3 |
|---|---|---|
| Server and etcd CPU-seconds per million | 0.47 to 0.48 | 0.39 to 0.41 |
| SeaweedFS CPU-seconds per million | | 0.18 to 0.19 |
| Batch cut to acknowledged, mean | 207 to 214 ms | 216 to 219 ms |
| Block end to readable, median | 1.53 to 1.55 s | 1.51 to 1.53 s |
| Block end to readable, p99 | 1.60 to 1.61 s | 1.64 to 1.88 s |
| PUT requests a day, of about 550 kB each | | 843,000 |
| GET requests a day | | 2.5 million |

The daily figures are scaled up from 24 s. Each busy server process makes up to three PUTs a second, whatever its load, and more with seals.
The GETs match one for each seal on each server, so longer blocks need fewer.

### Two weeks of blocks

```sh
.venv/bin/python benchmarks/wear.py
```

Three real servers get 1 or 14 days of 20-minute blocks in four clusters. Each cluster's 75 nodes are all replaced in every block.
The logs are built directly by the production ledger, and stored through the servers, which are then restarted and measured.
One run each, on six cores of a busy 32-core virtual machine.

| | 1 day | 14 days |
|---|---|---|
| Streams that a cluster has seen | 5,400 | 75,600 |
| The largest server's memory | 96 MB | 117 MB |
| Values in etcd | 3.5 kB | 3.5 kB |
| Files of one server | 12 | 13 |
| The largest checkpoint | 44 kB | 144 kB |
| `switchback status`, best of three | 0.4 s | 0.2 s |
| From `kill -9` until every shard is served | 1.7 s | 1.4 s |

A checkpoint holds at most about 150 kB of old dedupe marks. The rest cost 25 bytes a stream in the owner's memory, for ever.
A node here sends one small batch a block. Real traffic adds a file for each 256 MiB until [retention](../docs/deployment.md#store-less) deletes it.
The run does not make two weeks of etcd revisions, which etcd compacts every minute.

## Benchmarks of release 0.3.0

The bulk sender then had no churn and no clock check, and stalled at a block's end. See [the rig](storm-rig.md).

### Cost, against release 0.2

Commit ff96bb5 and the release, eef2d6d, ran in turn, three times each. Each cell has all three runs, from best to worst.

| Load | Command | Now | eef2d6d | Goal | Aim |
|---|---|---|---|---|---|
| Farepath | `scale.py --row farepath --seconds 62` | 0.120, 0.127, 0.128 | 0.280, 0.287, 0.319 | 0.10, **missed** | 0.05 |
| The same traffic in 24,000 streams | `scale.py --row workers --seconds 62` | 0.345, 0.349, 0.352 | 1.24, 1.25, 1.37 | 0.25, **missed** | 0.10 |
| Real SDK nodes, 10-second blocks | `main_job.py --seconds 70 --no-kill` | 0.288, 0.296, 0.303 | 0.376, 0.376, 0.414 | No worse, met | 0.12 |

The first two rows have a steady window of 50 s, and ran at the same time on separate cores. The release cannot round values or begin an experiment
in the past, so it got 30-second blocks: `--cores 2 --block 30`, and `--block 30 --nodes 24000 --ramp 30 --processes 8`, both with `--seconds 62 --settle 12`.
The third row counts the whole run, with its handshakes, so it reads higher than a long run would.

The savings cost time and some memory. These are from the same runs.

| Load | Block end to readable: median, worst | With eef2d6d | Largest server | With eef2d6d | Bytes a measurement a copy |
|---|---|---|---|---|---|
| Farepath | 11.3 s, 11.8 s | 1.6 s, 1.7 s | 389 MB | 318 MB | 2.00 |
| 24,000 streams | 11.6 s, **12.05 s** | 5.6 s, 8.4 s | 738 MB | 955 MB | **2.89** |
| 10-second blocks | 4.3 s, **5.9 s** | 1.7 s, 3.2 s | 517 MB | 372 MB | 3.61, against 4.41 |

A seal should take at most 5 s, or 1% of the block if that is longer, and the two worst cases in bold miss that. The goal of 2.5 bytes is met at Farepath,
but missed when streams are many and quiet. With no `precision`, `stored_bytes.py` gives 3.74 bytes for float32 values and 7.25 for float64.

`clickhouse.py --row farepath --seconds 42 --boundary 22` feeds ClickHouse's engine the same batches in the same run. It keeps one copy and pays for no
network. In one run at d60ac47, Switchback cost 0.120 over a steady 30 s, or 0.251 with connecting and closing every node.
ClickHouse cost 0.380 at 450 batches an insert, and 0.140 with 10 million presorted rows an insert.

The commit tagged `baseline`, 4c2c7520c1d4075be365223123e3a1b46b8077d6, was not run against this code. [Past runs](#against-baseline) has the last comparison.

### Larger loads

These are single runs of `scale.py --row NAME` at d60ac47, with ten experiments in 400 clusters. The senders repeat their random rows, to leave the CPU to the servers.
The fiftyfold rows have eight servers, and keep their data in memory with `TMPDIR=/dev/shm`.

| Row | Offered a second | Window | Taken a second | Cost | Largest server | Block end to readable: median, worst |
|---|---|---|---|---|---|---|
| `tenfold`, on five servers | 20 million, 30,000 streams | 60 s | 20.1 million, steady | 0.108 | 1.2 GB | **14.1 s, 14.9 s** |
| `fiftyfold` | 100 million, 100,000 streams | 40 s | **24 million** | 0.31 | **2.1 GB** | **49 s, 145 s** |
| The same, `--processes 20 --ramp 75`, at ff96bb5 | The same | 40 s | **43 million** | 0.24 | **2.3 GB** | **33 s, 104 s** |
| `fiftyfold-kill`, in which a server dies | The same | 50 s | **37 million** | 0.19 | **2.1 GB** | **117 s, 129 s** |

Tenfold meets its goal of a steady 0.15, but its seals are later than 12 s. **Fiftyfold is not steady,** and passes the limit of 2 GB a server.
The rate falls when a block ends, and answers wait for up to 191 s. Nothing was lost. [The journal](fiftyfold.md) has what is known.

- **Catching up** on ten minutes of the busiest cluster took 8.1, 8.5 and 8.8 s, against a goal of 20 s and an aim of 10. `--row catch-up` squeezes those
  minutes into a 30-second outage. The three runs were at d60ac47, at the same time on separate cores.
- **Overload** should keep 90% of capacity at three times capacity, and **this is not shown.** With three servers on one core, `--row overload` took 16.5 million
  a second of 40 offered, and 20.3 of 49.5, over 20 s each. Its first step was already overloaded, so it found no true capacity.

## Runs at earlier commits of release 0.4.0

These were not repeated on the final code.

### A fleet that changes

These are single runs on a busy machine of the same kind.

`main_job.py --changing --processes 22`, at dc1f41e, ran 2 million requests a second through a compressed day, on 2,150 to 3,830 nodes. Deploys replaced 8,974 nodes, and 150
vanished with their disks. Of 600,010,892 measurements, 599,543,398 were sealed, and the rest were within what the nodes named as missing had unanswered.
The verdict was `better`, by 0.380 ms (0.331 to 0.430), and the truth was 0.383. `--treatment` chooses other cases, such as one that kills nodes.

`late_day.py --servers 1 --every 240`, at 120d25d, sent 64.8 million late batches in 2,486 s. Every answer was right, and the server ended with 289 MB of memory.

### Quiet reads

`python -m benchmarks.quiet_reads` times the command `results` for a quiet experiment, beside one of 120 clusters with 0.5 s blocks and three of 87 metrics. In three runs at 49e4da4, none
of 150 failed, and nine in ten took 2.0 s or less. The worst of each run took 2.2 to 8.0 s, so **the goal of 2 s is missed.** With 0.3.0, 20 of 79 failed.

### Reading existing metrics

```sh
.venv/bin/python -m benchmarks.series --seconds 20
```

One agent reads every source each 10 s, and one server seals the result. The series are histograms of ten lines each, and the large cases count 80,000 requests a
second. The first row is one run and the rest are three, on a 32-core AMD EPYC virtual machine that other work kept at a load of 30 to 50. In every case, the seals held exactly what the sources counted.

| Sources | Series in each | Of those, wanted | The agent's share of a core | Its memory |
|---|---|---|---|---|
| 1, scraped or OTLP | 50 | 50 | 0.4 to 0.5% | 64 MB |
| 100 scraped | 5,000 | 100 | 9 to 10% | 118 MB |
| The same | 5,000 | 5,000 | 36 to 42% | 175 MB |
| The same, with timestamps | 5,000 | 5,000 | 42 to 48% | 198 MB |
| 100 by OTLP, in protobuf | 5,000 | 5,000 | 38 to 41% | 238 MB |
| 100 by OTLP, in JSON | 5,000 | 100 | 24 to 28% | 82 MB |
| The same | 5,000 | 5,000 | **60 to 95%** | 240 MB |

The server took 8% of a core at most. An agent is one thread, so for large exports use protobuf, or OTLP's usual interval of a minute.

## Benchmarks of release 0.4.0

### Faults and overload on separate machines

Each server and each sender had its own AMD EPYC virtual machine. Each row is one run, at the commit that it names.
A wait is from a batch's cut to its answer, and its p99 is over the batches of the 30 s from the fault on.

| Load and servers | Fault | Wait: p99 | Worst | Goal | Connections a stream | A halt reaches connected nodes (goal 1 s) | Commit |
|---|---|---|---|---|---|---|---|
| Farepath, three of 2 cores | One loses power | 2.1 s | 3.2 s | 5 s | 0.33 | 0.2 s | b82b9b0 |
| | One is cut off | 2.1 s | 3.7 s | 5 s | 0.34 | 0.1 s | ea790f5 |
| 24,000 streams, three of 2 cores | One loses power | 4.4 s | 7.0 s | 8 s | 0.33 | 1.0 s | a6c6a8f |
| | One is cut off | 3.4 s | 5.0 s | 8 s | 0.33 | 0.9 s | ea790f5 |
| | All lose power for 5 s | 17.5 s | 18.2 s | 20 s | 1.00 | 0.4 s | a6c6a8f |
| Tenfold, seven of 4 cores | All lose power for 5 s | 12.3 s | 15.1 s | 25 s | 1.00 | 0.2 s | 86d15fd |
| Fiftyfold, ten of 4 cores | The busiest loses power | 1.7 s | 4.5 s | 10 s | 0.10 | 1.0 s | db7523f |

Tenfold is 30,000 nodes and 20 million measurements a second, and fiftyfold is 100,000 nodes and 100 million. Both have ten experiments in 400 clusters.
Fiftyfold ran for 135 s, across a block's end. Before the fault it took 99.9 million a second at a cost of 0.12, and no wait was over 2.9 s. Its seals
took up to 17.9 s, and its largest server had 1.45 GB. Its senders needed 0.06 s more to read the halt. It was not tried on six servers.
The margins are small beside the machines' differences, and [runs of commits just before these](waiting-room.md) missed the goals.

Catching up on late batches was [last measured for 0.3.0](#larger-loads).

| Overload of Farepath for a minute, on three servers of 2 cores | Taken a second | Goal: 90% of capacity, at three times capacity | A halt reaches connected nodes | Commit |
|---|---|---|---|---|
| 100 million measurements a second, where capacity is about 35 million | 37 million | Met | 0.7 s | b82b9b0 |
| 3,300 new streams a second, where capacity is about 1,470 | 1,320 | **Not shown:** it is 90% at 2.2 times | 0.4 s | a6c6a8f |

In both, no connected node was dropped, and the servers recovered by themselves. The flood, and the run that found the capacity in measurements,
failed the rig's check that no sender stalls for a second, so their figures are rough.

[Benchmarks](../docs/benchmarks.md#on-separate-machines) has the method. The machines differed in speed, and their network took up to half of a server's cores in a recovery.

### Interfaces up to release 0.4.0

These are from busy machines. [An earlier section](#interfaces) has their methods.

| What | Size | Cost | In `benchmarks/` |
|---|---|---|---|
| `analyze`, CSV or Parquet | 4.8 million rows | 2.9 or 2.0 s | `interfaces.py` |
| The first `results` on an empty disk | 400 clusters, 1,008 blocks, ten experiments | 8.1 to 9.7 s | `reports.py --experiments 10` |
| `results` beside busy experiments, on three 2-core servers, of a goal of 2 s | 441 calls in three runs, with first reads | 0.4 s, and at worst 1.1 s | `quiet_reads.py --seconds 100` |
| An experiment's page, after new seals or none | 400 clusters, 1,008 blocks | 1.3 s or 21 ms | `web.py` |
| `audit`; `export` | 121 million measurements | 3.6 s; 29 s | `audit.py --seconds 60 --export` |
| A request with a label | No label, 1 value or 80 | 224, 400 or 586 ns | `labels.py` |
| ASGI or WSGI middleware | A request | 6.7 µs | `agent.py` |
| The agent: a flag; recording | 1 flag; 100 measurements | 0.2 ms; 20 ms | `agent.py` |
| Following a Valkey cluster | 128 servers | 0.55 cores, 0.3 s to flip all | `valkey_cluster.py --servers 128` |
| Scraping | 100 sources of 5,000 series, every 10 s | 25 to 30% of a core | `series.py --seconds 20` |
| OTLP in protobuf; in JSON | The same, on a busy machine | 38 to 41%; **60 to 95%** of a core | `series.py --seconds 20` |

In three runs at once for release 0.3.0, at d60ac47, a lone node's request took 1.90, 1.96 and 2.33 µs, against the peer's 8.95, 8.86 and 8.31.
With no `precision`, that release stored 3.74 bytes for float32 values, and 7.25 for float64.

## Runs at earlier commits of release 0.6.0

With 3,000 real nodes, cb6e7550 cost 0.124, 0.130 and 0.145. By turns, 0.5.0 cost 0.194, 0.196 and 0.205.

The table has three runs each at 8048817f, by turns with 0.5.0, with [today's options](../docs/benchmarks.md#with-deploys-many-streams-or-heavy-batches).
Times are in seconds, and the worst of the three runs.

| Load | Cost | Goal | Wait: median, p99, worst | Join | Block end to readable | Halt | Largest server | Bytes a measurement a copy | The senders' cost, median |
|---|---|---|---|---|---|---|---|---|---|
| Farepath | **0.167, 0.175, 0.182** | 0.11 | 0.66, 1.3, 1.7 | 1.3 | 13.3 | 0.36 | 536 MB | 2.04 | 0.39 |
| With 0.5.0 | 0.216, 0.222, 0.256 | | 0.48, 1.1, 1.6 | 0.6 | 13.5 | 0.34 | 481 MB | 2.04 | 0.39 |
| The same traffic in 24,000 streams | **0.555, 0.601, 0.622** | 0.25 | 0.84, 2.5, 2.9 | 1.8 | 14.0 | 0.82 | 764 MB | **3.04** | 2.6 |
| With 0.5.0 | 0.625, 0.634, 0.717 | | 0.46, 1.2, 1.7 | 1.0 | 14.1 | 0.78 | 688 MB | 3.04 | 2.5 |
| 20 million a second, with no deploy or block end | **0.043, 0.044, 0.046** | 0.025 | 0.72, 1.3, 2.2 | | | 0.28 | 664 MB | 1.78 | 0.09 |
| With 0.5.0 | 0.054, 0.055, 0.068 | | 0.56, 1.2, 2.1 | | | 0.22 | 587 MB | 1.78 | 0.09 |

Nothing was excluded as `clock`, and no node had to connect again. The table predates [two changes to the rounds](rounds.md) and one to the etcd client, and its
sender made more Pings at a block's end than the SDK does.

## Release 0.6.0 beside 0.5.0

Each ran three times, by turns. [Benchmarks](../docs/benchmarks.md) has the methods. Each commit ran its own sender, and that of 0.5.0 made more Pings at a block's end than the SDK does,
which overstates the gain in the first two loads. The price of the saving was longer waits, and about 100 MB a server.

| Load | Cost | Goal | Wait: median, p99, worst | Join | Block end to readable | Halt | Largest server | Bytes a measurement a copy (goal 2.5) | The senders' cost |
|---|---|---|---|---|---|---|---|---|---|
| Farepath | **0.174, 0.167, 0.184** | 0.11 | 0.72, 1.3, 2.0 | 1.2 | 13.8 | 0.38 | 577 MB | 2.04 | 0.39 to 0.42 |
| With 0.5.0 | 0.258, 0.227, 0.213 | | 0.48, 1.1, 1.2 | | 13.5 | | 488 MB | 2.03 | 0.38 to 0.45 |
| The same traffic in 24,000 streams | **0.494, 0.534, 0.502** | 0.25 | 0.90, 2.2, 3.0 | 1.8 | 13.9 | 0.72 | 789 MB | **3.05** | 2.7 to 2.8 |
| With 0.5.0 | 0.723, 0.633, 0.639 | | 0.46, 1.2, 1.4 | | 14.1 | | 692 MB | 3.00 | 2.6 to 3.0 |
| 20 million a second, with no deploy or block end | **0.041, 0.043, 0.045** | 0.025 | 0.78, 1.4, 2.3 | | | 0.28 | 707 MB | 1.78 | 0.09 to 0.10 |
| With 0.5.0 | 0.066, 0.057, 0.057 | | 0.58, 1.3, 2.3 | | | | 590 MB | 1.78 | 0.09 to 0.10 |

| `python -m benchmarks.idle` | Cost | Goal | With 0.5.0 | Wake-ups a second; with 0.5.0 | MB a server; with 0.5.0 | Commit |
|---|---|---|---|---|---|---|
| `--seconds 20`, on three servers | **55, 52, 57** | 50 | 91, 91, 90 | 321; 563 | 636; 597 | 4a34933e |
| `--seconds 14 --servers 24`, with `SWITCHBACK_PROCESSES=4` | 428, 479, 421 | 500 | 1,353, 1,263, 1,315 | 1,874; 3,948 | 467; 433 | 4c6a9274 |
| `--seconds 10 --clusters 40`, with an experiment | 73 to 95 | | 98 to 137 | 353; 593 | | 0e936a5 |

| | At 6f5b4c7d | With 0.5.0 |
|---|---|---|
| A request | 1.79, 1.80, 1.94 µs | 1.86, 1.67, 2.04 µs |
| The peer's, in the same run | 9.65, 8.88, 8.88 µs | 9.16, 8.57, 8.43 µs |
| Share of the peer's (goal 15%) | **19%, 20%, 22%** | 20%, 19%, 24% |
| Importing | 120, 169, 134 ms | 141, 119, 118 ms |

| What | Small | Large | Large, with 0.5.0 |
|---|---|---|---|
| `status` | 0.41 to 0.52 | 0.49 to 0.52 | 0.40 to 0.48 |
| `list`, `create`, `edit`, `schedule`, `halt` | 0.16 to 0.32 | 0.19 to 0.39 | 0.16 to 0.31 |
| `blocks` | 0.26 to 0.28 | 1.3 to 1.4 | 2.9 to 4.0 |
| One block's story | 0.17 to 0.25 | 0.19 to 0.25 | 0.18 to 0.23 |
| `results`, with no new seals | 0.20 to 0.24 | 0.20 to 0.23 | 0.21 to 0.26 |
| `results --html` | 0.37 to 0.44 | 0.39 to 0.40 | 0.39 to 0.49 |
| `audit` | 0.28 to 0.31 | 9.5 to 10.2 | 9.2 to 10.4 |
| `export` | 0.73 to 0.95 | 11.7 to 12.9 | 11.4 to 12.9 |
| `analyze`, CSV | 0.68 to 0.69 | 3.9 to 4.0 | 3.6 to 4.3 |
| `analyze`, Parquet | 0.67 to 0.69 | 2.3 to 2.5 | 2.2 to 2.5 |
| `plan` from a file | 4.6 to 7.2 | 7.2 to 8.1 | 7.4 to 8.5, in two runs |
| The pages of experiments, one experiment, a block and the fleet | 0.01 to 0.07 | 0.02 to 0.16 | 0.03 to 0.26, in two runs |

| What | Size | At 6f5b4c7d | With 0.5.0 | Benchmark |
|---|---|---|---|---|
| `export`, from one server on four cores | 121 million measurements | 32, 36, 33 s, or 3.3 to 3.7 million rows a second | 35, 28, 31 s | `audit --seconds 60 --export` |
| `audit` | The same | 5.4, 5.4, 5.4 s‡ | 5.9, 3.9, 4.4 s | The same |
| The slowest `results` of a quiet experiment beside busy ones (goal 2 s) | 133 calls a run, with first reads, on three 2-core servers | 1.6, 1.3, 1.7 s | 1.4, 1.1, 1.8 s | `quiet_reads --seconds 100` |
| The slowest of the busy ones | 87 metrics, sealed as fast as `create` allows | 7.2, 6.5, 9.0 s | 4.3, 3.4, 9.9 s, and two calls failed | The same |
| Analyzing for an experiment's page, after a new seal | 400 clusters, 1,008 blocks | 1.74, 1.95, 1.68 s | 1.45, 1.37, 1.40 s | `web` |
| That page, with no new seal | The same | 32, 40, 41 ms | 30, 31, 32 ms | The same |
| A request | No label | 323, 356, 433 ns | 320, 295, 428 ns | `labels 0 1 80` |
| | A label with 1 value | 549, 756, 920 ns | 568, 783, 928 ns | The same |
| | With 80 values | 622, 671, 629 ns | 656, 640, 852 ns | The same |
| The agent | One flag | 0.49, 0.58, 0.53 ms | 0.60, 0.51, 0.55 ms | The same |
| | Recording 100 measurements | 13.5, 13.2, 13.0 ms | 13.1, 13.3, 13.1 ms | The same |
| Following a Valkey cluster | 128 servers | 0.76 cores, and 0.43 s to flip all, in one run | | `valkey_cluster --servers 128` |
| Scraping | 100 sources of 5,000 series, every 10 s | 30%, 33%, 33% of a core | 37%, 32%, 31% | `series --seconds 20` |
| OTLP in protobuf | The same | 45%, 41%, 46%‡ | 46%, 37%, 40% | The same |
| OTLP in JSON | The same | **99%, 98%, 99%**‡ | 95%, 94%, 98% | The same |

## Figures that release 0.8.0 replaced

The section above has the older figures for cost, idling, the SDK and the interfaces. At 4c6a9274, Switchback cost 0.168, 0.172 and 0.171 in `benchmarks.jetstream`.
JetStream cost 0.225, 0.229 and 0.229 with one stream, and 0.295, 0.303 and 0.303 with one for each cluster.

`python -m benchmarks.failover --row fiftyfold --nodes 60000 --rate 25e6 --servers 7 --ramp 25 --at 18 --after 12 --boundary 40 --drain 60` ran at two commits by turns. Times are in seconds.

| Commit | Run | Found dead | Last shard owned | Wait: median, p99, worst (goal 5) | The same, before the kill | Longest stall of a sender | The cores' wait for their host, in all |
|---|---|---|---|---|---|---|---|
| 741170ac | 1 | 1.6 | 4.0 | 1.48, 4.9, **7.0** | 0.90, 1.7, 1.9 | 1.60 | 57 |
| | 2 | 1.3 | 2.7 | 0.86, 2.3, 4.4 | 0.84, 1.4, 1.6 | 0.96 | 21 |
| | 3 | 1.6 | 3.0 | 0.88, 2.2, 3.9 | 0.80, 1.4, 1.9 | 0.60 | 5 |
| b478974d | 1 | 1.1 | 2.7 | 0.86, 2.1, 4.6 | 0.78, 1.4, 2.0 | 0.82 | 9 |
| | 2 | 1.4 | 2.8 | 0.82, 2.2, 4.0 | 0.76, 1.5, 2.1 | 0.70 | 12 |
| | 3 | 1.3 | 3.1 | 0.84, 2.2, 4.7 | 0.74, 1.3, 2.0 | 0.68 | 15 |

Every total was exact, and nothing was excluded as `clock`. The run that missed the goal had the most CPU withheld by the host, and failed the rig's check that no sender stalls for a second.

These are the middleware's microseconds as it became native, in three runs at a load of 30 to 55. "At best" is the best of 150 rounds at a load of 10.

| | Before it was native | Native | At best | Goal |
|---|---|---|---|---|
| The floor, under ASGI | 1.6, 1.7, 2.2 | 2.1, 2.2, 2.1 | 1.2 | |
| ASGI under uvicorn | 19, 22, 22 | 5.6, 6.5, 6.0 | **3.8** | 2.2 |
| The same, for a handler that waits | 60, 63, 66 | 7.1, 7.9, 7.8 | | |
| The same, where it reads ahead | 51, 66, 71 | **30, 41, 36** | | 2.2 |
| WSGI, for a list | 16, 21, 20 | 2.6, 3.6, 3.8 | 2.0 | 2.2 |
| WSGI, for another body, as from Flask or Django | 23, 26, 25 | 5.4, 5.7, 5.9 | **3.2** | 2.2 |
| ASGI with baggage in and out, of 52 bytes for one experiment | 69, 79, 74 | 10.1, 10.2, 10.3 | **6.1** | 5 |
| The same, of 290 bytes for a hundred | 162 | 10.3, 11.9, 10.4 | 6.1 | 8 |

Around Starlette it added 7.5, 8.4 and 5.9 µs, beside 79, 86 and 79 for `starlette-exporter`, and 271, 275 and 256 for OpenTelemetry's ASGI instrumentation.
