# The estimator: pairs, prediction, and why not GLS

**Problem.** Paired differences cancel slow noise but throw information away: the blocks on either side of a pair say
which way the noise was drifting. GLS under AR(1) noise uses that. Could we have its gain, and keep an interval that rests on the
tosses alone? Matching also fails on an uneven fleet: a shock to everyone does not cancel between a cluster with 25% of the traffic
and its partner with 11%.

**Options.**

1. *Paired*: the plain weighted mean of differences.
2. *Sides*: subtract a fitted multiple of (block before − block after), times the pair's toss. Neither block depends on
   that toss, so the term has mean zero whatever the slope.
3. *Others*: the same with the other matches' mean of (first block − second).
4. *Both*.
5. *GLS*: feasible AR(1) GLS with cluster and block effects, traffic weights, and errors by pair (commit `24e434f`).

**Measured** on the calibration generator: hit rate, 20/5, four days, no holds, 2,000 runs a row. Each cell is squared error
relative to paired, then coverage of the 96% interval.

| Fleet, noise and effect | Paired | Sides | Others | Both | GLS |
|---|---|---|---|---|---|
| 1 cluster | 1, 96.0% | 0.64, 95.9% | 1.00, 96.0% | 0.64, 95.9% | 0.61, 96.1% |
| 4 uneven | 1, 96.0% | 0.62, 96.5% | 0.77, 95.9% | 0.51, 96.5% | 0.39, 97.8% |
| 40 uneven | 1, 95.7% | 0.66, 96.4% | 0.70, 96.2% | 0.51, 96.2% | 0.42, 96.3% |
| 40 even | 1, 96.2% | 0.67, 96.2% | 0.97, 96.0% | 0.66, 96.2% | 0.60, 96.6% |
| 40 uneven, uncorrelated noise | 1, 96.0% | 1.00, 96.2% | 0.96, 95.9% | 0.96, 95.9% | 0.81, 96.8% |
| 4 uneven, effects differ by cluster | 1, 96.2% | 0.62, 96.5% | 0.78, 95.8% | 0.51, 96.9% | **9.98, 10.8%** |
| 40 uneven, effects differ by cluster | 1, 95.7% | 0.66, 96.5% | 0.70, 96.2% | 0.51, 96.2% | 0.97, **87.1%** |

**Chosen: both.** It saves 34-49% of the blocks under correlated noise, costs nothing under uncorrelated noise, and keeps
its coverage. GLS is better still when every cluster has one effect. When they differ, its block effects absorb part of the
biggest cluster's own effect, so it estimates some other weighting than the fleet's, with a narrow interval.

**The price.** The block after a pair carries over from it. With 2% of the effect arriving a block late, the bias grew from
-3.00% to -3.32%, as it did under GLS. We accept a tenth more of a bias that the checks have already found too small to see.
The test on the previous arm must use unadjusted differences for the same reason.

**Two things that we avoided by reasoning, and did not measure.** "Others" leaves out the cluster's own match: with it
in, two clusters or a fleet coin would be predicted from themselves, and the error would shrink while the estimate stayed put.
And the slopes wait for 30 pairs, since each costs about two degrees of freedom. That makes a step in power at 30 pairs,
which `plan` models: a plan that lands on the step reported 85% and got 87%.

**Independent coins overcovered**, at 98.4% in one case. Over 6,000 runs the SE was 7% too large, and only with the predictions.
We guessed that the first, noisy fit of each cluster's effect was to blame, but fitting twice changed nothing (1.074, then 1.076). The differences
were centred on a cluster's weighted mean and the predictions on its plain mean. Traffic and the metric share a daily cycle, so a
constant was left over, which cancels in the estimate and not in its scatter. Centring both alike gave 1.014, and 96.2%.

**Left on the table.** When an effect follows the daily cycle, its swings count as error. In the pool case the stated SE
was about 0.2 ms, while the estimate's distance from the truth had a standard deviation of 0.06 over twelve runs; in `peak/`, coverage is 99-100%. Successive
differences would remove that. We kept the plain formula: the extra width comes only with a large effect, when the verdict is safe anyway.

## Which pairs count, and how much

Where most short pairs are on the fleet's toss, only those are used, since the others cannot see a shared effect. A cluster that was held or lost for a while
is weighted up, to keep its share of the requests. Traffic is left out of the fleet's regression if treatment clearly moves it. Each value of a label gets the
same estimator on its own requests, which also tests whether treatment changed its share. A pair that is set aside keeps its arms, since later blocks depend on
them, but is read as if it had no requests.

## Speed

`results` on 400 clusters, 1,008 blocks and three metrics first took 1.2-1.6 s. Each cluster had its own array of records,
so every call copied 240 MB (0.44 s on first touch) and then read each slice with a stride (0.35 s). One array a metric, laid
out by slice, cluster and block and read in place, gives 0.35 s. Rows are put in name order in place, so that servers which
met the clusters in another order add the means in the same order. Histograms are merged over clusters on arrival, which
is why quantiles have no breakdown by cluster. Feeding a seal costs about 0.13 ms.
