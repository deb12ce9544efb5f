"""The record of who did what, as `switchback history` and the web page show it."""

import asyncio
import contextlib
from collections.abc import Iterator

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.metadata import audit_trail
from switchback.metadata.audit_trail import Act, Action, Event
from switchback.metadata.store import MetaStore
from switchback.schedule.durations import format_second
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.wording.edits import describe_halt, describe_version
from switchback.wording.states import given_reason

TRIM_EVERY_S = 60
_STORED_WITHIN_US = 30 * SECOND_US


async def events(
    meta: MetaStore, catalog: Catalog, record: ExperimentRecord | None, admin: bool
) -> list[Event]:
    """Oldest first: all, or those that touch one experiment. Only an admin sees credentials change."""
    stored = [act for act in await audit_trail.read_acts(meta) if admin or act.action != "credentials"]
    if record is None:
        found = [*stored, *(act for each in catalog.records.values() for act in _acts_in(each))]
    else:
        found = [*_acts_in(record), *_touching(record, stored)]
    names = {credential.id: credential.name for credential in catalog.access.credentials.values()}
    return [
        Event(act.at_us, act.by, names.get(act.by, act.by), act.action, act.subject, act.detail)
        for act in sorted(found, key=lambda act: act.at_us)
    ]


async def keep_trimmed(meta: MetaStore) -> None:
    while True:
        await asyncio.sleep(TRIM_EVERY_S)
        with contextlib.suppress(UnavailableError):
            await audit_trail.trim(meta)


def _acts_in(record: ExperimentRecord) -> Iterator[Act]:
    name = record.name
    for version in record.versions:
        action: Action = "edit" if version.previous else "create"
        yield Act(version.created_us, version.author, action, name, describe_version(record, version))
    for each in record.set_asides:
        yield Act(each.created_us, each.author, "set_aside", name, each.described(record.experiment))
    for one in record.suspensions:
        where = f"{one.candidate} on {one.where}".lstrip()
        yield Act(one.from_us, "switchback", "suspend", name, f"{where}, because {one.why}")
        block = record.experiment.block_at(one.until_us or 0)
        runs = record.version_at(block).experiment.arms
        if one.until_us and one.candidate in ("", *runs):
            yield Act(one.until_us, "switchback", "resume", name, where)
    for pause in (each for each in record.pauses if not each.is_restore):
        until = replace(pause, until_us=None).until
        detail = f"{pause.where}, {until}{given_reason(pause.reason)}"
        if pause.stored_us and pause.stored_us > pause.from_us + _STORED_WITHIN_US:
            detail += (
                f". Until {format_second(pause.stored_us)}, only the servers that had heard of it obeyed it"
            )
        yield Act(pause.from_us, pause.by, "pause", name, detail)
        if pause.until_us:
            why = f"{pause.where}, after the pause of {format_second(pause.from_us)}"
            yield Act(pause.until_us, pause.lifted_by or "switchback", "resume", name, why)
    for gap in (each for each in record.gaps if each.cause == "restore"):
        yield Act(
            gap.created_us, gap.author, "resume", name, f"after a restore, from block {gap.end_block:,}"
        )
    if (halted_us := record.loss.halted_us if record.loss else record.halted_us) is not None:
        by = "switchback" if record.halted_itself else record.halted_by
        yield Act(halted_us, by, "halt", name, describe_halt(record, halted_us))
    elif record.loss and record.loss.ended_us:
        why = f"after a restore{given_reason(record.halt_reason)}"
        yield Act(record.loss.ended_us, record.halted_by, "halt", name, why)


def _touching(record: ExperimentRecord, stored: list[Act]) -> Iterator[Act]:
    """A mark can matter for as long as a block can wait."""
    clusters, experiment = record.clusters(), record.experiment
    until_us = record.end_us + experiment.missing_after_us
    restored_us = record.loss and record.loss.restored_us
    for act in stored:
        marked = act.action == "mark" and act.subject in clusters
        if (marked and record.versions[0].created_us <= act.at_us <= until_us) or (
            act.action == "restore" and act.at_us == restored_us
        ):
            yield act
