"""What the servers' reports show to be left of halted, paused or ended experiments.

`exposures_of` is the one reading behind `halt`, `pause`, `status` and the page. It takes the whole catalog
and whole reports, whoever asks. A team's scope is applied to what it finds (see `team_view`).
"""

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
from switchback.server.catalog.scope import WHOLE, Scope
from switchback.server.halting.halt_status import HaltStatus, is_leased
from switchback.server.halting.unconfirmed import HEARD_WITHIN_US, exposures, joined_after_backup
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.server.results.team_view import exposures_within, pauses_within
from switchback.wording.format import instant
from switchback.wording.states import pause_sentence

_TOLD = 5
_UNNAMED = "an earlier experiment"
"""No name has a space."""
_HANDED_OVER_US = 24 * 3600 * SECOND_US
"""After this, a target that a later experiment has driven is that one's concern alone."""


def exposures_of(
    catalog: Catalog,
    record: ExperimentRecord,
    reports: Sequence[SelfReport],
    pause: Pause | None = None,
    needs_quorum: bool = True,
) -> list[Exposure]:
    """A server that cannot work may have lost its shards to one that can. If none can, each has kept them.

    Only `pause` goes by that. A halt with no quorum is partial anyway.
    """
    needs_quorum &= pause is None
    now = catalog.known_now() if needs_quorum else catalog.now()
    now_us = now.middle_us if now else _unknown_now_us(record, pause)
    working, silent = [each for each in reports if each.server.works], []
    if not (needs_quorum or working):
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


def in_force(catalog: Catalog, record: ExperimentRecord, now_us: int) -> list[Pause]:
    """Its pauses, whether stored or not."""
    return [*record.paused(now_us), *catalog.unstored_pauses(record.name)]


def exposures_in_pauses(
    catalog: Catalog, record: ExperimentRecord, reports: Sequence[SelfReport], pauses: Sequence[Pause]
) -> list[Exposure]:
    latest = {each.clusters: each for each in pauses}.values()
    return [each for pause in latest for each in exposures_of(catalog, record, reports, pause)]


