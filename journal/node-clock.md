# Checking a node's clock after the fact

## Problem

A node's interval assumes that its monotonic clock is within 500 ppm. A paused virtual machine's stands still, and chrony slews it by up
to 83,333 ppm. After a freeze, 270 requests were included in the block before the one in which they ran. The node cannot know until its next
round trip, and by then the batch is cut, and perhaps counted.

## Options

| Option | Outcome |
|---|---|
| `CLOCK_MONOTONIC_RAW` | It ignores slews, but not freezes, and does not count suspension. |
| Always allow 10% | A ten-minute cut would give a minute of error each way. It does nothing for a freeze. |
| Change the stamps once the node knows | That is relabeling, and a spooled batch keeps its bytes. |
| A round trip after each cut, and a flag on Send | Right, but see the table. |
| That, and a deadline in place of the round trip for batches well inside a block | Chosen. |

Pings for 2,400 batches, from one node on virtual time. The second row is the same code with every deadline set to 0.

| | Pings |
|---|---|
| No check | 481 |
| A round trip for each batch | 2,404 |
| Deadlines, 20-minute blocks | 488 |
| Deadlines, 1-minute blocks | 628 |
| Deadlines, 10-second blocks | 1,371 |

## Details that mattered

- I began with a list of suspect spans in the link. An adopter would not have had it. Each batch now carries the fix that it rested on,
  so whoever sends it in that boot can check it, with no other state.
- Treating every contradiction as a fault would let a change of timekeeper exclude a second of the whole fleet. Small ones count only near an edge.
- A slew does not show between two quick pings, so the node also compares with a fix that is at least four seconds old.
- A clock that ran ahead left a watermark in the future, and later rows were raised to it. It is now lowered once a round trip disproves it.

## A watermark that is taken back

Lowering the watermark broke its promise that nothing earlier will follow. One simulated run in about a thousand showed it. A node's
clock gained 0.3 s while its shard had no owner, and it spooled a watermark past a block's end. A round trip corrected it before that end, so
its next batch had rows of the block. The first batch sealed the block, and those rows were late, with nobody named. The ledger holds a
watermark to its time of arrival, which had hidden this: it helps only if the batch arrives at once.

| Option | Outcome |
|---|---|
| Keep the false watermark until its batch is answered, and exclude the rows that are raised to it | It needs no new field, but misdates every row of an outage after the clock is known to be right. |
| Declare the span in the next batch | That comes too late, like the rows. |
| Hang up and send the batches again | A small step in fleet time would make the whole fleet call at once. |
| Send an upper bound beside the batch, whose bytes may not change | Chosen. The node gives one for the batches in its spool. For a batch that had already left, the door gives its own time of receipt. |

A bound is logged only when it is before the batch's watermark, so logs are no larger, and old ones replay as they did.

## What it costs, and what it misses

A backlog that is delivered after a reboot, or from a copy on another machine, cannot be checked. It is stored and counted, but excluded.
A batch that meets its deadline is in the right block, but a freeze of under ten seconds can leave its times early by that much.
Seed 1185 slewed a node by 54 ms and kept it from the servers for 28 s, by when the allowed drift had hidden the error. Three rows went
into the first 55 ms of the next block, which had no washout. We wrongly concluded that no round trip can find that, and widened the checker.
The independent check showed that the next round trip measures the whole change, and that only our allowance for drift forgave it. With a freeze of 1.7 s
and a cut of an hour, it had 57 rows included up to 697 ms after their block had ended. Drift now excuses no more than the batch's distance from an edge.
That run then includes none of them, and doubts 250 rows of 35,850. The checker is as strict again as it first was.
In the first seconds of a slew, rows can be dated half a second wrong, which may carry them over the end of the washout.

## A slow word after a reboot

The simulator's seed 311 excluded good measurements after all servers had rebooted. Three nodes' Hellos had taken 37 to 78 ms to arrive, so fleet time began 65 ms early, and contradicted
every node. A delay can only make a node seem behind. So if the wall clocks are ahead of the nodes by up to 250 ms, the keeper now begins with an interval that holds both.
