# The staged coin, and one interval for a launch

**Problem.** [The mixed coin](mixed-coin.md) shipped a loss in 57% of runs when a shared autoscaler turned a gain of 1% into a loss of 0.5%. Half of its holds
were on the matches' tosses. Those are precise, because they cancel whatever the fleet does at once, and for the same reason they are blind to a shared effect. Pooled by precision, they
outvoted the only holds that could see it. Three "second opinions" with tuned thresholds patched that, and only when the harm was large. Guardrails got no evidence about a launch at all, and
we had published only the last look.

## What has to be measured

The rule must hold whether an effect is each cluster's own, shared, or in the busiest cluster. One series holds all three in their true proportion: the fleet's average request. Anything that cancels its
noise would cancel a shared effect too. So matched holds add nothing in the case that decides, and the schedule should spend nearly all its time holding the whole fleet.

## The race

Each row is 500 runs of 14 days on 40 clusters at 20/5, over the four kinds of noise, judged by the bound at the end alone. The error is that of a lag of 4 hours, in percent of latency. Leaks
are a gain of 2% that costs 8% after 30 to 48 hours, or 1.5% more each day. A share has a standard error of 2 points.

| Holds, in hours | Error | Right on 1% | The same, with releases | Right on 2% | Wrong: shared lag | Sudden leak | Steady leak |
|---|---|---|---|---|---|---|---|
| 24, with a tenth held out on the other arm | 0.91 | 50% | 46% | 89% | 6% | 89% | 40% |
| 12 | 0.80 | 63% | 61% | 94% | 8% | 94% | 81% |
| 24 | 0.73 | 69% | 62% | 95% | 6% | 95% | 70% |
| 48 | 0.78 | 66% | 54% | 93% | 7% | 2% | 8% |
| **24, 24, 24, 78 (chosen)** | 0.77 | 60% | 50% | 92% | 6% | 0% | 5% |
| 24, 48, 78 | 0.79 | 60% | 42% | 93% | 5% | 0% | 3% |
| A week | 0.93 | 49% | 35% | 80% | 4% | 0% | 0% |

- **The holdout loses.** A shared thing then feels only 80% of each flip, which costs a quarter more error. What it buys is a precise view of each cluster's own carry-over, which never decides. We modelled
  it on the fleet's series, by that scaling, and did not build it. Its other use, a concurrent control for halts, is met by suspensions.
- **Leaks cost 5 to 9 points of power.** Nothing under two days sees them. Holds of 48 hours do about as well at the end, but they have no room beyond a leak of 48 hours, and their first round ends on day 4.5, when ours
  has had two. Putting the long round last also means that the fleet meets three days of treatment only after three single days.
- **Week-long holds lose** to drift, and leave 3 degrees of freedom.
- We did not try a few quiet clusters that cross over once. They would be cheap for a leak on 40 clusters, but a fleet of 4 has none to spare, and they see nothing shared.

The ramp costs two short pairs. An untossed first pair, with a tenth first and the rest second, would have cost none, but would put a trend into six-pair verdicts.

## Shapes, not one flexible fit

The old fit had three time constants at once, and paid for their collinearity. Now each way of settling is tried alone, and the verdict must hold under every one. If the truth is among them, that is wrong no more
often than the one right test. The price is the worst of several tests. These ablations are the share of right verdicts on 1%, from 1,600 runs, with the bound that we first had:

| Change | Right |
|---|---|
| None | 58% |
| Only the 4-hour lag | 66% |
| No waits and no cold start | 62% |
| No shape ever joins the model | 59% |
| No traffic as a covariate | 47%, and 35% against 60% where latency follows a weekly load |
| Stretches of 2 hours, and more time in holds | 58% |

We kept the waits, since errors that start after hours are the usual way for a guardrail to fail. Traffic is a known trap for the short-run effect, whose error is so small that a shift of 0.2% matters. Beside the holds'
error it does not. It is dropped when treatment clearly moves it.

