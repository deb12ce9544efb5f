# Two lost blocks that hide the harm

**Problem.** A treatment cuts latency by 2%, but in the worst 1% of blocks it doubles latency and silences the nodes. One cluster
has four such blocks in 14 days, and treatment meets about two. Accidents take one more. The true gain is 0.2%, and we said 2% with
confidence: only 14% of runs were withheld or near the truth with one cluster, and 34% with four. A little more harm, and the sign is wrong too.

## Options

Each rule was applied to the same 1,000 runs of each case (seeds 0-999), on top of the checks that existed. "Safe" is withheld or near
the truth, and should be 90%. The sound runs are of a hit rate, lose 0.3% of blocks by accident, and should be withheld in at most 10%.
Every rule withholds only if a doubled metric in the lost blocks would overturn the verdict.

| Withhold when the favoured arm | Safe: 1 cluster | 4 | Sound, withheld: 1 cluster, 14 d | 4, 14 d | 4, 2 d | 40, 1 d |
|---|---|---|---|---|---|---|
| (before) | 13.9% | 33.5% | 3.6% | 4.9% | 5.0% | 6.1% |
| Lost any block | 71.7% | 67.9% | 31.6% | 14.2% | 19.6% | 28.8% |
| Lost more than the other, with two standard errors on the count | 87.9% | 96.7% | 27.7% | 30.1% | 30.2% | 29.5% |
| The same, from two blocks more and threefold | 65.3% | 81.8% | 9.6% | 15.9% | 14.7% | 17.0% |
| Lost more blocks whose neighbours' metric was in the worst tenth | 94.0% | 96.6% | 7.7% | 13.6% | 10.6% | 13.5% |
| Has a significant sum of -ln(rank) of the neighbours' metric, at 5% | 87.0% | 96.5% | 6.7% | 6.8% | 7.8% | 7.8% |
| The same, ranked by load | 66.8% | 94.4% | 6.1% | 6.8% | 6.7% | 8.2% |
| The same, by both, with load discounted threefold | 86.3% | 96.6% | 6.7% | 7.2% | 7.3% | 7.7% |
| Lost a block ranked within 0.1 / (1 + the other arm's losses), by both | 90.3% | 97.6% | 6.7% | 8.7% | 8.4% | 9.1% |

**The first guess was wrong.** We expected a sensitivity bound to do it: ask how bad the lost blocks would have to be, and withhold when that
is plausible. But one bad block can overturn any modest effect, and two sound runs in five lose a treatment block. Counts cannot tell two
blocks from one. What the counts leave out is *when*: overload comes when the neighbouring blocks are already bad, and an accident comes at any time.

The last rule won because its false alarms are bounded whatever the rate of accidents. With λ accidents in each arm, it fires in
about `0.1·(1 - exp(-λ))` of runs. Ranking by load as well costs a point here, and covers a change that breaks at peak traffic.

## From the rule to the check

These were built, and run through `python -m calibration` on the same seeds. The disaster became tenfold, not twofold: on a hit rate the
bound nearly always trips anyway, so the sternness costs little, and a gain of 8% is no longer immune.

| Version | Safe: 1 cluster | 4 | Worst sound case tried (4 clusters, independent coin) |
|---|---|---|---|
| The fleet's losses pooled, with Simes's rule, and the old 4-to-0 rule made as stern (`531c4ea`) | 91.4% | 99.9% | 10.6% |
| False alarms shared among clusters by traffic | 91.4% | 99.7% | 10.5% |
| And the 4-to-0 rule left as it was (chosen, `b9e21f8`) | 91.4% | 99.2% | 9.4% |

Sharing by traffic did little for that case, but took 4 clusters over two days from 8.4% to 6.0%, and 40 over one day from 8.2% to 6.4%.
`plan` now allows 10% for chance failures, not 8%.

## On what it was not tuned on

Seeds 5000-5999 gave 90.3% and 98.8%. The `rare-loss/` cases were first run after the rule was fixed, and the method page of the first release has their
figures. Those in which treatment breaks under strain all reached 90%. Three did not go our way:

- **Treatment loses blocks at random times:** 27% and 50% safe. Nothing in the data sets these apart from accidents. So every verdict whose
  favoured arm lost a block now says what it assumes, and how bad the block would have to be.
- **Both arms lose their worst blocks, harmlessly:** 37% and 16% are withheld. When the tosses put most of four such blocks in treatment, the
  data are those of the harmful case. We would rather withhold.
- **Accidents take 1.3% of blocks, not 0.3%:** 14.9% and 11.3% are withheld, over the 10% that we aim for. Counting the favoured arm's calm losses as
  accidents too gave 12.8% with one cluster, but only 87.0% safe. That misses both targets, so we kept the sterner rule.
