# Using every core, and moving shards

The crew, demand and balance described here have been replaced: see `one-assigner.md`.

All runs here shared a 32-core machine at a load of 45 to 90. Ratios within a run mean more than the figures themselves.

## Problem

A server was one Python process, and tenfold needs several cores on each. Shards moved one every 3 s, by the bytes that their
owner had got through. After a power cut on real machines one server held 32 of 40 shards, and the backlog took 30 s to drain.

## More cores

| Option | Verdict |
|---|---|
| Threads | Not built. The cost is Python for each batch, under one lock. |
| Processes that share the port | Not built. The kernel picks a process before Hello names the cluster, and a TLS session cannot be handed on. |
| A fixed process for each core | Not built. Each member makes three etcd transactions a second, and Farepath would pay for idle ones. |
| Workers as members, started on demand | Chosen. Fencing, takeover, redirects and balance apply to them unchanged. |

The price is a range of ports, and that segments still pass through each server's own process. A shard stays on one core.

The rule for starting a worker was wrong three times:

- **Four busy seconds.** Connecting 3,000 nodes started one. Retiring it a minute later made its nodes reconnect, which started the
  next: six in six minutes, and 414 claims for 40 shards. Load that demand does not explain must now last 20 s.
- **Ignore a process that is catching up.** It is right for one shard's backlog. But an overloaded server nearly always has some shard
  catching up. In a tenfold rehearsal three servers sat at a full core for two minutes, and started one worker between them. The
  exception now needs exactly one such shard, and a few dips do not restart the wait. That rehearsal was not repeated here.
- **The same exception let a worker retire in mid-backlog.** It now holds the crew still in both directions.

## What a shard weighs

Bytes processed are too low under overload, far too high during a backlog, and zero just after a move. They also ignore that most of the cost is
for each batch. Demand is the cost for each second of the streams' watermarks, times the roster. It travels with the shard.

Every member now makes one greedy plan, and offers its own part. Forty idle shards on one server of three spread in one round. In a real run the first
version moved 19 of 40 new shards at once, because it planned before the other heir had listed its own. It now waits for that.

## When to move

In a rehearsal of the large run on 21 machines, steady seals took up to 6.1 s, and one took 12.5 s after a power cut. We suspected the watcher, the restarted
server's index, and the joiners. The seals' own times cleared the watcher, which added under a second. The logs showed the rest: all nine slow steady seals were of shards
that had moved for balance 0.3 to 1.1 s after a block's end. Their nodes reconnected, and then the new owner waited 3 s for newcomers. The other steady seals were made 1.4 to 1.5 s after the end.
The 12.5 s was one shard that failed over, and was moved again before it had sealed. The other 17 of that server's sealed after 6.5 to 8.8 s.

| Option | |
|---|---|
| No wait for newcomers after a planned move | Not built. A node that is born during the move cannot register either. |
| **No offer from 5 s before a block's end until its seal** | In simulation, with 10 s blocks and a server that returns at each of ten phases, three runs had a seal of 5.3 to 6.2 s. With the rule, none reached 3.5 s. |

Short blocks leave no gap, and an overloaded owner is always late with a seal. So a shard that has had no gap for 15 s moves anyway. The rule has not run on real machines.

## What a backlog broke

With one server down, 30 s into a ten-minute backlog, one survivor gave up all its 24 shards. It had no warning in its log. The likely cause:
the only peer was too busy to tell the time within 0.5 s, so the server judged itself unable to store. The nodes' reconnecting then
kept both servers down. A recent write now proves that peers are in reach, and the budget shrinks to 150 ms of steps.
Two later runs had no such event.

Catching up still took 130 s and 143 s, against a goal of 60. In 500 samples of the owner's loop, 139 were folding, 74 decoding and checking,
82 reading and answering sockets, and 106 idle. Not tried: storing one cycle while stepping the next, and a fold in C.
Taking several batches from each sender in a turn would save answers. It was rejected on paper: 7,500 senders would each wait 7 s.

## Ten experiments

Adding each summary's histogram to ten tallies took 119 of 764 samples on a shard with 7,500 nodes. Summaries that are bound for the same tallies
are now added up first. `benchmarks/ledger.py`, median of three, in nanoseconds a measurement:

| Experiments, block | Before | After |
|---|---|---|
| 1, 20 min | 57 | 52 |
| 10, 20 min | 92 | 78 |
| 10, 10 s | 135 | 88 |

## Handshakes

Every large run failed first in connecting, and I blamed the loaded machine. A server's side of a handshake in fact cost 3.3 ms, against 0.4 with
the curve named. With P-256, 150 new nodes a second cost 1.0 cores in all instead of 1.8. The backlog, growth, Farepath and tenfold runs
above all came before that fix.

## The bulk sender

It reuses the SDK's link, dialer and stamper, so that it cannot drift from the protocol. It costs 0.12 CPU-seconds per million
with 20,000 rows in a batch, and 0.55 with 667, where the cost is for each batch. The aim had been a few hundredths.
Its first check failed by one measurement in a million: it stamped rows by one fix on fleet time and dated them by a newer one.
Squeezing a ten-minute backlog into a short outage makes demand look many times higher, so the catch-up figure uses a real outage.
