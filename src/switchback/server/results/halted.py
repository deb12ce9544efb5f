"""What the servers' reports show to be left of halted, paused or ended experiments."""

import shlex
from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from switchback.api.checks import Exposure
from switchback.api.status import Concern
from switchback.clock import SECOND_US
from switchback.schedule.durations import format_instant
from switchback.schedule.pauses import Pause
from switchback.schedule.rules import LEASE_RANGE_US
from switchback.schedule.versions import History
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.exposure import HEARD_WITHIN_US, exposures, joined_after_backup
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.server.results.reach import is_leased
from switchback.wording.format import instant
from switchback.wording.states import pause_sentence

_TOLD = 5
_HANDED_OVER_US = 24 * 3600 * SECOND_US
"""After this, a target that a later experiment has driven is that one's concern alone."""


def exposures_of(
    catalog: Catalog, history: History, reports: Sequence[SelfReport], pause: Pause | None = None
) -> list[Exposure]:
    """A server that cannot work may have lost its shards to one that can. If none can, each has kept them."""
    now = catalog.now() if pause else catalog.known_now()
    now_us = now.middle_us if now else _unknown_now_us(history, pause)
    working, silent = [each for each in reports if each.server.works], []
    if pause and not working:
        working = [each for each in reports if each.server.up]
        silent = [_of_silent_server(each.server.name) for each in reports if not each.server.up]
    running = [
        other.version_at(other.experiment.block_at(now_us)).experiment
        for other in catalog.histories.values()
        if other is not history and other.state(now_us) == "running"
    ]
    reaches = (reach for report in working for reach in report.reaches)
    unserved = (history.clusters() & catalog.clusters()) - served_clusters(working)
    found = [*silent, *exposures(history, running, reaches, unserved, now_us, pause)]
    if now is None:
        text = "This server does not know fleet time, so it can take no receipt."
        return [Exposure("cluster", "", "", text, True), *(replace(each, pending=False) for each in found)]
    return found


def _unknown_now_us(history: History, pause: Pause | None) -> int:
    """A time at which no lease has ended."""
    return min(pause.from_us if pause else 0, history.experiment.start_us)


def _of_silent_server(name: str) -> Exposure:
    text = (
        f"There is no quorum, and {name} did not answer. It may serve nodes that the others do not know of."
    )
    return Exposure("cluster", "", name, text, pending=True)


def of_pauses(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """Each paused experiment, and what `pause` would say of it now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    for name, history in catalog.histories.items():
        resume = shlex.join(["switchback", "resume", name])
        if history.can_resume and now.middle_us < history.experiment.end_us:
            text = (
                f"A restore has paused {name}. It can go on from {instant(history.all_leases_end_us)}. "
                "Any halt that followed the backup is forgotten, so ask first."
            )
            yield Concern("verdict", text, resume, experiments=[name])
        elif pauses := [*history.paused(now.middle_us), *catalog.unstored_pauses(name)]:
            latest = {each.clusters: each for each in pauses}.values()
            found = (each.text for pause in latest for each in exposures_of(catalog, history, reports, pause))
            if texts := list(dict.fromkeys(found)):
                yield _concern(name, "is paused", texts)
            yield Concern("verdict", f"{name}: {pause_sentence(pauses)}", resume, experiments=[name])


def of_halts(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """For each halted experiment, what `halt` would say now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    reaches = [r for report in reports for r in report.reaches if r.owing or r.replaced or r.unconfirmed]
    owing = {each.cluster for each in reaches}
    for name, history in catalog.histories.items():
        leased = is_leased(history, now.middle_us)
        has_more = history.loss and any(joined_after_backup(history, each) for each in reaches)
        if history.halted_us is None or not (leased or has_more or owing & history.clusters()):
            continue
        if now.middle_us >= history.halted_us + _HANDED_OVER_US and _has_successor(catalog, history):
            continue
        found = exposures_of(catalog, history, reports)
        if texts := [each.text for each in found if leased or each.kind != "cluster"]:
            if history.can_resume:  # A halt would tell no more, and would be final.
                yield _concern(name, "is paused by a restore", texts)
            else:
                yield _concern(name, "is halted", texts, shlex.join(["switchback", "halt", name]))


def of_ends(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """No grant reaches past a planned end, but a callback may fail or be frozen, and a node may have missed
    a jump of fleet time. Targets have concerns of their own."""
    if (now := catalog.now()) is None:
        return
    owed = {each.experiment for report in reports for reach in report.reaches for each in reach.unconfirmed}
    owed.update(name for name, history in catalog.histories.items() if history.may_lag(now.middle_us))
    for name in sorted(owed & catalog.histories.keys()):
        if (history := catalog.histories[name]).state(now.middle_us - HEARD_WITHIN_US) == "finished":
            found = exposures_of(catalog, history, reports)
            if texts := [each.text for each in found if each.kind in ("on_flip", "nodes")]:
                yield _concern(name, "has ended", texts)


def of_lost_experiments(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """Those that were made after the backup. A callback can name one, but a node that is cut off cannot."""
    if (now := catalog.now()) is None or not catalog.restoration.is_restored:
        return
    texts = defaultdict[str, list[str]](list)
    for reach in (reach for report in reports for reach in report.reaches):
        for each in reach.unconfirmed:
            if each.experiment not in catalog.histories:
                texts[each.experiment].append(f"{each.node} of {reach.cluster} has not confirmed control.")
    for name in sorted(texts):
        yield _concern(name, "is not in the restored backup", texts[name])
    # A rebuild that lost nothing keeps the opening of the last restore, if there was one.
    if (at_us := catalog.restoration.opening) > 0 and now.low_us < at_us + LEASE_RANGE_US[1]:
        yield Concern(
            "cache",
            f"A backup was restored at {format_instant(at_us // SECOND_US * SECOND_US)}. If an experiment "
            "was created or edited after that backup, a node that has not reconnected may run its treatment "
            "for one lease more.",
        )


def _concern(name: str, state: str, texts: list[str], command: str = "") -> Concern:
    more = [f"And {len(texts) - _TOLD:,} more."] * (len(texts) > _TOLD)
    text = " ".join([f"{name} {state}, but some of it MAY STILL BE ON TREATMENT.", *texts[:_TOLD], *more])
    return Concern("cache", text, command, True, [name])


def _has_successor(catalog: Catalog, history: History) -> bool:
    ours = history.experiment
    return any(
        other.experiment.start_us > ours.start_us
        and other.clusters() & history.clusters()
        and set(other.experiment.driven_settings).intersection(ours.driven_settings)
        for other in catalog.histories.values()
    )
