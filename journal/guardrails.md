# Guardrails that decide

**Problem.** A 2% gain in latency with ninefold errors was `better`, and so was one whose guardrail was misspelt, withheld or edited away.

**Blind guardrails multiply false alarms.** Once a withheld guardrail stops a launch, each one's checks can. With three guardrails and 0.2% fewer retries, all
200 runs had a guardrail withheld for traffic, which has no size against an effect of zero. So what is common to the fleet is judged once, on the primary metric. A
guardrail's own checks share a quarter of the usual level, and ignore a bias below its margin.

**Harm stands when a check fails.** We first required harm to be twofold if the guardrail's own check had failed. A test with a 20% harm was then `withheld`
for a chance drift of a fifth of it. Neither verdict ships, but `harmful` is the more useful, and the failed check is given beside it. The primary metric's
own quantiles are the exception: they share its carry-over, so they stand or fall with it.

**Harm among excluded requests.** One crash must be able to stop a launch, yet one crash is no evidence about the arm. Using the guardrail's margin would
stop about half of all runs that have one accident. So a single incident must make treatment twice as bad overall, and lesser harm must repeat.

**Edits after a look.** A note alone would not reach a pipeline that reads the exit code. Always judging by the first definition would call a treatment `harmful`
because someone had mistyped `better`. So the run is judged both ways, and is `withheld` if the edit is what makes it shippable.

**A ratio of two sums.** Taking the denominator as a metric's count is the least code, but drops every block with no denominator, and looks like moved traffic
whenever treatment moves the denominator. Linearizing each arm about its own ratio gives an ordinary mean per request, so no check had to change.

## Quantiles and their buckets

Interpolating inside a 3% bucket called a timeout `worse`, and a true +5 `no_difference`. From 100 runs of a 2% gain on 4 clusters, for the p99:

| Interval | Median half-width | Finds the gain | Holds the truth | Six awkward shapes |
|---|---|---|---|---|
| Jackknife alone | 0.14% | 100 | 97 | All miss |
| Widened by each arm's whole bucket (`04d5a50`) | 2.5% | 4 | 100 | Not run; it contains the next |
| Widened by how far the bucket's density is from its neighbours', and by any rounding step (chosen) | 0.22% | 100 | 100 | All hold |

Whole buckets assume nothing, but would make a quantile useless as the primary metric. Roughness alone is blind to whole numbers, which fill their buckets evenly, so the
step is read from the sums. A quantile at a gap between two modes defeats the jackknife, so the interval also covers one that is built on ranks.
The price is over-coverage: 97-99% where 94-98% is the aim. Values on some other grid that divides the buckets evenly can still be missed by up to one step.

## A guardrail that is still coming into view

We had assumed that an undecided guardrail should stand in nobody's way, since a noisy one would otherwise block every launch. On three real servers,
a treatment with a 15% gain and 70% more errors was then announced by the webhook as "Ship it", and as `harmful` half a minute later.
An early look's interval is four to ten standard errors wide, so the precise primary metric is always decided first. Now an early verdict for shipping waits
while a guardrail's estimate is past its margin by a sixth of its interval's width. The planned end is unchanged, so a noisy guardrail costs only time.
