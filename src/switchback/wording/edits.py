"""What an edit changed, and when it took effect."""

from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.implied import without_implied
from switchback.schedule.versions import ExperimentRecord, Version
from switchback.schedule.views import Summary
from switchback.wording.candidates import describe_step
from switchback.wording.format import instant, listed
from switchback.wording.states import given_reason, where_halted

MAX_CHANGES = 12


def describe_version(record: ExperimentRecord, version: Version) -> str:
    when = (
        f"from block {version.first_block:,}, at {instant(version.experiment.start_of(version.first_block))}"
    )
    loss, start_us = record.loss, version.experiment.start_of(version.first_block)
    halted_us = loss.halted_us if loss else record.halted_us  # A restore dates its own halt back.
    if halted_us is not None and halted_us <= start_us:
        when = "which never took effect, as the halt came first"
    elif loss and loss.leases_end_us <= start_us:
        when = "which never took effect, as the restore came first"
    elif (later := record.version_at(version.first_block)) is not version:
        when = f"which version {later.number} replaced before it took effect"
    elif loss and loss.restored_us <= start_us:
        when += ", but only on nodes that had not heard of the restore"
    text = f"version {version.number}, {when}"
    if version.number == 1:
        return text
    found = list(changes(record.versions[version.number - 2].experiment, version.experiment))
    more = [f"and {len(found) - MAX_CHANGES:,} more"] * (len(found) > MAX_CHANGES)
    return f"{text}: {'; '.join([*found[:MAX_CHANGES], *more])}"


def describe_halt(record: ExperimentRecord, halted_us: int) -> str:
    where = where_halted(msgspec.structs.replace(Summary.of(record, halted_us), halted_us=halted_us))
    why = record.halted_itself
    return f"{where}: {why}" if why else where + given_reason(record.halt_reason)


def changes(old: Experiment, new: Experiment) -> Iterator[str]:
    """In the words of the experiment file."""
    if old.screen and new.screen and len(new.screen.steps) > len(old.screen.steps):
        yield describe_step(new.screen.steps[-1])
        return
    for verb, names in (
        ("added", new.weights.keys() - old.weights),
        ("removed", old.weights.keys() - new.weights),
    ):
        if names:
            yield f"{verb} {listed(names)}"
    before, after = dict(_fields(old, new)), dict(_fields(new, old))
    for name in before | after:
        if name not in before or name not in after:
            yield (
                f"`{name}` set to `{after[name]}`"
                if name in after
                else f"`{name}` unset, from `{before[name]}`"
            )
        elif before[name] != after[name]:
            yield f"`{name}` from `{before[name]}` to `{after[name]}`"


def _fields(experiment: Experiment, other: Experiment) -> Iterator[tuple[str, str]]:
    fields = msgspec.structs.asdict(experiment)
    del fields["ramp_block"], fields["layout"], fields["screen"]  # No file has them.
    yield "start", instant(fields.pop("start_us"))
    fields["duration_us"] = fields.pop("blocks") * experiment.block_us
    fields["clusters"] = {
        name: weight for name, weight in fields.pop("weights").items() if name in other.weights
    }
    listed_metrics = without_implied(experiment).metrics.items()
    fields["metrics"] = {
        name: msgspec.structs.asdict(one) | {"implied": None} for name, one in listed_metrics
    }
    fields["metrics"] |= dict.fromkeys(fields.pop("unguarded"), False)
    for name, value in fields.items():
        if name.endswith("_us") and value is not None:
            yield name.removesuffix("_us"), format_duration(value)
        else:
            yield from _flattened(name, value, {"metrics": 2}.get(name, 1))


def _flattened(name: str, value: Any, depth: int) -> Iterator[tuple[str, str]]:
    if depth and isinstance(value, Mapping):
        for key, each in value.items():
            yield from _flattened(f"{name}.{key}", each, depth - 1)
    elif name.startswith(("control.", "treatment.")) or value not in (None, "", ()):
        yield name, msgspec.json.encode(value, order="sorted").decode()
