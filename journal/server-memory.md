# Where a server's memory went

## Problem

At fiftyfold, the servers that ran etcd reached 2.06 and 2.15 GB, against a limit of 2. The others reached 1.6 GB, and all were still growing after four minutes. The figure is the sum of each process's resident size.

We gave three servers a tenth of that load each, on one machine:

```sh
python -m benchmarks.scale --row fiftyfold --servers 3 --nodes 30000 --rate 30e6 --clusters 120 --experiments 9 --processes 6 --ramp 15 --seconds 85
```

Then we compared each process's resident size with what glibc had handed out, and with what Python could trace. The senders stalled for 1.3 to 2.2 s in these runs, so they say nothing about waits.

## Two causes

**etcd kept five times its live heap, and that heap was its last 15,000 entries.** At fiftyfold it takes four minutes to make so many, which is why memory seemed to leak.
These runs of `python -m benchmarks.etcd_timing --fiftyfold 300` were side by side. The first row matches the 450 to 600 MB by which the real servers differed.

| `GOGC` | Entries between snapshots | Largest member | CPU of three members: at Farepath's transactions; at fiftyfold's |
|---|---|---|---|
| 400 | 10,000 | 509 MB | 13.4%; 32.7% |
| 400 | 1,000 | 356 MB | 13.0%; 32.9% |
| 100, the default | 10,000 | 246 MB | 14.4%; 31.6% |
| 200 | 1,000 | 234 MB | 13.4%; 33.0% |
| **100** | **1,000** | **180 MB** | 13.1%; 34.3% |

We had raised `GOGC` to save CPU, when etcd had more threads. With one thread the saving is lost in the noise. etcd still keeps 5,000 entries for a member that lags.

**TLS copied each write whole.** An owner gave a commit of several megabytes to each of three connections at once. Each encrypted all of it into a buffer that never shrinks, and copied that to its socket's queue.
Python's tracing does not see those buffers, and an owner keeps up to four connections to every server. Now a write goes in pieces of 256 KiB, as fast as the socket takes them.

| One run each, peaks in MB | Owner | Main process | Door | Largest server | CPU-seconds per million |
|---|---|---|---|---|---|
| Before | 221 | 190 | 173 | 1,273 | 0.107 |
| **Writes in pieces** | **149** | 188 | 163 | **1,085** | 0.104 |
| That, and `malloc_trim` every 5 s | 151 | 189 | 170 | 1,073 | 0.111 |
| That, and buffers of over 1 MiB go back to the kernel at once | 148 | 167 | 169 | 1,014 | 0.112 |

These all have the old settings of etcd, which in so short a run on three servers holds only about 150 MB.

## What failed

I first blamed the allocator, since we [tell it to keep freed buffers](put-cost.md), and half of an owner's heap was free. But the free half was the room that those copies had needed.
Trimming the heap lowered the resident size between peaks and left the peaks. Returning large buffers saved 20 MB in the main process, for 35 times its page faults and a third more of its CPU. Neither was kept.

## What is left

With 10,000 streams and 10 million measurements a second, a server has two doors of 165 MB, two owners of 135 to 170, a main process of 140 to 155, a reader of 95 to 140 and a launcher of 50.
The largest server peaked at 1.12 GB in a run of 260 s, of which etcd had 0.1. Ten servers have more connections between them, and their etcd has 0.18.

After the second minute only the doors kept growing, by 2 MB a minute. Each closed connection was left in a cycle with its transport, and by our thresholds a door makes a full collection only after hours.
With the collector off, doors gathered six objects for each closed connection, and no other process gathered any. A transport now lets go of its connection as it closes, and they gather none.

OpenSSL holds 17.6 kB for each connection, which is half of a door, and Python offers no way to make that smaller. An idle reader's 95 MB is all code.

## The slow seals of one fiftyfold run

One run's seals could be read only after 23 s. The logs had nothing, but 396 of its 400 seals appeared in the same instant, and the main process of the server that we asked was busy for the 9 s before it.
So one read had been slow. The rig also calls `status` every 5 s, which made that process digest the seals of all nine experiments, by turns with the one that we had asked for.
That is our reading of the meters and the code: we did not reproduce it at that size. A read that somebody waits for now goes first.
