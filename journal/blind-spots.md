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

It also still shipped hangs of 0.5%. So we took it back, and the verdict only gives the bound. Most of that noise was [the daily cycle](bugs/daily-cycle-hid-hangs.md), which is now taken out.
Hangs of up to about 1% still ship. A fix needs a count from those apps, or the user's word in the file.

## Deaths at a flip

Churn drowned one death at each flip in a whole block's count. We first gave a block's first minute its own sign tests. That minute was a guess:
it held too much churn for a short run, and missed a later crash.

Now a seal's summary has the moments of its deaths, as 52 bits. The stretch in which they bunch most is found without looking at the arms, so its sign test needs no
correction for the search. A second stretch is tried too, since the first may be a job that kills by the clock. On Poisson deaths at three rates, that raised 2 alarms in 1,800 schedules.
It takes 0.8 s for 400 clusters and 1,008 blocks, if all of them have deaths.

| One death so long after each flip | Shipped, of 10: 30 pairs amid 30 a block | 100 pairs amid 12 |
|---|---|---|
| 2 s, 50 s or 200 s | 0 | 0 |
| 15 minutes | 7 | 0 |
| 50 minutes | 10 | 0 |

A death that keeps no time cannot be found amid dozens. In 30 pairs, 22 more among 1,800 are half a standard error, so a rule that refused 99% of such runs would
refuse over 96% of sound ones.
