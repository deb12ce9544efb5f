# The direct effect on the first day, and the longest hold first

**This was taken out before any release had it.** [The later entry](order-of-holds.md) says why. What follows describes it as it was built.

**Problem.** A 2% gain got "Ship it" on day 12, and until then a user saw only a very wide interval. [The estimator had little left to give](lasting-verdicts.md#where-the-power-goes).
The wait had two causes. Rare stalls need five days on treatment, and leaks need the longest hold, which came last.

Unless they say otherwise, the figures here are percentages from the tuning seeds, on 40 clusters at 20/5. The recorded series are 19 latencies from
microsoft/cloud-monitoring-dataset, and 13 server metrics from the Numenta Anomaly Benchmark. Both have the MIT licence.

## Schedules and statistics

Each has an opening and a first hold of 96 hours. These are single looks on day 14, on 400 fleets that were each pooled into one series.
Each bar passes the worse of two taken-back gains in 8%. The recorded columns are for a gain of 10% on day 7, in 160 runs.

| Later holds, in hours | 1%: every answer; the wary one | 2% | Microsoft | Numenta |
|---|---|---|---|---|
| 34 and 30 by turns, no short pairs | 42; 47 | 86; 86 | 37 | 28 |
| **32 and 30 by turns, with short pairs between** | 42; 46 | 84; 84 | 35 | 24 |
| 30, in a tossed order | 36; 40 | 82; 80 | 38 | 24 |
| 21, in a tossed order, as before | 36; 39 | 82; 80 | 37 | 21 |
| 21 by turns | 38; 39 | 81; 80 | 35 | 23 |

We kept the estimator, and added one answer to it. The *wary* answer fits the mix of shapes that is hardest to see, so it does not pay for the unluckiest of thirteen.
The short pairs stay, because the checks on lost data and the quantiles count by them. Tosses of the holds went. The direct effect, which rests on tosses, now guards against verdicts on no effect.

The opening could have led straight into the longest hold. But clusters on opposite arms cannot see a loss through something shared, and the fleet would then serve a 30% loss
for four days. So eight of the fleet's own pairs come between. The first hold grew to 107 hours, so that day 7 has five days on treatment.

## Where to spend the error

Daily looks from day 7, on 600 pooled fleets, with no checks.

| The bar, in standard errors | 1% | 2% | 2% by day 9 | 3% by day 7 | Taken back |
|---|---|---|---|---|---|
| 1.55 at the end, higher by the root of time | 45.5 | 85.5 | 43.3 | 36.5 | 8.7 |
| 1.65, by the fifth root | 44.0 | 83.5 | 49.7 | 49.8 | 9.2 |
| A slope that follows the direct effect | 45.8 | 83.3 | 46.0 | 52.5 | 8.2 |
| 1.55 on the day when the direct effect is 2 errors, higher on both sides | 45.0 | 82.0 | 51.7 | 61.0 | 8.3 |
| The same at 2.6 errors | 45.2 | 84.3 | 47.0 | 51.5 | 8.7 |

At under 9% of error, no row has both 85% on a 2% gain and a median of day 9. We chose the day, with 2.1 errors. The whole analysis then loses about three points
more, to its allowances for washouts and stalls and to its checks. So 1% and 2% miss their targets of 45% and 85%. A lower bar would break the limit on taken-back gains.

## What failed, and its cure

| What we saw | The cause | The cure, and what it gave |
|---|---|---|
| Stalls beside a gain of 20% shipped in 12.5%, and 13.5% on 4 clusters (96 runs). | We guessed that they hid in washouts. | Allowing for more of those left 11.5% and 14% (200). |
| | A stall in the opening counted as a gain, since half the fleet is less than the run's mean share of treatment. Dips beside a stall cancelled it. One stall where four were due passed at the end. | Only harmful spikes count, the opening's are treatment's, and four more are allowed for: 7.5% and 9.5%. Most of the rest had had no stall. |
| On Numenta's series, a true gain was `worse` in 6% (80). | One burst of spikes in the longest hold counted as many events. | Spikes between two flips have one error: 0% (100 other seeds). |
| On Microsoft's, a step convicted a treatment that did nothing. | The fleet's own flips seemed to show it. | A loss needs the direct effect, and late harm never convicts. |
| On Microsoft's, a taken-back gain shipped in 13% (100). | An incident on control made the wary answer several times the direct effect. Or most of the gain had plainly gone. | The direct effect must be within the holds' reach, and half of it must be left: 10% (200). The gain was found in 43.5%, from 48%. |
| | An incident's lesser blocks stay in the fit. | A tenth of the spikes that favour the claim is taken off: 7.5%, and 42%. |
| A steady leak's interval held the truth in 31%, and 62% on 4 clusters (96). | The truth is the mean of two weeks, and the hold has under five days. | The interval allows for late harm to grow: 92% and 97% (64). |
| At 60-minute blocks the wait ended on day 6, with five hours of control behind it. | It counted only time on treatment. | The round must have ended too. |

## Neighbours

With the longest hold first and no tosses, experiments that start together would have the same holds. On 4 clusters at 60/30, in 80 runs that were looked at once:

| One neighbour that acts | A 3% gain is found | Withheld | A taken-back gain ships |
|---|---|---|---|
| The same holds | 31 | 35 | 13.8 |
| The same, but always fitted if its arms are much like ours | 25 | 48 | 7.5 |
| **The variant that `create` chooses** | 72 | 6 | 2.5 |

A variant changes the length of the later holds, their order, and the place of the longest. The choice is made inside the catalog's compare-and-swap, so two servers that create at once see each other.
It needs numpy, which a door may not load with the catalog, so the route hands it in.

Beside ten, variants alone found 21%, which was no more than before. The neighbours' own openings drown the direct effect on 4 clusters. Letting the fleet's flips make a gain clear too, with every neighbour fitted, gave 38%.
Ten experiments each need 107 unbroken hours out of 336, so their holds cannot all be told apart.

## The harm watch

The longest hold now starts at another hour of the day, and a threefold slowdown that creeps up then ran for up to 70 minutes, against a limit of 60.
The schedule only exposed it. Under treatment the usual level follows slowly, so after the day's peak the threshold stood at nearly three times the present level.
Learning better levels faster would have raised alarms on each morning of a hold. So the threshold now also stands no further out than twice the best of the last hour's levels, on both arms.
The first try changed nothing, since the creep itself made the metric count as erratic, which turned the rule off. With 5% of slack the worst of 20 runs was still just over 60 minutes. With none, all are within it.
On the same 8 seeds with the rule and without it, recorded latencies had 6.4% and 6.5% of requests suspended, and wild noise 22.5% and 21.4%. None was halted.

## Checked again on fresh seeds

Three figures from about 60 runs each looked like misses in safety. More seeds, from 41,000,000, showed chance. Nothing was tuned.

| Figure | First | Then |
|---|---|---|
| A steady leak's interval holds the truth | 92% (64) | 95.8% on 40 clusters (400). On 4: 94.8% at 60/30 (1,400) and 97.2% at 20/5 (600) |
| A taken-back gain ships beside ten neighbours | 7 of 60 | 4% and 8% in two lots of 200 |
| Rare stalls ship in a run of 7 days | 7 of 60 | Beside a gain of 20%: 8.0% on 4 clusters at 20/5 (1,200), and 7.3% on 40 (300). Beside 5%: 4.6% to 7.0% (900) |

One miss is real. In those weeks with stalls the interval held the truth in 93%. A week has about 123 hours on treatment, in which 7.7% of runs meet no stall, and no interval can allow for one.

**Plans.** Those of under a week seemed to promise 83.5% and find 64%. The fault was the calibration's: it shortened a file of 14 days, and kept an opening that `create` would not give.
Laid out anew, they find 92%. We guessed that a rehearsal with no effect doubts the flips of holds more, but turning that off moved the promise by under a point. The least effect that
rehearsals found, 1.8 points at the median, was the true one. So we put the gap down to the allowances for mishaps and for a noisier future. They stay, since the other plans are 2.3 points over their promise on average.

**Real servers.** `benchmarks/launch.py` declares its time to settle, so it has no opening. In a copy with every day shortened to 144 s and nothing declared, its gain through a shared
database had no direct effect, and got "Ship it" at the end of day 7 (one run).

**Keeping a rate's interval between 0% and 100%** failed. We cut every interval where control plus its end left that range. But a rare value of a label may have had no error under control, and its interval then
began at 0, just above a small true gain. All twelve intervals held at once in 32% of runs, from 96% (300). The interval is for a difference, and control's error is part of it. So only the main table is cut, for display.

**An early rare rate "leaned towards harm"** because its interval was cut off at no errors, which moved its middle up. The lean now mirrors the other end.

**A median beside a heavy tail** had a bound of up to 27% where its short blocks gave about 1%. Washouts have sums and no histograms, so the mean's noisy effect in them stands for the median's. To leave that out would take no evidence for safety.

## Not built

- **Named groups,** which would hold opposite arms. Each side needs its own longest hold, uneven sides need other weights than `matched` has, and a wrong word needs a test. None of that was calibrated.
- **An opening for short runs,** or under `settles_within`. Those give their answer in days anyway, and keep the earlier schedule and rule.
- **History as control.** A release at the start would pass for an effect.
