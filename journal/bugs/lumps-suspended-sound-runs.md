# A mean that is nearly always 0 suspended sound runs

**Found by** a model tester of the harm watch's fixes.

**How it showed.** Revenue on one request in 1,500 was suspended as twice as bad. A mean of 1 that came in batches broke `halt_below = 0.7` in 10 of 10 runs that changed nothing.

**Cause.** Each request was taken for a piece of evidence, and each batch for a stray value.

**Fix.** The share p of control's looks that are empty says that a look holds about -ln(p) lumps, and evidence is counted in those. Our first version took one outage on control for lumps, and another model tester showed that it then missed fifty times the failures. So a metric whose other looks are mostly steady has none.

These are false suspensions with 1,000 requests a look, and a lump in every 300, 700, 1,500 and 5,000:

| Set-up | Before | After |
|---|---|---|
| No limit, after 2 minutes of control (20 runs) | 0, 3, 5, 4 | 0, 0, 0, 0 |
| A limit at half of the mean, the same | 10, 18, 19, 20 | 7, 2, 0, 5 |
| That limit, after 20 minutes of control (6 runs) | 4, 6, 6, 6 | 0, 0, 0, 0 |
| That limit, beginning on treatment (20 runs) | 3, 11, 17, 19 | 3, 8, 11, 13 |

So it is only partly fixed. On real servers, 5 of the tester's 8 batched runs are still suspended, all in their first 40 s.

The cost is time. At one lump in 1,500, the loss of all revenue breaks a limit after about 5 minutes, where it took under one.

For a metric that should be low, the same rule gave no gain (20 false suspensions in 30, against 18): its usual level is learned as 0, and a spell that drains slowly is never learned from. So it is not applied there. `WILD`, `ERRATIC_FACTOR`, `PLAIN_EVENTS` and `LEAST_GAP` all remain, and `STEADY` is new. A sum of squares in the running totals would measure the noise, and might replace them.

**Test.** `test_a_mean_that_is_nearly_always_zero_suspends_nothing`, `test_a_mean_that_comes_in_batches_breaks_no_limit_that_it_keeps` and `test_an_outage_on_control_does_not_make_a_success_rate_pass_for_lumps`. `test_a_cost_that_is_nearly_always_zero_suspends_nothing` and `test_lumps_break_no_limit_in_a_run_that_begins_on_treatment` are expected to fail.
