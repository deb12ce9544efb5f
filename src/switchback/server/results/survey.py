"""One look at the whole install. `status` and every page show what this finds, so they cannot disagree."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from switchback.api.status import JUMP_US, Concern, Jump, ServerStatus, Status
from switchback.clock import SECOND_US
from switchback.errors import SwitchbackError
from switchback.schedule.durations import format_duration
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.segments.layout import Layout
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import Scope
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.membership import Membership
from switchback.server.results.briefs import Brief, Briefs, Findings
from switchback.server.results.disk_forecast import Forecaster
from switchback.server.results.limits import of_limits
from switchback.server.results.owners import QUICK_PATIENCE_S, Owners, SelfReport
from switchback.server.results.status import status_of
from switchback.server.results.team_view import report_within
from switchback.wording import concerns, states
from switchback.wording.format import listed
from switchback.wording.tolerance import tolerance_now

RECENT_US = 24 * 3600 * SECOND_US
"""An experiment that ended before this is no news."""
PATIENCE_S = 1.5
"""For seals and verdicts. The servers' own state must be shown even when those cannot be read."""


class Look(NamedTuple):
    status: Status
    reports: list[SelfReport]
    briefs: dict[str, Brief]
    """By experiment, those that were ready in time."""


class Survey:
    def __init__(
        self,
        catalog: Catalog,
        owners: Owners,
        findings: Findings,
        briefs: Briefs,
        forecaster: Forecaster,
        etcd_problems: Callable[[], Awaitable[Mapping[str, str]]],
        wanted_jump: Callable[[], Jump | None],
        membership: Membership,
    ) -> None:
        self._catalog = catalog
        self._owners = owners
        self._findings = findings
        self._briefs = briefs
        self._forecaster = forecaster
        self._etcd_problems = etcd_problems
        self._wanted_jump = wanted_jump
        self._membership = membership

    async def look(
        self,
        judged: Sequence[ExperimentRecord],
        watched: Sequence[ExperimentRecord],
        scope: Scope,
        quick: bool = False,
    ) -> Look:
        """With the verdicts of `judged`, and the latest seals of those of `watched` that are recent.

        A `quick` one has no forecast of the disk, and its reports may be a second old.
        """
        patience_s = QUICK_PATIENCE_S if quick else PATIENCE_S
        reports, etcd_problems, briefs, of_seals = await asyncio.gather(
            self._owners.reports(quick),
            self._of_etcd(quick),
            self._briefs.of(judged, patience_s),
            asyncio.gather(*(self._of_seals(each, patience_s) for each in recent(self._catalog, watched))),
        )
        reports = [replace(each, server=_as_shown(each.server, etcd_problems)) for each in reports]
        catalog, found = self._catalog.within(scope), []
        if any(report.server.works for report in reports):
            found = [
                *of_homes(self._membership.assignment, [each.server for each in reports]),
                *self._of_verdicts(judged, briefs),
                *chain.from_iterable(of_seals),
                *of_limits(catalog, {shard for each in reports for shard in each.server.shards}, scope),
                *of_fleet_time(self._wanted_jump()),
                *of_absent_members(etcd_problems.keys() - {report.server.name for report in reports}),
            ]
        disk = None if quick else self._forecaster.as_it_stands(reports)
        status = status_of(self._catalog, reports, disk, found, scope)
        reports = [report_within(report, scope) for report in reports]
        can_bear = tolerance_now(status.servers, etcd_problems, self._membership.assignment.homes)
        return Look(replace(status, can_bear=can_bear), reports, briefs)

    async def _of_etcd(self, quick: bool) -> Mapping[str, str]:
        """A silent member holds up no experiment while the others have a quorum."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(QUICK_PATIENCE_S if quick else None):
                return await self._etcd_problems()
        return {}

    async def _of_seals(self, record: ExperimentRecord, patience_s: float) -> list[Concern]:
        """What could not be looked at is never passed off as well."""
        try:
            async with asyncio.timeout(patience_s):
                return await self._findings.exclusions(record)
        except TimeoutError:
            text, urgent = f"The latest seals of {record.name} are still being read.", False
        except SwitchbackError as error:
            text, urgent = f"This server cannot read the results of {record.name}. {error}", True
        return [Concern("install", text, "", urgent, [record.name])]

    def _of_verdicts(self, judged: Sequence[ExperimentRecord], briefs: Mapping[str, Brief]) -> list[Concern]:
        """Those with the command to halt come first, since their harm goes on."""
        found = []
        for record in recent(self._catalog, judged):
            summary, brief = (
                Summary.of(record, self._catalog.known_now().middle_us),
                briefs.get(record.name),
            )
            phase = states.phase_of(summary, bool(brief and brief.all_sealed))
            verdict, headline = (brief.verdict, brief.headline) if brief else (None, "")
            if concern := concerns.of_verdict(summary, phase, verdict, states.headline_in(phase, headline)):
                found.append(concern)
        return sorted(found, key=lambda concern: not concern.command.startswith("switchback halt"))


def recent(catalog: Catalog, among: Iterable[ExperimentRecord] | None = None) -> list[ExperimentRecord]:
    """The experiments that have begun, and did not end long ago."""
    if (now := catalog.now()) is None:
        return []
    return [
        record
        for record in (catalog.records.values() if among is None else among)
        if record.experiment.start_us <= now.middle_us < (record.halted_us or record.end_us) + RECENT_US
    ]


def of_absent_members(names: Collection[str]) -> list[Concern]:
    """Those that this server's bundle gives an etcd member, and that are not part of the install."""
    text = (
        f"etcd has no member on {listed(names)}, so the install has less to spare. Start that server. "
        "If it was removed, copy every bundle again, and restart the servers in turn."
    )
    return [Concern("server", text, urgent=True)] if names else []


def of_homes(assignment: Assignment, servers: Sequence[ServerStatus]) -> list[Concern]:
    working = [server.name for server in servers if server.works or server.busy]
    homes = Layout.of(assignment.peers.values()).homes
    out = [region for region, home in homes.items() if not home.is_safe(working)]
    text = (
        f"The clusters at home in {listed(out)} acknowledge and seal nothing until servers work in two zones "
        "there. Their nodes spool. If those servers are gone for good, `switchback remove` them, and then "
        "run `switchback give-up`."
    )
    return [Concern("install", text, urgent=True)] if out else []


def of_fleet_time(jump: Jump | None) -> list[Concern]:
    if jump is None or abs(jump.by_us) <= JUMP_US:
        return []
    apart = format_duration(round(abs(jump.by_us) / SECOND_US) * SECOND_US)
    text = (
        f"The servers' wall clocks are {apart} {'ahead of' if jump.by_us > 0 else 'behind'} fleet time, "
        "which blocks go by. No data is harmed. If the wall clocks are wrong, set them. If not, accept them."
    )
    return [Concern("install", text, "switchback clock")]


def _as_shown(server: ServerStatus, etcd_problems: Mapping[str, str]) -> ServerStatus:
    """Between servers `lost_bytes` is always a number, which every release can read."""
    if (storage := server.storage) and not (storage.lost_bytes or storage.logs_checked):
        storage = replace(storage, lost_bytes=None)
    return replace(server, storage=storage, etcd_problem=etcd_problems.get(server.name, ""))
