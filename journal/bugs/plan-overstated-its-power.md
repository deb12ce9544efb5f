# plan overstated its power on short history, and beside empty blocks

**Found by** a model reviewer of the analysis.

**How it showed.** For a promised 80%, two weeks on four simulated clusters had 20% to 23% when planned from one day of a metric that wanders. Where a tenth of the blocks were empty, they had 5%.

**Cause.** A rehearsal is pieced together from quarters of the history. Pieces that are shorter than a hold average away the noise that holds meet. A note said so, beneath the wrong figure.
A rehearsal also has no effect, so it never meets `hidden_effect`, which only takes verdicts away. And it merged the clusters, which hid their gaps.

**Fix.** A history must be as long as four holds. From two days the power was 23% and 85%, on two histories. From four it was 73% and 85%, and from seven 88% and 95% (40 runs each).
We weighed carrying one day's wander forward as a random walk, but one day cannot tell it from the daily cycle.

A model tester of the clients then gave one cluster a week, and three with 75% of the traffic a day. That passed for a week, and had 5% to 42%. So history starts once clusters with
nine tenths of the traffic have begun. Waiting for all of them would let any tiny new cluster block a plan. A model tester of that fix sent each new cluster one early request, which passed for its
beginning. So a cluster begins after the first thousandth of its requests.

Each rehearsed run now asks `hidden_effect` for the smallest estimate that it would leave standing, on the unmerged clusters.

| Empty blocks | Smallest effect | Power, of 40 runs |
|---|---|---|
| None | 0.023, as before | 88% |
| 3% | 0.028 | 83% |
| 10% | 0.043 and 0.045, from 0.024 | 68% and 80% |
| 20% | 0.094 | 68% |

So a fleet with many gaps can still have some ten points less than it is promised. Those runs took a wholly empty pair for idle, as seals do. A file for `analyze` takes it for lost, and had 65%, 73% and 35% in the last two rows.

**Cost.** A first plan with holds needs four days of history, where it took one. With any gap, a rehearsal of 400 clusters takes 7 s of CPU, where it took 1.7 s. One of 40 takes about 2.5 s.

**Tests.** `tests/analysis/test_plan_power.py`. Two tests planned from under two days. `test_history.py` now records five, and `test_a_plan_leaves_totals_out` plans with no holds. Their checks are the same.
