# Setting hours aside without inviting fishing

## The problem

An unrelated outage can drown an effect. But whoever may leave out hours after seeing them can leave out treatment's worst. `python -m verification.calibration set-aside`
has such an operator: treatment does nothing, and they spend a tenth of the run on its worst one or three stretches.

## Options

The share of 400 runs that end `better`, with four clusters over four days. It is about 2% with nothing set aside.

| Guard | One stretch | Three |
|---|---|---|
| Only the limits: three incidents and a tenth of the run | 10.0% and 7.5% | 17.8% and 15.8% |
| The verdict must stand without as many of treatment's best hours | 4.2% | 7.2% |
| **Without twice as many** (fresh seeds) | 2.8% | 2.0% |

The first row has both sets of seeds. I expected the second row to be enough, since it is symmetric. It undoes the shift, but cutting both tails narrows the interval, as
for any trimmed mean. The second row is today's code without the `* 2` in `_lengths`.

Dividing the error by the number of stretches that could have been chosen was not built. It would about double the interval for one incident, even when the choice was forced.

Over 14 days the same operator gets 0.2% to 2.2%, where the limits alone give 1.5% to 15.5%. With a real effect and a real incident of four hours, `better` rose from 70% to 83%
over four days (89% with no guard), and from 88% to 94% with holds. In 14 days without holds it made no difference: 95% and 94%. The intervals held the truth in 95.5% to 98%.

## Other decisions

- **It is in the experiment's history,** so it has an author, is in every backup, and is never trimmed. It is in no version, since it changes no block.
- **There is no undo and no preview,** or the limit of three would mean nothing.
- **Each step is judged.** Otherwise a second set-aside could clear the `worse` that the first uncovered.
- **A hold is not dropped whole.** A run has only a few rounds, so one pair would then remove any round that looked bad. The pairs keep their arms and are read as idle, which the
  carry-over regression and the checks for loss already understand.

## Open

- The guard looks at the primary metric's mean. A set-aside can clear a guardrail's doubt, short of `harmful`, or a failed check, on the operator's word alone.
- The grid of blocks does not mark the pairs that are set aside. The notes and the history name them.
