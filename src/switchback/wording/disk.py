"""The forecast of the disk in words, and what would make an experiment fit."""

from collections.abc import Sequence

import msgspec

from switchback.schedule.durations import UNITS_US, format_duration, format_second
from switchback.schedule.experiment import Experiment
from switchback.schedule.forecast import DiskForecast, Disks, Traffic, forecast
from switchback.schedule.versions import ExperimentRecord
from switchback.wording.format import listed, size

MAKE_ROOM = "Add disk, set `switchback retention`, or edit an experiment's `precision` or `keep_raw`."
_SUGGESTED_PERCENT = 0.1
_SUGGESTED_KEEPS_US = [
    count * UNITS_US[unit] for count, unit in ((7, "d"), (2, "d"), (1, "d"), (6, "h"), (1, "h"))
]


def outlook(found: DiskForecast) -> str:
    if not found.measurements_per_s:
        return "No node of these clusters is sending measurements, so the disk cannot be forecast yet."
    room = "" if found.room_bytes is None else f", and there is room for {size(found.room_bytes)}"
    full = f" The disks would be full at {format_second(found.full_at_us)}." if found.full_at_us else ""
    return (
        f"At {found.measurements_per_s:,.0f} measurements a second, the experiments store up to "
        f"{size(found.bytes_per_day)} a day in each copy. They need "
        f"{size(found.needs_bytes)} more{room}.{full}"
    )


def ways_out(
    others: Sequence[ExperimentRecord],
    experiment: Experiment,
    traffic: Sequence[Traffic],
    disks: Disks,
    now_us: int,
) -> str:
    """For an experiment that does not fit beside the others. Only what would help is named."""

    def tried(changed: Experiment) -> DiskForecast:
        return forecast([*others, ExperimentRecord.begin(changed)], traffic, disks, now_us)

    ways, as_it_is = [], tried(experiment)
    floats = {name for shard in traffic for name, column in shard.columns.items() if column.exact_bits_per_s}
    exact = [n for n, m in experiment.metrics.items() if n in floats and not (m.precision_percent or m.ratio)]
    rough = {
        n: msgspec.structs.replace(experiment.metrics[n], precision_percent=_SUGGESTED_PERCENT) for n in exact
    }
    needs_bytes = tried(msgspec.structs.replace(experiment, metrics=experiment.metrics | rough)).needs_bytes
    if needs_bytes < as_it_is.needs_bytes:
        setting = f'precision = "{_SUGGESTED_PERCENT}%"'
        ways.append(f"give {listed(exact)} {setting}, which needs {size(needs_bytes)}")
    for keep_us in _SUGGESTED_KEEPS_US:
        if (kept := tried(msgspec.structs.replace(experiment, keep_raw_us=keep_us))).full_at_us is None:
            ways.append(f'set keep_raw = "{format_duration(keep_us)}", which needs {size(kept.needs_bytes)}')
            break
    else:
        ways.append("set a short `keep_raw` in every experiment on these clusters")
    ways += [
        "shorten `duration`, or use fewer clusters",
        "free old raw measurements with `switchback retention`, or add disk",
        "add --force, if the traffic will fall or room will come in time",
    ]
    return "You can:" + "".join(f"\n  - {way}" for way in ways)
