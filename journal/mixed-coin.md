# The mixed coin: a schedule that can see a full launch

**Problem.** The first release said `better` in nearly every run when clusters shared a database that the change slowed, and in most when an autoscaler took the gain
back. On the stand-in fleet it gave -0.49 ms for a truth of +1.33. No check could have helped. Matched clusters keep the treated share near a half, so a shared effect is in both arms.
The holds were so noisy that they "agreed" with anything. And the washout fell on the same minutes of every hour.

## The race

Standard errors in percent of latency, for 40 uneven clusters, 14 days and 20-minute blocks under the rough noise, from 30 seeds (`designs.py` at `0e9e3db`).
"Launch" is the short-run effect with the shared effect and carry-over added. The last column is carry-over in the fleet as one, which is the only view of a shared thing that is slow.

| Schedule | Short run | Shared | Carry-over | Launch | Fleet as one |
|---|---|---|---|---|---|
| matched | 0.04 | 0.52 | 0.43 | 0.68 | blind |
| fleet | 0.07 | 0.00 | 1.78 | 1.79 | 1.78 |
| independent | 0.05 | 0.21 | 0.81 | 0.84 | blind |
| matched, with a quarter of the pairs on the fleet's toss | 0.05 | 0.12 | 0.43 | 0.45 | blind |
| holds of 6 h, stretches of 6 h, one round in 3 together | 0.14 | 0.00 | 0.43 | 0.45 | 1.59 |
| holds of 12 h, stretches of 12 h, none together | 0.12 | 0.00 | 0.29 | 0.32 | blind |
| holds of 12 h, stretches of 12 h, one round in 3 together | 0.12 | 0.00 | 0.34 | 0.36 | 1.23 |
| holds of 12 h, stretches of 12 h, one round in 2 together | 0.12 | 0.00 | 0.35 | 0.37 | 1.11 |
| **holds of 24 h, stretches of 12 h, one round in 2 together (chosen)** | 0.14 | 0.00 | 0.32 | 0.35 | 0.77 |
| holds of 24 h, stretches of 24 h, one round in 2 together | 0.11 | 0.00 | 0.36 | 0.37 | 0.77 |
| holds of 48 h, stretches of 12 h, one round in 2 together | 0.20 | 0.00 | 0.30 | 0.36 | 0.79 |

"Together" means on the fleet's toss. In the rows with holds, every cluster is held in every round, and three short pairs of four are together.

- The short-run effect is not what limits a verdict. Carry-over has ten times its error under `matched`, so it pays to give up most of the short pairs for holds.
- A quarter of the pairs on the fleet's toss is the smallest change that sees a shared backend. It leaves the fleet blind to a slow one.
- No fleet rounds gives the best launch error, 0.32 against 0.35, and is blind in the same way. We paid the tenth.
- Holds of 12 hours lose to 24 hours in the last column. Holds of 48 hours gain nothing, and delay the first verdict.
- The first round is on the matches' tosses, because they give evidence from the first hours of a hold. That is what brings a 3% gain on day 3.

The price is a short-run effect three times as noisy. A user who can vouch for the change gets it back with `settles_within` and `coin = "matched"`.

## Evidence, not the absence of an alarm

Each bias is added with its noise, and the verdict must survive. By the errors above, requiring the full 96% interval of that sum would find a 1% gain in only three runs of four. So the short blocks keep
false verdicts rare, and the sum only has to be on the right side with a one-sided error of 10%.

We then wrote 38 worlds with a separate generator, and sent them through the code that reads files. Three things broke. Each figure is the share of wrong verdicts in 100 runs, at 20/5 unless it says otherwise.

| World | Before | After |
|---|---|---|
| An autoscaler with a time constant of 6 hours, 4 clusters | 11% | 8% |
| One of 3 hours, 4 clusters at 60/30 | 8% | 5% |
| A shared database that lags by 45 minutes, 40 clusters | 25% | 9% |
| A shared autoscaler of 3 hours that takes back a 3% gain, 40 clusters | 32% | 12% |
| The price: a right verdict on a 1% gain, 40 clusters | 91% | 88% |

**The error was one in eight.** With few clusters the truth is well inside the noise, so wrong verdicts approach the evidence's own error. That must then be no more than we promise.

**Pooling flattered itself.** Weighting two estimates by their own errors favours the one whose error happens to be low. On 4 clusters the estimates scattered by 1.40 where they
claimed 1.28. Meier's correction closes that.

**The second opinion tested the wrong thing.** It asked where the fleet's effect ends, with three time constants. Whether it moves at all is a question for one, whose statistic was 4.4
where the other's was 3.3. And an objection stopped a verdict only if it reversed the sign. Now the verdict must stand on the estimate that objected.

The same sharper sign checks `settles_within`. With a false declaration on 40 clusters, wrong verdicts for a costly flip fell from 23% to 2%, and for an autoscaler of an hour from 30% to none (30 and 40 runs).

## What failed

- **A separate fit with one time constant.** A large carry-over of another shape leaks into it differently in the fleet and between clusters, and looked like a shared backend. The sign is now a
  combination of the full fit's slopes, which is exact and needs no further regression.
- **Objecting to any clear sign.** Short runs with huge effects became `undecided` in 4% of runs. A sign must be large enough to matter.
- **Letting each second opinion object on its own sign, not on its gap** (`0fa0601`). In theory that is sharper. Wrong verdicts in three worlds did not move: 14.5, 19 and 17% against 14.5, 18 and 17%.

## What is left

A slow effect in something shared can be seen only against the noise of the whole fleet, which no matching cancels. By its error, asking that estimate to confirm every verdict would find a 1% gain in about
half of the runs. We chose to decide, and to state the limit. [Calibration](../docs/method.md#calibration) has the worlds in which that choice gives more than 10% wrong verdicts.

The regressions made the analysis of 400 clusters several times slower.

Shocks that hit the whole fleet at once are the other weak spot, since they go straight into the pairs on the fleet's toss. With such deploys and incidents a 1% gain is found in only 62% of runs, mostly because
the short blocks' interval holds zero. The matched pairs would see it, but their interval is not one for a launch. We have not tried letting them decide, with the fleet's pairs as evidence only.
