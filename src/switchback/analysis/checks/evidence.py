"""Whether there is evidence that a full launch would get the verdict that the short blocks suggest.

Every bias is added with its noise, whether or not it is clear, and the verdict must still stand. So a
schedule that can see nothing proves nothing.
"""

from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.carry_over import shown
from switchback.analysis.headline import signed
from switchback.analysis.intervals import Estimate
from switchback.analysis.launch import NOTHING
from switchback.analysis.report import Check, MetricResult, Verdict
from switchback.schedule.durations import format_duration

EVIDENCE_ERROR = 0.2
"""Two-sided, so a launch on the wrong side passes at most one time in ten, however noisy the fleet. This
comes on top of the answer's own interval, which is what keeps false verdicts rare."""
OBJECTION_ERROR = 0.05
GAP_REACH = 3
"""A gap is measured with one time constant, so slower carry-over may be this many times as large."""
MISSED_ERROR = 0.4
"""Two-sided, for an 80% chance of a verdict."""

_SETTLES = "If you know that the change has no memory, say so with `settles_within` (or --settles-within)."
_WAIT = "Let the experiment run."


def confirm(
    biases: Biases, short: Estimate, verdict: Verdict, row: MetricResult, scale: float = 1.0
) -> Check:
    """`scale` turns the mean's units into the row's."""
    table = biases.table

    def doubt(why: str, step: str) -> Check:
        known = f"Only the short-run effect is known, which is {shown(short)}."
        return Check("launch", "suspect", f"{known} {why}", step)

    if not (settled := biases.settled(short, scale)):
        return doubt(*_blind_spot(biases))
    half = (settled.half_width if table.stage == "planned_end" else settled.sequence_half_width)(
        EVIDENCE_ERROR
    )
    reach = f"from {signed(settled.value - half)} to {signed(settled.value + half)}"
    if _room(settled, verdict, row) <= half:
        why = f"Once a full launch has settled, it could be anywhere {reach}."
        return doubt(why, _what_would_settle(biases, settled, _room(settled, verdict, row)))

    # Second opinions are too noisy to confirm a small effect. But once the data objects to an assumption, the
    # evidence must do without it. Waiting is cheap, so while the experiment runs, a mere reversal is enough.
    for each in biases.second_opinions:
        other = biases.settled(short, scale, each.slow) or settled
        room = _room(other, verdict, row)
        waits = room <= 0 and table.stage == "running" and not each.contradicts_user
        matters = _room(settled.plus(each.gap.times(GAP_REACH * scale)), verdict, row) <= 0
        objects = matters and abs(each.gap.value) > each.gap.half_width(OBJECTION_ERROR)
        if waits or (objects and room <= other.half_width(EVIDENCE_ERROR)):
            why = f"The data suggests that {each.cause}, which would make it {shown(other)}."
            return doubt(
                why, _WAIT if table.stage == "running" else "Run a longer experiment, with the defaults."
            )

    finding = f"Once a full launch has settled, its effect is likely to be {reach}."
    if table.settles_within_us is not None:
        within = format_duration(table.settles_within_us)
        finding = f"This rests on `settles_within`: the change is taken to settle within {within}."
    return Check("launch", "passed", finding, bears=True)


def _room(effect: Estimate, verdict: Verdict, row: MetricResult) -> float:
    """How far the effect could move before it lost this verdict. Negative if it has."""
    if verdict == "no_difference":
        return (row.margin or 0) - abs(effect.value)
    return effect.value if (verdict == "better") == (row.better == "higher") else -effect.value


def _blind_spot(biases: Biases) -> tuple[str, str]:
    """What cannot be seen, and what to do."""
    if biases.declared or biases.follows_holds:
        why = "The treated share of the fleet hardly varied, so an effect on something shared cannot be seen."
        return why, "Run a new experiment with the default `coin`."
    why = f"No cluster has stayed on treatment long enough to show its effect after {biases.horizon}."
    if biases.table.stage == "running" and biases.table.schedule.rounds:
        return why, "Let the experiment run into its long holds."
    return why, f"{_SETTLES} Otherwise run for some days with the default `coin` and `hold`."


def _what_would_settle(biases: Biases, settled: Estimate, room: float) -> str:
    needed = settled.half_width(EVIDENCE_ERROR) + settled.half_width(MISSED_ERROR)
    if biases.table.stage == "running":
        step = _WAIT
    elif needed < 3 * room:
        step = (
            f"If the estimate is right, run an experiment {max((needed / room) ** 2, 1.5):.2g} times as long."
        )
    else:
        step = "Run a much longer experiment."
    if biases.launch.shared is not NOTHING:
        step += " The default `coin` gets there sooner."
    return f"{step} {_SETTLES}" if biases.table.settles_within_us is None else step
