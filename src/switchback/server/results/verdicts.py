"""Every experiment's verdict in a line, for the list of experiments. Each is current, or absent."""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from typing import NamedTuple

from switchback.analysis.report import Verdict
from switchback.analysis.results import results, sealed_everywhere
from switchback.errors import SwitchbackError
from switchback.schedule.versions import History
from switchback.server.halting.announcements import Announced
from switchback.server.results.follower import Snapshot
from switchback.server.results.reader import Reader

PATIENCE_S = 2


class Basis(NamedTuple):
    """A verdict can change only with this: when one more pair is sealed everywhere, for one."""

    key: str
    has_seals: bool
    all_sealed: bool


class Brief(NamedTuple):
    verdict: Verdict
    headline: str


async def basis_of(history: History, snapshot: Snapshot) -> Basis:
    recent = await snapshot.recent(history.name, history.clusters())
    end = sealed_everywhere(history, lambda cluster, _: recent.sealed_until.get(cluster, 0))
    key = f"{len(history.versions)} {history.halted_us} {end} {recent.late}" + " aside" * len(
        history.set_asides
    )
    return Basis(key, bool(recent.sealed_until), end == history.blocks)


class Verdicts:
    def __init__(self, reader: Reader, announced: Callable[[str], Announced]) -> None:
        self._reader = reader
        self._announced = announced
        self._known: dict[str, tuple[str, Brief]] = {}
        self._working: asyncio.Task[None] | None = None

    async def of(self, histories: Collection[History]) -> dict[str, tuple[Basis, Brief | None]]:
        """Those that take long are worked out in the background, in the order given."""
        snapshot = await self._reader.follower.snapshot()
        bases = {history.name: await basis_of(history, snapshot) for history in histories}
        lacking = [(one, bases[one.name]) for one in histories if not self._brief(one.name, bases[one.name])]
        if lacking and (self._working is None or self._working.done()):
            self._working = asyncio.create_task(self._work_out(lacking))
        if lacking and self._working:
            await asyncio.wait([self._working], timeout=PATIENCE_S)
        return {name: (basis, self._brief(name, basis)) for name, basis in bases.items()}

    def _brief(self, name: str, basis: Basis) -> Brief | None:
        if (announced := self._announced(name)).judged == basis.key and announced.headline:
            return Brief(announced.verdict, announced.headline)
        key, brief = self._known.get(name, ("", None))
        return brief if key == basis.key else None

    async def _work_out(self, lacking: list[tuple[History, Basis]]) -> None:
        for history, basis in lacking:
            with contextlib.suppress(SwitchbackError):
                found = await self._reader.analyze(history, results)
                self._known[history.name] = basis.key, Brief(found.verdict, found.headline)
