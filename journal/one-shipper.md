# One shipper for a machine's processes

## Problem

Python fleets run about eight workers a machine, and each has a stream. One stream a machine would make 24,000 streams cost the servers what 3,000 do.

## Options

| Option | Outcome |
|---|---|
| Carry all the streams on one connection | Not built. It saves sockets, but the server still decodes, dedupes, folds and answers each batch. |
| One process ships for all (`f11654b`) | Built and measured. The first to take a lock is the shipper. The rest read its grant and write to its slots, as forked children do. |
| **A stream for each process** | Kept. |

## Measurement

`benchmarks/one_shipper.py` at that commit: eight workers with 640 requests a second between them, against a real server. Both kinds ran at the same
time, three times, on a machine at a load of about 25. Every measurement was acknowledged.

| µs a request, over all the workers | In all | On the requests' threads |
|---|---|---|
| A stream each | 12.9, 12.3, 12.6 | 5.4 |
| One shipper | 34.2, 33.2, 33.7 | 31.0 |

At Farepath's 2 million a second, the shipper adds 42 cores on the nodes. It can save the servers no more than the difference between 24,000 streams
and 3,000 in `when-a-node-speaks.md`, which is under one core. So it was removed.

## What this does not show

The loss is from writing to a shared slot in Python, and from reading the shipper's board. The shipper's background work was lower: 2.6 µs against 7.2. With slots
written in C, I estimate 8 µs in all, which would beat a stream each by 0.3% of one core on each machine. We did not build that. For so little, a stall of one process would
send all the others to control, no worker could tell whether its own rows were late, and a roster would name machines and not processes.
