# The waiting room, and what else a recovery wasted

## Problem

[Doors](doors.md) ended the storms, but recoveries with 24,000 streams were still too slow. One lost server cost 11 to 15 s, where 8 was the goal, and an outage
of all cost 40 s, where 20 was. A flood of new streams left 37% of capacity, and a halt took up to 2.2 s.

We had blamed the test machines' network, at 110 to 170 µs a packet, and had nearly called those goals impossible there. **That was wrong.** We timed 8,000 small
writes between two of the machines. In one burst they arrived within 0.07 s, and cost 11 µs a packet. Spread over 1.6 s they cost 55 µs each. The price is for waking
the network, and not for a packet. So we traced single connections with `tcpdump` during a recovery, and most of what follows came from reading twenty of them.

## Who goes first

A handshake costs a door about 0.3 ms here and twice that on those machines, so a queue of 24,000 takes about 15 s whatever we do. The order is then all that is left.

| Order | Longest wait after an outage that ends at T, if serving all takes S | Under a flood |
|---|---|---|
| As they call | T + S, since a node with the oldest batch may come last | The head of the queue is always about to give up |
| Each node calls at a time set by its batch | The same in the worst case, because no node knows T | The same |
| **Oldest batch first** | T + S - 10 s, since batches are cut over ten seconds | |
| **Newest first** | | Those who are served have only just called |

So nodes on a roster go by their oldest batch, new streams go newest first, and the two kinds take turns. The door must know this before the handshake, which is
the cost that it rations. The node therefore offers a label as an application protocol in its ClientHello, and the door peeks at it. A preamble before TLS would have
broken load balancers that read the server name. The label proves nothing, and can buy a place at most a minute earlier.

A new stream that waits gets one byte, which says that the door is at work. Without it, the node could not tell a queue from a frozen door, and called all three servers.

## What the traces showed

| Waste | Cause | Fix |
|---|---|---|
| Each node got a halt, a grant without it, and the halt again | An owner heard that the halt waited no longer before it had read the commit | A halt is final in an owner too |
| An extra batch after each reconnection | A node owed a heartbeat even if its turn had cut a batch | It owes one only if it cut none |
| A lone Ping before each batch to a slow server | The batch's deadline allowed for slow commits, but only the door's reading matters to it | Two measures of slowness |
| The same once after a halt | The deadline ran from the end of the batch's first group | It runs from the last |
| Half a second before a halt began | The command waited for the dead server first | It asks the next after 20 ms |
| A replay took 2 to 5 s | Each segment was an HTTP call, and was asked of a second server after 0.1 s | Owners read their own server's disk, and ask others in the order that a writer picks them |
| After a crash, a node with a batch waited out its scatter | | In a large fleet, a cut ends the scatter |

A door also gathers its answers and sends them one straight after another, for the burst's price.

## What each step gained

Each figure is one run of 24,000 streams, and the longest wait in seconds. Machines were drawn afresh between some rows, and differ by up to 40% in speed, so only large steps
mean anything. Rows hold several changes each, and we could not afford a run for each change.

| Step | One loses power | Is cut off | Crashes | All lose power | Halt | New streams a second: at most; in a flood |
|---|---|---|---|---|---|---|
| Before | 11.1, 14.7 | 13.4, 7.0 | | 40, 41 | 1.5 to 2.2 | About 1,050; 370 of 3,000 |
| The order, and [a quicker start](quick-start.md) | | | | 29.8 | | |
| No extra batch or Ping | 7.5 | | | | 1.3 | |
| One halt, and the own disk | | 7.7 | | | 1.1 | ; 927 of 3,000 |
| Cheaper refusals, and a lighter start | | | 10.5 | 19.1 | 1.6 | 1,250; 1,116 of 3,000 |
| Bursts, and the end of the scatter | | | 5.9 | | 1.4 | |
| The same, with doors at full priority | | | 15.1 | | 1.6 | |
| Only handshakes at low priority, in a thread (`86d15fd`) | 14.6 | 5.8 | 7.5 | 21.8 | 0.8 to 1.0 | 1,084; 828 of 3,900 |
| **The door at low priority, but for halts** | 7.0 | 5.0 | | 18.2 | 0.9, 1.0 | 1,474; 1,324 of 3,300 |

None of this changed the cost when nothing fails. In three runs each by turns, Farepath cost 0.185 to 0.222 CPU-seconds per million before, and 0.187 to 0.209 after.
With 24,000 streams it was 0.500 to 0.573, and then 0.514 to 0.545.

## Priority

A full machine gives the server's processes about one core in all. If the two doors are the owner's equals, the owner gets a third of it, and its replay takes 6 s. Its nodes then
ping, which gives the doors more to do. But a door of low priority takes 1.4 s over a halt.

A thread for handshakes looked like the way to have both, and its first runs were good. It lost, because Pings and the handshakes' second halves still starved a replay.
A process cannot raise its priority without a privilege, but a thread keeps the one that it began with. So the door starts one thread before it lowers its own, and lends it the loop for a halt.

## An owner that is behind

At fiftyfold, one run waited 18 s. Two inherited shards got the same share of their owner as its twenty others, which was just their own rate, so they never caught up. Half of the budget
now goes by what is waiting. An owner that is behind also sends its first steps to the disks while it takes the next. With both, a run waited 11.4 s, and the slowest owner still worked only
a third of the time. So such an owner takes cycles twice as long, and the next run waited 4.5 s. **That last step is not all ours:** the run before had lost etcd's leader too.

Asking for a segment in the writer's order took the seals from 21.6 s to 16.9, because a reader had tried up to nine servers for each.

## What did not help

- Another TLS library. OpenSSL 4.1 through pyOpenSSL was no faster than the standard library's 3.0.
- X25519 saves a fifth of a handshake, which is 3% of a recovery. Older builds of Python cannot ask for it, so we kept P-256.
- A model of the network that charged 65 µs for every packet. Under it a crash brought down all three servers, which never happened on the real machines.

## What is still wrong

- **A flood at three times capacity keeps about 85%, by our estimate, and the goal is 90%.** A stream that gives up has cost six packets and an accept, which is 7 or 8% of one that is served. The goal
  needs under 5%. Resetting a caller at once would do that, but a node cannot tell such a reset from a load balancer with no server, which it must call again within a second.
- That model did show a real weakness. A door whose server has lost both etcd and a peer sends all its nodes away, and they all come back with a handshake. It should tell them to look
  for another, and keep them meanwhile.
- While a door's room is never empty, [no stream is named missing](starved-checks.md), so a vanished node's blocks wait for the flood's end or for a mark.
- Before `ea790f5`, a node with one address that called into a frozen door waited 10 s before its next call. It now calls every 0.7 s at first. A new stream still waits the 10 s.
