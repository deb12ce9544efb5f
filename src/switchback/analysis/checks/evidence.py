"""The check `launch`: in words, what is known about a full launch, and what would settle the rest."""

from switchback.analysis.checks.biases import Biases, episode_found
from switchback.analysis.checks.carry_over import shown
from switchback.analysis.checks.rare_harm import check_rare_harm
from switchback.analysis.estimates.answer import Answer
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.verdicts.headline import signed
from switchback.analysis.verdicts.rule import decide, harm, is_large_regression, verdict_of
from switchback.schedule.durations import format_duration

_SETTLES = "If you know how soon the change settles, say so with `settles_within` (or --settles-within)."


def explain(answer: Answer, row: MetricResult) -> Check | None:
    """None if neither the short run nor the likeliest answer would give a verdict."""
    table, launch = answer.biases.table, row.launch
    known = f"Only the short-run effect is known, which is {shown(answer.short)}."
    if is_large_regression(row):
        finding = "So large a loss in the short run is `worse`, whatever a launch would settle to."
        return Check("launch", "passed", finding, bears=True)
    if (
        answer.biases.fades
        and not answer.settled
        and harm(answer.look.interval(answer.short_run), row)[0] > 0
    ):
        finding = f"{known} That loss is still shrinking when a block ends, so a launch may not have it."
        step = "Start a new experiment with longer blocks, or with no `settles_within`."
        step = "Let the experiment run into its long holds." if table.holds_to_come else step
        return Check("launch", "suspect", finding, step)
    if {decide(row.short_blocks, row), decide(row.likeliest, row), verdict_of(row)} == {"undecided"}:
        return None
    if launch.low is None or launch.high is None:
        why, step = _blind_spot(answer.biases)
        return Check("launch", "suspect", f"{known} {why}", step)
    reach = f"from {signed(launch.low)} to {signed(launch.high)}"
    if decide(row.interval, row) == "undecided" == verdict_of(row):
        finding = f"Once a full launch has settled, it could be anywhere {reach}."
        if answer.settled and (episode := answer.settled.episode):
            finding = f"{episode_found(episode)} {finding}"
            step = "Find out what happened late in the holds. If it was an incident, you can set it aside."
            return Check("launch", "suspect", finding, step)
        step = _SETTLES if table.settles_within_us is None else "Give it more time."
        return Check("launch", "suspect", finding if answer.from_holds else f"{known} {finding}", step)
    may_ship = answer.look.of_primary and verdict_of(row) != "worse"
    if may_ship and (too_soon := check_rare_harm(table, answer.biases.launch)):
        return too_soon
    finding = f"Once a full launch has settled, its effect is likely to be {reach}."
    if table.settles_within_us is not None:
        within = format_duration(table.settles_within_us)
        finding = (
            f"This rests on your word in `settles_within`: the change is taken to settle within {within}."
        )
    if table.schedule.sides is not None:
        finding += ' This rests on your word in `coin = "matched"`, that the change acts on nothing shared.'
    return Check("launch", "passed", finding, bears=True)


def _blind_spot(biases: Biases) -> tuple[str, str]:
    """What cannot be seen, and what to do."""
    if biases.table.settles_in_washout:
        why = "The treated share of the fleet hardly varied, so an effect on something shared cannot be seen."
        return why, "Run a new experiment with the default `coin`."
    horizon = format_duration(biases.horizon_us)
    why = f"The whole fleet has not stayed on treatment long enough to show its effect after {horizon}."
    if biases.table.holds_to_come:
        return why, "Let the experiment run into its long holds."
    if biases.table.settles_within_us is not None:
        return why, "Run for some days with the default `coin` and `hold`, and with no pause in the holds."
    return why, f"{_SETTLES} Otherwise run for some days with the default `coin` and `hold`."
