# Suspend first, and halt on evidence

## Problem

Both old rules compared treatment with a control that ran at the same time or in the next block. A long hold has neither. A meltdown after three
hours on treatment was never halted if it was shared, or on four clusters. A service that hung reported nothing, and so looked well. And a limit
took any incident under treatment for harm: ten minutes of errors from some other cause ended 24% of runs as `harmful`.

Stopping and judging need different things. Stopping must be quick, and may be wrong if it can be undone. Judging must be right, and may be slow
if users are not suffering meanwhile. So the watch now suspends on little evidence, and uses the suspension as an experiment of its own.

## How a node hears of it

| Option | Outcome |
|---|---|
| The grant's `halted` flag | A node of 0.3.0 remembers a halt for good, so it could never resume. |
| Leaving the experiment out of the grant | The app would lose control's settings, and an agent would stop reading series, just when we need them. |
| Granting control in treated blocks | No extra messages, but nodes would call it confirmed, and disagree with the schedule. |
| An expired grant, with a new flag (chosen) | Every node runs control, excluded, and takes the next grant. One of 0.3.0 asks for that 1.2 times a second (measured) while it waits. A new one waits to be told. |

Suspensions are in the experiment's history, with their evidence, so a server that takes over carries on. They cover only the clusters that
suffer, unless most do. Always suspending the whole fleet is simpler, but then each cluster's own incidents would break everybody's holds.

## What counts as evidence

An unrelated incident takes no notice of us, so evidence is coincidence: the harm ends as we withdraw, returns as we resume, or returns after the
same time on treatment. Counting three recoveries as three strikes is the obvious rule. We did not build it, since a fleet with ten one-minute blips a
day supplies three in any hold. So a second spell must last one to two minutes before we withdraw, which a blip rarely does, and the waits are random.

These are the things that the first version got wrong, on four seeds or a few dozen of each world.

| World | First version | Cause, and cure |
|---|---|---|
| A dependency that flaps for an hour | Halted 2 of 4 | We resumed while a relapse was already showing, and counted it as a prompt return. Now the score must be empty, the last calm lasts five minutes, and recent spells without treatment take evidence off. |
| A job that hurts every three hours | Halted 2 of 4 | It has the same age in every block. Ages now count only in holds, and before halting on them we stay suspended past the job's next run. That wait costs nothing, as we would otherwise have halted. |
| Ten blips a day | Halted 1 of 24 | Ages in two treated blocks in a row match by chance. |
| Harm that takes five minutes to heal | 28 minutes of failures | Recovery says little there, and an age was worth at most 20 to 1. Ages that agree to 1% are worth 100 to 1, so we raised the cap: 17 minutes. A plain meltdown went from 285 s to 135 s. |
| The same, after a random two to five hours | No timing to go by | Harm that has come ten times or more, and never without treatment, halts too. |
| Daily incidents | A suspicion stood at the end of 28% of runs | One prompt recovery is expected among fifty incidents. It now needs more with each that was explained: 7.5%. |
| Errors that wander around the limit | Halted 1 of 40 | A spell that crept up for eleven minutes counted as "from the first moment". That shortcut now ends after three minutes. |

A limit that is broken from the experiment's first moment halts after one suspension, because the start is a single chance to be wrong. That keeps the
old promise of a halt within a minute for the commonest case.

We dropped the comparison over clusters. It assumed that arms are shuffled, and the default coin now treats the quietest clusters first, which may be
slower by nature. The comparison over pairs stays, on seals alone, for blocks that are too short to suspend.

## Suspended time in the verdict

Dropping it is biased: only treatment is suspended, so an incident would be hidden on treatment and kept on control. Dropping the whole pair has the same
fault. Suspending control as well would be even, but would hide a treatment that makes incidents more frequent. So suspended requests count under their
scheduled arm. They have no histogram, so for quantiles each slice's stand at their mean. What a suspension prevented is in no number, so an unexplained
recovery keeps the verdict undecided. A node of 0.3.0 says `expired`, which the verdict treats as any other exclusion.

## Measured

`python -m verification.calibration halting --first-seed 1000 --seeds 200`. The rules were tuned on seeds below 32. Runs last 14 days, with the default
coin and no limit unless a row names one. The first three rows are each 200 runs on 4 and on 40 clusters, at 20/5 and at 60/30. The rest are on 4 clusters at 60/30.

| Harm | Halted | Harm in all: median, and in 19 of 20 runs | First spell |
|---|---|---|---|
| Half of requests fail after 3 hours, shared or each cluster's own | 100% | 135 s, 165 s | 35 s |
| Every request hangs after 3 hours | 100% | 150 s, 150 s | 50 s |
| Every request hangs from the flip | 100% | up to 208 s, 300 s | 50 s |
| The meltdown, with a new server watching 20 s into each spell | 100% | 170 s, 190 s | 50 s |
| Among daily incidents | 100% | 255 s, 700 s | 150 s |
| Only in the busiest cluster | 100% | 285 s, 335 s | 35 s |
| Creeping up over an hour | 100% | 300 s, 330 s | 120 s |
| After a random 2 to 5 hours | 100% | 409 s, 585 s | 35 s |
| Its wear outlasts a suspension | 100% | 505 s, 605 s | 35 s |
| It heals in 5 minutes; in 15 | 100% | 17 minutes; 47 minutes | 335 s; 935 s |
| After a random 2 to 5 hours, and heals in 5 minutes | 100% | **67 minutes, 85 minutes** | 335 s |
| Half fail from the flip; with a limit | 100% | 240 s; 100 s | 80 s; 25 s |
| Three times slower from the flip | 100% | **140 minutes** | 30 minutes, the washout |

