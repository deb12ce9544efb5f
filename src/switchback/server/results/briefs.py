"""Every experiment's verdict in a line, for the list of experiments. Each is current, or absent."""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from typing import NamedTuple, Protocol

from switchback.analysis.report import Verdict
from switchback.api.status import Concern
from switchback.errors import SwitchbackError
from switchback.schedule.versions import ExperimentRecord, HaltingVerdict
from switchback.server.halting.announcements import Announced
from switchback.server.results.outliving import outliving


class Basis(NamedTuple):
    """A verdict can change only with this: when one more pair is sealed everywhere, for one."""

    key: str
    has_seals: bool
    all_sealed: bool


class Brief(NamedTuple):
    verdict: Verdict
    headline: str
    all_sealed: bool


class Judged(NamedTuple):
    """Servers send it to each other as an array of just this length, so it can gain no field."""

    verdict: Verdict
    headline: str
    halting: HaltingVerdict | None
    """Set if the results call for a halt."""


FAILED = Judged(
    "withheld",
    "Do not ship. The analysis failed, so no loss would halt this experiment. This is a fault in Switchback: "
    "please report it, with the server's log.",
    None,
)
"""It stands for a verdict, so that everything which tells of one tells of this. It is never kept as final."""


class Findings(Protocol):
    """What a server's own process needs of the seals. Its reader works them out."""

    async def basis(self, record: ExperimentRecord) -> Basis: ...

    async def verdict(self, record: ExperimentRecord) -> Judged: ...

    async def exclusions(self, record: ExperimentRecord) -> list[Concern]:
        """Of the clusters that have lost one of their latest blocks, the worst first."""


class Briefs:
    def __init__(self, findings: Findings, announced: Callable[[str], Announced]) -> None:
        self._findings = findings
        self._announced = announced
        self._known: dict[str, tuple[str, Brief]] = {}

    async def of(self, records: Collection[ExperimentRecord], patience_s: float) -> dict[str, Brief]:
        """Those that are ready in time. The others are worked out in the background, for the next call."""
        briefs = {}

        async def add(record: ExperimentRecord) -> None:
            with contextlib.suppress(SwitchbackError, TimeoutError):
                async with asyncio.timeout(patience_s):
                    briefs[record.name] = await self._brief(record)

        await asyncio.gather(*map(add, records))
        return briefs

    async def _brief(self, record: ExperimentRecord) -> Brief:
        basis = await self._findings.basis(record)
        if (announced := self._announced(record.name)).judged == basis.key and announced.headline:
            return Brief(announced.verdict, announced.headline, basis.all_sealed)
        if self._known.get(record.name, ("",))[0] != basis.key:
            return await outliving(self._work_out(record, basis))
        return self._known[record.name][1]

    async def _work_out(self, record: ExperimentRecord, basis: Basis) -> Brief:
        judged = await self._findings.verdict(record)
        brief = Brief(judged.verdict, judged.headline, basis.all_sealed)
        if judged != FAILED:
            self._known[record.name] = basis.key, brief
        return brief
