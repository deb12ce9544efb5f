# Busy doors: short turns, and a fixed share for callers

## Problem

With servers of one core and 22,000 streams, the loss of one server of three kept some batches waiting for 94 to 114 s, while most were answered in two.
On nine machines, nodes took 30 s to reconnect after a restart, and a live door lost all its nodes half a minute into a recovery.

I repeated the first on `64740967`, with each door logging what it read, and each node why it left. The worst wait was 158 s, and every total was exact.

| Seconds after the kill | A door's share of its core | Its 2 s timer took | Callers let in | In its waiting room |
|---|---|---|---|---|
| Before | 11 to 13% | 2.0 s | All | 0 |
| 2 to 5 | 8 to 9% | 2.4 to 3.3 s | 0 | 500 |
| 5 to 21 | 8% | **15.5 s** | 0 | 661 |
| 29 | 9% | 8.0 s | 0, and it **refused its 3,056 nodes** | |
| 40 to 120 | 9% | 2.1 s | 10 to 40 a second | Up to 10,000 |

Of 25,012 reconnections, 7,489 followed the kill. Doors sent 12,637 nodes away as "cut off", and 4,241 left a door that had fallen silent. The 843,000 refused calls
went to the dead server, and were a symptom: they cost the live ones nothing.

**The machine was shared, and the same cores ran at anything from half to full speed.** One shape took 38 s in one run and 5 s in another, with more fixes. So only runs side by
side compare, and the oldest caller's wait says more about doors than the worst wait does.

## The limit

| Work | At least | It costs | How the least is counted |
|---|---|---|---|
| A TLS handshake | 0.10 ms | 0.32 ms, or twice that on a starved core | One signature, one key and one exchange on P-256, by `openssl speed` and its key's cost taken as an exchange's |
| A Hello or a Ping, with its answer | About 0.02 ms | 0.07 to 0.2 ms | A read and a write |
| A late batch of 15 kB | About 0.03 ms | The same as a timely one: 0.15 ms here, and 0.27 on the nine machines | A read, two passes of the cipher, and a write |

So 7,300 reconnections are 5 CPU-seconds, on two cores. Handshakes were never the limit. The order of work was.

## Causes, and what each change gains

1. The event loop reads every ready socket in each turn, and a door shook eight hands a turn. When turns grew to seconds, so did the time between handshakes, and answers from owners waited too.
2. A door ran at a low priority, so a full core gave it a twelfth.
3. A round that took over 0.25 s counted as a possible leap of the clock. Pongs were then held for a check, and nodes sent nothing until they had one.
4. A Ping that waited to be read looked like a slow network, so its node asked up to three more times.
5. [A slow door judged its server by a stale briefing](bugs/slow-door-drops-its-nodes.md).

Each pair ran side by side once, with 8,000 to 10,000 streams and one server killed.

| Change | Oldest caller, s | Worst wait, s | Needless reconnections |
|---|---|---|---|
| Before; a limit on reads in a turn, and dated reads, alone | 11; 36 | 24; 43 | 376; 3,399 |
| That at niceness 5; at the owners' priority | 40; 16 | 46; 36 | 1,014; 66 |
| With causes 3 and 5 mended, and gathered reads and writes: niceness 2; 0 | 13; 3 | 20; 14 | 6; 0 |
| With rounds in slices too, at 9,000 streams: niceness 2; 0 | 21; 9 | 30; 23 | 1,905; 9 |

**The first step alone was worse.** The rounds still had no limit, and took all that the door was given. Now a turn has 32 reads of a round, 48 other reads and 8 handshakes.
Priority is the one change that showed a gain by itself in every pair. The thread that lent halts the full priority went with it. In [the waiting room](waiting-room.md)'s
runs, equal priority had starved replays, and here too a replay took up to 18 s until owners put replays first. On nine machines, 128 of 139 then took under 9 s.

| Change, by count or in virtual time | Before | After |
|---|---|---|
| A large fleet calls past a whole silent zone before it backs off: the slowest of 200 nodes | 2.4 s and a pause of 6 to 10 | Under 3 s |
| A large door writes its feeds on one beat | Up to 25 writes a second for each | 5, all together |
| A large door judges a deadline by a batch's arrival | 4,787 refusals in an overloaded run, since dated Pongs hid its lag | None in later runs, which were less loaded |
| A caller that has hung up takes none of the eight handshakes | A door with 4,000 callers let in 10 a second | Not measured alone |
| A large fleet whose grants come expired renews rarely | 80 times a minute | 5, at 100,000 streams |
| A large fleet spreads the receipts of a halt | Ten times the usual batches in one second | Under 2.5 times |
| A node looks up each experiment's pauses | 20,000 comparisons a grant, with 100 paused | 200 lookups |

