# One function decides a verdict

## Problem

A verdict was made once, and then passed through twelve functions that could each rewrite it. Their order mattered, and they disagreed on what stands:
mixed units withheld a `worse`, and vanishing series did not. A later one overwrote the reasons of an earlier one. A new path to a verdict had to remember
them all, and `launch` did not, so it shipped a leak that crashed every process.

## Options

| Option | Result |
|---|---|
| Keep the chain, and put it in one function | The order would still change verdicts: a doubt that left a run `undecided` hid a later one that would withhold it. |
| One kind of objection, which always withholds | It would clear `harmful`, and withhold runs that only need more time. The old functions had several distinct effects, each for a reason. |
| Withhold for what could not be seen | Already measured: [it costs most sound gains](unseen-in-the-first-line.md). |
| Findings, a table of effects, and a list that shipping must complete | Chosen: `analysis/verdicts/checklist.py`. The gravest objection holds, whatever the order. |

A metric's own checks use the same table. Set-asides and suspensions still choose which numbers are judged, and add their finding to those.
A check may read the verdict so far, to spare an analysis that only shipping needs. The helpers that widen an interval were also called `despite_`, and are renamed.

## The same answers

Every result of `analyze` and `results` in the analysis tests was recorded as JSON before and after the redesign alone: 21,728 results, with no other verdict or number.
These are all the differences, and each is meant. The calibration's worlds were compared by their rates, below.

| Difference | Results |
|---|---|
| The first line names harm through anything shared whenever clusters ran opposite arms. It had done so only for halves in holds, and so not for `matched` with `settles_within` in the washout. | 1,990 |
| It names a check that was `untested`: the washout's minutes, or either kind of carry-over. | 487, 49 and 11 |
| For a file, it says that the arms rest on the file. | 120 |
| Clusters with too little data, and hours that were set aside, are clauses of the same sentence, and so are in `unseen`. | 2 and 5 |
| When an edit withholds the verdict, so is the primary metric's own. | 18 |
| A reason is kept when another check objects later. | 3 |
| Notes come in the order of the list. | 1 |

One more is in no recorded result: an objection that leaves a verdict standing is now always among the reasons, where it was a note or nothing.

## Sound runs that are withheld

This is the redesign with [the fixes that followed](wrong-answers-of-the-analysis.md), against the commit before both. Each case has the same 100 fresh seeds:

    PYTHONPATH=. .venv/bin/python -P verification/calibration/verdict_rates.py --first-seed 21000000

| Runs | Figure | Before | After |
|---|---|---|---|
| 3,800 sound gains in 38 worlds, most of them chosen to be awkward | Withheld | 7.8% | 7.8% |
| | `better` | 88.0% | 87.9% |
| | `worse` or `harmful` | 0.1% | 0.1% |
| Of those, a 2% gain on 4 clusters at 60/30; at 20/5 | Withheld | 3%; 0% | 3%; 0% |
| | `better` | 54%; 65% | 53%; 63% |
| 300 with no effect | A verdict at any look | 2.7% | 2.3% |
| 700 misleading | Wrong at any look | 5.6% | 5.1% |
| Of those, a week with rare stalls | Wrong | 24% | 23% |
| Of those, a sudden leak; a steady one | `worse` | 4%; 1% | 4%; 1% |

The share withheld is the same in every one of the 38 worlds. The worst is 76%, where each cluster idles at random and nobody counts requests.
These worlds are tables, so they do not pass the checks that read seals or a history. The recorded results cover those.
