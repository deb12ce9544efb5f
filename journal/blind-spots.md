# What may ship where nobody counts

## Problem

A crash in every block, or hangs in 0.5% of requests, shipped in 99% of simulated runs where nothing reported them.

## Deaths

| Option | Result |
|---|---|
| Withhold on any unwatched block | One restart of an agent leaves such a block. Seals also count every source, so all runs on existing metrics would be withheld. Not built. |
| Withhold if half of a cluster's treatment, or the end of its longest hold, was unwatched | Chosen. A user who names the clients early keeps the run. |

Sources are subtracted, since their agent names a death as `unread`. A listening agent now reports deaths from its start, since unnamed rows mark their own blocks.
The cost is every verdict for shipping on unnamed clients, on nodes of 0.5.0 or before, and on uncounted rows beside an idle listening agent of 0.6.0. Other runs lose nothing.
While a server of 0.6.0 owns the cluster, a new agent's unnamed clients pass for watched.

## Requests (open)

Existing metrics and `/v1/record` cannot count requests as they begin, so only the traffic can show a hang. We built a rule that withheld unless the traffic's 95% bound ruled out as many
hangs as could explain the gain. We had guessed that the bound would be under 1%. On 4 simulated clusters over 14 days at 60/30, it was 0.7% to 4.5%.

| Sound gain, with no histograms | Would ship | Of those, withheld |
|---|---|---|
| 1%, with `settles_within` | 29 of 40 | 11 |
| 2% | 21 of 40 | 21 |
| 8% | 12 of 12 | 8 |

It also still shipped hangs of 0.5%. So we took it back, and the verdict only gives the bound. A fix needs a count from those apps, or the user's word in the file.

## Deaths at a flip

Churn drowned one death at each flip in a whole block's count. Deaths in a block's first minute now have their own sign tests, at 0.1%. On Poisson deaths at three rates,
those raised no alarm in 900 schedules of 14 days. A crash that comes later in the block is still drowned.
