# Doors: a node stays connected, whoever owns its shard

## Problem

Release 0.3.0 had the throughput for fiftyfold, and could not hold it. With no machine failing, it fell to a fraction of its rate and stayed there.
The loop had four steps:

1. A burst made a server slow.
2. Its nodes pinged it and then left, and the other servers took it for broken.
3. Its shards went to servers that were just as busy, and every node of a moved shard had to connect again.
4. A handshake is the work of about ten batches, so those servers became slow too.

Each earlier fix had added a delay or a limit to one step. We wanted a design in which slowness makes no work at all.

We first taught the simulator what things cost (`python -m verification.simulation.crowd`). With everything five times as slow for 30 s, and no
failure, the old code declared two of three servers down, moved 43 to 64 shards, shook hands 3.5 times with each node, and kept a batch waiting for 57 to 59 s.
So the storm needs no real network, and a seed reproduces it.

## Options

| Option | Outcome |
|---|---|
| More patience in nodes and in the health rules, and nothing else | It ends the storm on one machine. But a real failure still costs a handshake for each node of each moved shard, and so does every rebalancing. We kept [the patience](patient-nodes.md). |
| Nodes connect to the owner, which pushes back | Built, raced and committed as `b82d741`. [It lost](back-pressure.md). |
| Every process is both door and owner | One hop fewer for a few nodes. But then a flood of handshakes delays commits, which is the loop's step 4. Not built. |
| **Doors and owners are separate processes** | Chosen. |

## The design

A server has a main process, doors and owners. Their number is fixed at its start.

- **A door** holds connections. It checks tokens, answers Pings, tells of halts, and keeps each batch until an owner has answered it. All doors share one port.
- **An owner** holds shards. A door has one connection to it, the *feed*, which carries the batches of all its nodes.
- **The main process** keeps the heartbeat, the time and the disk, so neither kind of load can make a server look dead.

When a shard moves or splits, the door attaches its nodes to the new owner and sends their unanswered batches again. The ledger's dedupe makes that safe, as it
did when nodes resent. Doors store nothing, so losing one loses nothing.

A shard moves for three reasons only: its owner is silent, its owner's writes fail while two other servers are able, or the counts of streams and measurements are
uneven. No rule reads how long anything took. Redirects, relays and the code for running beside release 0.2 are gone.

## What each step gained

In the simulator, where 600 nodes stand for 24,000 and time is virtual:

| Fault | 0.3.0: worst wait; handshakes a stream | Doors and patient nodes |
|---|---|---|
| Five times as slow for 30 s | 57 to 59 s; 3.5 | 1.6 to 1.8 s; 0 |
| One server is lost | 5.2 s | 3.2 s; 0.30 |
| All lose power | 29 s; 2.8 | 13 s; 1.01 |
| Twenty times as slow, which is past the cores | | About 40 s; 1.14 |

Then we ran it on [separate machines](storm-rig.md), and the first build was **worse than 0.3.0** in one row. Those machines' network is a tunnel that
costs 110 to 170 µs of the server's own CPU for each packet, which is more than the batch in it. The simulator had charged for handshakes and messages, and
nothing for a refused call or a bare TCP confirmation. So the next two rounds saved packets. These are single runs, and each is the worst wait in seconds.

| | 0.3.0 | `22f5041` | `22fea3d` | `2645f63` |
|---|---|---|---|---|
| Farepath: one loses power; is cut off | 3.2; 3.3 | 3.7; 3.2 | 3.2; 3.2 | 3.5; 3.6 |
| 24,000 streams: one loses power | collapsed | 29 | 19 | 18 |
| 24,000 streams: one is cut off | 10 | 24 | 9.9 | 9.3 |
| 24,000 streams: all lose power | 115 to 146 | 74 | 64 | 39 |
| Fiftyfold: the busiest loses power | collapsed before the fault | 163 | 79 | 15.5 |

A round on those machines was too dear to repeat for each change, so **the gain of a single change is known only where the last column gives it.**

