"""What agents owe their caches after a restore, since the lost history went on after the backup.

An experiment may have begun in it, so every cache that it would have driven owes control. It may also have
finished, and its treatment been shipped. Control is then still owed, but no other value is listed, so an
agent leaves that alone unless its own folder says otherwise. `agent.targets.pending` defines the form.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from switchback.ledger.state import State
from switchback.schedule.experiment import Experiment
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.vouch import MAX_PENDING_BYTES


def presume(state: State, records: Iterable[ExperimentRecord], backup_us: int, now_us: int) -> None:
    """Given the backup's ledger and histories. No record does this, so a checkpoint must follow."""
    lost = [
        record.version_at(record.experiment.block_at(now_us)).experiment
        for record in sorted(records, key=lambda each: each.experiment.start_us)
        if not record.is_halted_for_good
        if record.experiment.start_us < now_us and backup_us < record.experiment.end_us
    ]
    latest = {name: each for each in lost if state.cluster in each.weights for name in each.control}
    for name, cache in state.targets.known.items():
        if cache.state is None or cache.retired_us is not None:
            continue
        agents = (each for each in state.roster.streams.values() if (each.role, each.node) == ("agent", name))
        drives = {setting for each in agents if each.report for setting in each.report.drives}
        pending = _presumed(cache.state.pending_restore, drives, latest, now_us)
        if pending != cache.state.pending_restore and len(pending) <= MAX_PENDING_BYTES:
            cache.state = replace(
                cache.state, pending_restore=pending, agent=0
            )  # So no agent takes it for the whole truth.


def _presumed(stored: bytes, drives: set[str], latest: dict[str, Experiment], now_us: int) -> bytes:
    pending = msgspec.json.decode(stored or b"{}", type=dict[str, Any])
    control, applied, changed = pending.setdefault("control", {}), pending.setdefault("applied", {}), False
    for setting, experiment in latest.items():
        is_over = experiment.end_us <= now_us
        if is_over if setting in control else setting in drives and setting in experiment.changed_settings:
            control.setdefault(setting, experiment.control[setting])
            applied[setting] = (
                [control[setting]] if is_over else [its[setting] for its in experiment.treatments.values()]
            )
            changed = True
    return msgspec.json.encode(pending) if changed else stored
