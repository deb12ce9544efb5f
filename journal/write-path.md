# The write path, for nodes that speak rarely

## Problem

At Farepath three fifths of the servers' cost was messages, and a fifth was commits. Nodes spoke every second because the rule for newborn nodes
read silence as an outage, and commits came three times a second so that the ledger could see that silence. Around those two rates stood a lull, a lapse,
shrinking cycles, rounds, attentive spells, breaths and four flow controls. The shard held its sockets, and the rules for sealing were in five files.

Figures below come from runs side by side on a busy 32-core machine, one run of each unless stated. Compare only within a table.

## The wait for newborn nodes

A node that is born in a cut is on no roster. The old rule noticed the cut by silence, which a node that speaks every ten seconds no longer shows.

| Option | |
|---|---|
| Wait a fixed time after the block's end | A cut that outlasts it leaves the node out. |
| Wait 3 s after each stream is first heard past the end | Rejected on paper. A batch that arrived before the cut, and is taken at the next tick, would pass for proof that the cut had healed. |
| Wait 3 s after the last awaited report | Chosen. A report is cut after the end, so it cannot arrive until the cut heals. |

`tests/simulation/test_outage.py` has cuts of 0.5 to 8 s with a newborn node, and fails with the rule taken out. The price is that a 10 s block seals after about 4 s, not 1.6.

Two things went wrong.

- A stream that is too far ahead is held back until older blocks seal. Its next report then started a new wait, so in the simulator a backlog drained 0.7 s of data
  every 3 s. A record now says how long its batch was held back, and the wait runs from its arrival.
- The loop stepped once, 0.2 s after the reports were due, and then at the tick. With 3,000 real nodes on 14 cores some report always came later, and seals took
  5.4 s. Steps now follow each other closely for 3 s while a report is overdue.

## Commits and flow control

All shards step on a tick of a second. A longer one would not leave a failover its 5 s. A shard asks for an earlier step if somebody is waiting, and only those that
ask take part. Nodes of the last release always count as waiting, so they are answered as fast as before.

The pool of credit and the budget that timed itself are gone. A window is now a pure function of what the sender last sent and its share of the step.
I also deleted turns, and a test brought one bound back: a window in bytes holds 300 tiny batches, so 8,000 senders with such a backlog would wait 48 s for an answer.

## The nodes' port

CPU-seconds per million at 2,000 connections a process, and the owner's CPU above an idle server's at 8,000, in ms a second. The losers are in d05e472 and 7ea57a7.

| Way | 2,000 | 8,000 | Memory at 8,000 |
|---|---|---|---|
| Rounds of up to 150 ms, as released | 0.258 | 133 | 529 MB |
| uvloop's TLS, with a cap on handshakes | 0.216 | 177 | 720 MB |
| TLS straight on the sockets, read at once | 0.212 | 174 | 540 MB |
| The same, in rounds of 20 ms | | 128 | 535 MB |

So I kept short rounds. They delayed pings, and putting their selector back into the loop's own made Linux walk every socket. Then I saw that the nodes could do
the gathering, since their clocks agree to milliseconds: they now speak only at whole tenths of a second.

| Way | 1,000 connections | 8,000 |
|---|---|---|
| Rounds of 10 ms | 0.094 | 124 |
| Slots and rounds | 0.090 | 111 |
| Slots, read at once (chosen) | 0.088 | 120 |
| Slots, uvloop's TLS | | 131, and 204 MB more |
| Slots and rounds, with no pings | | 94 |

uvloop's TLS would have saved another 110 lines. It loses on memory, with batches of only 2.5 kB, and on a target that was already close.
Reading each TLS record into a new buffer had also put 9% of a server's time in malloc; all connections now share one.

## What is left

Farepath's three servers and etcd used 226 ms a second. Runs with fewer nodes and fewer rows divide that into 109 that is fixed (42 of it etcd), 90 for messages and
27 for rows. The profile of each part is flat. So the cost per million is now mostly a floor over a small number: one core that three servers shared took 57 million a second.

The Pong is about 15% of a message. It could ride with the Ack, saying how long it was held. I did not build that, because its absence is what tells a node within
1.4 s that its server is gone.

| Load | Result |
|---|---|
| Farepath | 0.094 to 0.135 over five runs. The one beside the last release gave 0.120 against 0.217. |
| 24,000 streams | 0.30 and 0.31 |
| Both, with the main job, all at once on another machine | 0.147 to 0.175, and 0.42 to 0.45 (three runs) |
| Tenfold, in a window of 36 s with a boundary | 19.9 million a second at 0.158, with 1.2 GB a server. Seals were readable after 16 s, not 12. |
| Ten minutes of the busiest cluster | 7.8 s alone. Beside the rest of Farepath 13.2 s, and 9.9 s once clusters could split, which this backlog made it do. |
| Three times capacity | 57.8 million a second, where capacity was 56.5. One run just above capacity took only 40, on a core that other work shared. |

Tenfold first fell to 12 million a second for half a minute after the boundary, with the servers mostly idle. Six sender processes were too few: each
works out ten experiments' new stamps for 5,000 nodes. With twelve it held. The benchmark now reports how late a sender's own timers ran.

24,000 streams had made 77,000 to 92,000 connections as they joined. Handshakes looked like load, which started workers and moved shards, and each move made its nodes
call again. With shards placed by their rosters it is 40,000 to 43,000. Of those 16,000 are redirects: a new node does not know its owner.

## Size

`server/ingest` had 1,992 lines and 20 timing constants. This work took out ten of those and added three, and took four out of the ledger and added none.
It did not make the package smaller: separating the shard from its sockets added 192 lines, and everything after took out only 72. Split clusters, rounding, totals
and retention then added about 500.
