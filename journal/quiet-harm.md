# Harm that is partial, or slow to heal

[Suspensions](suspensions.md) stopped a plain meltdown in minutes, but three kinds of harm ran on. A hang of half the traffic was never suspended.
Harm that took five minutes to heal, and kept no time, cost 67 to 85 minutes. A threefold slowdown cost 140 at 60/30. Figures here are medians
of 4 to 24 tuning seeds, on 4 clusters at 60/30. Those on fresh seeds are near the end.

## Half the traffic

A request that hangs is never reported, so all we see is less traffic. The bar was a quarter of a ten-minute average. At 70%, a loss of half fills the
score in about 80 s. But a bar so near needs a much better idea of what is usual.

| Try | Outcome |
|---|---|
| Keep the average, and raise the bar | Half a hang took 80 to 90 s. A first batch that came early doubled the average, and a healthy cluster was suspended at 55 s. Spikes and backlogs do the same. |
| Limit how fast the average may rise | Each limit needed an exception: fleets that start, backlogs, first blocks on treatment. Not finished. |
| **Medians of two-minute bins (chosen)** | A spike of 20 minutes, a backlog and a late start all leave it alone, with no exceptions. |
| Also allow for restless traffic | Six hours of bins gave so noisy an allowance that a suspicion stood in 3 of 8 wild runs. A whole day's gave 1 of 8. |
| Also compare with yesterday | Half a hang that creeps up over an hour went from never halted to halted. Each spell runs for most of that hour. |

The score's length follows how lumpy the reports are, so an agent that scrapes every 30 s takes up to 150 s. After an outage of ours, and while a shard is
behind, the bar is about a quarter again, since late traffic is not lost traffic.

We first excused a dip inside a washout while it was "getting better". Every simulation passed. On real servers half a hang then ran for the whole test,
because the first look after the start hears nothing, and half is better than nothing. What we meant to excuse was callers who wait for a cold cache, so now a
dip is excused only while a latency is up by as much.

## What is usual at the start

The ramp's clusters may begin on treatment, and then knew nothing of themselves. Our simulator hid that: its first look brought a clean report from before the
start, which real servers never get. Without it, half a hang ran for its whole first block.

Watching before the start does not work, since running totals cover only open blocks. But the totals by the minute are already stored, so the watch now reads
the last day of them. One minute is enough for levels: half a hang went from 3,600 s to 100 s. A server that takes over now takes traffic from the last 20 minutes or
the last block, not the last three, so half a hang that began just before went from 22 hours to 5 minutes.

## Slow healing

If harm takes five minutes to go, its going proves nothing, and each try costs those five minutes. Time without treatment costs no failures, so we buy evidence with that.

| Change | World | Failures before, and after |
|---|---|---|
| After three costly spells, stay suspended for four times their usual age | After 2 to 5 hours, heals in 5 minutes | 67 minutes, 42 |
| Count only time past an hour on treatment as exposed, if no spell came sooner, and credit a share down to 0.15 | The same | 42, 30 |
| Wait out a flip's harm only if it began within five minutes of the flip | The same; and after 10 to 40 minutes | 30, 22; 65, 41 |
| Give a flip's harm its chance to pass only once, carry its evidence out of the ramp's clusters, and stay calm for as long as it took to heal | From every flip, heals in 5 minutes | 96, 34 |
| Give harm a whole washout only once | Three times slower | 140, 31 |
| Resume only near the usual level, not just within the bar | Three times slower, fades over 30 minutes | 81 to 2,106; 86 to 405 |

We did not build a test that varies the wait and sees whether healing takes as long. On paper it needs as many spells, and it fails if healing times vary.
Nor did we shorten the first washout. A flat slowdown of 20 minutes may be a real warm-up, and the user's washout says that it is allowed.

The long suspensions brought one false halt. One ended just as a three-hourly job began, which passed for a prompt return. Harm that is back before
treatment is now no evidence, and the last suspension always outlasts the gap between the last two spells.

## A watch that begins late

A limit that is broken from the first moment halts at one suspension. A watch that had never seen the metric well assumed that it was so. The promise check paused
the watch after 25 healthy seconds, and its successor halted a run that should have resumed. Refusing the shortcut to every late watch would cost minutes whenever a
server dies early. So it now reads what the shards took before it began, and takes the shortcut only if that was about as bad. A shard that moved meanwhile has only its latest part of that.

## Measured

`python -m verification.calibration halting --first-seed 6000 --seeds 200`, for the cases below, before the change to a late watch. The others were run on at most 24 seeds, and earlier.
All harm was halted in 200 of 200.

