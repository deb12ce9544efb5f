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

On a 32-core AMD EPYC virtual machine with Python 3.11, shared with other work. [Benchmarks](../docs/benchmarks.md#the-main-job) has the fleet at full size, and its CPU.

| Run | Result |
|---|---|
| `taskset -c 0,1 switchback demo`, also beside three busy loops on those cores | 72 to 75 s |
| The demo with seeds 1 to 5 | The switchback is within 2% of the truth. The session split misses by 97% or more. |