def of_pauses(catalog: Catalog, reports: Sequence[SelfReport], scope: Scope = WHOLE) -> Iterator[Concern]:
    """Each paused experiment, and what `pause` would say of it now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    for name, record in _stoppable(catalog, scope).items():
        pauses = in_force(catalog, record, now.middle_us)
        resume = shlex.join(["switchback", "resume", name]) * scope.covers_all(record.named_clusters())
        if record.can_resume and now.middle_us < record.experiment.end_us:
            text = (
                f"A restore has paused {name}. It can go on from {instant(record.all_leases_end_us)}. "
                "Any halt that followed the backup is forgotten, so ask first."
            )
            yield Concern("verdict", text, resume, experiments=[name])
        elif pauses and (shown := pauses_within(pauses, record, scope)):
            pauses = [each for each in pauses if each.id in {one.id for one in shown}]
            if texts := _texts(exposures_in_pauses(catalog, record, reports, pauses), scope):
                yield _concern(name, "is paused", texts)
            yield Concern("verdict", f"{name}: {pause_sentence(shown)}", resume, experiments=[name])


def left_behind(
    catalog: Catalog, reports: Sequence[SelfReport], scope: Scope = WHOLE
) -> dict[str, list[Exposure]]:
    """By experiment that is over, what `status` calls left on treatment, and what may be for all it knows.

    A `pause` of everything fails on these too. They have yet to be put within the scope.
    """
    now_us, stoppable = catalog.known_now().middle_us, _stoppable(catalog, scope)
    owing = [each for each in _halt_statuses(reports) if _owes(each)]
    unserved = catalog.clusters() - served_clusters([each for each in reports if each.server.works])
    found = {
        name: exposures_of(catalog, record, reports, needs_quorum=False)
        for name, record in stoppable.items()
        if record.state(now_us) in ("halted", "finished")
        if _may_owe(catalog, record, owing, now_us)
        or (now_us < _ended_us(record) + _HANDED_OVER_US and unserved and unserved & record.clusters())
    }
    found |= _of_lost(catalog, reports, scope)
    # A target's own word counts, even if no history explains it.
    named = {(each.cluster, each.name) for its in found.values() for each in its}
    live = [each for each in stoppable.values() if each.state(now_us) in ("waiting", "running")]
    named.update(
        (one.cluster, target.cache)
        for one in owing
        for target in one.owing
        for each in live
        if each.experiment.driven_settings & {*target.settings} and one.cluster in each.experiment.weights
    )
    found[_UNNAMED] = [
        Exposure("cache", each.cluster, each.cache, f"{each.cache} of {each.cluster}: {each.detail}", True)
        for report in reports
        for each in report.caches
        if report.server.works and each.trouble == "left_on_treatment" and scope.covers(each.cluster)
        if (each.cluster, each.cache) not in named
    ]
    return {name: its for name, its in found.items() if its}


def of_halts(catalog: Catalog, reports: Sequence[SelfReport], scope: Scope = WHOLE) -> Iterator[Concern]:
    """For each halted experiment, what `halt` would say now, if that is anything."""
    if (now := catalog.now()) is None:
        return
    owing = [each for each in _halt_statuses(reports) if _owes(each)]
    for name, record in _stoppable(catalog, scope).items():
        if record.halted_us is None or not _may_owe(catalog, record, owing, now.middle_us):
            continue
        found, leased = exposures_of(catalog, record, reports), is_leased(record, now.middle_us)
        if texts := _texts([each for each in found if leased or each.kind != "cluster"], scope):
            if record.can_resume:  # A halt would tell no more, and would be final.
                yield _concern(name, "is paused by a restore", texts)
            else:
                yield _concern(record.name, "is halted", texts, shlex.join(["switchback", "halt", name]))


def of_ends(catalog: Catalog, reports: Sequence[SelfReport], scope: Scope = WHOLE) -> Iterator[Concern]:
    """No grant reaches past a planned end, but a callback may fail or be frozen, and a node may have missed
    a jump of fleet time. Targets have concerns of their own. Only a pause has had its time for receipts."""
    if (now := catalog.now()) is None:
        return
    owed = {each.experiment for one in _halt_statuses(reports) for each in one.unconfirmed}
    for name, record in _stoppable(catalog, scope).items():
        if name not in owed and not record.may_lag(now.middle_us):
            continue
        is_due = record.state(now.middle_us - HEARD_WITHIN_US) == "finished"
        if is_due or (record.open_pauses and record.state(now.middle_us) == "finished"):
            found = [
                each
                for each in exposures_of(catalog, record, reports)
                if each.kind in ("on_flip", "nodes")
                if is_due or any(pause.covers(each.cluster) for pause in record.open_pauses)
            ]
            if texts := _texts(found, scope):
                yield _concern(name, "has ended", texts)


def of_lost_experiments(
    catalog: Catalog, reports: Sequence[SelfReport], scope: Scope = WHOLE
) -> Iterator[Concern]:
    """Those that were made after the backup. A callback can name one, but a node that is cut off cannot."""
    if (now := catalog.now()) is None or not catalog.restoration.is_restored:
        return
    for name, found in sorted(_of_lost(catalog, reports, scope).items()):
        yield _concern(name, "is not in the restored backup", _texts(found, scope))
    # A rebuild that lost nothing keeps the opening of the last restore, if there was one.
    if (at_us := catalog.restoration.install_epoch) > 0 and now.low_us < at_us + LEASE_RANGE_US[1]:
        yield Concern(
            "cache",
            f"A backup was restored at {format_instant(at_us // SECOND_US * SECOND_US)}. If an experiment "
            "was created or edited after that backup, a node that has not reconnected may run its treatment "
            "for one lease more.",
        )


def _of_lost(catalog: Catalog, reports: Sequence[SelfReport], scope: Scope) -> dict[str, list[Exposure]]:
    found = defaultdict[str, list[Exposure]](list)
    for one in _halt_statuses(reports) if catalog.restoration.is_restored else ():
        for each in one.unconfirmed:
            if each.experiment not in catalog.records and scope.covers(one.cluster):
                text = f"{each.node} of {one.cluster} has not confirmed control."
                found[each.experiment].append(Exposure("on_flip", one.cluster, each.node, text, True))
    return found


def _stoppable(catalog: Catalog, scope: Scope) -> dict[str, ExperimentRecord]:
    return {name: each for name, each in catalog.records.items() if scope.covers_any(each.named_clusters())}


def _halt_statuses(reports: Sequence[SelfReport]) -> Iterator[HaltStatus]:
    return (each for report in reports for each in report.halt_statuses)


def _owes(halt_status: HaltStatus) -> bool:
    return bool(halt_status.owing or halt_status.replaced or halt_status.unconfirmed)


def _ended_us(record: ExperimentRecord) -> int:
    return record.end_us if record.halted_us is None else record.halted_us


def _may_owe(catalog: Catalog, record: ExperimentRecord, owing: Sequence[HaltStatus], now_us: int) -> bool:
    """For one that is over."""
    clusters = record.clusters() if owing else set()
    owes = any(each.cluster in clusters or joined_after_backup(record, each) for each in owing)
    if not (owes or is_leased(record, now_us)):
        return False
    if any(each.experiment == record.name for one in owing for each in one.unconfirmed):
        return True
    return now_us < _ended_us(record) + _HANDED_OVER_US or not _has_successor(catalog, record)


def _texts(found: list[Exposure], scope: Scope) -> list[str]:
    return list(dict.fromkeys(each.text for each in exposures_within(found, scope)))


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