Weighting clusters by precision would cut the error by 9% to 20%, by our arithmetic. We did not build it. With a separate test for the busiest cluster, a loss that is one third there and two thirds shared would pass about 13% of the time.

## The error of a few holds

Fourteen days have four rounds, and five days have two. An error from the tosses alone then has 3 to 10 degrees of freedom, which no early verdict survives. So the noise's spectrum is fitted, and the slowest octaves
lean on their neighbours.

Our first prior was flat, and we took it to be neutral. It is not: noise with a memory rises towards slow frequencies, and the fit never sees those well. Errors were 10% to 25% too small, and a nominal 6% was 7% to 11%.
A looser prior only cost freedom. A rise of 0.35 an octave, between white noise and a random walk, lies between the two that we measured: 0.3 gave 5% to 9%, and 0.5 gave 3% to 7%. This went unnoticed
at the last look, and showed only as 14% wrong over daily looks.

## How strict

A plain one-sided 10% found a 1% gain in 53% of runs, while the error was still understated, and so would miss the target. A plain 20% is too loose for short runs, where a loss of 0.5% is as good as none beside the error.
So the bound has two levels: loose about any error, and strict about one beyond 0.5% of control. That is a choice about what matters, and the manual states it. A fit that knew the lag would get about 81%, so 80% is out
of reach for a rule that does not.

Going from 20% and 6% to 25% and 9% gained 7 points of power. But the busiest of 4 clusters was then wrong in 8.7%, so we took 8%. Early looks after day 5 get less error, since they were half of the wrong verdicts on a
misleading 3% gain and do nothing for its median day.

That was not enough. Our first run on fresh seeds was wrong in 11% for a misleading 3% gain and 10.5% for the busiest of 40 clusters, so we stopped it, tuned on other seeds, and drew new ones. These are
from 880 runs of the fleet's series each:

| Change | Right on 1% | A 3% gain by day 5 | Wrong: 3% to a 0.5% loss | 1% to the same |
|---|---|---|---|---|
| None | 63.2% | 72% | 9.0% | 7.7% |
| Early errors of 6% and 1.5%, for 8% and 2% | 63.2% | 68% | 8.4% | 7.0% |
| Early luck counts half | 63.2% | 70% | 8.5% | 6.6% |
| Early luck counts nothing | 63.2% | 63% | 8.2% | 6.2% |
| A shape that is suggested at 20% gets the strict interval | 57.3% | 71% | 6.7% | 6.5% |
| **The same at 5%, and luck counts half (chosen, with 7.5% for 8%)** | 62.5% | 70% | 6.4% | 6.5% |

At the default lengths a short pair is hardly better than two hours of a hold, so the strict interval pools the two. With an opening of 18 blocks for 24, and four times the early error once holds bound the launch,
the median day for a 3% gain there went from 6 to 5. We made those two changes together.

## Guardrails with no margin

Our error rates have a launch error of about 8% of control. Against the default margin of 1% nothing would ever ship, and to ship whenever no harm is proved is the fault that we set out to mend. With 20% to rule out, a busy fleet
with two such guardrails shipped a 2% gain in 57% of runs. With 25% and the final rule it ships in 64.5%, against 89.5% with no guardrails or mishaps, and errors that rise by 30% pass in at most 3.5%. The first line says how much harm is left open.

A quantile now has its own series, so the panel keeps each block's histogram. A coarse one can never be cleared, since values can move a long way inside one bucket. The share beyond a bucket's edge can only convict it.

## What we got wrong

- **A late shape in either direction.** One that joined by chance on the good side threw away the longest hold. Now only late harm joins.
- **Late harm hid itself.** We measured the noise without the late shapes, so a leak passed for slow noise, and the fit then trusted the long round less. At the default lengths a sudden leak was shipped in 21% of
  fresh runs and a steady one in 15%. Taking the late shapes out first gave 4% and 9%. Letting steady harm that is clear at 5% count as one more answer gave 5%, at no cost in power. We drew fresh seeds a third time.
