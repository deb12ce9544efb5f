# Deciding whether an effect lasts

A 1% gain was found in a fifth of 14-day runs. An earlier study put an oracle at 62% (95% for 2%), and most of the loss in a bound that
spent 3% where 10% was allowed. Its figures were not reproduced here. [The method](../docs/method.md) has the rule and its results.

## Schedules

One look, on 400 fleets, with each threshold set to ship the slowest taken-back gain in 8%.

| Holds, in hours | 1% at day 14 | 2% at day 8 | 2% at day 14 |
|---|---|---|---|
| The old: three rounds of 24, one of 78 | 40% | 70% | 85% |
| Three of about 21, then 96 on and 30 off, then one more | 37% | 75% | 85% |
| **Four of 21, then 96 on and 48 off** | 44% | 76% | 90% |
| Two of 42, then 96 on and 50 off | 40% | 70% | 85% |
| Three of 20 to 32, one of 82 | 38% | 75% | 82% |

## Rules

On 800 fleets, with daily looks and no checks.

| Rule | 1% | 2% | 3% by day 4 | Worst taken back |
|---|---|---|---|---|
| Odds of 5 | 36% | 85% | 44% | 8.9% |
| Odds that start at 3 and grow with time, and a looser end | 40% | 86% | 55% | 10.4% |
| No even odds needed at the end | 41% | 88% | 45% | 13.1% |
| Odds of 5, with a flatter prior on the noise | 40% | 86% | 46% | 10.1% |

Every point of power cost safety, so the second was tightened, and power misses its targets. Dropping the residual error, or some
nuisance terms, gained a point at most.

## What failed

- **Odds of 3.3, and 10% at the end,** found 1% and 2% in 37% and 80%, and 3% by day 4. But on fresh seeds the hardest taken-back gain
  passed in 13.0%, after 8.0% in tuning. They became 4.5 and 7%, and the manual's figures are from further seeds.
- **Dropping the shapes that the data rules out.** A plain cold start would then rule out a faint autoscaler. Clear shapes now join every answer.
- **Deleting `jumps.py`.** Releases at the old schedule's flips then gave false verdicts in 22%. It stays, as do `falls.py` and `silenced`.
- **A fixed bar for the short-run effect** gave 7.5% false verdicts at 60/30, where it shares its noise with the holds.
- **The shift test for a stretch of every stay.** One stretch shifted is another, so 29% of collapses shipped. `never_served` stays.
- **Halves as even as possible** were the same in every experiment, and 0.5% on 600 clusters was found in 32% of 50 runs. With 5% of slack it was 98%.
- **Stalls that have not happened.** At one for every two days, 15% to 17% of runs were `better` at some look. The next section has the cure.
- With mishaps, `silenced` withholds 12%: two outages amid incidents fall on treatment by chance.

## Stalls that have not come yet

Until its first stall, such a run has a sound one's data, so only waiting helps. An independent check replayed these rules on 300 runs with stalls
and 100 with each gain, on 40 clusters. Its replay of the odds left out the checks.

| First asked | Wrong with stalls | Median day of 2% | Of 3% |
|---|---|---|---|
| Day 4 | 15.7% | 10 | 5 |
| Day 6 | 12.3% | 10 | 6 |
| Day 4, with odds that fall from 36 to 9 by day 8 | 10.3% | 12 | 7 |
| Day 8 | 9.0% | 12 | 8 |
| Day 9 | 8.7% | 13 | 9 |
| Only at the end | 7.7% | 14 | 9 |

Day 8 seemed enough, but gave 11.2% on 400 fresh seeds, in 14 days and in 7. About half came through the early bound. So the question then waited for day 9,
even at a planned end, and early bounds have an error of 0.1%, from 0.5%. Those last steps were measured only together: 7.5% on 400 further seeds.
They cost most of the gain in power, and a 3% gain now takes longer than in 0.5.0. The cure is also only for this size and rate:
a larger gain is found sooner, and so more often before its first stall. Since nothing may ship before the longest hold has ended, an earlier
`better` would do little harm, if the limit were on advice to ship.

