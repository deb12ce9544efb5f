# Fault scenarios on real processes

## Problem

Partitions, full disks and stepped clocks on one machine, runnable by a user and in CI, with nothing left behind.

## Choices

| Need | Taken | Not taken, and why |
|---|---|---|
| Partitions | A network namespace for each host around a router, and `ip rule ... blackhole`, all inside a user namespace | A TCP proxy: Redirect and Welcome give nodes the servers' true addresses, so they walk round it. nftables: one more package, for nothing that these need. Rules on the sender's own host: it gets an error, where a real cut is silent. |
| Cleaning up | A process namespace, which the kernel empties when the scenario ends | Tracking the launchers, etcd, workers and paused processes |
| A stepped clock | A preloaded `clock_gettime` that adds an offset from a mapped file. The scenario reads the server's clock back to prove the step. [It replaced a `sitecustomize`](one-harness.md). | libfaketime: one more package, and etcd, being Go, does not ask libc for the time either |
| A full disk | A tmpfs for each server, filled to the last byte, so etcd runs out too | A loop device, which needs root |
| When a fault ends | When its effect has been seen: all answered, and a block sealed everywhere | Fixed sleeps, which prove less on a slow machine |
| When a node flips | A thread in each fleet process looks at every node's stamps each 2 ms, and at each change reads the node's clock bounds against the true clock | The look alone. At full size and a load average of 48 it gave 31 ms at p99, against 10.5 ms from the bounds. A request reads the clock itself, so the rest is the looking thread's wait for a core. Both are printed. |

The victim is always the owner of the busiest cluster, made etcd's leader first. Otherwise two runs in three would skip the election.

## Can the judge fail?

`tests/scenarios/test_outside.py` plants one extra measurement, one part in 2^27 of a millisecond in a sum, a swapped arm, a guessed treatment and a
changed digest. Each is caught.

## Where the judge was wrong

The first ten-minute cut at full size failed on two seals of 800: 693 of 1.5 billion measurements were in block 5, and the clients had them in block 6. All were
unstamped, from nodes born during the cut. Such a node dates its measurements once it first learns fleet time, so no client can know their block when
it records them. The record claimed that it could. It now marks those within a second of an edge as unsure, and the judge still holds every other
count and sum of those seals exactly. The product had a share in it too: see [the faults found](scenario-faults.md).

## The full-disk scenario tested the wrong thing

It failed once on an overloaded machine: answers went on for 11.8 s with two disks full. The logs show the second server storing again just after its etcd
failed to start, so we take it that etcd had freed its preallocated log. A model that reviewed the change could not reproduce that, and found something worse: with a
server planted to answer after one copy, the scenario passed. At zero bytes both etcd members die, and the lost quorum stopped the answers. The second disk
now first keeps 30 MiB, which is enough for etcd and under the servers' reserve. The planted bug fails there (7.2 s of answers), and clean code gives 0 s.
