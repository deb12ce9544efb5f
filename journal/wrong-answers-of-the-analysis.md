# The analysis's known wrong answers

Each had a row among the known issues. [The rates before and after](one-function-decides.md#sound-runs-that-are-withheld) are for all of these together.

## A candidate that crashes or hangs won its screen

Its slow requests leave no measurement, so it led, and put the others out after two rounds. That is too soon for any test of its deaths.
So it takes two rules: a sign test drops it, and until then a suspect may not lead. The table gives how often the fastest of four candidates won, in 60 screens.
Churn is a death in every fourth block of each cluster, under any arm.

| Rule | It crashes once a block (4 clusters) | The same amid churn | Once in five blocks | The same amid churn (40) | It is sound, amid churn (4; 40) |
|---|---|---|---|---|---|
| None | 100% | | | | |
| Suspect from two rounds against none, or at 10% | 2% | 12% | 58% | 23% | 98%; 98% |
| And in the first eight rounds, from failing as often as control | 0% | 40% | 27% | 28% | 98%; 100% |
| **Chosen:** and no step while all are suspect | 0% | 0% | 27% | 2% | 100%; 97% |

The second try was worse amid churn, since everybody was then suspect, and the rule fell back on all. Of the 27%, most had no crash in two rounds, whose chance is 20%.
On 4 clusters, churn lengthens a sound screen from 1.08 days to 1.19. With no deaths, nothing changes. Hangs that nobody counts still pass the screen, and are left to the verdict.

## The bound fell short of an effect that sets in after a wait

The known case reached 95% of the effect. A scan found worse: 81% for a wait of 12 hours, and 74% on another schedule. A fit trusts the edge of a sharp wait, so it misses one an hour away.

| One more shape | Waits of 6 to 10 hours; 11; 12 | Cost |
|---|---|---|
| None | 89% to 99%; 86%; 81% | |
| Five more sharp waits | 88% to 99% between 5 and 11 hours; 84% at 12 | It mends only those five. |
| A wait that fades from 4 to 18 hours | 102% or more; 101%; 99% | It outlasts the time to settle, and a harmless spell widened the interval's end from 0.71 to 1.3. |
| **Chosen:** one that fades from 4.8 to 12 hours | 97% or more; 94%; 89% | That end is 0.79. A 2% gain is found one or two points less often. |

At first it could join the model, where it took the place of late harm, and a leak lost its `worse`. It also changed which blocks were spikes, and so moved estimates by up to
0.85 of an interval. It is now only one more answer. What is left, in the last two hours, is a stated limit.

## A sudden leak ended `undecided`

Late harm was certain in most such runs, but it convicted only a treatment with a clear short-run effect, since a release late in the hold looks alike. A release stays
when the hold ends, though, and a leak does not. So we measured the drop at the flip back by itself, with the level free from the hold's last hours on.

| `worse`, in 192 runs | Before | No condition | A drop of 2 standard errors | Of 3 |
|---|---|---|---|---|
| A sudden leak | 8.3% | 42.2% | 38.5% | 26.0% |
| No effect; with releases; with those at noon | 2.1%; 3.1%; 0.5% | the same | the same | the same |
| No effect, on 16 recorded series | 0% | 1.0% | 0% | 0% |
| No effect, but an incident of 30% that starts between hours 190 and 300, for six hours or more | 0.5% | 6.8% | 5.7% | 3.1% |

We first chose 2.5, at which a sudden leak was `worse` in 32% of fresh seeds, from 4%. Commit 117799f7 has that code. We then took it out again.
An `undecided` leak does not ship, so it is a late answer. The last row is a wrong one, and it halts a harmless run. An incident may stop `better`, but it must not convict.

## A short run ships rare huge stalls

Until its first stall, such a run has the data of a sound one. A week has three and a half days on treatment, so a stall that comes once in two days has not come in 17%.
To get under 10%, a rule must therefore refuse over 40% of sound weeks with a large gain, and to end it, all of them. No test of the data can do better, so none was built.
The first line now says how rare a harm the run could have missed: a third of its time on treatment, which is a 95% bound. It still ships, in 23% of such weeks.

## Lookups counted as requests

An agent with `--hits` makes a measurement of each lookup, so saving one looked like losing 40% of the requests. Seals count requests only by whole block, and do not say whose each
measurement is. But where the counted requests cover every value of the primary metric, they are the traffic, and that metric says how they were spread over the block.
The other rows could be another app's requests, so a clear fall in them is in the first line. Where any app is unwatched, nothing changes.

With only existing metrics nothing is counted. We considered taking the primary metric's count for the traffic. But a guardrail's count that falls by a third has the same
bytes whether queries were saved or another route hung, so that would ship the hang. It stays withheld, and the next step now says to divide by requests.

## "One more pair", again and again

The forecast sized the run for a planned end, whose interval is far narrower than an early look's. It now searches for the first early look with an 80% chance,
and takes the planned end only if that comes first. It uses the interval's nearer end, and promises nothing before day 11 where the wait for rare harm applies.
A run that was decided at 13 pairs had been told 7, 8, 9 and so on. It is now told 14 to 16.

## Deaths by arm differed from those of `blocks`

A death at a block's very end is tested under both arms, and the words gave the likeliest dating. They now give the seals' counts, and then the other dating if it was used.
One at a flip to treatment has its own clause in the first line.

## Tests that had been eased

| Test | Now |
|---|---|
| A hang in a hold, beside lulls as long under control | Its old input has a sound run's data, and still ships. `silent_holds` is then `untested`, and the first line says so. A test demands that, with a twin that has no such clause. |
| A large loss under contamination, which went from `worse` to `withheld` | We put it back, and undid that. Three other tests demand `withheld` for such runs, and a cache that two arms share can itself cause a loss. It halts either way. |
| Two tests of long stops, which gained an operator's `clock --accept` | Not put back. [A clock may not move fleet time on its own word](bugs/one-clock-moves-fleet-time.md). An experiment starts late, and no row is wrong. |
| Every way to settle is reached to 96% | Back, with seven more waits. |
| One declared day bounds a loss within a quarter | Still an expected failure. Its likeliest answer has a standard error of 0.3 on an effect of 2, so this estimator's 95% interval cannot end below 2.5. |
| A noisy guardrail with seed 1 ships | Still an expected failure. Its noise leans to late harm by 2.2 standard errors, as a leak's would. |