- **One lag at a time, when carry-over is large.** The truth lies between two of our time constants, and a narrow interval missed it. A lag now brings its faster neighbour.
- **`worse` was taken back** in 43% of runs at the default lengths, at the look where the ramp's pairs drop out of the estimate. An earlier proof now stands.
- **Deaths were counted by toss,** and the fleet's rounds are too few for that. A round now counts as four.

## Plans

The old plan scaled the noise of a 14-day design, and promised up to 29 points too much for short runs. It now rehearses the real analysis. A plain effect shifts an interval exactly, so one run with no effect gives the
answer for every size. That takes a few seconds. Two of 14 set-ups then still got 5 and 7 points less than promised, partly because history loses no blocks, so the plan now
allows 3% for checks on lost data.

## On a running cluster

Our first two runs made queries 3% cheaper, and both ended `undecided`, the true gain too. The stand-in fleet's launch interval was about 4% either way, so that was the honest answer. With queries 15% cheaper, the gain was
shipped and the shared autoscaler's loss was not. Near a guardrail's limit, the verdict went back and forth for some pairs. We did not make it stick, since that would be to keep the luckiest look.

## What is lost

`matched` and `independent` never hold the fleet, so without `settles_within` they now give no verdict but a large regression. A change that is worse at first and better later, or the reverse, is more often `undecided`
and less often proved, since the precise view of each cluster's own carry-over is gone.

## Second pass: one cautious answer, and no slack

One set-up was wrong in 10.5%, and we thought that there was power to spend, since the published run had found a 1% gain in 66.5%. **That was luck.** On 1,000 new
runs the same rule found it in 56%, and a 2% gain in 85%. The four kinds of noise, published on the same page, averaged 57.5%, and we had not noticed. So any margin had to be earned first.

We saved every look's estimates for 2,000 simulated fleets, each under eleven worlds, and could then judge a rule in seconds. These are percentages of 1,000 runs on 40 clusters and 500 on 4, at 20/5,
without the checks on lost data. "Sluggish" is the autoscaler that follows the last 6 to 12 hours. Each indented row changes one thing in the cautious answer's row.

| Rule | Right on 1% | On 2% | 3% by day 5 | Wrong: lag, 40 and 4 | Sluggish, 40 and 4 | Gain taken back exactly |
|---|---|---|---|---|---|---|
| A bound for each shape (before) | 56 | 85 | 67 | 6.2, 5.3 | 7.8, 8.5 | 15 |
| Only the 4-hour lag | 62 | 88 | 68 | 7.1, 6.9 | 8.9, 8.9 | 18 |
| One cautious answer | 62 | 88 | 68 | 6.9, 6.9 | 8.0, 8.7 | 18 |
| – with a moving average among the shapes | 61 | 87 | 63 | 6.8, 7.5 | 6.9, 8.3 | 18 |
| – any loss at 15%, for 25% | 56 | 87 | 68 | 6.0, 6.0 | 7.2, 8.4 | 15 |
| – any loss at 10% | 47 | 83 | 68 | 3.8, 4.4 | 6.0, 6.6 | 11 |
| – strict about any loss until the bound is 0.5% wide | 61 | 88 | 68 | 6.8, 7.0 | 8.1, 9.0 | 17 |
| – early luck counts nothing, for half | 62 | 88 | 61 | 6.3, 6.8 | 7.2, 8.0 | 17 |
| – early luck counts in full | 62 | 88 | 71 | 8.4, 8.2 | 10.5, 10.8 | 20 |
| – half the early error | 62 | 88 | 55 | 6.5, 7.0 | 6.8, 7.8 | 17 |
| – no answer for leaning late harm | 63 | 90 | 68 | 7.0, 7.2 | 8.3, 9.0 | 18 |

The last row let the steady leak through in 10% at 60/30, against 6%, so that answer stays.