Before this change, which only takes verdicts away, 100 runs of each misleading world on 4 clusters at 60/30 were wrong in at most 5%. Ratios, a p90 and rare events
had at most 3% with no effect, and 4% when taken back. `loss/` met its target throughout. The rare loss of any blocks, which has no target, is as in 0.5.0 (80% and 81% of 600).

## Where the power goes

We guessed that the fitted noise or the schedule lost most of it. Neither did. These are single looks at day 14, on 2,000 fleets that were each pooled
into one series, with every threshold set to pass the slowest taken-back gain in 9%.

| Design | 1% | 2% |
|---|---|---|
| Only the 4-hour lag is asked. Two other shapes then pass in 11% and 13%. | 49.7% | 87.8% |
| Six shapes | 42.3% | 86.5% |
| **All thirteen** | 41.4% | 87.2% |
| Four other priors on the spectrum | 39.8% to 40.8% | 85.8% to 86.4% |
| The spectrum as a sum of five memories, under three priors | 39.8% to 40.6% | 86.7% |
| Nine schedules: holds of 14 to 29 hours, a longest of 78, that hold in the middle, no tosses, or more time on treatment | 39.8% to 45.2% | 85.8% to 89.4% |

So 41% needs all of the error at one look. Asking on day 8 as well, it took 10.0% of errors. We kept the schedule, whose own figure in that last row was 43.0%.
The longest hold in the middle did best on 1%, within noise, and would let a large gain ship four days sooner. Its power on day 8 was not measured.

These replay daily looks on 1,000 of the fleets, with no checks.

| Odds | 1% | 2% | 2% by day 8 | 3% by day 4 | Taken back | Rare stalls |
|---|---|---|---|---|---|---|
| 10, from day 9; 7% at the end | 30.2% | 79.7% | 0% | 0% | 6.1% | 3.9% |
| 5 on every day; 10% at the end | 37.4% | 83.8% | 53.6% | 44.0% | 10.1% | 14.7% |
| 4 on day 8, and more by the fourth power before it; 8% | 33.4% | 81.8% | 51.0% | 5.6% | 7.5% | 9.3% |
| 3, from day 8; 8% | 34.2% | 82.3% | 54.2% | 0% | 8.6% | 6.9% |

The rule was then near the last row, with 11.5% at the end. With the eighth power before day 8, 3% came on day 7, but rare stalls passed in 10.5% of 400 whole runs.

| Change | What it did by itself |
|---|---|
| Allow for three more spikes like the largest | Stalls were wrong at the end in 1.3%, from 7.2%. It costs 2 points of power. |
| Late harm needs a hundredth of the error until the longest hold ends | Verdicts on 3% were withdrawn in about 5%, from 8%. |
| A short run's bound has 0.2% of error | With the first row, a week's interval held in 96% of runs with stalls, from 89%. Under `settles_within` it nearly cost `benchmarks/launch.py` a gain of 10%, so there it does not apply. |
| No early verdict from one round alone | False verdicts on 15 recorded series fell from 5% to 2%. |
| No `worse` from late harm alone | The sixteenth series steps up late in the longest hold, and was convicted in 17 of 20 runs. On all sixteen, 8% became 1%. A leak with no other effect is now `undecided`. |

Those last two only take verdicts away, and came after most of the manual's figures. On single recorded series, three batches of intervals held in 98%, 94.3% and 91.5%.
One world on 4 clusters was wrong in 11 of its first 100 runs, and in 7.4% of 1,000.

A guardrail with an error of 6.5% fails to rule out 25% in 16% of sound runs. A bound of 9% would make that 13%, and ignoring any lean towards late harm 8.5%.
With two such guardrails even both would miss 70%, and each costs safety, so neither was taken. Under `matched`, the average request's error is 0.39%.
Weighing clusters evenly would have 0.22%, but would pass a gain that the busiest cluster takes back.

