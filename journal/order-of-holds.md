# The order of holds stays that of 0.8.0

**Problem.** [The direct effect](sooner-verdicts.md) was a feature, and this round adds none. It came with a third layout: an opening on opposite arms, the
longest hold first, later holds by turns with no toss, variants against neighbours, and `better` from day 7. That order could stay only if it was as safe as the release's.

## Options

| Option | Outcome |
|---|---|
| Keep the order, and only hide the direct effect | Not safe enough. Its own calibration had the figures below. |
| Keep the order, with the release's rule | Not built. Its holds have no tosses, so only the direct effect guarded it against a verdict on no effect. No calibration covers that mix. |
| **Go back to the release's schedule and estimator** | Chosen |

| Figure, as each version's calibration had it | 0.8.0 | The third layout | Goal |
|---|---|---|---|
| The day from which a run of two weeks can say `better` | 11 | 7 | |
| Rare stalls beside a gain ship, in a run of two weeks on 40 clusters | 1% to 7% | 7.5% | At most 10% |
| The same in a run of one week | 1% to 22% | 7% | At most 10% |
| The interval holds the truth on the first day that can ship, with those stalls | At least 94% after 14 days; day 11 was not measured | **93%** | 94% |
| A leak can be called `worse`, and so halt its run | Yes | **No** | |
| A verdict on no effect, at worst | 4% | 4.6% | At most 5% |
| A 1% gain is found; a 2% gain | 34%; 82.5% | 42%; 80% | 55%; 85% |

The third layout misses the goal for coverage, and no tuning can mend that. By day 7 about one run in thirteen has met no stall, and so has a sound change's data.
Its calibration had also lowered two targets, for a 1% gain and for the day of a 3% gain. Those are the release's again.

## How we know that it is the release's

| Check against a built 0.8.0 | Outcome |
|---|---|
| 2,614 drawn files were stored by 0.8.0, with every coin, holds, candidates and both layouts. Of those, 495 were then edited. | Every cluster's arms and holds are the same. The same files also give the same stored bytes. |
| 262 cases of the calibration ran on one fresh seed each, with 2,235 looks in all. Those on 40 clusters or at 20/5 were left out. | No verdict differs. Intervals differ only in 13 cases with neighbours, whose effect in washouts has a fix. |

So the method's figures for 0.8.0 stand, and we did not measure them again. Its figures for the harm watch are of today's watch, but were measured under the third layout.

## What it costs

A large gain waits until day 11 again, and a 1% gain is found less often. Experiments that start together get no variants, so they are withheld more often.
A run of one week again ships rare stalls too often. That is an open bug, whose cure is that so short a run does not ship.

## What stays

The fixes that did not rest on the layout stay: [neighbours prove nothing in washouts](bugs/neighbours-fitted-an-incident.md), a start with no confirmed arm can be outweighed,
an interval that is cut off at zero does not lean towards harm, renamed series count as unseen, and the harm watch's threshold follows the last hour.
