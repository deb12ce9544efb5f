# Where the servers' CPU goes

This was written when nodes spoke every second. [The write path](write-path.md) has what replaced its rounds, cycles and lull.

## Problem

The goal is half the ClickHouse engine's cost on the same measurements. `baseline` took 0.59 CPU-seconds per million on a busy machine,
and ClickHouse 0.40 on the same machine. Current figures are in `docs/benchmarks.md`.

## The first profile

One server at Farepath's load on a quiet 8-core virtual machine, sampled with py-spy and perf, after the first two changes below.
etcd added a fifth on top.

| Part | Share |
|---|---|
| Event loop, and TLS from the other servers | 22% |
| Writing and syncing packs | 18% |
| Checking and logging each batch, in Python | 12% |
| Folding | 11% |
| Sending acknowledgements | 9% |
| Reading nodes' sockets | 7% |
| Sending to the other servers | 5% |
| Decompressing | 5% |

It is flat. About 60% is moving bytes and messages: 3,000 TLS connections, and three synced copies. The peer is charged for none of
that but one copy. I had expected the fold to dominate, as it does in ClickHouse, and it is a ninth.

## What was tried

| Change | Effect |
|---|---|
| Heartbeats and catalog reads ride in the commit's transaction (`storage/carpool.py`) | 36 transactions a second became 12. etcd went from 0.095-0.14 to 0.054 per million on the busy machine. |
| Nodes' sockets are served in 10 ms rounds (`server/switchboard.py`) | The event loop's own time was 44% of samples with a wake-up for each message. It is 22% now, most of that for the other servers' writes. |
| Three commits a second, not four | 9 transactions a second. Not measured alone. |
| Written packs are dropped from the page cache | Zeroing and mapping new pages was 13% of a server's time on the virtual machine. Not measured alone. |
| A framed protocol between servers, and direct I/O | 12% and 9% of the write path. Not kept; see `put-cost.md`. |

## From 0.355 to 0.277

Those are 0.1.0 and 9918a98 at Farepath's load on idle 32-core machines, three runs each, with one sender. They were not alternated: an
alternated set, of 0.1.0 and fa36bfd, gave 0.353, 0.355, 0.367 against 0.260, 0.270, 0.274. Its ratios to ClickHouse were 0.63, 0.71, 0.76 against
0.62, 0.51, 0.72, because ClickHouse's own cost ranged from 0.38 to 0.56.

Each row below is one pair of runs, side by side on six cores of a busy machine. Compare only within a row. Units are CPU-seconds per million unless given.

| Change | Before | After | Kept |
|---|---|---|---|
| Rounds of 50 ms, not 10 | 0.456 | 0.414 | As rounds of 8 ms just after the Acks, when nodes now ping, and up to 150 ms otherwise |
| Rounds of 300 ms, about one a cycle | 0.457 | 0.412 | No better, and the p99 of seals went to 4.8 s |
| Folding each batch as it arrives, into sums that stay in C (ns a measurement in `ledger.py`, one after the other) | 23.4; 45.6 with 10 s blocks; 70.5 with ten experiments too | 19.4; 29.8; 42.7 | Yes. The seal digests were equal. |
| Those rounds, cycles of 416 ms for a crowd, reads and writes in runs, and aiofastnet, together | 0.375 | 0.303 | All but the last |
| Direct I/O for large writes (CPU-s per GB put) | 16.2 | 15.8 | Yes, though this is within the noise. In profiles `pwrite` went from 11.8% of that path to 4.8%. |
| aiofastnet's TLS between servers (CPU-s per GB put; afb6189) | 15.8 | 14.4 | No; see below |
| Large writes on a channel, not in HTTP calls | 0.210 | 0.201 | Yes. Measured with aiofastnet. |
| Timer slack of 2 ms for etcd (its CPU, ms a second) | 98 | 72 | Yes. Go's monitor thread naps for 20 µs at a time, and waking is dear in a virtual machine. |
| gRPC to etcd, not JSON (etcd + caller, ms a second) | 98 + 18 | 90 + 23 | No. With pure-Python HTTP/2, the caller pays much of what etcd saves. |
| Calling etcd's leader, not the nearest member | 125 | 120 | No |
| Huge pages for the heap | 0.219 | 0.212 | No: etcd and the sender, which did not have them, differed by about as much |