**The cautious answer.** A bound for each shape pays for the unluckiest of eight. But we need only one estimate that is never too hopeful: the least noisy one whose bias, under any mix of shapes
that take a gain back, points towards the loss. It is an ordinary regression on a few of the shapes, nearly always the short pairs, the slowest lag, the moving average and the longest wait. Which ones depends on the schedule and the
noise, and not on the effect. Its error is within 3% of the one lag's. Non-negative least squares finds the set exactly; the code adds the worst-missed shape until none is missed, which needs no import of `scipy.optimize`.

The same argument settles weighting clusters by precision. To be cautious about each cluster's own carry-over, every weight must be at least that cluster's share, so the weights are the shares.

**The cause of the 10.5%** was in three parts. No shape was as slow as a 12-hour moving average, the end's level was 7.5% to begin with, and looks on days 2 to 4 added two or three points that no target needed. Early error now peaks on day 5, and
luck counts for nothing. That costs a day on a 3% gain, whose median goes from 4 to 5, and five days on a 2% gain. To keep day 5 at 60/30, the strict interval's early share went from 4 to 10. It had been given, by mistake, to a lone guardrail too.

**How strict the end can be.** These are 1,000 runs each through the whole analysis:

| The end's level | Right on 1% (must be 55%) | On 2% (85%) |
|---|---|---|
| 7% | 60.3% | 88.4% |
| **6% (chosen)** | 58.9% | 86.8% |
| 5% | 56.6% | 85.6% |

At 5%, 200 seeds would miss a target half of the time. We are at the limit of the noise: under the usual kind, the estimate's spread was 0.79%, and a fit that knew the spectrum would get about 0.8%. So a wrong share of 5% in every world and 80% power cannot both be had.

The flat 25% for any loss was a fault of its own, since it was as loose on a precise fleet, where strictness is free. Now such a fleet gets 6% for any loss. A fleet whose error is 0.6% of control still gets 21%, and its verdict
says so. A plain 10% for everyone finds a 1% gain in 47%.

**A guardrail with no margin.** The 25% was sized for our noisiest error rate, and applied to a hit rate too. Now the harm to rule out is 1% plus three standard errors, and 25% is only the cap. Our test is a guardrail as steady as
latency that creeps up by 6% beside a 5% gain, on 4 clusters. With that change alone it was shipped at some look in 31% of runs, and at the end in 0.5%. Making an early look wait when the estimate is one standard error past 1% gave 13.5%. Refusing to widen the
allowance before day 5 gave 13.3%, so no gain that we could measure; we kept it, since an allowance should not grow because someone looked early. What is left comes on days 4 and 5, when the harm is under three standard errors, and the first line then names 5% to 11% of harm as open.
A tighter lean would hold up a quarter of sound guardrails at each look. We kept the cap at 25%, since a 2% gain with noisy error rates is already under its target.

**Not done.** A steady leak at 60/30 is seen mostly by the step at the end of its hold, which hour-long blocks blur, so it is the world with the least margin. A cap on the threshold for leaning late harm would halve it, but that cap would be a number taken from the test world.

### On fresh seeds

This is one run of 200 seeds from 9,100,000. The third pass, below, replaces its two guardrail rows. The figures are the percent wrong at any look, and the shorter runs give the worst of four fleets. The six worlds from `stepping-autoscaler` on, leaving out `late-errors`, are new.
The primary metric's bound was fixed before they were run, but for its last step from 7% to 6%.

