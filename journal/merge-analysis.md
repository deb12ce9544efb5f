# Merging the analysis

## The problem

0.7.0 had new checks, a fit for neighbours and true quantiles in holds, all built on the old estimator. The parked work (bd0dd2e5) had a new estimator and new holds,
with none of those. It gave 23% and 40% false verdicts beside one and ten neighbours, and called a true gain `worse` beside one incident.

The merge keeps the parked estimator, and 0.7.0's checks and verdict rules.

## Neighbours

0.7.0's three fits carry over: beside those that act, beside the rival, and beside all. [The first entry](other-experiments.md) has their reasons. Four things were missing.

| What showed | What was done |
|---|---|
| The rule `lasting` gives a verdict while the interval holds zero, so it passed over the fit beside all. Six neighbours made a `better` together. | A lasting effect must last beside the rival, and be clear beside all. |
| First try: ask only that the short blocks be clear too. They were, by chance, at a twentieth of the size. | Dropped. |
| Clear beside all at 2.1 standard errors: 9 of 200 and 11 of 400 false verdicts beside one, nearly all at the planned end. | 2.5, which is what the short-run effect needs with a usual correlation. Those seeds were tuned on, and the figures below are from others. |
| With one lag each, our shape and the neighbour's were told apart too surely: 2.3 ± 0.8, where the truth was 1. | The fit beside all takes the next faster lag too, as 0.7.0's model did. |
| A neighbour's terms raised a guardrail's noise from 0.24 to 2.6, and so the harm that it might leave open to 14% of control. | That noise is the lesser of the two, with and without neighbours. |

A screen was read as the two-arm coin, which it does not run. Now each candidate is a neighbour, on the arms of `assignment()`, less its own suspensions.
For a fleet in halves the series is one half less the other, so a neighbour has terms for each half.

Another team's experiment is fitted like any other. To leave it out would bring the false verdicts back. Its name is not in the results unless the caller may see it.

A run with no sealed pair asked for the neighbours' arms in no blocks, and failed (`results` and the page, for any two experiments that overlap). It now has no neighbours.

These are from `python -m verification.calibration --seeds 400 --first-seed 11000000 neighbours/nothing/`, with seeds that nothing was tuned on. Each run is 14 days of
4 clusters at 60/30, with a look every day. Every neighbour acts, and starts with ours. The standard error of 2% is 0.7 points.

| A change that does nothing | Alone | Beside one | Beside ten |
|---|---|---|---|
| A verdict at any look (target: at most 5%) | 1.2% | 1.0% | 1.2% |
| The same under `coin = "matched"` | 1.8% | 1.8% | 2.5% |
| The same with `settles_within` in the washout | | 3.8% | 2.8% |
| Withheld at the end | 0.2% | 7.0% | 15.2% |
| Withheld under `matched` | 0.8% | 23.8% | 41.5% |

## An incident convicted a gain

Latency doubled from hour 60 of the longest hold, for 20 hours. While it lasted, a late shape was certain, so every answer was a loss: 18 of 20 runs were `worse`, and would have halted.

| Rule for late harm to stand alone | On 12 incidents of 6 to 100 hours, 6 seeds each |
|---|---|
| The fleet has settled since the flip back | Ended that case. Incidents that were over 7 hours before the flip still gave `worse` at the end in 2 of 12. |
| And one free term for the last four hours | No change. The fit trusts edges, so the misfit of the late shape leaked into it. |
| **Chosen:** and the effect in the last four hours, with every step of the stay free | Those 2 went. An incident that ends within four hours of the flip back still gives `worse`, as does one lasting step in 6. Their data is a leak's. |

At the planned end there is no wait for the flip back, since the older schedule can end on treatment, and its leaks must be `worse`. A real leak is now `worse` about day 12, and
`undecided` before. It ships no sooner than it did.

Daily releases made late shapes certain too, at ten standard errors, because a spectrum spreads jumps over all hours. The interval held a true gain in 103 of 120 runs.
0.7.0's free jumps at the flips gave 108. With the error of late harm at least that of two such jumps, it is 116, and none of the 4 misses is `worse`.

Leaks are seldom convicted under the new holds, and these rules took a little more. On 4 clusters at 60/30, a sudden leak was `worse` at the end in 6.5% of 200 runs, against 10% on the parked work
and 59.5% on 0.7.0. It shipped in 0.5%, 0.5% and 2%.

## The matched coin