## Waiting for day 11

Asking on day 8 was wrong in up to 28% of runs in [four harder worlds](#tests-changed). They are now in the calibration, rebuilt from their descriptions, with a gain of 20% beside them.
These replay daily looks from day 8, with the checks, on 200 to 400 tuning seeds. Each harm has the worse of the fleets tried.

| First `better`; day with odds of 3 | Stalls beside 20% | Beside 5% | Daily resize | Taken back at hour 11 | 2% found; median day |
|---|---|---|---|---|---|
| 8; 8 | 18.0% | 14.0% | 12.5% | 10.0% | 74.5%; 8 |
| 9; 9 | 13.0% | 11.0% | 9.2% | 9.0% | 73.0%; 9 |
| 10; 10 | 8.3% | 8.0% | 8.2% | 7.8% | 73.0%; 10 |
| 11; 8, which is the wait by itself | 6.7% | 5.3% | 11.0% | 9.2% | 74.5%; 11 |
| **11; 11** | 5.7% | 5.7% | 7.2% | 7.0% | 73.0%; 11 |
| Only at the end | 4.7% | 3.7% | 4.2% | 5.0% | 70.0%; 14 |

The wait cures the stalls, and the later odds cure the rest. Day 10 was one standard error inside the limit, and such margins had twice failed on fresh seeds.
Indeed, day 11's 7.0% became 9.2% there. "Ship it" comes no later in a run of 14 days. A shorter run no longer ships before its end, and a small loss is `worse` three days later.
On fresh seeds, 1% and 2% went from 37.0% and 81.3% to 33.8% and 80.2%, and withdrawals from 5.7% to 3.1%.

No rule meets day 4. Half of 3% gains would have passed after 1.9 days on treatment, when 39% of runs have had no stall, so 19% would be wrong.
Ten percent needs 3.2 days on treatment, which is day 7, and then no other run could ever pass.

A run that ends sooner is still wrong: 20% for a gain of 5% in a week, and 53% for one of 20% in three days. Only refusing every such run a verdict would cure that.
We left it open, as an expected failure.

## A short run on real servers

`benchmarks.launch` left its gain of 10% `undecided`, with a bound from -1.26 to +0.20 ms. The end of the lasting rule still allowed for rare harm under `settles_within`,
and so had 0.3% of error where it could have 6.9%. Without that, five simulated days on 4 clusters find 5% in 76% of 300 runs, from 55%. The worst of four taken-back gains
passes in 6%, from 1%. The same seed then shipped on real servers, with nearly the same bound, and so did a fresh one.

## One cluster's one outage

Excusing an outage that healed within the longest hold withheld only 8% to 11% of runs with a cluster down for a day. But it shipped a crash that treatment caused,
which has the same data. The excuse is gone, and a third of those runs are withheld until the user sets the outage aside.

The target of 5% cannot be met safely. `unseen/crashed-for-a-day` starts its outage 24 to 72 hours into the longest hold, and none of 800 such runs shipped.
An accident starts in those 48 of 312 hours in 15% of runs, with the same data. So a rule that stops nine in ten of those crashes withholds at least 14%.
Ours guards the whole hold, which is 30% of the run. It is worse than 0.5.0 because that hold grew from 78 hours to 96. Repeating the hold would tell them apart, and was not built.

## False alarms about `settles_within`

Short pairs measure slow carry-over far more roughly than the effect. So three times a chance sign, at 5%, undid even a huge effect, and three more tests withheld
another 3%. With no holds, that sign now counts only beyond chance, and at the end a lesser sign from the other tests widens the interval. A wrong word is caught less often there.

## Tests changed

An independent check read each of these. The wider interval and `worse` for a leak are on the safe side. Only a wait falls under 96%, at 95.5%.

| Test | Change |
|---|---|
| `test_the_cautious_answer_falls_short_of_no_way_to_settle` | Now `test_some_answer_goes_as_far_as_any_way_to_settle`, at 95% of the move, from 96% |
| The primary bound's two ends | They share 5%, from 6%. |
| `test_a_leak_that_a_restart_cuts_short_is_not_shipped` | It also takes `worse`. |
| `test_a_declared_time_longer_than_the_washout_is_allowed_for_sooner` | The interval may reach 3.5, from 2.5. |
| `test_with_no_margin_the_first_line_names_the_harm_that_is_left_open` | Twenty seeds, the first among them, of which 18 must clear. Under 0.5.0 all do. |
| `test_a_lull_in_a_hold_is_idle_if_control_has_the_like` | Control's lulls must be far shorter, not just shorter. The old case stays, and ships: ten hours among three lulls of nine is chance. |
| `leak/rare-stalls` | Now `misleading/rare-stalls`, so every look counts |
| Uncounted idling, and a loss despite contamination | They now get their verdicts. |
| Early first lines; the pooled answer; CI's power case | The new wording; with spikes; 82% on 120 seeds |
| `test_one_cluster_may_be_down_for_a_day...` | Removed with the excuse. `test_one_clusters_crash_that_heals...` asks the opposite. |
| `test_a_gain_seldom_passes_before_a_stall...` | Its gain was like 3%, and passed early in 14% once day 8 was asked. It takes one like 2%, and asks the same of "Ship it" for a huge gain. |
| The examples' tests | Each runs one experiment, from up to three. The Prometheus effect may be 1.5 widths from the truth, from one. |
| `test_a_plan_has_at_most_six_points...` | No longer an expected failure |
| `recorded/` | Every daily look counts, and not only the last. |
| `test_a_verdict_can_come_before_the_interval...` | It asks 6 of 12 runs by day 10, from 5 by day 14. It had stopped looking for withdrawals after day 10, and the check restored that. |
| `test_nights_that_sometimes_run_late...` | An outage that healed must withhold the verdict. |
| `sound/2%-gain-busy` | It looks only at the end, which is all that its target judges. |

These came with the wait for day 11, after that check.

| Test | Change |
|---|---|
| `test_bound.py`, `test_launch.py`, `test_rule.py`, four tests in `test_lasting.py` and one in `test_power.py` | They switch the wait off, with the same asserts, since it would hide the rest of the rule. Three new tests hold the wait. |
| `test_a_verdict_can_come_before_the_interval...` | It asks its 6 of 12 by day 11, from day 10. |
| `test_a_gain_seldom_passes_before_a_stall...` | No case is expected to fail, and a huge gain counts at any look. `3%-gain-with-rare-stalls` has its target. |
| `test_served.py`, `test_served_labels.py` | The garbage collector is off. In simulation, a pause of a second withheld the verdict at 22 of 60 places. |

The earlier check judged the stall test to be eased: its old gain passes early in 13.3%, which the wait has since cured.
The Prometheus bound is eased too, and stays: with nine degrees of freedom the old one failed a right answer once in a thousand, for each of two stores.
It also read the changes to `test_untreated.py`, which only withhold more, and tried these worlds on fresh seeds. Each cell is `better` at some daily look, and then "Ship it".

| World | Runs | 4 clusters at 60/30 | 40 at 20/5 |
|---|---|---|---|
| A gain of 1.5% to 4% is taken back exactly, in one step after 10 to 12 hours | 400 | **12.5%**; 8.8% | 5.5%; 3.3% |
| A daily resize turns a gain of 2% into a loss of 0.5%, after three hours on treatment | 400 | **12.8%**; 6.0% | **10.8%**; 4.0% |
| Rare stalls beside a gain of 3% | 100 | **13%**; 4% | **15%**; 3% |
| The same beside 5% | 100 | **22%**; 7% | **28%**; 3% |
| A leak after 55 to 75 hours, at the end | 100 | 0% | 0% |
