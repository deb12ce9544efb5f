# Allowing for other experiments

## The problem

Experiments that start together hold at the same hours, and a run has only four tosses of holds. One neighbour in eight therefore has our holds exactly, or their
mirror. The fleet's series took its error from a spectrum, which spreads a neighbour's effect over all frequencies. See [the bug](bugs/neighbour-made-verdicts.md).

## Options

| Option | Result |
|---|---|
| Keep new experiments' holds apart | Not built. Starts a day apart still gave 13% false verdicts, and running experiments must keep their arms. |
| Always fit every shape of every neighbour | Not built. Four neighbours that do nothing would use up all four rounds, and withhold everything. |
| Fit the neighbours that clearly act, and ask the verdict to stand with and without the best rival | False verdicts beside 1, 3 and 10 that act and start together: 5%, 8% and 15% (60 seeds). Several neighbours, none of them clear, add up to our pattern. |
| That, and a finding that the short blocks do not share must stand with every neighbour given our own shapes | 3%, 3% and 1% (100 seeds). But short blocks that agreed by chance let through an effect twenty times their own. |
| **Chosen:** the interval always covers that last fit. The short blocks stand in only where it cannot tell the effect from none. | The figures are in [the method](../docs/method.md#other-experiments). |

Letting a rival simply join the model was rejected on paper: an idle neighbour with the same long hold would take the blame for our own leak, which would ship.

Two more paths needed the rule. The effect in washouts is measured mostly in holds, so it is fitted beside the neighbours too. Adding the difference between two
fits to the old estimate left a bias of five standard errors, since they weigh blocks differently, so the fit replaces it. And six early pairs all fall with a
neighbour's, or all against, once in 32 runs, which leaves no scatter. That is now treated like six pairs in one order.

## What it costs

A run with no neighbour gets the same answer as before. Neighbours that act take most of the power, since their effects are real noise in the short blocks too.
Taking their arms out of those differences would win some back, and was not tried. Each statistic needs up to three models of its holds in place of one, and a search.
That time was not measured.

## On other clusters

An experiment on other clusters can act through a shared backend, and nothing says what is shared. To count every experiment of an install would leave the last fit with no answer.
Only holds can pass for ours, so the 16 with holds that started nearest count. These runs are beside one that acts and starts with ours, on seeds from 5,300,000:

| Option | False verdicts | A 3% gain is found |
|---|---|---|
| It counts only if it acts or is the rival | 8.3% of 60 | Not run |
| It is a neighbour like any other (chosen) | 3.3% of 120 | 62% of 120, against 82% of 60 alone |

Unrelated experiments pay for that. Among 12 with one start, a model tester had 3 of 16 true gains withheld, against 0 of 8 on 0.6.0. A loss of 5% was `worse` after a median of 75 pairs, against 44.
The user's word on what is shared would win that back. The test is `test_an_experiment_on_other_clusters_makes_no_verdict_through_a_shared_backend`.
