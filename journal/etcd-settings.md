# etcd's settings

etcd's CPU counts towards the cost of ingest, and we had assumed that three dozen transactions a second would be noise. With default settings,
three members took 22 to 25% of a core. At 2 million measurements a second that is about 0.12 CPU-seconds per million.

All rows are single runs of `benchmarks/etcd_timing.py` with etcd 3.4.23. The rows of a table ran side by side, on 32 cores at a load of 27 to 45.
CPU is the share of one core, summed over three members. Timing is heartbeat/election in ms. "Lean" is `GOGC=400` with `--backend-batch-interval=1s`.

| Change from etcd's defaults (100/1000) | Idle | 36 transactions a second |
|---|---|---|
| None | 6.9% | 25.0% |
| 200/1000 | 5.5% | 22.7% |
| 2 threads | 6.2% | 23.0% |
| 2 threads, `GOGC=400` | 6.2% | 20.7% |
| 2 threads, batch of 1 s | 5.5% | 20.2% |
| 1 thread | 4.7% | 19.2% |
| 1 thread, lean | 4.0% | 16.9% |

No one setting explains it, so we combined them, and killed the leader 20 times for each:

| Settings | Idle | In use | Stall: median (range) |
|---|---|---|---|
| Defaults | 6.3% | 21.8% | 1.22 s (0.89 to 1.79) |
| 50/500 | 9.4% | 24.5% | 0.62 s (0.44 to 0.90) |
| **200/1000, 1 thread, lean** | 2.7% | 12.2% | 0.95 s (0.76 to 1.42) |
| 250/1250, 1 thread, lean | 2.5% | 12.4% | 1.55 s (1.04 to 2.09) |
| 250/1250, 2 threads, lean | 3.3% | 15.6% | 1.36 s (1.15 to 2.04) |

We expected a slower heartbeat to lengthen the stall. It shortened it: etcd counts its timeout in heartbeats, and the first is already partly spent.

None of the five had an election in 30 s while sharing two cores with busy loops (8 for each run, with the runs overlapping), so that test does not
separate them. We kept the 1 s timeout over 500 ms because it is cheaper, and because slow syncs, which we did not test, also delay a leader.
Pre-vote is on, so a member that wakes from a pause cannot depose one.

The batch interval delays only the database file; the log is still synced before every answer. `GOGC=400` trades memory, so a soft limit of 1 GiB
goes with it. After a burst of 48,000 writes of 6 kB, a member's resident size was 550 MiB. About a minute later, compaction and the launcher's
defragmentation (about 0.1 s a member) had taken its file from 281 MiB to under 1 MiB.

We have since [put `GOGC` back to its default](server-memory.md), since it cost 260 MB at fiftyfold.

What remains is about 2.6 ms of CPU for each transaction. Fewer transactions is the lever that is left.
