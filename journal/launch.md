# Launching a winner

## The problem

"Ship it" covers four days on treatment at most. An earlier study found that a week on treatment and a day on control, added to the same run,
left 0% to 9% of leaks standing and stopped 9% of sound changes. The target is 10% for each.

## Where a launch lives

| Option | Verdict |
|---|---|
| A new version of the experiment | Not built. A finished experiment would have to reopen, with a gap in its blocks, and its final look would stop being final. |
| A new experiment that reads the first one's seals too | Not built. It would know the noise better, but a reader would need two panels, and the power proved enough without. |
| A new experiment that stores what the first one proved | Chosen. Grants carry any arms, so the wire, the ledger, nodes and agents are unchanged. |

What I overlooked, until a run with the SDK: apps ask by name, so they need a deploy to follow a launch. Worse, arms that differ only in code would have passed
with nothing changed, since no harm is then seen. That is now withheld. To spare the deploy, a grant would need a second name, in every client.

The server makes it, and not the command, so that nobody can write a launch with no verdict behind it. It needs the experiment to have ended,
because a verdict that is still open could be withdrawn under a launch that had begun.

## The rule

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

## The watch

It needed no change. It judges each cluster against its usual level, and its suspensions make their own control. In the simulated fleet, failures, hangs
and slowness that begin after six days are withdrawn within two minutes, even at a takeover. What is usual does drift under treatment, so a creep over
days passes the watch. That is why the launch's verdict may halt it in mid-week. The two opening blocks on control are for a fleet that reported nothing before.

## Tests that changed

`test_the_server` in tests/observe/test_openapi.py wanted every route to succeed once. A launch needs a verdict, which would make that test long and chancy.
It now checks the refusal, and tests/schedule/test_launching.py checks the success against the description.
An independent check read this change.

## What that check found

| Find | Fate |
|---|---|
| Where an agent drove the setting, an app that still asked for the old name launched half a treatment. | The launch stores the clusters whose apps asked, and is withheld unless they follow. |
| With no errors in 12,000 requests, the first line left open a rise of one in a billion. | The bound is at least the counting error. No verdict changes. |
| An experiment still said only "Ship it" after its launch was `worse`. | Its first line points to the launch. |
| Four stalls a day from day 4.5, which cost 10% in all, shipped in 44 of 150 runs on 4 clusters. | They have their own test, above. |

A look after every pair stopped no more sound launches than one look at the end: 8 of 150, on 4 clusters.
