# `margin = 1`, typed for 1%, shipped six times the errors

**Who found it.** A model tester who followed the manual as a newcomer.

**How it showed.** Errors went from 1% to 6%, and the first line said "Ship it", with every guardrail within its margin. The harm watch did not act either.

**Cause.** A bare margin is in the metric's units, and a share cannot move by more than 1. Limits had a check for that slip, and margins had none. That check also passed `halt_above = 1`, and gave `error` only a note.

**Fix.** Nobody accepts harm to half of all requests, so a margin of 0.5 or more on a share was meant as a percentage. The rules are in `schedule/shares.py`.

| Where | What happens |
|---|---|
| A file shows that the metric is a share | It is refused, with both ways to write it. So is a limit that could never be crossed. A margin from 0.1 gets a note. |
| The metric only may be one, the experiment is already stored, or it is `analyze --margin` | If the values of both arms are from 0 to 1, the verdict ignores the margin and says so in its first line. The harm watch ignores it on flags. |
| `plan --effect 2` on a share | It is refused. |

We do not read it as 1%, since that could be one point or a hundredth of control. The default is safe under either reading, and a sound run still ships.
A `unit` is the user's word that a metric is no share, and a count that often passes 1 shows it by itself.

A model tester of this fix got past it with `unit = "%"`, which we had taken to mean values up to 100. That unit now leaves it to the values, and so does any unit but `percent` on `error` or `abandoned`.
A file that gives those two that unit and a limit is refused, since `"3%"` became 3. The harm watch sees only sums, in which a rare 100 looks like a hundred 1s. So on other metrics in `%` it keeps the margin, and the verdict halts.

The other numbers cannot mislead in this way. `precision` needs its percent sign, a quantile of 99 is refused, and weights are relative. `margin = "1%"` is of control, so it is never wider than one point.

**What it costs.** Someone who gave a share a margin of 1 on purpose must now write a percentage of control. A slip below 0.5, such as 0.2 for 0.2%, cannot be told from a real margin.

**Tests.** `tests/analysis/test_margins_of_shares.py`, and `test_a_margin_that_was_meant_as_a_percentage_does_not_blind_the_watch` in `tests/halting/test_blind_spots.py`.