The parked work takes `coin = "matched"` for the user's word that nothing is shared, and gives verdicts on it. 0.7.0 gave none without `settles_within`. So behind a shared autoscaler,
90% of 100 runs now get the wrong verdict, against none. The verdict and the changelog say what it rests on. Experiments that were already running keep the old rule.

## Quantiles

0.7.0's values by phase replace the blocks' own quantiles. In halves, each half gets them, and the series is half of their difference. A lasting gain must also last with each phase's worst spell.

## Where both sides fixed one thing

| Subject | Kept |
|---|---|
| A large loss beside contamination | 0.7.0: withheld, and it halts. The parked work said `worse`. |
| Lulls like control's | 0.7.0's rule. The parked one excused a lull four times its habit, and so shipped a silence that 0.7.0 withheld. Its test by shifts of the schedule stays. |
| Deaths after each flip | Both tests: by moment, and by shifts of the schedule. A central store's vanishings have the first too. |

0.7.0's check of traffic stays as it is. With no histograms it excuses almost no shortfall, so 0.2% fewer retries withheld 8 of 40 gains of 1%, against 7 on 0.7.0 and none on the parked work.

## Tests that were removed or changed

| Test | Change |
|---|---|
| `tests/rollout/`, and the calibration's `rollout/` | Removed with `launch`. |
| `test_a_large_loss_is_worse_though_contamination_has_shrunk_it` | 0.7.0's replacement stays: `test_a_large_loss_halts_...`. |
| `test_a_cold_start_that_is_mixed_itself_hides_no_hung_requests` | Both sides' forms stay. The parked one ends in `_in_any_format`. |
| `test_bound.py`, the test of a move that no shape shows | The parked form, since the cautious answer became one answer for each shape. |
| `test_a_screen_that_a_restore_stopped_is_not_given_up` | Now `..._has_ended`. `resume` is closed, so it checks the advice for an ended run. |
| `test_screens.py`, all | Their nodes now say that they report deaths, as real ones do. 0.7.0 ships nothing without that. |
| `test_a_clear_effect_in_a_short_run_outlasts_the_false_alarms_...` | Parked. Of its 300 runs, one may be withheld, and only by `traffic`, whose rule is 0.7.0's. No check for carry-over may withhold any, as before. |
| `test_a_history_that_cannot_show_the_noise_of_holds_is_refused` | The same histories are refused. The message asks for 3d8h and not 4d, since a hold is now shorter. |
| Two expected failures, of one more death among dozens and of a numerator that is renamed back | Their inputs are in `test_unseen_clauses.py`, where the first line names what the run could not see. |

## Tests that the parked work had eased

A model reviewer compared the tests with 0.7.0's. Where the new estimator cannot meet the old demand, that demand is now a strict expected failure.

| Test | 0.7.0 | Now |
|---|---|---|
| One declared day, in `test_launch.py` | The interval ends below 2.5. | It ends at 3.4. Expected failure: `test_one_declared_day_bounds_a_loss_within_a_quarter`. |
| `test_some_answer_goes_as_far_as_any_way_to_settle` | 96% of the move | 96% again. A wait of seven hours has 95.5%, and is an expected failure. |
| A noisy guardrail, seed 1, in `test_rule.py` | It ships. | It is `undecided`. Expected failure: `test_a_noisy_guardrail_that_is_unharmed_lets_a_gain_ship`. |
| A lull of ten hours, beside three of nine on control | Withheld | Withheld again. |
| An uncounted fleet that idles at random | Withheld | Withheld again, as the price of that. The parked `test_a_fleet_that_idles_at_random_may_do_so_late_in_a_hold` gave way to 0.7.0's case, and 0.7.0's expected failure is back. |
| `test_a_leak_that_a_restart_cuts_short_is_not_shipped` | `undecided` | Pinned for each case again. The leak that lasts to hour 77 of 78 is `worse`, which is true. |
| Three tests of hangs in `test_untreated.py` | With format 4's seals, hangs in both arms ship. | Withheld, since such seals cannot tell them from a cold start that hides treatment's. With later seals they ship. |
| The calibration's targets in `launch.py` and `mishaps.py` | | All are back, and the method reports the misses. |

`test_bound.py`, `test_launch.py` and `test_rule.py` run without the wait for rare harm, so that they still test the rest of the rule at early looks. Users get no verdict for shipping
before day 11, which `test_lasting.py` tests.
