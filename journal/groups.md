# Groups that share nothing

**This feature was taken out before any release had it,** since this round adds none. What follows describes it as it was built.

**Problem.** With nothing declared, two weeks on 40 clusters find a 1% gain in about two runs in five, and a judge that knew the noise would not reach two in three.
Most of the noise is the whole fleet's, and nothing can cancel it while the whole fleet flips together. A user often knows that regions have separate backends.
`coin = "matched"` could not use that, since it splits a region and so misses whatever the region's own clusters share.

## The design

Whole groups are dealt to two sides, which hold opposite arms. The analysis of the holds is the one that `matched` already had: one side less the other.

| Choice | Options | Why |
|---|---|---|
| The longest hold | One side, or each | A prototype gave it to one side. It said "Ship it" on day 6, and shipped 13% of leaks, since a leak in the other side's clusters never had its time. So each side has its four days. With the wait for rare harm, nothing ships before day 11. |
| Its place | Last, as under `matched`, or second | Last, it ends on day 12 or 13. Second, it ends on day 11, and a run of a week still has one usual round. |
| Uneven sides | Weigh both alike, or each by its traffic | Equal weights cancel all common noise, but estimate the mean of two sides and not the average request. A slow loss in the larger side would then count for too little. We kept the traffic's weights. Three equal groups leave a ninth of the common variance. |
| The test of the word | The opening's matches against the fleet's flips, or the sides' pairs against them | Matches split a group, so a true word would fail wherever a group has a backend of its own. So short pairs are on the sides' toss or the fleet's, and a seeded lot picks one of each two. A fixed alternation would tie each kind to its hours. |
| What a failed test does | Add the shared effect to the answer, or withhold | Short pairs measure only its quick part, and the holds cannot see the rest. So the verdict is withheld. |

## What it gains, and what a wrong word costs

These are three groups of 40 clusters at 20/5, for 14 days with daily looks, from seed 42,000,000. No threshold was tuned. The calibration's shared noise is common to all groups, which is the best case.

| Case | Runs | With groups | Goal |
|---|---|---|---|
| A 1% gain is found | 200 | 72%, by median day 14 | 72% |
| A 2% gain is found | 200 | 94.5%, by median day 11 | 88% **by day 7**, which is missed |
| The test of the word stops such a run | 400 | 2.8% | |
| A verdict on no effect | 100 | 0% | 5% |
| The gain that is hardest to tell from one that lasts | 100 | 3% wrong | 10% |
| Rare stalls beside a gain of 20% | 100 | 8% wrong | 10% |
| A sudden leak, and a steady one | 100 each | 0% wrong | 10% |
| Each misleading world and leak, on 4 clusters at 60/30 | 50 each | At most 6% wrong | 10% |
| No effect on a ratio, a p90 or rare errors, on 4 clusters | 60 each | At most 3.3% had a verdict | 5% |
| Beside one neighbour or ten: no effect; a gain that is taken back | 60 each | At most 3.3%; 5% wrong | 5%; 10% |
| Those with no effect are withheld, if all start together with the same holds | 60 each | **28% and 48%** | 5% |
| Recorded series (Microsoft's, 100; Numenta's, 60): a 10% gain is found | | 41%; 15% | |
| The same: no effect has a verdict; a taken-back gain has | | 1% and 0%; 3% and 3.3% | 5%; 10% |
| A wrong word: a shared database that slows at once, or saturates | 40 each | 0% wrong | |
| A wrong word: a shared loss of 1.5% beside a gain of 1% | 40 | **17.5%** wrong | |
| A wrong word: a shared autoscaler, or a database that lags | 40 each | **78% to 90%** wrong | |

The prototype had no test, and shipped a quick shared loss in 95%. A slow one still ships, since only holds of the whole fleet could show it. The first line says what rests on the word.
So groups find smaller gains, and do not find large ones sooner: without them, a 2% gain has its verdict on day 9 in the median run.

The rows for ratios, neighbours and recorded series ran the suites of those names with three groups forced on every experiment, from seed 43,000,000. Recorded series have no noise in common, so groups gain nothing there.

## What failed

On Microsoft's series a true gain was called `worse` in 2 runs of 60, against a limit of 2%. The rule for `matched` lets late harm convict, and an incident on one side looks like that.
With groups it now only bars shipping, which left 1 in 100 on the same seeds and 40 more. The rows for leaks were measured before that, which can only turn a `worse` into `undecided`.

One world, a pool that is resized on the clock, was wrong in 32% under a true word. We suspected the uneven sides. But that world read the first row of the treated share, which had always been the fleet's.
With a row for each cluster, the busiest cluster drove everyone's pool, so the word was false. Read by row, it is wrong in 0 of 50.

A newcomer had one false "Ship it" in eleven live runs of 40 pairs that were declared to settle at once. On 1,000 simulated runs of that shape, 2.0% were `better` and 2.3% `worse`, which is the stated error. Four kinds of shared harm were withheld.

## Not done

- Groups get no variant of the schedule, so experiments that start together are often withheld. A day apart, 2% to 15% were.
- A quantile's holds compare the two sides' own quantiles, which is not the fleet's quantile if the sides differ much. The short pairs give the fleet's.
- `plan` takes one metric, so it cannot name the guardrail that will take longest.
