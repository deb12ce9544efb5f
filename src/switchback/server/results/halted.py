"""What the servers' reports show to be left of halted, paused or ended experiments."""

import shlex
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from switchback.api.checks import Exposure
from switchback.api.status import Concern
from switchback.clock import SECOND_US
from switchback.ledger.shards import cluster_of
from switchback.schedule.durations import format_instant
from switchback.schedule.pauses import Pause
from switchback.schedule.rules import LEASE_RANGE_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.halting.halt_status import is_leased
from switchback.server.halting.unconfirmed import HEARD_WITHIN_US, exposures, joined_after_backup
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.wording.format import instant
from switchback.wording.states import pause_sentence

_TOLD = 5
_HANDED_OVER_US = 24 * 3600 * SECOND_US
"""After this, a target that a later experiment has driven is that one's concern alone."""


def exposures_of(
    catalog: Catalog, record: ExperimentRecord, reports: Sequence[SelfReport], pause: Pause | None = None
) -> list[Exposure]:
    """A server that cannot work may have lost its shards to one that can. If none can, each has kept them."""
    now = catalog.now() if pause else catalog.known_now()
    now_us = now.middle_us if now else _unknown_now_us(record, pause)
    working, silent = [each for each in reports if each.server.works], []
    if pause and not working:
        working = [each for each in reports if each.server.up]
        silent = [_of_silent_server(each.server.name) for each in reports if not each.server.up]
    running = [
        other.version_at(other.experiment.block_at(now_us)).experiment
        for other in catalog.records.values()
        if other is not record and other.state(now_us) == "running"
    ]
    halt_statuses = (halt_status for report in working for halt_status in report.halt_statuses)
    unserved = (record.clusters() & catalog.clusters()) - served_clusters(working)
    found = [*silent, *exposures(record, running, halt_statuses, unserved, now_us, pause)]
    if now is None:
        text = "This server does not know fleet time, so it can take no receipt."
        return [Exposure("cluster", "", "", text, True), *(replace(each, pending=False) for each in found)]
    # An owner that has just woken still reports the shards that it lost, so their nodes are counted twice.
    owners = Counter(shard for each in reports if each.server.works for shard in each.server.shards)
    moving = {cluster_of(shard) for shard, count in owners.items() if count > 1}
    return [replace(each, pending=True) if each.cluster in moving else each for each in found]


def _unknown_now_us(record: ExperimentRecord, pause: Pause | None) -> int:
    """A time at which no lease has ended."""
    return min(pause.from_us if pause else 0, record.experiment.start_us)


def _of_silent_server(name: str) -> Exposure:
    text = (
        f"There is no quorum, and {name} did not answer. It may serve nodes that the others do not know of."
    )
    return Exposure("cluster", "", name, text, pending=True)


def of_pauses(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """Each paused experiment, and what `pause` would say of it now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    for name, record in catalog.records.items():
        resume = shlex.join(["switchback", "resume", name])
        if record.can_resume and now.middle_us < record.experiment.end_us:
            text = (
                f"A restore has paused {name}. It can go on from {instant(record.all_leases_end_us)}. "
                "Any halt that followed the backup is forgotten, so ask first."
            )
            yield Concern("verdict", text, resume, experiments=[name])
        elif pauses := [*record.paused(now.middle_us), *catalog.unstored_pauses(name)]:
            latest = {each.clusters: each for each in pauses}.values()
            found = (each.text for pause in latest for each in exposures_of(catalog, record, reports, pause))
            if texts := list(dict.fromkeys(found)):
                yield _concern(name, "is paused", texts)
            yield Concern("verdict", f"{name}: {pause_sentence(pauses)}", resume, experiments=[name])


def of_halts(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """For each halted experiment, what `halt` would say now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    halt_statuses = [
        r for report in reports for r in report.halt_statuses if r.owing or r.replaced or r.unconfirmed
    ]
    owing = {each.cluster for each in halt_statuses}
    for name, record in catalog.records.items():
        leased = is_leased(record, now.middle_us)
        has_more = record.loss and any(joined_after_backup(record, each) for each in halt_statuses)
        if record.halted_us is None or not (leased or has_more or owing & record.clusters()):
            continue
        if now.middle_us >= record.halted_us + _HANDED_OVER_US and _has_successor(catalog, record):
            continue
        found = exposures_of(catalog, record, reports)
        if texts := [each.text for each in found if leased or each.kind != "cluster"]:
            if record.can_resume:  # A halt would tell no more, and would be final.
                yield _concern(name, "is paused by a restore", texts)
            else:
                yield _concern(name, "is halted", texts, shlex.join(["switchback", "halt", name]))


def of_ends(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """No grant reaches past a planned end, but a callback may fail or be frozen, and a node may have missed
    a jump of fleet time. Targets have concerns of their own."""
    if (now := catalog.now()) is None:
        return
    owed = {
        each.experiment
        for report in reports
        for halt_status in report.halt_statuses
        for each in halt_status.unconfirmed
    }
    owed.update(name for name, record in catalog.records.items() if record.may_lag(now.middle_us))
    for name in sorted(owed & catalog.records.keys()):
        if (record := catalog.records[name]).state(now.middle_us - HEARD_WITHIN_US) == "finished":
            found = exposures_of(catalog, record, reports)
            if texts := [each.text for each in found if each.kind in ("on_flip", "nodes")]:
                yield _concern(name, "has ended", texts)


def of_lost_experiments(catalog: Catalog, reports: Sequence[SelfReport]) -> Iterator[Concern]:
    """Those that were made after the backup. A callback can name one, but a node that is cut off cannot."""
    if (now := catalog.now()) is None or not catalog.restoration.is_restored:
        return
    texts = defaultdict[str, list[str]](list)
    for halt_status in (halt_status for report in reports for halt_status in report.halt_statuses):
        for each in halt_status.unconfirmed:
            if each.experiment not in catalog.records:
                texts[each.experiment].append(
                    f"{each.node} of {halt_status.cluster} has not confirmed control."
                )
    for name in sorted(texts):
        yield _concern(name, "is not in the restored backup", texts[name])
    # A rebuild that lost nothing keeps the opening of the last restore, if there was one.
    if (at_us := catalog.restoration.install_epoch) > 0 and now.low_us < at_us + LEASE_RANGE_US[1]:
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


def _has_successor(catalog: Catalog, record: ExperimentRecord) -> bool:
    ours = record.experiment
    return any(
        other.experiment.start_us > ours.start_us
        and other.clusters() & record.clusters()
        and set(other.experiment.driven_settings).intersection(ours.driven_settings)
        for other in catalog.records.values()
    )
