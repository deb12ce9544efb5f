# Every estimate is of one quantity

**Problem.** [The oracle](brute-force-oracle.md) showed that the interval held a launch's true effect in 77% of runs for a p99, and 83% for a ratio. Pairs, washouts, holds and screens each had weights of their own.

**Decision.** The quantity is the statistic of all requests, washouts included, on today's clusters. We kept the parts of the analysis, and made each estimate its share of that sum. The seals did not change.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a burst count for its requests? | Its excess over its partner is compared with the level of the pairs on either side. With equal counts, that is the old difference. | Each arm's plain mean. A burst in a slow cluster then moves the mix of clusters, which pairs exist to cancel. We did not measure it. |
| How does a ratio take in its washouts? | Each arm is centred on its ratio over whole blocks, from the blocks that give the effect. A washout is compared with its kept window at the same denominator. | Three tries failed, below. |
| What does a quantile make of washouts? | They widen its interval and never move it. | Histograms of washouts. They would be right, but at the default lengths they double the rows that the ledger buckets, on its hot path. |
| What is control's level? | The mean of control's own blocks, by hour of the day | All blocks less the short-run effect. That can be below zero, and takes in treatment's leaks. |
| When is a loss a transient? | It clearly shrinks inside the kept window and has not stopped, or the holds show it to shrink. | Waiting until steadiness is proved. That would delay every steady loss. |
| What does a late cluster do to the holds? | Earlier blocks get the difference that it makes to the short-run effect, and that difference's error. | Dropping those blocks. A long bridged gap would hide noise from the fitted spectrum. |

## What failed

- One centre for both arms of a ratio left out the error of treatment's denominator. A cost's interval missed its truth by 4% of the effect.
- Centres from all blocks let a burst in the ramp move an effect of 0.10 to 0.17. A centre must come from the blocks that give the effect.
- A washout less its kept window, with no regard to their denominators, mixed the short-run effect with the settled one. With a cost of each flip, that gave -2.24 for a true -1.74.
- At first only the drift inside a block could excuse a loss. Two of the first 15 drawn gains then shipped on day 11 or 12, and were `worse` at the end, against their own holds.
- Taking the clock's whole move out of the drift could overshoot, and raised a false alarm in one run of 300. It now only shrinks the drift.

## Figures

These are from `any-traffic/effect`, on seeds from 31000000 that we had not used before. There were 150 runs before the change, and 400 after it. [The method](../docs/method.md#uneven-traffic) has the rest.

| Before; after | Mean | p99 | Ratio |
|---|---|---|---|
| A loss ships | 0%; 0% | 0%; 1.7% | 9.1%; 1.2% |
| A gain is convicted | 2.7%; 0% | 5.8%; 0% | 2.3%; 0% |
| A gain is withheld | 8.8%; 2.3% | 9.7%; 2.5% | 4.7%; 1.3% |
| The interval holds the truth | 94.7%; 98.2% | 80.0%; 98.8% | 83.3%; 97.2% |
| The relative interval holds it | 86.0%; 97.5% | 82.7%; 99.0% | 83.3%; 97.0% |
| A gain ships | 83%; 84% | 71%; 63% | 78%; 80% |
| A loss is convicted | 73%; 71% | 66%; 56% | 68%; 62% |

So a p99 lost about eight points of power, and losses are convicted a little less often. In one world with `matched` and `settles_within`, `plan` promised 81.7% and had 85.0% before, and 81.5% and 85.5% after (380 runs).

**Not measured.** We did not run the smooth worlds or the recorded series again, beyond the few seeds of `tests/calibration`. Nor did we run the screens' calibration, or time the analysis.
The runs with no effect, and those with a harmed guardrail, had about 105 seeds each, before three last small changes.
On a real Valkey, `create --check` refused a washout that was shorter than the cache's turnover, so the rule on fading losses has been tried only in simulation.

## What is left

- Seals need histograms of washouts before a quantile can be that of all requests.
- A guardrail that is recorded only at night needs an estimate from the holds alone.
- A screen should use the verdict's own weights and washouts.