On nine machines, the five seconds after a halt had 144,714 batches before that change, and 63,680 with it, where 53,000 are usual. The burst had been followed by
15,000 to 19,000 needless reconnections, and with the change there were about 2,000 in the whole recovery. That run also had faster machines.

## Holding fresh batches back, which gained nothing

After a restart, each node that gets in takes its steady share of the servers for good. So the last callers get only what is to spare. With 35% to spare and 14 s lost,
that takes 14 / 0.35 = 40 s, which is what nine machines showed. By the same model, a door that holds its own nodes' fresh batches for up to 9 s, while older callers
queue, would bring the worst wait from 48 s to about 28.

I built that, and it ran once beside the code without it, on two sets of nine machines. The worst wait after the restart was **43 s with it, and 39 without.** The last nodes came in no sooner.
My guess is that a held batch has already cost its door and the network, which were most of the load. After a lost zone the wait was 30 s for 75, but four of that set's six survivors were
fast machines, and one of the other's. So it was taken out. The commit "Hold fresh batches back while callers with old ones queue at a large door" has it. To hold them in
the nodes would save the whole cost, and needs a change to the wire.

## Other runs

| Run, on three servers of one core | Outcome |
|---|---|
| 16,000 streams, with the servers nearly full before the kill | The oldest caller waited 9 s, and the worst wait was 28 s. 208 nodes left a live door. |
| 13,000 streams, and all down for 5 s | The doors opened after 11 s and had every node back by 24 s. The worst wait was 41 s. A halt at 12 s reached half of the nodes in 6 s, and the last in 15. |
| 6,000 streams and 100 experiments, with `pause --all` 2 s after a kill | Connected nodes heard within 0.8 s, and the others within 1.2. The worst wait was 13 s. |
| 9,000 nodes of 0.8.0, against servers of 0.8.0 and against these, side by side | All was acknowledged. The worst wait was 9.8 and 8.8 s, and 1,290 and 562 calls were abandoned. Neither was short of CPU. |

The bulk sender uses the SDK's own link and pacer. It differs from real nodes in two ways. It ran on the servers' own cores where the machine had few others, which is mended. And thousands of
its nodes share a process, so they read Pongs late and ask again, and queue for their own side of each handshake. In one run on separate machines, the last 8 s of reconnecting were one slow sender's.

## What it costs

- A door with 1,000 connections or more adds up to 25 ms to a round trip, and up to 0.3 s to a `flush`. Smaller ones add nothing.
- A door that keeps up answers more Pings than one that had stalled. In two runs of one shape, doors used 34 CPU-seconds for 23.
- Nodes of a large fleet make up to two more refused calls when all servers are down.
- In a large fleet `halt` gets its last receipt after up to 8 s and a commit, where it took 3. Nodes leave treatment as soon as before.
- Each read outside the rounds takes one more system call, of about 3 µs. I did not time the steady cost by turns.

## What failed, or was not built

| Attempt | Outcome |
|---|---|
| Resuming TLS sessions | In TLS 1.3 it saved nothing, since the exchange remains. In 1.2 it saves half or more, but a node resumes at another server, and Python cannot share ticket keys. |
| Asking every node of a slow door for the most patience | It would save about a Ping a batch. But one slow commit would then make nodes take 18 s to leave a lost zone. Not kept. |
| Making a door's Python cheaper | Its profile is flat: 38% interpreter, 33% kernel, 15% TLS and 10% copying. |

## What is still missed

- **The worst wait, once servers are full.** A backlog drains only by what the install has to spare, and doors take a third of a full core. The next step is fewer messages, such as one batch for a node's whole backlog.
- **A restart in 25 s.** Doors open 10 to 11 s after the kill, of which 5 are the outage. Handshakes then take 7 s or more.
- **A halt in 10 s for nodes that are not connected.** Most hear in 2 to 6 s, and the last in 13 to 15 while an outage ends. A node whose server has lost power finds that out only at its next batch, up to 12 s later.
- **The steady cost.** Doors are a sixth of it at Farepath's load, so doors that cost nothing would not meet the goal. [The fixed costs](fixed-costs.md) has the rest.
- A door that is over 3 s behind with its reading, with no warning, still loses some nodes, which cannot tell it from one that is stopped. After a lost zone on nine machines, about 11,000 began to call others for that reason, and most stayed.
