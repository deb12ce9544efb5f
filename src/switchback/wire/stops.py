"""The name of a stop, by which servers tell of it, and nodes give their receipts.

A halt has its experiment's name. A pause has that, a slash and an id of its own, since an experiment can be
paused again. A node of 0.7.0 takes such a name for an experiment that it does not have, and confirms nothing.
"""

from collections.abc import Iterable
from zlib import crc32

from msgspec.structs import replace

from switchback.wire.messages import ExperimentGrant

RESTORED = "restored-"
"""The id of the pause that a restore makes begins with this."""
_MOST_CHARACTERS = 96
"""Of the experiment's name, since the whole must be a `Label`."""


def pause_name(experiment: str, id: str) -> str:
    if len(experiment) > _MOST_CHARACTERS:
        experiment = f"{experiment[: _MOST_CHARACTERS - 9]}~{crc32(experiment.encode()):08x}"
    return f"{experiment}/{id}"


def suspension_name(experiment: str, from_us: int) -> str:
    """Only doors tell of it, to nodes that get no grant. Those take it for a pause. A grant says by itself
    what is suspended, so it names this as lifted."""
    return pause_name(experiment, f"suspended-{from_us}")


def is_pause(stop: str) -> bool:
    return "/" in stop


def is_stop_of(experiment: str, stop: str) -> bool:
    return stop == experiment or stop.startswith(pause_name(experiment, ""))


def pauses_by_experiment(experiments: Iterable[str], pauses: Iterable[str]) -> dict[str, list[str]]:
    by_prefix: dict[str, list[str]] = {}
    for pause in pauses:
        by_prefix.setdefault(pause[: pause.find("/") + 1], []).append(pause)
    return {name: by_prefix.get(pause_name(name, ""), []) for name in experiments} if by_prefix else {}


def stops_in(grant: ExperimentGrant) -> tuple[str, ...]:
    return (grant.name, *grant.pauses) if grant.halted else grant.pauses


def is_stopped_by_restore(grant: ExperimentGrant) -> bool:
    return any(each.startswith(pause_name(grant.name, RESTORED)) for each in grant.pauses)


def paused(grant: ExperimentGrant, names: Iterable[str]) -> ExperimentGrant:
    """With these pauses too, but for those that it knows to be lifted."""
    if not (pauses := {*grant.pauses, *names}.difference(grant.lifted)):
        return grant
    return replace(grant, pauses=tuple(sorted(pauses)), suspended=True, expires_us=0, unreported_us=0)
