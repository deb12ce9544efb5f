# Patient nodes, and a flat rate of messages

## Problem

A node could not tell a busy server from a stuck one, so it gave a busy one more work. And after a block's end the whole fleet reported within
a second, unless blocks were long. Three tests had shown both faults, and had been loosened until they passed. They are back as they were.

The figures below come from the SDK's own code against the stand-in servers of `tests/node/world.py`, on virtual time, so they are exact
counts and say nothing of CPU. Each row has a workload that only its own change affects. `tests/node/test_slow_servers.py` keeps them.

## The block's end

Peak over mean messages in half a second, Pings included, for 200 nodes at even phases:

| Block | Before | Now | Messages a node a second, before and now |
|---|---|---|---|
| 10 s | 10.9 | 1.03 | 0.22, 2.0 |
| 60 s | 6.6 | 1.03 | 0.31, 2.0 |
| 150 s | 6.6 | 1.10 | 0.31, 0.58 |
| 280 s | 6.6 | 1.21 | 0.31, 0.22 |
| 10 min | 3.4 | 1.21 | 0.30, 0.22 |
| 20 min | 1.23 | 1.21 | 0.24, 0.22 |

The 1.21 is not the block's end. These nodes were born together, so their first renewals are bunched.

Every node must report within a window after the end. If the rate is to be flat, the interval can be no longer than that window, so **the interval
now is the window,** and the extra report is gone. A seal may take a twentieth of its block, so the window reaches ten seconds at 280 s.

| Option | Outcome |
|---|---|
| An interval of 1.25 windows, with an extra report for a fifth of the nodes | It saves a fifth of the messages in short blocks, uses up the whole limit, and keeps the hardest function in `timing.py`. Not taken. |
| One Ping in ten seconds, at an interval of one | Near an edge every batch needs a round trip to check its clock, so by count the peak would be 2 messages over 1.1. Not taken. |
| **A Ping with every interval's batch** | Flat. At an edge the Ping goes before the batch and not with it. |

A node that has sent no row for ten seconds has no clock to check, so it pings at random, every 5.5 s on average. At a fixed ten seconds, nodes that were born
together pinged together, and the peak was 2.6 times the mean. Its first batch with rows takes a Ping along, or a `flush` would be slow to notice a paused server.

The price is nine times the messages in 10 s blocks. Those are for tests and demos. On real processes (`python -m verification.scenarios stampede`),
packets at a boundary were 0.88 times those in mid-block.

## A slow server

| Change | Workload | Before | Now |
|---|---|---|---|
| Never leave a server that answers Pings | Answers take 30 s. 50 nodes, for 100 s | 700 calls, and 4.8 times the batches | No call, and no extra batch |
| Each overdue Ping waits as long again as the answer has been owed | Answers take 10 s, and the server says nothing of it | 6.6 Pings a batch | 3.9 |
| The Pong says how far behind the server is | The same, and it says so | 3.9 | 1.0 |
| Ask TCP whether the machine has the Ping | A stall of 3 s, with 500 nodes | 131 leave | 46 |
| Hang up the other calls when one connects, and not at its Welcome | 100 nodes, and 5 s in each of three queues | 300 handshakes | 100 |
| The first call after a Welcome rings alone for 1.5 s, and not 0.7 at most | 50 nodes lose their server, and a handshake takes 1.2 s | Up to 3 calls a node | 1 |
| A slow round trip may check a batch that is far from any edge | A backlog, and round trips of 0.2 s | 4 Pings | 1 |

One timeout cannot serve both a machine that has lost power and a process that has stalled. The kernel can tell them apart: if its queue of
unconfirmed bytes is empty, the other machine has the Ping. So a node leaves a lost machine after 1.4 s, and a silent process after 3.2 s.
The 46 that still leave were already waiting for the commit tick when the stall began. To keep them too would take 4.1 s, which leaves too little of
the 5 s that a paused server may cost. `TCP_USER_TIMEOUT` would have been one line, but it cannot grow when the server says that it is slow.
Behind a proxy the kernel hears only from the proxy, so a lost machine there costs 3.2 s.

I first wanted the node to learn slowness from its own Acks. But one failover would then have made it slow to notice the next, for a whole interval.

## Keeping a silent connection

In the simulator's `swamped` run, every door is over capacity for 30 s, so nodes left one busy door for another. A node now keeps its connection while it
calls, and stays if the old server speaks first. Over three seeds that took handshakes a stream from 1.36, 1.40 and 1.25 to 1.26, 1.25 and 1.10. I had
hoped for near zero. But a door that is behind still admits a few callers in each turn, so the call often wins. The node does go on hearing halts meanwhile.

## Packets

On separate machines the network is a tunnel that costs about 110 µs a packet, and it took over half of each server. So packets were the next thing to save.

| Change | Before | Now | How it was counted |
|---|---|---|---|
| The Pong and the Grant ride with the Ack. TCP's confirmation of the batch stands in for the Ping. | 5.7 packets a batch | 4 | `TCP_INFO` on loopback, over three batches |
| The TCP handshake's last packet carries ClientHello, and TLS's carries Hello. | About 15 for a reconnection and its batch | 10 | The same. The 15 is an estimate. |
| After two failures, calls are `redial_us` apart. | 1.9 calls a second | 0.2, at 5 s | From the rule |
| In a large fleet, a call keeps its place in a queue for a minute, with one other beside it at most. | No handshake ever, if queues are over 10 s | 2 calls in queues of 40 s | The stand-in servers |
| A large fleet's first Ping for an overdue Ack waits 2 s, and the next waits two periods. | Up to 3 Pings for a batch that waits 9 s for a new owner | 1 | The stand-in servers |

Only blocks of 280 s or more hold Pongs back. In shorter ones most batches are near an edge, and need a prompt Pong. In long ones that is so for one
interval after a block's end. Messages stay flat there, but **packets rise by half,** to what they used to be all the time.

A newborn node has no `redial_us`, and must not back off from calls that time out. A full queue drops them just as a cut network does, and sealing
waits only 3 s after a heal. Also, I first scattered the calls after every reset. But a machine that has rebooted resets only the nodes that write to it, which are
spread already, so that added up to 5 s for nothing. The first cure caught `ConnectionResetError`, passed its test, and changed nothing on real machines: Python's
TLS reports a reset as a plain end, and only the stand-in raised that error. The waits' histogram showed it, since they were still spread evenly over the scatter.

The first Ping waited 4 s at first, which saved every Ping of a quick failover. But on separate machines, a batch that had arrived just before its server was
cut off then waited 10.2 s, while later ones waited 6.9 s.

Three times the wait, in place of once, seemed a cheap way to thin out Pings. It made a node whose Ack was a little late take over 5 s to notice a lost
server. Scaling by the fleet's size keeps small fleets quick. And a second write hides from the kernel's count whether the first has arrived, so it puts
off the judgement by 0.4 s. Without that, a node that had itself stalled called other servers for nothing.

## A stall of the node's own

uvloop runs timers before it polls, so a node that had stalled left servers whose answers were waiting in its socket. The cure had been to wait
another 0.1 s. Now the timer asks the socket, and so do the timeouts of the TCP and TLS handshakes. `tests/node/test_tls.py` stalls both loops past
every timeout.
