# Commits between regions: no retries, no second trip, and no idle owner

## Problem

[At 400 million a second](three-regions.md), a third of all commits were tried again, one halt wrote the catalog 17 times, and waits grew to minutes.
The merge then added a second etcd member's confirmation of every answer, which costs more trips between regions.

## Each change by itself

These are from `benchmarks.shapes slice`, in which three etcd members are 140 ms apart. A commit through a follower then needs 280 ms, which is the limit:
to the leader, a quorum, and back. The runs had `--rate 2e6 --nodes 330 --processes 1 --ramp 6 --lead 28 --seconds 30 --halts 15`, and one change
was switched off in each. There was one run of each, on a machine at a load of 22 to 42. The 100 experiments were new, so the harm watch wrote often.

| Switched off | A commit's wait for etcd, by server | Tried again | Worst wait for an answer |
|---|---|---|---|
| Nothing | 276 to 281 ms | 0% | 2.0 s |
| Commits expect only the plans | 976 to 2,813 ms | 153% | 36.7 s |
| The echo | 635 to 834 ms | 1.2% | 4.4 s |
| A stop is written once, and may jump the queue | 289 to 291 ms | 0% | 1.7 s |

So once commits ignore halts, writing a halt once no longer shows with three servers. It still saves every process a read of the catalog for each repeat.

At the full 44 million a second, before the watch's suspensions shared a write, the servers took all that was offered. The cost was 0.061, the worst steady wait 2.9 s, and
a halt reached all 3,300 nodes in 0.42 s. The five seconds around it had 36 million a second, and the next five had 58, so ingest still slips by about a second.

## What a commit must expect

A step is wrong only if a block has begun that it did not open. Halts, pauses, suspensions, horizons and credentials never cause that.

| Option | Outcome |
|---|---|
| A second key, which only creations and edits write | The prototype. It worked, but 0.7.0 does not write that key. It needs a gate, and an old server that returns after the gate has opened still takes `create`. Every tool that writes the catalog must remember the key too. |
| The value of `catalog` begins with a number, and commits expect that beginning | Chosen. etcd can compare values by order, and two compares make a prefix. Whoever does not know the number drops it, and so fails every commit, as before. It needs no gate. |
| The number also says from when the change matters, so that a creation fails nothing either | Not built. A write that lands late could share a number with an earlier one. A creation or an edit still costs the commits under way one more try. |

## The second member

| Option | Outcome |
|---|---|
| [Marks](etcd-marks.md) | They need no trip at all. But a refusal then moves the revision, commits of 0.7.0 leave none, and two faults could cancel out. |
| Read the second member at the commit's revision | One trip in place of two, and it fails if that member has not got there. |
| Send the commit through two members | It doubles the log, and a write must never be sent twice. |
| An echo | Chosen. The commit also writes a random token, and the process watches that key on another member. That member sends it only if its own compares held. |

The echo says what the read said: a second member made this commit, at this revision. etcd promises no time for a watch's events, so a late echo proves nothing, and the
read is then made as before. The tests of damaged keys pass unchanged. We could run only etcd 3.4.23.

Our first wait for an echo was 0.15 s. But a leader that is alone in its region hears from another member a whole round trip after its own answer, so it is now 0.3 s.
That one case still waits for a second trip. It is then no slower than a commit through a follower.

An echo cannot vouch for what a transaction reads. A member that has missed one commit and made another alone is back at the right revision, with stale entries.
So plain reads ask both members at once, and heartbeats, claims and writes of the catalog still ask one after the other.

## Overlapping commits

We meant to store the next step, too, while the last commits. But `give-up` joins a broken log at "a step that another follows", and a link of seals at one that another
link follows. Both take that as proof of a commit. A fenced owner with two stored steps would have forged it. A flag in the step would mend the first, but not
chapters, which a busy shard writes at almost every step. So only the folding overlaps, and nothing that is stored has changed.

Overlapping always was also wrong. A batch that just misses an early step waits for three commits in place of two. So an owner overlaps only with work left over.

In the simulation, with a step as long as a commit, ten steps take under 12 trips in place of 20. **On real servers we saw no gain.** Side by side at the full rate, with experiments
not counted as work, the worst waits were 12.4 s with it and 10.7 s without. Owners there spend 15% of their time in steps, so there is little to hide.
It is room for an owner that is short of CPU. Its price is a replay, if a new period of retention begins in the middle of an overlap.

