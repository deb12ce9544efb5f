# A pause on control put made-up values in every quantile

**Who found it.** A model tester of pauses and halts, on a real server.

**How it showed.** With pauses over the holds on control, a treatment that raises the median by 10% shipped as 27% better. One that lowers the p99 by 20% was halted as `worse`.

**Cause.** A paused request is sealed with a count and a sum. The analysis put each slice's paused values into the histogram at their mean. Pairs with suspended treatment were left out, so nobody saw that.
But paused control stayed in, with a median that was too high and no tail.

**Fix.** A histogram holds only measured values, under either arm. Each block records how many of its values have no bucket. A cluster's short pair counts for a quantile only if both blocks
have a histogram, and a block of a hold only if its histogram has the mix of clusters that its requests had. A quantile is unproven if one cluster lost most of the short pairs. Means are as before.
Servers make their stored parts again from the seals, which do not change.

We also tried to keep every block, and leave a missing cluster to the terms for a changed mix. The interval then missed the truth in 2 of 120 runs, and with the rule above in none, at the same power.

| 40 runs each, of ten days on one cluster | No pause | One hold on control is paused | Every one is | Every third block on control is |
|---|---|---|---|---|
| A p99 that is 20% lower is `better` | 40 | 40 | 40 | 38 |
| A median that rises late is `worse`; is `better` | 40; 0 | 40; 0 | 40; 0 | 37; 0 |
| No effect has a verdict | 0 | 0 | 1 | 0 |
| The interval misses the truth, of all 120 | 0 | 0 | 2 | 0 |

**What it costs.** Each metric has one more number for each seal, beside 37. In three alternating runs on a busy machine, 13,440 seals took 0.95 to 1.7 s to read, against 1.0 to 1.7 s in 0.8.0.
Their analysis took 0.11 to 0.12 s, against 0.12 to 0.22 s. With 80 seals, the noise hid any difference.

**Tests.** `tests/analysis/test_paused_quantiles.py`, whose truth comes from drawing a launch's requests.
