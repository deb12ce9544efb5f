# Short-lived workers

## The problem

Every forked child started its own stream, and ran control until that had a grant. A child for each job was gone before then.
`benchmarks/short_lived.py`, one run each on a busy 32-core machine:

| 20 s of | Release 0.2.0 | Under the parent's stream |
|---|---|---|
| A child for each job, 1,000 jobs | 736 sealed, all excluded; spools reach 74.6 MB | 1,000 sealed, none excluded; 1.3 MB |
| gunicorn `--max-requests 100 --preload`, 6,001 requests | 1,004 excluded | 3 |
| The same without `--preload` | 1,056 excluded | 3 |

## Options

Only the last was built. Each of the others breaks a promise or a limit, which no measurement would change.

- **The child inherits the grant and keeps its own stream.** A grant belongs to a stream that is on the roster first, or else a block
  can seal past it. It also leaves 50 handshakes a second.
- **The child waits for its grant at its first request.** The request path would block on the network.
- **The child sends rows to the parent over a socket.** Rows in the socket's buffer vanish unannounced when the parent is killed.
- **A page file for each child.** The child needs descriptors, and the right to write in the parent's folder, which a worker that has
  dropped root lacks. The parent would have to tell when each child had gone.
- **Slots in one file that the parent maps before it forks.** The child makes no file, thread or connection.

## Why the promises hold

- *Counted once.* A row is committed by a compare-and-swap, and the reader seals a slot by another. One of them comes first. A bit in
  the seal tells an adopter whether the slot reached the log. A test races writers against a reader and kills them.
- *Nothing is sealed past a child.* The parent reads the clock for its watermark before it seals the slots.
- *A halt within a second.* A child reads the parent's knowledge every 0.1 s. It trusts that only for 0.75 s after the parent's last
  beat, so a paused or dead parent cannot leave it on treatment.

Slots are written from Python, which keeps the path in C as it was. A child that records much moves to its own stream, so the slower
path serves only its first thousand rows or so.

A worker that calls `connect` after the fork has no parent to ask. There `connect` waits for the first grant, while the worker is not
yet accepting requests. Other processes still return at once.

## What is left

A child that calls `flush`, `stats` or `wait_ready` starts a stream, so a job that does so still costs a connection. A child learns only
whether the parent's batch had a loss, not whose rows were lost, and then reports its own as dropped.
