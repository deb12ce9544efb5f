# One transaction, two stores

## Problem

The server must behave alike on SQLite and etcd, and get through the death of etcd's leader within the 5 s that a failover may take.
etcd holds a request for 7 s at that moment, and a paused member holds it for ever.

## Choices

- **The JSON gateway on aiohttp.** Earlier measurements put gRPC stubs at 8,400 transactions a second against the gateway's 6,800, and three servers need a few dozen.
  It adds no dependency. A transaction of 13 compares and 13 puts takes 3.1-4.7 ms at the median on three members, and 0.6-0.9 ms of the caller's CPU. On SQLite it takes 0.6 ms.
- **A write is sent once.** If it were sent again after a timeout, and the first had committed, the compare would fail and the caller would believe that it had been fenced.
  It moves to another member only when no connection was made. Reads are safe to repeat, so they go to the next member too after 0.5 s.
- **SQLite refuses what etcd would**: too many operations, too many bytes, a put and a delete of one key. Otherwise such a bug would first show on a real cluster.
  It also numbers revisions alike, so deleting an absent key moves nothing. Both stores are checked against a dictionary on random transactions.

## A trap

A transaction with no operations looks like a cheap way to ask for the revision. etcd 3.4 answers it from one member's memory, with no quorum,
so a cut-off server could renew leases from it. The client adds a read of a key that never exists. Without that, the test
that takes the quorum away gets an answer.

## Why SQLite is not in WAL mode

A server and its workers all write the one file. Up to SQLite 3.51.2, a checkpoint in one connection that races a commit in another can lose
that commit (the WAL-reset bug). We never saw it happen, but Debian 12 has 3.40, and Python uses the system's library.

| Option | A commit of 40 keys: median, and CPU | Verdict |
|---|---|---|
| WAL, as before | 0.5-0.6 ms, 0.4-0.5 ms | Exposed |
| WAL under a file lock of our own | Not built | Safe only if we have understood the bug, and only while no other program opens the file |
| Rollback journal, `DELETE` or `TRUNCATE` | 1.7-2.1 ms, 0.8-1.0 ms | Needs new blocks for every commit, which a full disk lacks |
| Rollback journal, `PERSIST` | 1.4-1.6 ms, 0.8 ms | Chosen |

Those are two runs of 400 commits each, on a shared machine. A server commits a few times a second, so the price is about 0.2% of a core, and
two more syncs a commit. The read index and the agent's receipts stay in WAL mode: each has one connection, and the bug takes two.

## Failover

Seconds from the signal to the next committed write, on three members of etcd 3.4.23 with a 1 s election timeout, retrying after 0.1 s. One run each.

| The leader is | Client was using the leader | The member after it | The member before it |
|---|---|---|---|
| Killed | 2.33 | 2.21 | 2.21 |
| Paused | 1.11 | 2.73 | 1.63 |

A write that reaches a follower during the election is lost with its whole timeout, so the time comes in steps of about a second.
A shorter timeout would trim that, and would fail healthy writes on a disk whose syncs take half a second.

The client stays with the member that last worked. Going back to the nearest would save a hop, and cost a timeout at every try while that member is paused.

The tests also pass on 3.5.16. No 3.6 binary was at hand, so that release is untested.
