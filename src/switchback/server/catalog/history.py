"""The record of who did what, as `switchback history` and the web page show it."""

import asyncio
import contextlib
from collections.abc import Iterator

from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.metadata import audit_trail
from switchback.metadata.audit_trail import Act, Action, Event
from switchback.metadata.store import MetaStore
from switchback.schedule.durations import format_second
from switchback.schedule.versions import History
from switchback.server.catalog.catalog import Catalog
from switchback.wording.edits import describe_halt, describe_version
from switchback.wording.states import given_reason

TRIM_EVERY_S = 60


async def events(meta: MetaStore, catalog: Catalog, history: History | None, admin: bool) -> list[Event]:
    """Oldest first: all, or those that touch one experiment. Only an admin sees credentials change."""
    stored = [act for act in await audit_trail.read_acts(meta) if admin or act.action != "credentials"]
    if history is None:
        found = [*stored, *(act for each in catalog.histories.values() for act in _acts_in(each))]
    else:
        found = [*_acts_in(history), *_touching(history, stored)]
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


def _acts_in(history: History) -> Iterator[Act]:
    name = history.name
    for version in history.versions:
        action: Action = "edit" if version.previous else "create"
        yield Act(version.created_us, version.author, action, name, describe_version(history, version))
    for each in history.set_asides:
        yield Act(each.created_us, each.author, "set_aside", name, each.described(history.experiment))
    for one in history.suspensions:
        where = f"{one.candidate} on {one.where}".lstrip()
        yield Act(one.from_us, "switchback", "suspend", name, f"{where}, because {one.why}")
        block = history.experiment.block_at(one.until_us or 0)
        runs = history.version_at(block).experiment.arms
        if one.until_us and one.candidate in ("", *runs):
            yield Act(one.until_us, "switchback", "resume", name, where)
    for pause in (each for each in history.pauses if not each.is_restore):
        until = replace(pause, until_us=None).until
        yield Act(
            pause.from_us, pause.by, "pause", name, f"{pause.where}, {until}{given_reason(pause.reason)}"
        )
        if pause.until_us:
            why = f"{pause.where}, after the pause of {format_second(pause.from_us)}"
            yield Act(pause.until_us, pause.lifted_by or "switchback", "resume", name, why)
    for gap in (each for each in history.gaps if each.cause == "restore"):
        yield Act(
            gap.created_us, gap.author, "resume", name, f"after a restore, from block {gap.end_block:,}"
        )
    if (halted_us := history.loss.halted_us if history.loss else history.halted_us) is not None:
        by = "switchback" if history.halted_itself else history.halted_by
        yield Act(halted_us, by, "halt", name, describe_halt(history, halted_us))
    elif history.loss and history.loss.ended_us:
        why = f"after a restore{given_reason(history.halt_reason)}"
        yield Act(history.loss.ended_us, history.halted_by, "halt", name, why)


def _touching(history: History, stored: list[Act]) -> Iterator[Act]:
    """A mark can matter for as long as a block can wait."""
    clusters, experiment = history.clusters(), history.experiment
    until_us = history.end_us + experiment.missing_after_us
    restored_us = history.loss and history.loss.restored_us
    for act in stored:
        marked = act.action == "mark" and act.subject in clusters
        if (marked and history.versions[0].created_us <= act.at_us <= until_us) or (
            act.action == "restore" and act.at_us == restored_us
        ):
            yield act