| Harm | Fleets | Harm in all: median, and in 19 of 20 runs | First spell |
|---|---|---|---|
| Half fail after 3 hours, shared or each cluster's own | 4 and 40 clusters | 135 s, 165 s | 35 s |
| It heals in 5 minutes; in 15 | 4 at 60/30 | 17 minutes; 47 minutes | 335 s; 935 s |
| After 2 to 5 hours, and heals in 5 minutes | the same | 22 minutes, 22 minutes | 335 s |
| From each flip, and heals in 5 minutes | the same | 36 minutes, 39 minutes | 380 s |
| All hang from each flip; half do | all four | up to 232 s, 250 s; 260 s, 300 s | 50 s; 100 s |
| Half hang after 3 hours | 4 at 60/30 | 180 s, 180 s | 80 s |
| Three times slower, at 60/30; at 20/5 | all four | 33 minutes; 9 minutes | The washout |
| The same, and heals in 5 minutes | 4 at 60/30 | **60 minutes, 67 minutes** | 35 minutes |

Nothing was halted by one incident (800 runs), five a day with a limit, six early ones, a day of many, or a three-hourly job (200 each). A suspicion stood at the end
of 5% of the runs with five a day, and of none of the others.

These are on three real servers, with the default coin, and each row is one run.

| Case | What happened |
|---|---|
| Half fail after 180 s of a hold, and the watching server is killed twice: before these changes, midway, and after them with holds of 30 minutes | Each was suspended after 30 to 35 s, and halted at the third suspension, after 280, 271 and 238 s of failures. |
| Half of requests hang from the first moment, at 60/30 | Suspended after 94 s, and halted at the third suspension. |
| An incident of 180 s in a hold, with a limit (midway) | Suspended, and resumed 195 s after it ended. |
| The same with no limit | Not halted. The run ended 240 s after the incident, before the resumption was due, so it now lasts longer. |

## Should a halt come sooner?

The live meltdown takes 56 minutes to its halt. The first 33 pass before anything fails, treatment is withdrawn 30 s after that, and failures last under five
minutes in all. The last eight minutes are spent on control. So a quicker halt would save a user one spell of two minutes, and the third spell is what tells a meltdown
from two blips. We left it.

## Errors near a limit

In `near-the-limit`, errors wander around 4.5% on both arms, and the limit is 5%. A review saw it halt falsely in 1 of 12 seeds. There were two causes.

**A neighbour's spells (seed 71005).** One cluster sat above the limit, on control too, and had the whole fleet suspended 17 times. Its errors outlasted
15 of those suspensions. Then another cluster had one spell that ended, with evidence of 0.9. The count of harm that comes only under treatment asked whether
*that* cluster had suffered on control, and then counted every suspension that covered it. Now a suspension counts only if its harm went, and its own witness has never had such harm unaided.

**The peak of a hover (seed 72189).** With that mended, and the change below, 1 of 200 fresh seeds still halted. A cluster hovered for 82 minutes, was suspended at a peak, and fell from it at once.
That read as long harm which ended with treatment, and brought the evidence to 7.1. But we had waited for the peak, so its end was no coincidence. A spell past a limit now counts for three minutes at most.

**Harm that flickers.** Ten seconds of failures and ten of none filled and emptied the score by turns, though the mean was five times the limit. Now the score
does not fall, before a spell is bad, while the recent mean is past the limit.

| Change | What it gains by itself |
|---|---|
| Count only spells that kept to treatment | Seed 71005 is not halted. |
| Flickers add up | From the start: suspended after 40 s, not 60, and halted after 60 s, not 3,195. From a later moment: suspended after 40 s, not 200. An earlier, small run had `near-the-limit` suspend 7.1% of requests, not 6.5%. |
| Three minutes at most | Seed 72189 is not halted, and its evidence stays under 1.5. |

| On 4 clusters at 60/30 | The first two changes, seeds from 72,000 | All three, seeds from 73,000 |
|---|---|---|
| `near-the-limit` halted | 1 of 200, with 6.5% of requests suspended, and a suspicion at the end of 15% | 0 of 84 |
| Unrelated incidents with a limit halted | 0 of 50 with one incident | 0 of 80, over blips, flapping and incidents |

The last column is too few runs to show 1% by itself. These runs were stopped by the clock, so the slowest few are missing.

Ten harmful cases without a limit ran before and after the first two changes, on 20 seeds from 72,000. The third touches only limits. All were halted, and one figure moved: the worst creeping slowdown
cost 211 minutes, not 194. The shared meltdown cost 135 s. After all three changes, `meltdown-limit` and `failing-limit` cost 150 s and 100 s on those seeds, as before.

## Left open

- Flickers of 20 or 30 s can end just as treatment is withdrawn, which earns no evidence. In two scripted runs of six hours, neither was halted. One was suspended 269 times. The other was suspended 18 times, and then left to run.
- A flicker of 10 s whose mean is only half again the limit takes 80 to 120 s to be suspended.
- Slow healing with no timing, among daily incidents, cost 112 to 201 minutes, and one run of four was not halted. One spell without treatment voids the count.
- A threefold slowdown that also heals slowly costs about an hour. One that creeps up over an hour, or fades over half of one, costs one to seven.
- Half a hang that creeps up is missed until the servers know a day of traffic.
- A fleet that first reports at the start has nothing usual. In its first block it is judged only by its limits and by untreated clusters.