| World | 40, 20/5 | 40, 60/30 | 4, 20/5 | 4, 60/30 | 7 days | 3 days | Right at the end |
|---|---|---|---|---|---|---|---|
| `shared-database` | 0 | 0.5 | 0 | 0.5 | 0.5 | 0 | 96.5 |
| `slightly-shared` | 0.5 | 1 | 0.5 | 0 | 0.5 | 0.5 | 26.5 |
| `saturating-database` | 0 | 0 | 0 | 0 | 0 | 0.5 | 96.5 |
| `lagging-database` | 1.5 | 0.5 | 1 | 0.5 | 2 | 2.5 | 33.0 |
| `autoscaler` | 5.5 | 1.5 | 8.5 | 3.5 | 4.5 | 3 | 2.5 |
| `autoscaler-3%` | 2 | 2 | 6 | 6 | 6 | 3 | 7.0 |
| `sluggish-autoscaler` | 8 | 5 | 7.5 | 4.5 | 5.5 | 4.5 | 8.5 |
| `cautious-autoscaler` | 3 | 2.5 | 5.5 | 3 | 3.5 | 4.5 | 9.0 |
| `big-clusters-autoscale` | 3 | 2.5 | 7 | 1 | 4.5 | 3 | 5.5 |
| `biggest-cluster-autoscales` | 4 | 2.5 | 9 | 4.5 | 6.5 | 4.5 | 3.5 |
| `shared-autoscaler` | 0.5 | 0 | 2 | 0 | 1 | 1 | 58.5 |
| `slight-shared-autoscaler` | 4.5 | 2 | 7 | 2 | 3.5 | 3.5 | 5.0 |
| `slow-cache` | 2.5 | 0.5 | 3.5 | 1.5 | 1.5 | 1 | 14.0 |
| `emptied-cache` | 0.5 | 0.5 | 3.5 | 0.5 | 1.5 | 0.5 | 36.0 |
| `hourly-job` | 0 | 0 | 0 | 0 | 0.5 | 1 | 77.5 |
| `costly-flip` | 3.5 | 2.5 | 5.5 | 0 | 4 | 1 | 5.5 |
| `stepping-autoscaler` | 8 | 5 | 2.5 | 5 | 3.5 | 2 | 9.0 |
| `chained-lags` | 3.5 | 5.5 | 6 | 2.5 | 6.5 | 4.5 | 10.5 |
| `late-step` | 5 | 2 | 5 | 2.5 | 6 | 3 | 10.0 |
| `lopsided-autoscaler` | 2.5 | 1 | 6 | 5.5 | 4 | 3 | 6.0 |
| `split-blame` | 10 | 3.5 | 4 | 3.5 | 4 | 3 | 4.0 |
| `late-errors` | 1.5 | 3 | 2.5 | 1.5 | 2 | 1 | 79.0 |
| `steady-guardrail-creeps` | 9 | 5.5 | 9.5 | 12 | 19 | 19 | 99.0 |

With a true share near 7% and a standard error of 2 points, the worst of so many set-ups will often touch 10%, as `split-blame` does. More margin than that costs the power targets.

The creeping guardrail was at first wrong in 30% to 38% of 3-day runs, because the allowance grew at a short run's end. We then held it down there as at an early look, and drew new seeds (9,200,000) for the
3-day runs of the two guardrail worlds, which are all that it touches. That is the only change since the fresh run began. An allowance sized for 14 days at every look should bring the world under 10%, but by our arithmetic it would hold up
over a third of sound, noisy guardrails on day 5. We did not build it. A stated `margin` avoids the question.

The set-ups with other coins, files or a false `settles_within`, and `recorded/`, `peer/`, `caches/` and the suites on loss, were not run again at this size.

## Third pass: the three misses

### A guardrail's allowance is that of a full run

**The cause.** The harm that a guardrail had to rule out grew with the look's own noise, so less evidence made the test easier. In the creeping world, its median was 9.9% on day 3, 6.5% on day 5 and 4.6% on day 14,
beside a true harm of 6%. It grew twice over: the error is larger early on, and with 7 degrees of freedom "three standard errors" are more than four. With several guardrails it grew again, since they share the level.

We saved every look of 390 harmed runs and 131 sound ones of each kind, and judged rules on those. The first four columns are the percent shipped wrongly in the worst fleet, on one guardrail unless they say otherwise. The column for eight gives the
harmed guardrail an eighth of the level, and lets the other seven always pass. The last two are the percent of 5% gains that were shipped beside a sound, steady guardrail. Each row changes the first alone.

