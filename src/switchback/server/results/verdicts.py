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
from switchback.server.results.follower import outliving
from switchback.server.results.reader import Reader


class Basis(NamedTuple):
    """A verdict can change only with this: when one more pair is sealed everywhere, for one."""

    key: str
    has_seals: bool
    all_sealed: bool


class Brief(NamedTuple):
    verdict: Verdict
    headline: str
    all_sealed: bool


async def basis_of(history: History, reader: Reader) -> Basis:
    recent = (await reader.follower.snapshot(history.name, history.clusters())).recent
    end = sealed_everywhere(history, lambda cluster, _: recent.sealed_until.get(cluster, 0))
    key = f"{len(history.versions)} {history.halted_us} {end} {recent.late}" + " aside" * len(
        history.set_asides
    )
    key += " suspected" * bool(history.suspicion())
    return Basis(key, bool(recent.sealed_until), end == history.blocks)


class Verdicts:
    def __init__(self, reader: Reader, announced: Callable[[str], Announced]) -> None:
        self._reader = reader
        self._announced = announced
        self._known: dict[str, tuple[str, Brief]] = {}

    async def of(self, histories: Collection[History], patience_s: float) -> dict[str, Brief]:
        """Those that are ready in time. The others are worked out in the background, for the next call."""
        briefs = {}

        async def add(history: History) -> None:
            with contextlib.suppress(SwitchbackError, TimeoutError):
                async with asyncio.timeout(patience_s):
                    briefs[history.name] = await self._brief(history)

        await asyncio.gather(*map(add, histories))
        return briefs

    async def _brief(self, history: History) -> Brief:
        basis = await basis_of(history, self._reader)
        if (announced := self._announced(history.name)).judged == basis.key and announced.headline:
            return Brief(announced.verdict, announced.headline, basis.all_sealed)
        if self._known.get(history.name, ("",))[0] != basis.key:
            return await outliving(self._work_out(history, basis))
        return self._known[history.name][1]

    async def _work_out(self, history: History, basis: Basis) -> Brief:
        found = await self._reader.analyze(history, results)
        brief = Brief(found.verdict, found.headline, basis.all_sealed)
        self._known[history.name] = basis.key, brief
        return brief
