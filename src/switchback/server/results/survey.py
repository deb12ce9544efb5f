"""One look at the whole install. `status` and every page show what this finds, so they cannot disagree."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from switchback.api.status import JUMP_US, Concern, Jump, Status
from switchback.clock import SECOND_US
from switchback.errors import SwitchbackError
from switchback.ledger.seal import Seal
from switchback.schedule.durations import format_duration
from switchback.schedule.versions import History
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.disk_forecast import Forecaster
from switchback.server.results.fleet import exclusions, latest_seals
from switchback.server.results.owners import Owners, SelfReport
from switchback.server.results.reader import Reader
from switchback.server.results.status import status_of
from switchback.server.results.verdicts import Brief, Verdicts
from switchback.wording import concerns, states

RECENT_US = 24 * 3600 * SECOND_US
"""An experiment that ended before this is no news."""
PATIENCE_S = 1.5
"""For seals and verdicts. The servers' own state must be shown even when those cannot be read."""


class Look(NamedTuple):
    status: Status
    reports: list[SelfReport]
    runs: list[list[Seal]]
    """As `latest_seals` gives them."""
    briefs: dict[str, Brief]
    """By experiment, those that were ready in time."""


class Survey:
    def __init__(
        self,
        catalog: Catalog,
        owners: Owners,
        reader: Reader,
        verdicts: Verdicts,
        forecaster: Forecaster,
        etcd_problems: Callable[[], Awaitable[Mapping[str, str]]],
        wanted_jump: Callable[[], Jump | None],
    ) -> None:
        self._catalog = catalog
        self._owners = owners
        self._reader = reader
        self._verdicts = verdicts
        self._forecaster = forecaster
        self._etcd_problems = etcd_problems
        self._wanted_jump = wanted_jump

    def recent(self) -> list[History]:
        """The experiments that have begun, and did not end long ago."""
        return [history for history in self._catalog.histories.values() if self._is_recent(history)]

    async def look(
        self, judged: Sequence[History], watched: Sequence[History], forecast: bool = True
    ) -> Look:
        """With the verdicts of `judged`, and the latest seals of those of `watched` that are recent."""
        reports, etcd_problems, briefs, runs_of_each = await asyncio.gather(
            self._owners.reports(),
            self._etcd_problems(),
            self._verdicts.of(judged, PATIENCE_S),
            asyncio.gather(*map(self._latest_seals, filter(self._is_recent, watched))),
        )
        reports = [
            replace(each, server=replace(each.server, etcd_problem=etcd_problems.get(each.server.name, "")))
            for each in reports
        ]
        runs = [run for each in runs_of_each if not isinstance(each, Concern) for run in each]
        found = []
        if any(report.server.works for report in reports):
            found = [
                *self._of_verdicts(judged, briefs),
                *exclusions(runs),
                *(each for each in runs_of_each if isinstance(each, Concern)),
                *of_fleet_time(self._wanted_jump()),
            ]
        disk = self._forecaster.as_it_stands(reports) if forecast else None
        status = status_of(self._catalog, reports, disk, found)
        return Look(status, reports, runs, briefs)

    def _is_recent(self, history: History) -> bool:
        if (now := self._catalog.now()) is None:
            return False
        return (
            history.experiment.start_us <= now.middle_us < (history.halted_us or history.end_us) + RECENT_US
        )

    async def _latest_seals(self, history: History) -> list[list[Seal]] | Concern:
        """What could not be looked at is never passed off as well."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await latest_seals(self._reader, history)
        except TimeoutError:
            text, urgent = f"The latest seals of {history.name} are still being read.", False
        except SwitchbackError as error:
            text, urgent = f"This server cannot read the results of {history.name}. {error}", True
        return Concern("install", text, "", urgent, [history.name])

    def _of_verdicts(self, judged: Sequence[History], briefs: Mapping[str, Brief]) -> list[Concern]:
        """Those with the command to halt come first, since their harm goes on."""
        found = []
        for history in filter(self._is_recent, judged):
            summary, brief = (
                Summary.of(history, self._catalog.known_now().middle_us),
                briefs.get(history.name),
            )
            phase = states.phase_of(summary, bool(brief and brief.all_sealed))
            verdict, headline = (brief.verdict, brief.headline) if brief else (None, "")
            if concern := concerns.of_verdict(summary, phase, verdict, states.headline_in(phase, headline)):
                found.append(concern)
        return sorted(found, key=lambda concern: not concern.command.startswith("switchback halt"))


def of_fleet_time(jump: Jump | None) -> list[Concern]:
    if jump is None or abs(jump.by_us) <= JUMP_US:
        return []
    apart = format_duration(round(abs(jump.by_us) / SECOND_US) * SECOND_US)
    text = (
        f"The servers' wall clocks are {apart} {'ahead of' if jump.by_us > 0 else 'behind'} fleet time, "
        "which blocks go by. No data is harmed. If the wall clocks are wrong, set them."
    )
    return [Concern("install", text, "switchback clock")]
