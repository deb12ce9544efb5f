# One process, or doors and owners

## Problem

A skeleton in which one process held the connections, tallied and stored cost 0.04 to 0.05 CPU-seconds per million, when the real servers cost 0.2.
It had no grants, Pings, heartbeats, seals or failover. How much of that gain belongs to the shape?

## What was built

`benchmarks/one_process` runs the real door and owner as tasks of the main process. Their feed is a function call, and the owner writes the disk directly. A server
turns away nodes whose shards are elsewhere, so no batch takes a hop. Nodes find their server by trying the next, which takes 2.0 handshakes each. A redirect would take 1.7.
It keeps the waiting room and [the rounds](rounds.md).

## The race

Both ran at fd1c251f, by turns, three times, on a 32-core virtual machine with three or four installs at once, each on its own cores. Servers had two cores each, and one in the surge.
The host was short of CPU in the first two turns, and in every storm a sender stalled for 1 to 7 s. So the figures are rough and all too high: compare only within a turn.

| Load | Figure | One process | Doors and owners |
|---|---|---|---|
| Farepath, with a deploy | Cost | 0.173, 0.153, 0.127 | 0.171, 0.164, 0.130 |
| | Worst join, s | 5.5, 4.5, 2.5 | 1.7, 1.7, 1.1 |
| | Largest server, MB | 353 | 492 |
| 20 million a second | Cost | 0.043, 0.043, 0.037 | 0.049, 0.049, 0.037 |
| | Nodes that had to call again | 567, 542, 554 | 0 |
| Restart of all, two starts a turn | First Ack, s | 2.3 to 3.5 | 2.2 to 3.9 |
| 24,000 streams connect in 11 s | Worst wait, s | 11, 22, 22 | 9.6, 8.2, 3.3 |
| The same, and a server is killed | Worst wait, s | 42, 39, 32 | 28, 27, 15 |
| | Streams not done 30 s after the load | 4,706, 2,917, 0 | 0 |
| 3,300 new streams a second for 15 s | Of about 52,000, those let in | 22,310, 26,528, 37,361 | All |
| | Worst wait, s | 19, 17, 5.1 | 17, 15, 11 |
| 100 million a second on one core each | Millions taken a second | 32, 81, 104 | 71, 64, 90 |
| | Cost | 0.047, 0.030, 0.025 | 0.038, 0.041, 0.033 |
| | Nodes that had to call again | 2,015, 577, 1,210 | 37, 16, 37 |

Totals were exact wherever every stream finished, and nothing was excluded as `clock`. The time to halt was not measured.
Side by side on a shared machine, Farepath with no deploy took 231 ms a second in one process, and 251 with doors.

## Choice

Doors and owners stay, for small servers too. One process saves 0 to 12% in the steady state, 140 MB, and about a quarter on a saturated single core. But it lets in
half as many nodes in a flood, recovers later from a kill, and sheds connections under load, which is how [the old collapse](doors.md) began.

I had expected the hop to be a third of the cost. Once a door reads in rounds, a hop is one write and one read a second for each pair. The skeleton was cheap for what it left out.
