"""The state of the install, from what its servers say of themselves. It needs no quorum, and no seal."""

import shlex
from collections.abc import Iterator, Sequence
from typing import get_args

from msgspec.structs import replace

from switchback.api.blocks import WaitingBlock
from switchback.api.status import Concern, ExperimentStatus, Status
from switchback.ledger.targets import CacheTrouble
from switchback.schedule.forecast import DiskForecast
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import WHOLE, Scope
from switchback.server.results import nodes
from switchback.server.results.all_clear import receipts_of
from switchback.server.results.blindness import of_blindness
from switchback.server.results.by_cluster import roster_summaries, waiting_blocks
from switchback.server.results.denials import lasting, of_denials
from switchback.server.results.halted import of_ends, of_halts, of_lost_experiments, of_pauses
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.server.results.rollback import of_rollback
from switchback.server.results.team_view import clusters_within, report_within, summary_within
from switchback.wire.vouch import Trouble
from switchback.wording import concerns, states
from switchback.wording.disk import MAKE_ROOM, outlook

_CACHE_WORDS = {
    "left_on_treatment": "MAY BE LEFT ON TREATMENT",
    "differs_from_control": "differs from control",
    "unconfirmed": "is unconfirmed",
    "converging": "is converging",
    "no_agent": "will exclude its cluster from an experiment",
    "down": "is down",
}
_HARMLESS_NOW = "converging", "no_agent", "down"


def status_of(
    install: Catalog,
    all_reports: Sequence[SelfReport],
    disk: DiskForecast | None = None,
    from_seals: Sequence[Concern] = (),
    scope: Scope = WHOLE,
) -> Status:
    catalog, reports = install.within(scope), [report_within(each, scope) for each in all_reports]
    whole = install, all_reports, scope
    now_us = now.middle_us if (now := catalog.now()) else None
    servers = [report.server for report in reports]
    working = of_working_servers(reports)
    served = served_clusters(working)
    rosters = roster_summaries(roster for report in working for roster in report.rosters)
    waiting = waiting_blocks(block for report in working for block in report.waiting)
    rank = get_args(Trouble).index
    caches = sorted(
        {each for report in working for each in report.caches},
        key=lambda each: (rank(each.trouble), each.cluster, each.cache),
    )
    of_caches = [_of_cache(each, _under_way_on(catalog, each.cluster)) for each in caches]
    problems = [*_problems(catalog, reports, served), *(c for c in of_caches if c.urgent)]
    pauses = list(of_pauses(*whole))
    problems[:0] = *of_halts(*whole), *(c for c in pauses if c.urgent), *of_ends(*whole)
    problems += of_lost_experiments(*whole)
    problems += of_rollback(catalog)
    if disk and disk.full_at_us:
        problems.append(Concern("install", f"{outlook(disk)} {MAKE_ROOM}", urgent=True))
    notes = [concern for concern in (*pauses, *of_caches) if not concern.urgent]
    experiments, of_nodes = [], []
    if now_us is not None:
        records = catalog.records
        waiting = nodes.with_overdue(records, waiting, now_us)
        notes[:0] = nodes.of_empty_clusters(records, served, {roster.cluster for roster in rosters}, now_us)
        experiments = [
            _experiment(one, waiting, now_us, scope, *receipts_of(install, one, all_reports, now_us, scope))
            for one in install.within(scope, shared=True).records.values()
        ]
        denials = lasting([denial for report in reports for denial in report.denials])
        denied = {denial.cluster for denial in denials}  # Their nodes are not silent, and must not be marked.
        blocks = [block for block in waiting if block.cluster not in denied]
        watch_healths = (
            watch_health
            for report in reports
            for watch_health in report.watch_healths
            if watch_health.cluster in served
        )
        of_nodes = [
            *of_denials(denials, catalog),
            *nodes.of_silence(records, blocks, [r for r in rosters if r.cluster not in denied], now_us),
            *of_blindness(watch_healths, records, now_us),
        ]
    attention = [*concerns.of_servers(servers), *from_seals, *problems, *of_nodes, *notes]
    if not scope.is_whole:  # The page links to these, and a team cannot open what it shares.
        attention = [
            replace(each, experiments=[name for name in each.experiments if name in catalog.records])
            for each in attention
        ]
    return Status(
        servers=servers,
        now_us=now_us,
        experiments=experiments,
        waiting=waiting,
        caches=caches,
        problems=list(map(concerns.sentence, problems)),
        notes=list(map(concerns.sentence, notes)),
        disk=disk,
        attention=concerns.worst_first(attention),
    )