The first storms with a far store missed their deadline for seals, also with no overlap. Split clusters that may seal one block a step need several trips for each.
They sealed 3 to 18 s later, so the store now comes near again when the storm's other faults end.

### Does it earn its place?

The slice ran by turns with overlap and without, three times each at b19a0794, on a machine of its own. "Without" made every cycle wait for its commits.
Each run had two slices at once on 16 cores each, which shared a disk. 44 million a second were offered, and every total was exact.

| Owners on a server | Overlap | Million taken a second | Median wait, s | Worst wait, s | % of an owner's time in steps |
|---|---|---|---|---|---|
| Two | With | 44.6, 43.9, 44.5 | 1.8, 1.4, 1.3 | 10.9, 10.7, 8.9 | 14, 8, 8 |
| | Without | 34.6, 44.0, 43.2 | 4.4, 1.2, 1.4 | 34.8, 4.9, 12.8 | 13, 10, 9 |
| One | With | 42.6, 37.4, 40.1 | 2.2, 1.9, 1.8 | 25.9, 18.5, 19.6 | 28, 15, 15 |
| | Without | 29.6, 42.7, 35.1 | 11.1, 1.5, 2.9 | 52.7, 13.3, 26.0 | 31, 22, 19 |

**A gain is still not shown.** The medians favour overlap, but the best run of all had none. In the four quiet runs, waits followed the shared disk, which took 28 to 100% of an owner's time.
Overlap looks better in the first pair, where the host withheld CPU, as it was meant to. But the host kept the cores waiting 483 s without it and 267 s with it, so that pair is not fair.

It stays, for a weak reason: no run shows a harm, and the runs on 27 servers were made with it. It costs the five rules of `taken_step.py` and the 30 s rule at the end of this page.
Run the slice with a disk for each server and a fixed limit on the owners' CPU. If it gains nothing there, delete it.

## Spreading shards from the start

The assigner packs light shards on few owners, and learned of load over half a minute. So the shards moved at the peak, and those moves caused the waits of 10 to 12 s above.
Each experiment now counts as work for each of its shards, and the moves are over before the load comes: the worst wait was 4.7 s.
Spreading always would cost a small install a commit a second for each further owner.

## A server that is short of CPU

On nine separate machines, the hosts kept 30 to 50% of some servers' time. One of those had the most load, and stayed 60 to 108 s behind beside idle ones, since
[being slow moved nothing](doors.md). Weighing work by the time that it takes would bring back the storms, as a move makes a backlog. So there is one step: on a server that has been
behind for 20 s, work counts double for ten minutes. That holds for fewer than half of the servers, and a light load still moves nothing.

We ran the slice at a tenth of its rate, with budgets and weights to match, and made one server's owners sleep 1.7 µs for each row, which is over their whole time. In one run each, side by side:

| | Million a second, of 4.4 | Worst wait |
|---|---|---|
| Without | 4.05 | 61 s |
| With | 4.44 | 31 s |

So the backlog stops growing, but drains slowly, and the wait is still twice the goal. It has not run on separate machines.

## Wrong guesses about the halt

With four sender processes, a halt took 14 s, and ingest fell to a quarter. We suspected the owners. But they were 12% busy, and each sender was decoding a grant of 100
experiments for 825 nodes. With ten senders, the same servers gave the figures above.

Two real faults lay behind that, both from one key for the whole catalog, which a far server loses to every nearer writer.

- One halt took 19 s to be stored, though nodes heard of it at once. After two lost races, a stop now expects only its own experiment and the plans. It cannot list what else
  has changed, so every process then reads the whole catalog, and decodes what is new.
- The harm watch stored each suspension in turn, at up to 25 s each, and watched nothing meanwhile. After 45 s the owners withheld treatment. A look now makes one write.

## What is left

An owner waits for etcd half of its time, at the limit of the distance. A suspension still sends every node of its clusters a whole grant.
A claim takes two transactions and their confirmations, which is over a second between regions, and moves and failovers wait for that.

## Overlap beside short periods

The simulation's rebuilds begin a period of retention about every second. A shard with a backlog then lost its ledger to each one, and never committed:
139 blocks stayed unsealed. Allowing an overlap again after one finished commit was not enough, since the next period came first. Now no steps overlap for 30 s after a new period.