The two in bold were over the hour that we allow. [A later entry](quiet-harm.md) mends them, and has newer figures.

| No harm | Halted | A suspicion stands at the end | Requests suspended |
|---|---|---|---|
| One incident of 20% errors for 10 minutes, with and without a limit, on all four fleets | 0 of 1,600 | 1 of 1,600 | 0.03% |
| Five incidents a day, of up to 300 times the errors; with a limit | 0%; 0.5% | 7.5%; 4.5% | 1.4%; 1.2% |
| Five of ten minutes a day, all alike | 0% | 2% | 1.4% |
| Ten blips a day, with and without a limit | 0% | 0.5% | 0.5% |
| Flapping, with a limit | 0% | 0% | 0.3% |
| A job every three hours | 0% | **41%** | 5% |
| Five times the incidents (40 runs) | 0 | 10% | 6% |
| Wild noise; cold caches; a restart at each flip; rare errors (40 runs each) | 0 | 5%; 0; 0; 0 | 1.2%; 0; 1%; 0 |

A job that keeps exact time in a hold looks just like a meltdown. [It is now waited out](clockwork.md).

On 40 clusters at 60/30, with an incident a day in each (100 runs), none was halted and 2% ended in suspicion. The meltdown was always halted there, but
in one run of 20 its first spell lasted 14 minutes or more. We have not traced those runs. One that begins during another incident can be accepted with it for ten minutes.

Three small changes came after these runs: the three-minute shortcut, a shorter last calm, and the backlog below. After the first two, on new seeds, errors
around the limit halted 0 of 100, and one incident, daily incidents (both with a limit) and the three-hourly job each halted 0 of 200. After the third, the
two hangs and the takeover gave the same figures on 200 new seeds.

## On real servers

`benchmarks/suspensions.py` runs three local servers under the stand-in fleet, with 10 s blocks and the default rules. Each row is one run.

| Case | What happened |
|---|---|
| Half of requests fail after 180 s of a hold, on the `fleet` coin | Suspended 30 s after the first failures. Halted at the third suspension, after 275 s of failures in all, as `harmful`. |
| The same, with the watching server killed as the failures began, and the next one just after it had suspended | Suspended after 32 s. Halted at the third, after 267 s of failures. |
| The same after 75 s, in a hold of 20 minutes, on the default coin | Suspended three times, but the hold ended with evidence of 6.1, short of 7. We stopped the run. Ages so short are blurred by the nodes' reports. |
| An incident of 20% errors for 180 s in a hold, with and without a limit | Suspended, and resumed 42 and 65 s after the incident ended. No halt. |
| A node of 0.3.0, which fails under treatment | It obeyed three suspensions and two resumptions. |
| The only node is killed under treatment | Suspended 40 s later |

The promise check then found a false suspension that no simulated world had. After all the servers restarted, the new watch's first look held the
nodes' whole backlog, and it took that for the usual traffic. Steady traffic was under a quarter of it, so no look was calm, and it never learned
better. Now no traffic is learned for two minutes after a takeover or an outage of ours. Until then, the seals say what is usual.

## What the watch costs

The old watch drained every fold, and rebuilt every slice of every open block of every experiment, on the loop that answers nodes. Now the fold's C code
adds up its exact sums without touching them, once for all experiments, and the watching server takes differences. The sums stay exact, or one absurd
value would blind every later difference.

One process held all the ledgers and the watch, with three metrics and a batch for each cluster between looks. Old and new ran by turns, three times each,
on a busy machine. The old one looked every 5 s, and the new one looks every 2.5 s.

| For one look | Owners, old | Owners, new | Watch, old | Watch, new | Bytes, old | Bytes, new |
|---|---|---|---|---|---|---|
| 400 clusters, ten experiments | 594-632 ms | 5.4-8.8 ms | 496-553 ms | 34-64 ms | 1,756,061 | 27,203 |
| 40 clusters, one experiment | 4.1-6.7 ms | 0.5 ms | 3.7-6.2 ms | 2.1-2.7 ms | 17,567 | 2,723 |

So at the larger size the owners spend 0.3% of a core in all, where they spent 12%, and 16 microseconds on a shard. Nothing else was changed in that
measurement. The watch also reads no seals until a block has ended, which we did not time.

## Left open

- A cluster that is cut off from the servers looks like one that died. It is suspended, which it hears only afterwards, and loses a minute or two.
- Harm under tenfold that a suspension does not begin to end in 15 minutes is taken for unrelated.
