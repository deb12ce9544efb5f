"""The state of the install, from what its servers say of themselves. It needs no quorum, and no seal."""

import shlex
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import get_args

from switchback import timing
from switchback.api.blocks import WaitingBlock
from switchback.api.status import Concern, ExperimentStatus, Status
from switchback.ledger.caches import CacheTrouble
from switchback.schedule.forecast import DiskForecast
from switchback.schedule.versions import History
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.restore_state import UNFINISHED
from switchback.server.results.by_cluster import RosterSummary, roster_summaries, waiting_blocks
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.wire.vouch import Trouble
from switchback.wording import concerns, states
from switchback.wording.disk import MAKE_ROOM, outlook
from switchback.wording.format import listed, span

BEHIND_US = 3 * timing.BATCH_INTERVAL_US
"""A node is behind if its watermark is older than this."""
_CACHE_WORDS = {
    "left_on_treatment": "MAY BE LEFT ON TREATMENT",
    "differs_from_control": "differs from control",
    "unconfirmed": "is unconfirmed",
    "no_agent": "will exclude its cluster from an experiment",
    "down": "is down",
}
_HARMLESS_NOW = "no_agent", "down"


def status_of(catalog: Catalog, reports: Sequence[SelfReport], disk: DiskForecast | None = None) -> Status:
    now_us = now.middle_us if (now := catalog.now()) else None
    servers = [report.server for report in reports]
    served = served_clusters(reports)
    rosters = roster_summaries(roster for report in reports for roster in report.rosters)
    waiting = waiting_blocks(block for report in reports for block in report.waiting)
    rank = get_args(Trouble).index
    caches = sorted(
        {each for report in reports for each in report.caches},
        key=lambda each: (rank(each.trouble), each.cluster, each.cache),
    )
    problems = [*_problems(catalog, reports, served), *(c for c in map(_of_cache, caches) if c.urgent)]
    if disk and disk.full_at_us:
        problems.append(Concern("install", f"{outlook(disk)} {MAKE_ROOM}", urgent=True))
    notes = [concern for concern in map(_of_cache, caches) if not concern.urgent]
    experiments, delays = [], []
    if now_us is not None:
        notes[:0] = _clusters_without_nodes(catalog, served, {roster.cluster for roster in rosters}, now_us)
        experiments = [_experiment(one, waiting, now_us) for one in catalog.histories.values()]
        delays = list(_delays(catalog, waiting, rosters, now_us))
    attention = [*concerns.of_servers(servers), *problems, *delays, *notes]
    return Status(
        servers=servers,
        now_us=now_us,
        experiments=experiments,
        waiting=waiting,
        caches=caches,
        problems=list(map(concerns.sentence, problems)),
        notes=list(map(concerns.sentence, notes)),
        disk=disk,
        attention=sorted(attention, key=lambda concern: not concern.urgent),
    )


def _experiment(history: History, waiting: list[WaitingBlock], now_us: int) -> ExperimentStatus:
    summary, clusters = Summary.of(history, now_us), history.clusters()
    phase = states.phase_of(summary, all(block.experiment != history.name for block in waiting))
    return ExperimentStatus(
        name=history.name,
        state=summary.state,
        clusters=len(clusters),
        blocks=history.blocks,
        ended_blocks=max(0, min(history.blocks, history.experiment.block_at(now_us))),
        phase=phase,
        progress=states.progress(summary, phase),
    )


def _problems(catalog: Catalog, reports: Sequence[SelfReport], served: set[str]) -> Iterator[Concern]:
    for key, why in catalog.broken.items():
        yield Concern("install", f"{key} cannot be used: {why}", urgent=True)
    if not catalog.restoration.done:
        yield Concern("install", UNFINISHED, urgent=True)
    if unserved := catalog.clusters() - served:
        text = f"No working owner answered for {listed(unserved)}, so their nodes and blocks are not shown."
        yield Concern("install", text, urgent=True)
    for report in reports:
        if (server := report.server).storage and server.storage.full:
            text = (
                f"The disk of {server.name} is full, so it stores nothing new. Free some space in "
                f"{server.dir}, or let old raw measurements go."
            )
            yield Concern("install", text, "switchback retention DURATION", urgent=True)
        yield from (Concern("install", fault, urgent=True) for fault in report.faults)


def _delays(
    catalog: Catalog, waiting: list[WaitingBlock], rosters: list[RosterSummary], now_us: int
) -> Iterator[Concern]:
    def overdue(block: WaitingBlock) -> bool:
        history = catalog.histories.get(block.experiment)
        return bool(history and now_us - block.end_us > timing.seal_delay_us(history.experiment.block_us))

    stuck = sorted((b for b in waiting if b.waiting_for and overdue(b)), key=attrgetter("cluster", "end_us"))
    by_cluster = {cluster: list(blocks) for cluster, blocks in groupby(stuck, attrgetter("cluster"))}
    for blocks in sorted(by_cluster.values(), key=lambda blocks: blocks[0].end_us):
        yield concerns.of_wait(blocks[0], sorted({block.experiment for block in blocks}), now_us)
    for roster in sorted(rosters, key=lambda roster: roster.slowest.watermark_us):
        node = roster.slowest
        behind_us = now_us - node.watermark_us
        if roster.cluster not in by_cluster and behind_us > BEHIND_US and not node.marked:
            text = f"Blocks of {roster.cluster} will wait for {node.node}, which is {span(behind_us)} behind."
            command = f"switchback nodes {roster.cluster}"
            yield Concern(
                "wait", text, command if node.connected else concerns.mark_command(roster.cluster, node)
            )


def _clusters_without_nodes(
    catalog: Catalog, served: set[str], joined: set[str], now_us: int
) -> list[Concern]:
    """A misspelt name shows as a cluster that has no node, and as nodes that no experiment covers."""
    found, covered = [], set[str]()
    for history in catalog.histories.values():
        if (state := history.state(now_us)) not in ("waiting", "running"):
            continue
        clusters = set(history.clusters_at(max(0, history.experiment.block_at(now_us))))
        covered |= history.clusters()
        if empty := (clusters & served) - joined:
            text = (
                f"{history.name} is {state}, and has no node in {listed(empty)}. Start the nodes, or correct "
                "the cluster's name with `switchback edit`."
            )
            found.append(Concern("nodes", text, urgent=state == "running", experiments=[history.name]))
    if found and (uncovered := joined - covered):
        text = (
            f"No running or waiting experiment covers the nodes in {listed(uncovered)}. "
            "Compare the name in connect() or --cluster with the experiment file."
        )
        found.append(Concern("nodes", text))
    return found


def _of_cache(each: CacheTrouble) -> Concern:
    sentences = [f"The cache {each.cache} of {each.cluster} {_CACHE_WORDS[each.trouble]}.", each.detail]
    if not each.has_agent:
        retire = shlex.join(
            ["switchback", "agent", "--cluster", each.cluster, "--name", each.cache, "--retire"]
        )
        effect = ", which restores control" if each.trouble == "left_on_treatment" else ""
        sentences.append(f"No agent is connected. Start one with that name{effect}.")
        sentences.append(f"If the cache is gone for good, run `{retire}`.")
    return Concern("cache", " ".join(filter(None, sentences)), urgent=each.trouble not in _HARMLESS_NOW)
