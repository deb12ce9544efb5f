# Why sound runs are still withheld

The goal is to withhold at most 5% of sound runs amid outages and deploys, and to ship no treatment that causes the loss. We miss the first half.
Each looser rule that we tried shipped more of the harmful twin, so none is in use.

## Which checks withhold

`verification/calibration/verdict_rates.py --first-seed 21000000 --seeds 60` withholds 8.4% of its sound runs. Six of its 38 worlds give three quarters of that, and the
other 32 average 2.6%. With 60 seeds, a single figure is rough. The checks were counted on other seeds.

| World | Withheld | Mostly by |
|---|---|---|
| Clusters idle at random, and nobody counts requests (four worlds) | 22% to 80% | `silent_holds` |
| The same, counted | 0% to 5% | `silent_holds` |
| A cluster is down for a day (two worlds) | 25% and 32% | `silent_holds` |
| 0.2% fewer retries, with only sums and counts, on a busy fleet; the same with outages and deploys | 10%; 18% | `traffic` |
| Six deaths | 8% | `deaths` |
| Deploys that kill | 0% to 5% | `deaths` |

## A longer lull passes for idling

A lull is excused if it is no longer than control's. We tried multiples of that, on 60 runs each with a gain of 8% and no counts.
In the twins, one cluster idles at random, and also hangs once, after one to three days on treatment.

| Excused up to | Control's length (in use) | Twice | Four times |
|---|---|---|---|
| Withheld: one cluster idles | 33% | 13% | 5% |
| Withheld: each idles | 82% | 42% | 15% |
| Shipped: a hang of 8 hours | 35% | 65% | 87% |
| Shipped: of 12 hours | 18% | 43% | 75% |
| Shipped: of a day | 0% | 8% | 42% |

A hang that nobody counts has the bytes of a lull, so any threshold trades one for the other. Counting requests as they begin ends both errors for the most part.

## A lost day is bounded

We worked this out, and did not build it. A day of the busiest of four clusters is about 6% of treatment's requests. If those were ordinary, the verdict stands, and
`hidden_effect` already finds that. But the check asks whether a leak crashed the cluster, which a launch would do again and again, so no bound is small.
Only one hold goes beyond about 31 hours, and no other stay can show that the cluster comes through. The user can say so, by setting the day aside.

## Fewer retries are bounded by a source's buckets

With single values, the ranks bound what absent requests could explain, and a small shortfall is borne. Sums and counts bound nothing:
see [the hang that shipped](bugs/summary-excused-lost-slow-requests.md). A source's buckets give ranks too, so we tried those, on one run of each kind.

| The mean's verdict | In use | With the buckets' ranks |
|---|---|---|
| A gain of 5%, and 0.2% fewer retries | `withheld` | `better` |
| No gain, and the slowest 0.2% or 0.8% hang | `withheld` | `withheld` |
| A gain of 5%, and the slowest 0.8% hang | `withheld` | **`better`** |

The ranks show that the gain is real, and not that nothing hung. With the SDK, `unrecorded` shows that, and existing metrics have no such count.

## Deaths are scaled to equal time

With the longest hold first, treatment has about 60% of the time, so four deaths against none come by chance more often. We scaled the counts of surges to equal time.
In 150 runs, that took the withheld share with six unrelated deaths from 6.7% to 5.3%, and shipped a treatment that kills about seven nodes in 14% instead of 11%.
The test is unchanged. Its words now give the share of the time, since 684 deaths against 401 had read as harm.

## Neighbours

Beside neighbours, a run is withheld when their holds leave it undecided at its end. To call that `undecided` would lower the figure, and give nobody a verdict.
