# No clock makes fleet time jump on its own word

## Problem

Testers showed [five ways](bugs/one-clock-moves-fleet-time.md) in which a clock moved fleet time. Three came from rules about when wall clocks
may be believed: a limit for each jump, an exception for a waiting experiment, and another for a new server. A wrong date then needed a restore.

## The rule

Fleet time runs on monotonic clocks. A jump needs a second word.

| Jump | Second word |
|---|---|
| Ahead, to the wall clocks | `clock --accept`, or the `start` of a new experiment while no other runs or waits |
| Ahead, over a pause that the servers' monotonic clocks missed | A node whose clock has gained as much as the wall clocks |
| A door's clock, over a stall of half a second | Another server |
| A server's clock, over a stall as long as its lead | Another server, or it loses a tied vote |
| Back | `clock --accept`, while nothing runs and every block is sealed |

Automatic jumps are deleted, with their watch on seals and both exceptions. Wall clocks are still believed, within the old limits,
about a reboot of every server that no node ran through. Nothing else counted that time.

## Going back

0.5.0 went back by excusing any earlier time for a while, which also excused a server whose clock had stood still. Now the metadata holds
how far time has been set back in all. Each reading and bookmark carries the total that it allows for, and the reader moves it by the
difference. So a server that was away, even for two jumps, is compared exactly. Experiments that are passed over stay over, and tokens'
expiries move back too, or else a rotated token would work again. It is refused while a live server is of an earlier release.

## What was tried

| Option | Outcome |
|---|---|
| Limit the sum of automatic jumps | Not built. One jump within the limit still starts a waiting experiment early. |
| A node keeps its own time | Not built. It cannot tell a server's pause from a leap of its own clock, and would serve control for as long as that leap. |
| Enough nodes outvote the servers | Not built. One node credential could then end every experiment. |
| The door takes a node's time from its first Ping after a pause | 20 of 24 simulated pauses still set nodes back. A Ping that waited out the pause shows only part of it. The door now makes that node call again, which left 6. |
| Only the keeper watches for a step of the wall clocks | Those 6: a follower had no earlier reading to compare. Every server now watches. |

## The price

- If every server was stopped for over a day (15 minutes for a lone one) with no node running, an experiment that was waiting starts late, until `clock --accept`. `status` says so.
- After a door stalls, its Pongs wait for one call between servers. Each Pong reads the clock once more.

## What is left

- Servers whose wall clocks stood still too set their nodes back, as does a pause of under a second. No rule could keep the true time: nodes whose clocks all leap send the same bytes.
  But a node now confirms no block that it had passed, so none runs twice. It serves control until the time is back there, for at most a lease. A node whose own clock leapt pays the same.
  Noting that only at a clear step back failed, since a Ping that waited out the pause hides the step. A node that starts meanwhile has passed nothing, and follows the servers.
- A leap of under half a second is given to nodes until the servers' next vote, within a second. With the third server down, one of about a second wins that vote.