| Round | Change | Why | By itself |
|---|---|---|---|
| 2 | A Pong or a grant waits for the Ack, and leaves in the same packet | Packets | 5.7 packets a batch became 4 |
| 2 | A grant names the time between calls, from the size of the fleet | Refused calls kept a starting server from starting | 1.9 calls a second from each node became 0.2 |
| 2 | Doors run at a lower priority than owners | Handshakes starved the heir's replay, for which the same nodes were waiting | Not known |
| 2 | An owner's share is judged against the others', and not against a core | At fiftyfold some owners were full while others idled | Not known |
| 2 | A checkpoint after 16 segments, once they are 24 times the state | A failover must not wait for a long replay | Not known |
| 3 | An owner tells its doors when it will next commit, and they gather batches until then | A feed sent a packet for each batch | Not known |
| 3 | After ten quick commits in a row, commits are 500 ms apart | In a fleet that is being deployed some node is always joining, so owners committed five times a second | At most 5 commits a second became 2 |
| 3 | A large fleet calls once in each period, and keeps its place in a queue | Calls that were given up had cost as much as those that succeeded | With the others, 4.8 abandoned calls a stream became 0.46 |
| 4 | A door accepts every caller at once, and queues it itself | The kernel's queue holds 4,096, and those beyond it send a packet every second | Not known |
| 4 | A halt is one message from the door, and its grant waits for the next Ack | The halt's burst took 3 s out of a recovery | Three messages to each node became one |

[Benchmarks](../docs/benchmarks.md) has the figures of the final code.

## What it costs

The hop is nearly free, because a feed carries many batches in one write. In CPU-seconds per million, with etcd, on those machines and with no fault:

| | 0.3.0 | Doors |
|---|---|---|
| Farepath, being redeployed | 0.25 | 0.23 to 0.33 |
| 24,000 streams | 0.61 to 0.64 | 0.57 to 0.71 |
| The most that three 2-core servers take, in millions a second | 41 to 44 | 33 to 37 |

On one quiet machine, in three runs each by turns, Farepath cost 0.180 to 0.202 against 0.169 to 0.197, and 24,000 streams 0.481 to 0.538 against 0.521 to 0.565.

The peak rate is about a sixth lower. We did not profile that, but each byte is now encrypted and decrypted once more.

An idle owner holds about 80 MB, most of it numpy. A door imports none, and an import contract keeps it so. `SWITCHBACK_PROCESSES` sets the cores to start
workers for. The default stops at 8, since more workers would take a server past 2 GB.

## Wrong guesses, and what failed

- **I thought that handshakes were the cost of a storm.** On a real network the calls that never became handshakes cost more.
- **I expected a door that refuses politely to be the kind thing.** A refusal comes after the TLS handshake, so it costs all of one. A door that cannot serve now keeps its port shut.
- **The first assigner flapped, and so did the second.** Both moved a shard when an owner was some way over its share, and noise in the counts crossed that line in both directions.
  Wider margins only made it rarer. Now an owner that is far over its share starts a phase, and the phase goes on until no move would help. Noise then starts none.
- **I took the wait before shards go home for a damper, and removed it.** A fault test failed at once: a server that keeps crashing got its shards back at each start. It is a rule about
  flapping machines and not about slow ones, so it is back.
- **A worker that was slow to answer lost its shards,** in my first version, which was the old fault in a new place. Now the main process asks the kernel whether the worker is stopped.
  One that runs and says nothing is killed after 15 s.
- **A busy door took its own lag for its server's silence,** and sent every node away. Its last briefing was old only because the newer ones were unread. The independent
  check found that on a starved machine, where a lone server dropped 1,919 of 2,045 connections. A door now judges no silence just after a stall, and a lone server is cut off only if its heartbeat fails.
- **A reader process for verdicts** looked like the way to keep reads from ingest. But owners and doors are already apart from the main process, where reads ran. The heartbeat and halts were not,
  so [it was built later](reader-process.md).

## What was still wrong

[The waiting room](waiting-room.md) took up this list, and found our figure for a packet's cost misleading.

- Recovery from an outage of all is bound by the rate of handshakes. Three 2-core servers finished about 1,000 a second on that network, so 24,000 nodes need 24 s after the
  10 s of the outage and the start. The aim was 20 s in all.
- **A flood of new streams wastes capacity.** A newborn node has had no grant, so it does not know that the fleet is large, and calls every server. At three times capacity those packets
  left about 40% of it. Connected nodes were not harmed, and the flood's end was the end of it. A newborn cannot simply back off, since sealing waits for it for only 3 s after a heal.
- With 24,000 streams, the two survivors of a lost server finish about 600 connections a second while 800 arrive, so nodes queue for 7 to 15 s. A door's profile is flat after
  TLS, which is 45% of it. A start takes about 10 s on those machines, as the launcher, the server and its workers import their code one after another.
- `scipy.signal` was half a second of each start, of 1.65 s of imports. It is gone, but that came after the last runs on those machines.
- An owner's steps and its writes take turns, so on a saturated machine it works for under half of the time. That is our guess for the slowest waits at fiftyfold.
- While a door is paused, the kernel still gives it its share of new callers, until it is killed after 15 s. Its idle nodes hear of a halt only when they next speak.
- A halt is one packet to each node, and one back. Two servers need over a second for 16,000 nodes on that network.
