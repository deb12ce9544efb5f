# When a node speaks

## Problem

A message cost a server 106 µs and a measurement 0.053 µs, so three fifths of Farepath's cost was nodes reporting each second
on blocks that last 20 minutes. With eight workers a machine, the same traffic cost five times as much.

## The interval

`benchmarks/scale.py --row farepath --cores 0 --seconds 42 --settle 12 --boundary 22`, with `BATCH_INTERVAL_US` changed and the commit tick at one
second. The intervals ran in turn, three times each, on a 32-core machine at a load of 20 to 50, which rose through the rounds. All totals were exact.

| Interval | CPU-s per million | Bytes a measurement | Slowest seal | A vanished machine loses, mean and most |
|---|---|---|---|---|
| 2 s | 0.207, 0.181, 0.260 | 2.16 | 6.5 s | 1 s, 2 s |
| 5 s | 0.133, 0.166, 0.195 | 2.05 | 9.3 s | 2.5 s, 5 s |
| **10 s** | 0.126, 0.139, 0.147 | 2.02 | 11.8 s | 5 s, 10 s |

With 24,000 streams (`--row workers`), the two longer intervals ran side by side, twice, at a load of about 50: 0.59 and 0.54 at 5 s, and 0.42 and 0.38 at
10 s. A quieter hour gave 0.30 at 10 s (`write-path.md`), so **the goal of 0.25 is missed** even so. Two earlier runs, at a load of 70, starved the senders and are left out.
A Ping with every other batch would save about 7%, but would double how long a frozen clock goes unnoticed.

We chose 10 s. The losses in the last column follow from the schedule, and were not measured. Five seconds is 0.4% of one node's block, and the
seal names the span. A killed process loses nothing at any interval, because its rows are in a mapped file. The price is that a node whose
server falls silent notices only at its next batch, and hears of no halt until then.

The server names the interval in Welcome, and a node keeps to one second until it is told. So nodes and servers can be upgraded in any order.
For the same reason a batch says that it *can wait*, and not that it is urgent: a released node says nothing, and is answered soon.

## After a block's end

| Option | Outcome |
|---|---|
| Everyone reports at the end | A spike of the whole fleet, which the design forbids. |
| Wait for each node's own turn | Ten seconds, and three for newborn nodes, is past the twelve that a seal may take. |
| Count each interval from the last batch | Nodes that reported together after a short block would stay together for good. |
| **Fixed turns, and an extra one for nodes whose turn is too late** | A fifth of the nodes spread an extra batch over eight seconds, so the rate rises by a quarter. |

With blocks under about eight minutes the window is one second, and there is a spike. A seal within 5 s leaves no choice.

## What assumed one second

| What | What went wrong | Change |
|---|---|---|
| The page | It was checked for room at each cut, and a burst would have spilled to memory between cuts. | The request that reaches the reserve, or makes the batch large, asks for the cut. That replaced a guess from the last rate. |
| An adopter's check of the clock | It had no grant, so it allowed no margin. Ten seconds of ordinary drift excluded a killed worker's last rows. | The spool keeps where blocks begin and end. |
| The wait at exit | It was shorter than the loss of a server, and now stood for ten seconds of rows. | It outlasts that. |
| A test of flips | A fix can be ten seconds old, so a node may leave a treatment 2 ms sooner. | The test derives its bound. |

The new timing also made the simulator find an old hole. A Ping that took 1.3 s agreed with any clock, and so passed a row that was dated
42 ms ahead into the next block. A round trip now counts as a check only if it is about as exact as the fix. The fourth is accepted whatever
it took, or else a link that had become slower would send nothing for minutes.

## The link

It had 680 lines and 23 timing constants. It now has 620 lines and 12, and the rules have no socket or timer. I expected to halve it, and
was wrong: most of it was order, credit, gaps, forks and the clock's check, which all stay.

| Mechanism | Now |
|---|---|
| Slack that was earned and wore off, and a longer first silence | One timeout: four times the last round trip, between a floor and a ceiling. A new connection starts at the ceiling. |
| Calling the next server ahead | Gone. Only the nodes with a batch in flight notice a silent server, so they no longer all queue for handshakes at once. |
| Pings timed to the server's rounds, and an extra one before a flip | Gone with the rounds. |
| A wait between calls that followed the last handshake | Gone. |
| Patience and scatter after a hang-up | Kept. Without them a reset drew twice the calls, as `failover.md` shows. |
| A last look at the socket | Kept. Without it a stall of the node's own looks like a dead server. |

With 3,000 nodes at 2 million a second (`python -m verification.scenarios crashes --size full`, one run, at a load of up to 94), the longest wait from
a batch's cut to its answer was 3.1 s after a kill and 3.2 s after a pause. So nothing that was removed has been needed back. The full-size cuts of the network were not run again.

One weakness remains. A node cannot tell a cut of everything from a silent owner, so after a short cut many ask for a relay that they do not need. With 4,500 streams
on a busy machine, the relays timed out, the nodes asked again, and reconnecting took 12 s. A refusal now ends the asking; that run was not repeated.

## What wakes a quiet node

A lone node at 660 requests a second, in µs of its background thread for each request, with timers around each step:

| | After the longer interval | Now |
|---|---|---|
| Turns of the loop for the halt file and orphans, and all else | 0.95 | 0.3 |
| Cutting, encoding and sending, and two answers | 0.6 | 0.6 |

One look for the halt file cost about 250 µs from a task, 145 from a timer, and 68 inside the selector's wait, of which 47 is waking at all.
So it is done there, and less often. `inotify` would cost nothing, but a user has 128 of them by default, and it misses files on shared folders.

That took the node from 32% of the peer's cheapest call to 22%, and **the goal was 15%**. I had taken the background thread to be the whole gap.
But 12 points are on the request's thread, where 33 requests follow 50 ms of sleep: three calls on a plain `dict` cost as much there (26 µs
a burst, against 29). To reach 15%, all background work would have to fit in 2 ms an interval, and the cut alone takes 3.
