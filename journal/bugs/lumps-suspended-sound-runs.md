# A mean that is nearly always 0 suspended sound runs

**Found by** a model tester of the harm watch's fixes.

**How it showed.** Revenue on one request in 1,500 was suspended as twice as bad. A mean of 1 that came in batches broke `halt_below = 0.7` in 10 of 10 runs that changed nothing.

**Cause.** Each request was taken for a piece of evidence, and each batch for a stray value.

**Fix.** The running totals have each metric's sum of squares, from the histogram that the fold keeps anyway. A look's squares over its total are the size of its lumps, if that is ten times its mean.
Evidence is counted in the middle size of the last twelve looks. An agent spreads a counter's increase over all its rows, so there the size comes from the leaps between looks.

These are false suspensions in 20 runs, with 1,000 requests a look, and a lump in every 100, 300, 700, 1,500 and 5,000. The first rule guessed the lumps of a good thing from its share of empty looks.

| Set-up | First rule | Squares |
|---|---|---|
| Revenue, after 2 minutes of control | 0, 0, 0, 1, 0 | 0, 0, 0, 1, 0 |
| With a limit at half of the mean | 0, 4, 0, 1, 4 | 0, 0, 0, 1, 3 |
| Revenue, beginning on treatment, with 10 minutes before | 0, 1, 9, 20, 20 | 0, 0, 0, 0, 7 |
| With that limit | 0, 2, 14, 20, 20 | 0, 0, 1, 2, 9 |
| A cost, after 2 minutes of control | 2, 0, 6, 12, 7 | 0, 0, 0, 0, 0 |
| With a limit at twice the mean | 2, 0, 6, 12, 11 | 0, 0, 0, 0, 0 |
| A cost, beginning on treatment, with 10 minutes before | 0, 0, 0, 4, 3 | 0, 0, 0, 2, 0 |
| With that limit | 0, 0, 2, 8, 8 | 0, 0, 2, 3, 0 |

Spread by an agent, at one in 1,500, a cost went from 18 runs of 30 to none, and revenue from none to 1.

The cost is time. At one lump in 1,500, the loss of all revenue is suspended after about ten minutes, under either rule. Ten times the cost takes 35 s.

**What failed.** We or a model tester broke each of these.

| Version | What went wrong |
|---|---|
| The third largest of the twelve sizes | Three stray values disabled a limit. |
| Every look counts only as many events as it has lumps | Rare timeouts under treatment alone were never suspended. Now control must have had such looks, or the metric a look of zeros. |
| Any spread among a look's values | Caches of unequal load hid a fall in their hit rate. A ratio now counts only what its denominators cannot explain. |

`STEADY` is gone. Without `WILD` or `PLAIN_EVENTS`, one stray value blinds the watch again. No test of stray values fails without `ERRATIC_FACTOR` or `LEAST_GAP`, but they are for
swings between looks and limits near the usual level, which squares do not measure. So those four remain.

**What is left.** A good thing whose first two looks are empty sends the numbers of a total failure, which a limit must stop in 20 s. It is suspended, and resumes. That no longer takes the shortcut to a halt.

**Tests.** Those on lumps, batches and timeouts in `tests/halting/test_blind_spots.py`. `test_bursts_break_no_limit_in_a_run_that_begins_on_treatment` is expected to fail.