| The allowance | 14 days | 7 days | 3 days | Eight guardrails, any length | Sound, by day 5 | Sound, end of 3 days |
|---|---|---|---|---|---|---|
| Sized for day 5 (before) | 12.8 | 21.0 | 21.1 | 43.5 | 77 | 58 |
| An early estimate may not lean past 1% at all | 2.0 | 14.4 | 21.1 | | 58 | 58 |
| Three errors, whatever the freedom | 10.3 | 10.8 | 5.6 | | 77 | 47 |
| The error scaled to 14 days | 2.1 | 2.1 | 3.1 | 13.3 | 71 | 37 |
| **That, and the freedom grows by the same root (chosen)** | 1.5 | 1.4 | 2.0 | 8.2 | 63 | 27 |
| That, and the freedom grows with time itself | 1.0 | 1.4 | 2.0 | 6.7 | 59 | 24 |

The root is what the freedom really does: it goes from 7.5 on day 3 to 20 on day 14. We had declined this design because we expected it to hold up a third of sound, noisy guardrails on day 5. **That guess was wrong.** They are
held by the cap of 25% anyway, and went from 17% shipped by day 5 to 14%. The steady ones pay, as the table shows. Nothing changes at the end of 14 days, without guardrails, or when `settles_within` is inside the washout, as in the demo.

### A fair coin is not refused

The refused file had treatment first in 83% of its 58 tosses, a chance of 4.5 in ten million. The coin was fair. But the same code refused far more of the shortest files: six pairs on one toss alternate in 1 run of 32.
Lower thresholds alone would have given verdicts on hand-made schedules. So the thresholds stay, and now withhold the verdict, with the numbers and the reason. A refusal needs a chance under 1e-12.

### The plan's shortfall was partly a bias

On 1,000 new seeds, of eight runs each, the set-up on one cluster promised 81.9% and got 78.2%. So about 3.7 of the 5.5 points were real, and the rest was luck.

| Part | Points | How we knew |
|---|---|---|
| Checks on lost data stop about 5% of runs on one cluster, and we allowed 3% | 1.7 | `silenced` alone stopped 3.9%, since one lost block there is the whole fleet |
| The search ends on a lucky rehearsal | 1.2 | For 90 plans, new rehearsals of the same length gave 80.8% for 82.0% |
| Not traced; lost blocks and an uneven effect are the likely causes | 0.8 | The remainder |

The allowance for mishaps now goes from 3% on a large fleet to 6% on one cluster, by the sum of the clusters' squared shares. The search's luck remains: to halve it would take four times the rehearsals.

### On fresh seeds

This is one run of 200 seeds from 9,400,000, with no change after it.

| Percent wrong at any look | 40, 20/5 | 40, 60/30 | 4, 20/5 | 4, 60/30 | 7 days | 3 days | Right at the end |
|---|---|---|---|---|---|---|---|
| `late-errors` | 1.5 | 3.5 | 2.5 | 2.5 | 2.5 | 1 | 76.5 |
| `steady-guardrail-creeps` | 0 | 1 | 2 | 4.5 | 2 | 1 | 100 |

- Plain gains of 2% and 1% were found in 88% and 58%, and a 3% gain's median day was 5. These have no guardrail, so they are a second sample of an unchanged rule. From a file, 1% was found in 56%.
- With mishaps, they were found in 58.5% and 22%, which still misses. A false verdict came in 3%. These look only at the end of 14 days, where the rule is unchanged too.
- `slightly-shared` from a file was never wrong, and neither were the two worlds of `buckets/` that we ran, on 4 clusters at 60/30.
- Plans on one cluster got 81.0% for a promise of 81.4% at 60/30, 80.8% for 81.5% at 20/5, and 79.1% for 81.6% in the set-up that had missed.

The eleven plans for larger fleets, the other files and the other buckets were not run again at this size.
