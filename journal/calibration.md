# Calibration: a judge that the estimator cannot lean on

The analysis promises coverage, power and honest refusals. Only simulation can check that, and a simulation written
beside an estimator tends to share its assumptions. So the generators were written apart from it, and their noise and
targets were set before the first run and not moved since. One module imports the analysis, and a test keeps it so.
Today's figures are in [the method](../docs/method.md#calibration); those below are history, at 1,000 seeds unless they say otherwise.

## How much noise

This choice decides the hardest case. With little noise the long holds see any bias; with a lot they see none, and the
short blocks give a narrow, wrong interval. We have no production data. We sized the slow noise so that the holds' standard
error would be near the 0.24 points of the simulations that preceded this repository, and measured 0.28 (30 seeds).
Since that is a guess, cases C and D also run at a quarter of the noise and at twice it. That paid at once: the first
estimator was near the truth or silent in 93.5% of runs of case C at 60/30, a pass, and in 52% at twice the noise (48 seeds).

## Replaying caches

Carry-over has to come from what a cache holds, and a history belongs to its sequence of arms. A thousand runs of 40
clusters for each of eight cases would be 320,000 histories of 200 to 380 million requests.

| Option | Cost or flaw | Outcome |
|---|---|---|
| The fleet's Python cache | 0.35 us a request, so 70 s or more a history | Used in CI, on a tiny library, and to check the next |
| The same rules compiled with numba | 15-19 ns a request | Chosen: 512 histories and their truths in 450-480 s on 8 cores, 35 MB |
| Stitch short replays together by the last few arms | Assumes a short memory, which is what is on trial | Not built |
| Fit a decay and inject it | Case C rises, then falls, over six hours | Not built |

So the library is one experiment of 64 clusters, and a run deals its matches out again with new noise. The price is that
all runs share 32 sequences of tosses. The noise is independent of them, so we accept it.

A second copy of the cache can drift from the first, and it did within half an hour: the fleet's SIEVE was changed to wrap
its hand at the newest key. The two then answered 1.3% of requests differently, with the same hit rate to 0.001 points, so a
check on averages could not have seen it. There is now a check that SIEVE answers 10 million requests identically.

What the library shows, before noise, beside the earlier simulations (another cache and another traffic generator):

| Case | Truth, points | Bias at 20/5 | Bias at 60/30 | Bias of the holds | Earlier: truth, 20/5, 60/30 |
|---|---|---|---|---|---|
| A | 2.99 | 0% | 0% | 0% | 3.22, 0%, 0% |
| B | 3.27 | -25% | -3% | 0% | 3.94, -22%, -3% |
| C | 1.42 | +49% | +78% | -1% | 2.48, +15%, +36% |
| D | 2.13 | -73% | -17% | 0% | 2.06, -87%, -57% |

Every sign is reproduced, and so is the surprise of case C, where the longer block is the more biased. The sizes in C and D
are not, so neither set should be quoted as a fact about LFU or SIEVE. In points, our bias in C at 60/30 is 1.1 against the
earlier 0.9, which makes it a little easier to detect.

## What it caught

**Long holds were locked to the clock.** The pool case first passed with 100% of runs withheld, even where the short blocks
were within 2% of the truth. A pass by withholding proves little, so we read the reasons. A hold lasts 12 hours and keeps its
second half, so the holds always saw the same two quarters of the day. A pool queues only at the peak. The truth was 3.2 ms,
the short blocks said about that, and the holds said 1.5 to 1.9; the estimator believed the holds, and only a second check
stopped it from publishing. We had expected the daily cycle to matter as noise, and had given effects only a mild, smooth
swing, which two opposite quarters of a day average out.

We added `peak/`: no carry-over, and an effect only in busy hours. With 40 clusters it was withheld in 69% of runs, and the
rest covered 83%. Once holds were compared with the short blocks of the same hours, that became 1.6% and 99.6%. Our own pool
case had the like fault, one replayed fleet and so one starting hour. It now replays a new fleet every 42 seeds.

**Loss on one cluster.** Treatment lost its 5% most overloaded blocks, about 8 against fewer than 1 in control. Only 69% of
runs were withheld, and none of the others came near the truth. With 1% lost on 4 clusters it was 29%, and on one cluster 5%.
Two lost blocks cannot be told from bad luck, so those two cases are reported with no target.

**Power ran low.** A planned 80% came out at 75.0% to 77.1% in all six cases. Each passed, but six low results are no accident.

The rest held on the first run: coverage of 94.7% to 97.7% for the default design, 3.4% to 7.4% of sound runs withheld, and
2.7% to 4.6% false verdicts with a look after every pair.

## What a pass does not say

"Within 5% of the truth" is met by any interval that is wide enough, so the table now gives the width. An answer from the
holds in case C is good to about ±72% of the effect, and is `undecided` in one run of six. It is honest, and it is not precise.

The estimator was improved against seeds 0 to 999. The last run of the cache and pool cases used 1,000 to 1,999.

Small experiments have no such protection. With 4 quiet clusters, no holds and 8 hours, case D at 20/5 was withheld or near
the truth in only 79 of 100 runs. We found that by shortening the test in CI, which is back at 12 hours.

## A fair race

`cluster-experiments` takes no weights, so the result depends on the rows that it is given. We chose before running: the target
applies where both sides estimate the fleet, that is with rows in proportion to traffic, or on an even fleet.

Blocks needed for 0.05 points, with coverage where it is under 94%. The uncorrelated columns are from 300 seeds.

| | Uneven, autocorrelated | Even, autocorrelated | Uneven, uncorrelated | Even, uncorrelated |
|---|---|---|---|---|
| Ours | 358 | 98 | 5,339 | 1,302 |
| Ours, no long holds | 273 | 80 | 3,717 | 973 |
| Ours, independent coin | 1,266 | 366 | 4,034 | 965 |
| Peer, default | 26,672 | 9,590 | 25,050 | 9,166 |
| Peer, fixed effects | 1,946 (91%) | 740 | 2,041 (91%) | 818 |
| Peer, expert | 224 (91%) | 77 | 2,268 (91%) | 824 (93%) |
| Peer, fixed effects, unweighted | 757 | | 813 | |

The target is met, at 18% and 13% of the fixed effects' blocks. Three things go with that. Against unweighted rows, which
answer another question, we need 47%. The expert needs fewer blocks than we do, with no holds and no early looks to pay for.
And under uncorrelated noise we lose, by 1.6 times on an even fleet and 2.6 on an uneven one. We had expected a tie there, less
the holds. Our guess for the rest, not tested: a shock to the whole fleet does not cancel between partners of 25% and 11% of
the traffic, while a dummy for each block removes it.

Blocks are scaled from runs of two days, not searched for, since each of the peer's fits has 184 dummies. In a short run the
cluster dummies absorb part of the slow noise, which favours the peer.
