# Words that agree with their numbers

## The problem

A model tester read the page of 0.7.0 in a browser, and found it contradicting itself and the seals.

- One guardrail had three worst cases: "could still raise error by 18%", "At most 16% worse" and "-11.4% to +24.2%". They were the
  bound on a launch with control's error, the same bound divided by control, and the wider interval that must prove harm.
- A suspended run said "Keep it running", and its block said "Treatment, Running". The analysis knows only seals, and the grid knew the schedule.
- A healthy fleet and a frozen one got the same sentence after a halt.

## A guardrail's row

| Option | What came of it |
|---|---|
| Judge guardrails by the wider interval | Not built. It changes verdicts to mend words, and fewer sound runs would ship. |
| Show only the bound on a launch | Not built. Its good end can be above zero while the standing is not "Worse", which is a new contradiction. |
| Show each end that a decision rests on | Chosen. `as_shown` takes the bad end from the bound, and the good end from the wider interval. |

The first line, the standing and the row all go through that function. No verdict and no number in the JSON changes.

The rule compares a bound with a margin in the metric's units, but a range in percent also has control's error. So a range can end at
+1.1% while the metric is within a margin of 1%. Dropping that error would have made the percent less true. Instead a margin is always shown in its
own units, and loses its percent in just that case.

## What was served

Advice is corrected by the phase, in `wording/states.py`. An unsealed block's story asks the history whether its treatment was withdrawn,
and the grid draws such a block in control's colour. A suspension still has no measured value, since no read path may show an unsealed
metric. Its words name the block that will have the values.

## The all-clear

It comes from the function that decides the exit code of `halt` and `pause`. It counts clusters, because servers report only the nodes that have
not confirmed. The first try used the page's quick look, whose reports may be a second old. A test then saw "not confirmed" just after
`halt` had exited with 0. So a quick look that finds something unconfirmed is now repeated in full.
