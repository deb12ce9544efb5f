# Several candidates in one experiment

## Problem

Eight candidates took eight experiments, about 110 days, and nothing ranked them. Two arms were assumed in the wire, the schedule, the watch and most of the analysis.
[The manual](../docs/candidates.md) has the rule and today's figures.

## The shape

| Option | Why, or why not |
|---|---|
| Pairs of control and one candidate, with two arms on the wire | It changes least. But half of all blocks go to control, and a target's vouch names only a version and an arm, so it could not tell two candidates apart. Not built. |
| Teach the verdict several arms | It needs a correction for the choice, and a fortnight has too few holds to share. Not built. |
| **A screen with up to nine arms, after which the winner is arm 1 of an ordinary version** | The verdict, its checks and the two-arm watch stay as they are. They see an edit of the arms. |

So a number names an arm only within a version. Suspensions therefore store a candidate's name, and a grant withdraws arms run by run.
`Arm` stays an enum of two members that also takes 2 to 8, since the analysis iterates over it. Spools needed no new version: the last release already leaves format 3 alone.

A step is the first look, at the end of a round, that changes anything. That makes it a function of the seals, whenever a server gets to it, so `audit` can replay it.
The ranking reads the seals' lines and not the panel, whose histograms are merged by pair over two arms.

## The estimator

Each row changes one thing. These runs had only the usual noise, a screen of at most two days, and 60 or 100 seeds.

| Change | Case | Picks the best | Days |
|---|---|---|---|
| Levels for clusters and blocks | Seven rivals half a point behind | 83% | 2.0 |
| Each turn as a change from the one before | The same | 99% | 1.2 |
| The same | A rival adds 3% to the block after it | **0%** | 0.6 |
| Terms for the arm before, if a test at 1% finds them | The same | 100% | 0.5 |
| The same | A closer rival adds 1% | 95% | 0.8 |
| Those terms always | The same | 98% | 0.8 |
| The same | Seven rivals | 98% | 1.4 |

A balanced order protects only plain means from carry-over. Differences reward an arm that spoils its successor. We guessed that terms for the arm before would give back
all that differences gain, and so tested for them first. They cost a fifth of a day in the closest field, so the test was deleted.

Two more mistakes showed in measurements:

- The 95% intervals held the truth in 91%. A block's level is mostly the busiest cluster's, whose residuals so understated its noise. Allowing for that gives 94%.
- Alternating sweeps for the two kinds of level took 6.2 s for 2,000 clusters with 2% of blocks missing. One solve takes 0.46 s, and 0.14 s for 600.

## The rule's constants

On all four kinds of noise, seven close rivals fell from 99% to 93.5%. These are 400 seeds, and the manual's are others.

| Longest screen | Level for trailing | Seven rivals | Days, in the usual field |
|---|---|---|---|
| A seventh of the run | 0.2% | 93.5% | 1.2 |
| A fifth | 0.2% | 96% | 1.2 |
| A fifth | **1%** | 96.5% | 0.95 |

That missed with the default blocks of an hour, where a fifth of a fortnight holds only seven rounds of nine arms. These are the usual field, on 400 seeds.

| Longest screen | Also drop the last few as time passes | Picks the best | Days |
|---|---|---|---|
| A fifth | No | 89.5% (other seeds) | 2.6 |
| A fifth | Yes | 89.3% | 2.5 |
| **A third** | **No** | 95.5% | 3.7 |
| A third | Yes | 96% | 3.6 |

We guessed that forced drops would give the last two enough turns. They gained nothing. A third was already the outer limit, so the fifth was deleted.
With the winner's test, on 200 seeds, that took the mean days from 12.6 to 13.0, and the runs that ship from 61% to 67%, which is within chance.

A kept candidate that was only spared until the end would still lose on short blocks. So it meets the leader in long stays, which cost about three days.

## Harm

The two-arm watch bets on a harm's return to one cluster. A candidate visits a cluster once in a round, so that test would take days. A screen has its own
evidence: harm that ignores the arms falls on each equally. In a model with three candidates, one that fails half of its requests is proved after 20 s of harm on
40 clusters, and after 100 s on one or four. Eight days with 110 unrelated incidents gave 102 suspensions and dropped nobody. The highest odds were 64, of the 1,000 needed.

Reports mix the arms of blocks under a minute, so there every candidate is withdrawn, and sealed blocks name the culprit by Fisher's test. In a first live run
the others then rested until the experiment was over. They now resume as soon as one is proved.

## What an independent check found

| Fault | Now |
|---|---|
| A restore used up the screen's time. The runner-up then won on four blocks, and the best was dropped as not measured. | Only measured blocks count as time. |
| On one cluster, one lost block in the last round put the leader out. | It takes two rounds without a usable block. |
| A harmful candidate stays suspended for good, and the watch took that for time in which the winner did not run. So no suspicion of the winner was ever cleared, and a cut-off node's own suspension could be ignored. | The watch finds a suspension's arm by its name, and leaves out those of dropped candidates. |
| `status` and `fleet --record` called the first candidate `treatment`. | They give names. |

One earlier test changed: `tests/halting/test_grants.py` compares a choice's arm and settings, and not its new name. The check found it as strict.

## What misses

Eight candidates take 11.1 days on average, against a target of 10. The screen takes 0.9 of them, so no screen could close the gap. The other 10.2 are the verdict's on a gain of 2%.
With blocks of an hour they take 13 days.
