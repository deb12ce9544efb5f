"""The sentence of each event that a webhook is sent."""

from collections.abc import Sequence

import msgspec

from switchback.schedule.experiment import Experiment
from switchback.schedule.pauses import Pause
from switchback.schedule.suspensions import Suspension, Trip
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.wording.format import instant, listed, number
from switchback.wording.states import block_of_harm, given_reason

_SETTINGS_CHARACTERS = 200
_TOLD = "Its nodes are told to run control."


def started(experiment: Experiment, by: str) -> str:
    text = f"{experiment.name} has started on {listed(experiment.weights)}, and ends at "
    text += f"{instant(experiment.end_us)}."
    if experiment.description:
        text += f" {experiment.description}{'.' * experiment.description[-1].isalnum()}"
    if experiment.candidates:
        text += f" It screens {', '.join(experiment.candidates)}."
    elif changed := experiment.changed_settings:
        control, treatment = (
            {name: msgspec.json.encode(arm.get(name)).decode() for name in changed}
            for arm in (experiment.control, experiment.treatment)
        )
        flips = ", and ".join(f"{name} between {control[name]} and {treatment[name]}" for name in changed)
        text += f" It flips {flips if len(flips) <= _SETTINGS_CHARACTERS else listed(changed)}."
    return text + f" It was created by {by}." * bool(by)


def suspended(record: ExperimentRecord, one: Suspension) -> str:
    why = one.why + _limit(record, one.trip)
    if one.candidate:
        return f"{record.name} has suspended {one.candidate} on {one.where}, because {why}. The others go on."
    return f"{record.name} is suspended on {one.where}, because {why}. {one.trip.outlook}"


def path_of_harm(record: ExperimentRecord, one: Suspension) -> str:
    """The page that has its values, once the block is sealed."""
    block = block_of_harm(Summary.of(record, one.from_us), one)
    return f"experiments/{record.name}/clusters/{one.worst_cluster}/blocks/{block}"


def unsuspended(record: ExperimentRecord, ended: Sequence[Suspension], now_us: int) -> str:
    if dropped := {one.candidate for one in ended if one.candidate not in ("", *record.experiment.arms)}:
        return f"{record.name} has dropped {listed(dropped)}, and goes on with the rest."
    where = f" on {ended[-1].where}" if ended else ""
    again = " The harm watch suspends it again if the harm returns."
    return f"{record.name} is no longer suspended{where}.{_still_stopped(record, now_us) or again}"


def paused(record: ExperimentRecord, pause: Pause) -> str:
    until = instant(pause.ends_us) if pause.ends_us else "it is resumed"
    return f"{record.name} is paused on {pause.where} until {until}, {pause.who_and_why}. {_TOLD}"


def unpaused(record: ExperimentRecord, pause: Pause, by: str, now_us: int) -> str:
    how = f"was lifted by {by}" if by else "has run out"
    return f"The pause of {record.name} on {pause.where} {how}.{_still_stopped(record, now_us)}"


def unrestored(record: ExperimentRecord, by: str) -> str:
    return f"{record.name} was resumed{_by(by)}, after a restore."


def halted(record: ExperimentRecord, by: str) -> str:
    if why := record.halted_itself:
        limit = _limit(record, record.trip) if record.trip else ""
        return f"{record.name} halted itself, because {why}{limit}. {_TOLD}"
    if record.can_resume:
        return f"{record.name} was paused by a restore. {_TOLD}"
    return f"{record.name} was halted{_by(by)}{given_reason(record.halt_reason)}. {_TOLD}"


def _by(name: str) -> str:
    return f" by {name}" * bool(name)


def _limit(record: ExperimentRecord, trip: Trip) -> str:
    metric = record.experiment.metrics.get(trip.metric)
    limit = metric and {"halt_above": metric.halt_above, "halt_below": metric.halt_below}.get(trip.rule)
    return (
        f" (the limit is {number(limit, metric.unit)})" if metric and isinstance(limit, int | float) else ""
    )


def _still_stopped(record: ExperimentRecord, now_us: int) -> str:
    kinds = (("paused", record.paused(now_us)), ("suspended", record.suspended(now_us)))
    return "".join(f" It is still {kind} on {stops[-1].where}." for kind, stops in kinds if stops)
