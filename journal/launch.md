# Launching a winner

*This feature was taken out before it was released. [The choice of a base](choice-of-base.md) says why, and how to bring it back.*

## The problem

After "Ship it" a user had to halt, which put everything back on control, and then deploy by hand. A first `launch` was built and deleted before any release.
It was a second experiment with a verdict of its own. So apps needed a deploy to ask for its name, and another when it ended. It also skipped the verdict's
checks: 37 deaths on treatment and none on control gave "The launch showed no leak". Its record is [at the end](#the-first-launch-which-was-deleted).

## Where a launch lives

| Option | Verdict |
|---|---|
| A second experiment, whose grant carries the first one's name | Not built. Stamps, seals and receipts are all by name, so every one would need a second. |
| A version of the same experiment | Chosen. Its arms come from three stages and no coin. The ledger and the nodes needed no change to run it. |

The first attempt feared a gap in the blocks, and a final look that stopped being final. The gap cost little, since a cluster could already leave and come back.
For the verdict, the version stores the block at which it was given, and every analysis reads `record.tested`, which is the history as it was then.
To shorten `blocks` instead would have moved the holds, and turned a running look into a final one.

A launch has as many blocks as an experiment may have. An end that rolls forward would have touched every reader of `blocks`.
The price is that the disk forecast and the schedule's view must each cut it short.

A halted experiment cannot be launched, since nodes remember a halt for good.

## Earning a stage

At first every stage had its date from the start. So a suspension on a tenth did not keep the harm from half, a stage could pass with its agent away,
and a handover was accepted in the first block on all of the traffic. A leak that kills after 40 hours was never met.

| Option | Verdict |
|---|---|
| Keep the dates, and put them off at each suspension | Not built. It fails open: with no quorum or no guard, the date still comes. |
| Count the clock, less pauses and suspensions | Not built. It misses an agent that is away, a lease that ran out, and seals that nobody could read. |
| A stage has no date until the check on deaths has read enough confirmed time in the seals | Chosen. One rule covers all of those, and whatever fails, the launch stands still. |
| Count a block by its worst cluster | Not built. Among 40 clusters with an incident each day, one is nearly always suspended. Each cluster adds up its own time. |

The count is stored in the history, so the handover and `status` need no reader. Each earned stage is a version, and so begins at the horizon. A suspension
in that last lease and pair does not stop it, since granted blocks never change. The harm watch dated a cluster's treatment from its version's start,
which would have made each stage look like a flip for those before. In a launch it now reads from the launch's start.

The guards get a week, because the check on deaths takes three to four days at the median. That time does not follow `--stage`, or a quick ramp would silently
shorten it. On real processes, twelve that leak after 40 to 62 blocks were taken back after 16 deaths, with about 60 of their 160 blocks left to serve.

On a target that three clusters share, a pause of 35 s and an agent that was away for 30 s earned nothing, and the handover left the value in place.
That run showed that `create` named the file's coin, and not the one that the servers chose. It is mended. No smaller stage was built for such a target:
it has one value, and to flip it for a tenth of the time would be the experiment again.

The test of the watch at each stage allows 800 s for a halt. With stages at other instants two cases took 840 and 850 s. The rests are drawn from the instant:
16 seeds took 290 to 840 s with dated stages, and 330 to 780 s with earned ones. So that test keeps its instants and its limit, and another covers earning.

## The handover

| Option | Verdict |
|---|---|
| End it like a halt | Not built. A halt's name also travels without a grant, so a node could hear of it first, and go back to the old value. |
| An edit that makes treatment the control, from the horizon on | Not built. It would wait for a lease and a pair, and an agent that meets a new control restores the old one first. |
| Grants give treatment's settings as control's at once, with a flag on which agents drop their pending restores | Chosen. Apps of any release get the right value, whatever ends afterwards. |

An agent that is away would inherit its pending restore and carry it out. So the handover is refused until each is connected, and the command waits for their word.
A tester found three more ways to lose by a handover. It ended a trial of the harm watch between two suspensions, and it took a target that was on control for a launched one.
Both are now refused. A frozen agent still looks connected, and its watchdog then restores control. That cannot be refused in time, so the command says it and fails.
That needed the watchdog to remember, across killing the agent, when it had undone treatment.
An agent of 0.7.0 ignores the flag and restores control, and its report looks the same as letting go. A Kubernetes object keeps the agent's annotation.

## The check on deaths

The verdict's check compares arms, and a launch soon has only one. So each stage's clusters are compared with their own past. The difficulty is that a leak
which kills every process after 50 hours has the data of a bad deploy, until it has gone on for longer than one. So the check counts hours with deaths.

`verification/calibration/dying_fleets.py` has daily and weekly load, growth, drifting background deaths, deploys that kill, and incidents of up to five hours.
These are tuning seeds, 200 to 300 for each sound case and 80 to 100 for each leak. Sound launches last 30 days. Ranges are over 4 and 40 clusters, after 2 and 14 days of experiment.

| Evidence; allowed rise; least hours | Sound ones taken back | Leaks, after 14 days | After 2 days | Twelve processes |
|---|---|---|---|---|
| 9; 1.5; 7 | 3% to 7% | 88% to 94% | 64% | 99% |
| 7; 2; 7 | 3% to 7.5% | 71% to 81% | 60% | 99% |
| 9; 1.5; 12 | 0.3% to 3% | 89% to 94% | 63% | 99% |
| 11; 1.25; 12 | 0.3% to 1.7% | 93% to 98% | 63% | 96% |
| The same, with a look at every hour and not every eighth, on 4 clusters after 14 days | 1.2% of 250 | | | |
| 11; 1.25; 16 | 0% to 0.6% | 94% | 71% | 98% |
| The same from the launch's start, with 3 added for a past with no deaths | 0.5% to 2.5% | 89% to 97% | 71% | 100% |
| **24 hours or 16 separate occasions, and the 3 only with those occasions** | See the method | | | |

The first of those three passed in simulation, and then missed on real servers: twelve Go processes in stages died 67 times, and the launch stayed on. The first stage's deaths
were in the last stage's past, steps grew with the whole history, and 80 blocks of past cannot give much evidence. With the last row it was taken back after 18 deaths.

I guessed that false stops would come from the daily cycle, and that a wider allowance would cure them. Those that I read were mostly two or three bursts of a few hours,
close together. So the least number of hours mattered, and the allowance only cost power.
A bound for values between 0 and 1, in place of Poisson's, found more of the leaks in busy fleets, and fewer in the fleet of twelve.
A fault of mine spoilt its figures for sound launches, and I did not pursue it.

Those constants still let 9% to 33% of leaks reach their handover. The misses were in fleets whose processes die anyway: after 2 days of experiment,
99% were found where under 0.03 died in a process-day, and 46% over 0.1. Most of the bar pays for looking every hour, for a month, with no way back.
A handover is one look, and a refusal can be undone. So it got a test of its own, of the last five days against the past, with no allowance and no least number of hours.
These are 1,000 sound and 250 leaking tuning seeds a case.

| Least evidence | Sound ones held | Leaks stopped, after 14 days | After 2 days |
|---|---|---|---|
| No such test | 0% | 88% to 94% | 76% to 82% |
| 4.5 | 0.4% to 1.4% | 99% to 100% | 86% to 98% |
| **5.5** | 0.1% to 0.7% | 99% to 100% | 82% to 97% |

At equal false holds, a cap at the third quartile beat lower ones, and an allowance of 1.25 only cost power.

The price is time. A crash loop that harms no metric runs for a day, and a leak until about its second round of deaths.

## The harm watch

It stopped failures, hangs and a slowdown at every stage with no change. But what it takes for usual follows treatment within half a day, and in an experiment
only control brings that back. One run in which latency crept up fourfold over four days was never suspended in ten. With a memory of a month, the same run
was taken back after four days. Its test of sealed blocks is off in a launch, since that needs a coin.

Among daily incidents it took back 0 of 103 sound launches (seeds from 8100000, 8101000 and 8102000, with stages a day apart). But those runs showed a worse fault.
A trial lasts three times the harm's age, so in such a fleet one is always open, and the rule "wait for every trial" never allowed a handover. These are hours of waiting in 18 runs.

| Beside suspensions and wide harm, wait for | At day 1: median; nine in ten | At day 9 |
|---|---|---|
| Every trial | Never, in most runs | Never, in most runs |
| No trial | 0; 2 | 0; 71 |
| Harm that came within an hour, or that the watch finds promising | 0; 30 | 0; 71 |
| Harm that came within an hour, or that the watch has not met before | 17; 95 | 0; over 120 |
| **The third row, and every trial until two have been cleared** | 11; 76 | 0; 71 |

The last keeps the strict rule for a quiet fleet, where a harm is most likely treatment's. In a noisy one, slow harm in a small stage may reach the next before it is proven.

## The first launch, which was deleted

### The problem

"Ship it" covers four days on treatment at most. An earlier study found that a week on treatment and a day on control, added to the same run,
left 0% to 9% of leaks standing and stopped 9% of sound changes. The target is 10% for each.

### Where a launch lives

| Option | Verdict |
|---|---|
| A new version of the experiment | Not built. A finished experiment would have to reopen, with a gap in its blocks, and its final look would stop being final. |
| A new experiment that reads the first one's seals too | Not built. It would know the noise better, but a reader would need two panels, and the power proved enough without. |
| A new experiment that stores what the first one proved | Chosen. Grants carry any arms, so the wire, the ledger, nodes and agents are unchanged. |

What I overlooked, until a run with the SDK: apps ask by name, so they need a deploy to follow a launch. Worse, arms that differ only in code would have passed
with nothing changed, since no harm is then seen. That is now withheld. To spare the deploy, a grant would need a second name, in every client.

The server makes it, and not the command, so that nobody can write a launch with no verdict behind it. It needs the experiment to have ended,
because a verdict that is still open could be withdrawn under a launch that had begun.

### The rule

The ordinary rule needs short pairs, and a launch has none. Nor can it prove a small gain again: the standard error of a late effect is 1% to 1.5%.
So it looks for harm, and its first line says what it leaves open. These figures are from 50 to 90 tuning seeds a case.

| Tried | Result |
|---|---|
| Shapes on a grid of half days, chosen by their z under the fitted spectrum | It met both targets on leaks of 8%. But it did not halt on a plain step of 30% in a test, so it was dropped. My guess was that a leak which is not yet fitted passes for slow noise. Part of the cause was the next row's. |
| Halting at an error of 1e-5 | In mid-week the level of control has about 6 degrees of freedom. Doubled errors stood at 10 standard errors, and did not halt. |
| Halting at 5 standard errors | 5% of launches of a sound 1% gain halted. At 6 it is 2%. |
| The shape chosen by plain least squares, and then to the block | Kept. It also finds 93% to 100% of leaks that no shape fits, a world that was added for this. |
| Clear at z = 2.3, 2.9 or 3.3 | Sound changes stopped: 22% to 35%, 13% to 17%, 2% to 8%. Restarted leaks missed on 4 clusters: 0%, 3%, 10%. My first guess was 2.2. The search over shapes costs far more than I thought. |
| Only the seals' count of what was lost | A fifth of the nodes falling silent for good on day 5 was `better`. The seals' loss was near zero, so traffic needs a check too. |
| The same search for a leak, on traffic | It withheld 3% to 10% of sound launches. A weekend has that shape. |
| The leap in traffic at the return to control, against that hour on the six days before | At 5%, 2% to 4% of sound launches were withheld. It is kept at 10%. |
| Shapes that all end when control returns | A tester found that 38 of 40 leaks of 8% stood if control did not undo them, and 31 of 40 at 30%. The fit read only the edge. So shapes may now heal in a day, or never. |

Before that last change, 200 fresh seeds (8800000) gave 0% to 11% of leaks standing, 2% to 9.5% of plain gains stopped, and 12% to 13.5% with mishaps.
A leak that stays has the data of a release, so finding it must cost some sound changes. That is the safe side.

Such a leak still stood in 30% to 69% of runs. It lies about six standard errors out, but one edge leaves only five degrees of freedom.
These are last looks on 300 to 500 tuning seeds. Each cell is for 40 clusters, and then 4.

| Also clear if | A kept leak stands | A restarted one | A sound 1% is stopped | A sound 2% |
|---|---|---|---|---|
| Nothing more | 30%; 69% | 4%; 12% | 7%; 4% | 9%; 5% |
| Any shape has z = 3 | 16%; 48% | 3%; 5% | 12%; 9% | 15%; 9% |
| With the proven gain taken as known, it is 2.5 standard errors into harm | 7%; 7% | 4%; 6% | 13%; 18% | 11%; 9% |
| It lingers under control, and is harmful at 5% | 6%; 12% | 2%; 8% | 11%; 9% | 11%; 7% |
| **The same at 10%** | 4%; 7% | 2%; 8% | 13%; 12% | 12%; 9% |

No row meets both targets, and a wrong answer comes first. I guessed that knowing the gain would sharpen the test for a move. It gained nothing.
The runs with mishaps that are withheld fail `loss` or `traffic`, as an outage can look like late loss or a leap.

Late stalls have a test by rank, which needs no model of the noise. It reads whole blocks, since at 60/30 half of them fall in washouts.
With it and the last row, they stand in 1%, from 29%. It stopped none of 150 sound launches with mishaps. Both expected failures are now plain tests.

The command was never released, and [the merge](merge.md) deleted it. Its manual at bd0dd2e5 has the figures on fresh seeds.

### The watch

It needed no change. It judges each cluster against its usual level, and its suspensions make their own control. In the simulated fleet, failures, hangs
and slowness that begin after six days are withdrawn within two minutes, even at a takeover. What is usual does drift under treatment, so a creep over
days passes the watch. That is why the launch's verdict may halt it in mid-week. The two opening blocks on control are for a fleet that reported nothing before.

### Tests that changed

`test_the_server` in tests/observe/test_openapi.py wanted every route to succeed once. A launch needs a verdict, which would make that test long and chancy.
It now checks the refusal, and tests/schedule/test_launching.py checks the success against the description.
An independent check read this change.

### What that check found

| Find | Fate |
|---|---|
| Where an agent drove the setting, an app that still asked for the old name launched half a treatment. | The launch stores the clusters whose apps asked, and is withheld unless they follow. |
| With no errors in 12,000 requests, the first line left open a rise of one in a billion. | The bound is at least the counting error. No verdict changes. |
| An experiment still said only "Ship it" after its launch was `worse`. | Its first line points to the launch. |
| Four stalls a day from day 4.5, which cost 10% in all, shipped in 44 of 150 runs on 4 clusters. | They have their own test, above. |

A look after every pair stopped no more sound launches than one look at the end: 8 of 150, on 4 clusters.