def of_working_servers(reports: Sequence[SelfReport]) -> list[SelfReport]:
    """A server that cannot work hears from no node, so it would blame them all."""
    return [report for report in reports if report.server.works]


def _experiment(
    record: ExperimentRecord,
    waiting: list[WaitingBlock],
    now_us: int,
    scope: Scope,
    receipts: str,
    unconfirmed: list[str],
) -> ExperimentStatus:
    summary, clusters = summary_within(record, now_us, scope), clusters_within(record, scope)
    phase = states.phase_of(summary, all(block.experiment != record.name for block in waiting))
    return ExperimentStatus(
        name=record.name,
        state=summary.state,
        clusters=len(clusters),
        blocks=record.blocks,
        ended_blocks=max(0, min(record.blocks, record.experiment.block_at(now_us))),
        phase=phase,
        progress=states.progress(summary, phase),
        receipts=receipts,
        unconfirmed=unconfirmed,
    )


def _problems(catalog: Catalog, reports: Sequence[SelfReport], served: set[str]) -> Iterator[Concern]:
    for key, why in catalog.broken.items():
        yield Concern("install", f"{key} cannot be used: {why}", urgent=True)
    if not catalog.restoration.done:
        yield Concern("install", catalog.restoration.why_closed, urgent=True)
    all_known = of_working_servers(reports) and not any(report.server.busy for report in reports)
    if all_known:
        now = catalog.now()
        yield from nodes.of_unserved(catalog.records, catalog.clusters() - served, now and now.middle_us)
    for report in reports:
        if (server := report.server).storage and server.storage.full:
            text = (
                f"The disk of {server.name} is full, so it stores nothing new. Free some space in "
                f"{server.dir}, or let old raw measurements go."
            )
            yield Concern("install", text, "switchback retention DURATION", urgent=True)
    for report in of_working_servers(reports):
        yield from (Concern("install", fault, urgent=True) for fault in report.faults)
        for reach in report.halt_statuses:
            for text in reach.driver_troubles:
                yield Concern("cache", text, "", True, _under_way_on(catalog, reach.cluster))


def _under_way_on(catalog: Catalog, cluster: str) -> list[str]:
    """The experiments that run or wait there."""
    now = catalog.now()
    return [
        name
        for name, record in catalog.records.items()
        if record.state(now.middle_us if now else 0) in ("waiting", "running")
        and any(cluster in version.experiment.weights for version in record.versions)
    ]


def _of_cache(each: CacheTrouble, experiments: list[str]) -> Concern:
    sentences = [f"{each.cache}, in the cluster {each.cluster}, {_CACHE_WORDS[each.trouble]}.", each.detail]
    if not each.has_agent:
        retire = shlex.join(
            ["switchback", "agent", "--cluster", each.cluster, "--name", each.cache, "--retire"]
        )
        effect = ", which restores control" if each.trouble == "left_on_treatment" else ""
        sentences.append(f"No agent is connected. Start its agent again, as it ran before{effect}.")
        sentences.append(f"If it is gone for good, run `{retire}`.")
    return Concern(
        "cache", " ".join(filter(None, sentences)), "", each.trouble not in _HARMLESS_NOW, experiments
    )