The bulk sender also turned out to compress unlike the SDK, in one zstd block. That took 15.5 µs to decompress, and the SDK's form 9.1. It now calls the SDK's
code. That is no gain of the product's, so the 0.355 for 0.1.0 was measured with the corrected sender; the 0.46 on a busy machine was not.

Long rounds have a price. With 1,500 nodes in a sender process, the median width of a node's bound on fleet time was 8 ms before, 14 ms with my first
schedule of rounds, and 12 ms with this one, on a busy machine. A lost wake-up was then fixed, and on a quieter machine it was 8.5 ms. The 416 ms is the longest cycle
at which the ledger still notices every silence that it did. But a cluster of under about ten nodes on a crowded server now looks silent more often, and then seals after 3 s.

### What is left

One server, by the thread's CPU clock around each part, before the channel and with aiofastnet. It used 199 ms a second, with the timing's own cost, and etcd added about 31.

| Part | ms a second |
|---|---|
| Polling and reading nodes' sockets, through OpenSSL | 27 |
| Writing Acks and Pongs | 27 |
| Framing and queueing messages, and making the Acks | 16 |
| Checking, decompressing and folding batches | 32 |
| The rest of the shards' steps | 6 |
| Sending segments, and handling other servers' | 26 |
| Writing and syncing packs | 11 |
| The loop, decrypting other servers' writes, calls to etcd, and timers | 54 |

A node's message costs about 45 µs in the kernel and OpenSSL, there and back, whatever it holds. The way left to halve that is to acknowledge less often. I did not build it,
because a missing Ack is how a node finds that its server has stopped.

### Catching up

Ten minutes of the busiest cluster took 36 s, against 143 s before on a machine at several times the load. So how much of that is the code is not known. I had planned to
decompress and fold in threads, and did not need to for the goal of 60 s. The aim of 15 s would need it. With the outage packed into 25 s and blocks of 10 s, the checker
reported a sum that was off by 3 in 5×10^16. A block's sum was past 2^53 of the sender's units there, so the seal's one rounding showed. With 5 s blocks the sums are equal.

## What went wrong

- aiofastnet passed every local run. At ten times Farepath's load, two of six servers then aborted without a message, in a storm of cancelled calls and failed
  handshakes that they had survived without it. A descriptor closed while libuv still polled it is the guess; it was not reproduced. It came out in 9918a98, at no cost that three runs could show.
- The first switchboard did every ready handshake in each round. When 3,000 nodes connected at once on a slow machine, rounds outlasted
  the nodes' patience, they hung up and called again, and nothing was ever recorded. I found out from a benchmark that ran for four minutes and divided
  by zero. Handshakes now get only a slice of each round. I had tested the class with a few connections, and not with a stampede.
- A first profile showed 60% in `SSLSocket.read`. It had caught the handshakes, which happen inside the first read.

## Sealing sooner

The simulation showed that an outage too short to notice can leave a newborn node out of a seal, and the fix made every block wait 3 s. That
broke the 2 s goal. But a cluster with dozens of streams is heard in every cycle, so its silence is a sharp test. A block now seals after 1.4 s
if the cluster as a whole was never silent for 0.75 s, and after 3 s otherwise, which small clusters always get.

The median was still 1.9 s: that 1.4 s, up to a cycle's wait, the commit, and the reader's polling. Cycles now shrink a little ahead of time, so that one begins as the
seal falls due (`server/pace.py`), and the median is 1.6 to 1.7 s. The aim of 1 s is out of reach under this rule, and a node's last batch of a block can itself come a second after the end.
