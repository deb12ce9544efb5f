# A pause is a stop that can be lifted

## Problem

In an incident, the only choices were to end a two-week run or to leave it on. And `resume` after a restore was closed for the same lack: nodes remember a halt for good, and
a suspension has no receipts and needs a quorum.

## Where it is stored

| Option | Outcome |
|---|---|
| One more stage in `History.suspensions` | The watch replaces that whole list, and every rule of its own reads it. Each would have had to pass over pauses. |
| `History.pauses` | Chosen. Neither side can end the other's stop. What needs only "treatment was withdrawn" reads `History.withdrawals`. |

A server of 0.7.0 drops a field that it does not know when it moves the horizon, which would lift a pause in silence. So a history that has had a pause has format 2, which such a
server leaves alone, and the commit waits while they own the shards. A timed pause ends by a write, with the horizons' moves. So it needs no timer in owners, and an outage only makes it longer.

## How it travels

A pause has a name, `EXPERIMENT/ID`, and goes wherever a halt's name goes: the file of uncommitted halts, briefings, `Halted`, `Refuse`, and `NodeReport.halts`. So children, relays, callbacks and agents
hold back its receipt by the code that they had, and there is no new field in a batch or a ledger. A node of 0.7.0 ignores the name, obeys the expired grant, and stays named. If its owner is dead too, only its lease stops it.

A grant that lacks a pause proves nothing, since its server may not have heard. So what ends a pause at a node?

| Option | Outcome |
|---|---|
| A higher revision | A pause that waits for a quorum has none. |
| A resume lifts all that were asked for before its time | A server with no fleet time dates a pause by its wall clock, which can be a day ahead. |
| A count of resumes | A server that has missed one makes a pause that is lifted already. |
| The grant lists it as `lifted`, or nobody has told of it for a lease | Chosen. The lease bounds the list, and frees nodes of a pause whose only server was lost. |

With no quorum, a server that cannot work may have lost its shards to one that can. If none can and all answer, each has kept its own, so `pause` can exit with 0. A partial `halt` still exits with 1.

A restore makes a pause whose id is its time. A halt afterwards is `Loss.ended_us`, apart from a halt that the backup had, so the warning of lost edits stays.
A halt between the backup and the restore is lost with all else of that time. Nodes forget halts at a new opening, so nothing can tell of it, and `status` says to ask.

## Receipts that no batch can carry

A node that has used up its credit, as on full disks, cannot send the batch with its receipt. Nor can one that has called again during an outage. A `Ping` ends at the door, so the
receipt rides on a `Renew`, which reaches the owner. It is sent only while batches are held up. Such a receipt counts only while its stop is in force, or one for a lifted pause would clear a callback for a later halt.

Two old reports ended here. That of `halt` passing over a frozen node [was never repeated](bugs/halt-over-a-node-that-had-just-frozen.md), and `halt --json` now says why it passed over each node.
That of `halt` naming a node with no fault near came from the part `endings` of the outside check, on the parked code, which had no receipts. That part now passes, on three servers with seed 1.

## The verdict

Counting paused time as suspended time stops one who fishes in noise. It does not stop one who pauses a harm of treatment's own, since that harm is then in no number. The watch has its suspicion for that, and a pause had nothing.
So pauses that keep coming hold a verdict up.

`python -m verification.calibration pauses/ --seeds 150 --first-seed 1000`: four clusters, 14 days of 60-minute blocks, at the planned end. Each cell has the share of `better` with `settles_within`, and with holds.
The last column is the share whose first line came from that rule, so it is the most that would have shipped without it.

| Case | `better` | Held up by the rule |
|---|---|---|
| No effect, and the 3 worst blocks are paused, with foresight | 0%, 0.7% | 0%, 0% |
| The same for the 34 worst | 0%, 0% | 1.3%, 0% |
| A gain that two bad hours a day undo, each paused before it shows | 0%, 0% | 90%, 86% |
| The same for one hour a day | 0%, 0% | 90%, 84% |
| The same for three spells of ten hours | 0%, **51%** | 88%, 33% |
| A sound gain, never paused | 91%, 92% | 0%, 0% |
| The same, with 3 unrelated pauses of two hours | 95%, 90% | 0%, 0% |
| The same, with 6 | **3%, 34%** | 89%, 51% |

| Rule | Outcome |
|---|---|
| At most a tenth of the pairs, as for a set-aside | One long incident in a short run would end it, and an hour a day would pass. Not built. |
| At most three spells | Six unrelated pauses shipped 0% and 40%, in 20 seeds. |
| At most three that began under treatment, or that cover over 5% | Chosen. It gained little in these runs, where some cluster is mostly on treatment. It spares pauses that begin while the whole fleet is on control. |

**What is left.** Three pauses that hide a harm send the same bytes as three incidents, so they ship, and the first line says that it cannot rule out harm in that time. A run that is paused six times in two weeks
must run for 24 days. That errs on the safe side, and Alertmanager should get only the gravest alerts.

## What was run by hand

Alertmanager 0.25.0 with the manual's receiver paused three nodes 34 ms after the alert, and its repeats did not undo a `resume`. With two of three servers killed, the third paused all nodes and exited with 1.
It was then killed too, and the pause was committed after the restart. The simulation passed 150 seeds with `--pauses`, in which 408 of 517 pauses were confirmed.

## What a new user found

A cluster with 1.4% of the traffic, which treatment slowed by 3 s, was paused for the whole run, and the run shipped. Its share was too small for most pairs to be left out,
and one spell passed for an incident. Now nothing ships if any cluster was paused for over half of the run.

A team's `pause` exited with 0 while the same experiment went on in another team's cluster. It now says so, and exits with 1.
