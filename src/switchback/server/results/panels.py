"""Keeps an analysis panel for each experiment, and feeds it each seal once.

A request feeds whatever is new. In the background, seals are fed only once about a second's work has piled
up, a helping at a time. So a small experiment costs nothing until someone asks, a large one is never far
behind, and a restart does not take a core from ingest.

A large panel is also saved, each time it has grown by a small part. It comes back from that file after a
restart, or after it has left memory to make room for others.

All work on panels is done in one thread. It outlives a request that gives up, so a retry finds it done.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from switchback.analysis.panel import Panel
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.seal import Seal
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import History
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.index import Row
from switchback.server.results.model import ReadModel, Snapshot
from switchback.server.results.panel_files import Mark, PanelFiles

T = TypeVar("T")
log = logging.getLogger(__name__)

MAX_PANELS = 16
KEPT_PANELS = 12
"""In the background. The rest of the room is for other experiments that someone asks about."""
MAX_PANELS_BYTES = 1 << 30
"""Past this, panels that have a file leave memory. The one in use stays, whatever its size."""
SAVE_EVERY_PART = 64
"""A restart feeds about this part of the seals again, and all saves together write half as many panels."""
RECENT_US = 7 * 24 * 3600 * SECOND_US
KEEP_UP_EVERY_S = 60
HELPING_SEALS = 4000
_REST_S = 3
_FEED_ROWS = 200

Analysis = Callable[[Panel, History], msgspec.Struct]


@dataclass
class _Fed:
    generation: int
    panel: Panel = field(default_factory=Panel)
    marks: dict[str, Mark] = field(default_factory=dict)
    seals: int = 0
    size_bytes: int = 0
    answers: dict[Analysis, tuple[History, msgspec.Struct]] = field(default_factory=dict)
    """Good until the panel or the history changes."""

    def unfed(self, snapshot: Snapshot) -> Iterator[tuple[str, int]]:
        for cluster, published in snapshot.clusters.items():
            mark = self.marks.get(cluster)
            for block in published.sealing.blocks(mark.block + 1 if mark else 0):
                yield cluster, block

    def feed(self, seals: list[tuple[Seal, Row]]) -> None:
        self.answers.clear()
        for seal, row in seals:
            self.panel.add(seal, row.digest)
            self.marks[seal.cluster] = Mark(seal.plan.block, row.source)
            self.seals += 1
        self.size_bytes = self.panel.size_bytes

    def answer(self, analysis: Analysis, history: History, snapshot: Snapshot) -> msgspec.Struct:
        if self.panel.set_late({name: dict(each.sealing.late) for name, each in snapshot.clusters.items()}):
            self.answers.clear()
        if analysis not in self.answers or self.answers[analysis][0] != history:
            self.answers[analysis] = history, analysis(self.panel, history)
        return self.answers[analysis][1]


class Panels:
    def __init__(self, model: ReadModel, folder: Path) -> None:
        self._model = model
        self._files = PanelFiles(folder)
        self._saved: dict[str, int] = {}
        """How many seals are in each file that is known to be good."""
        self._thread = ThreadPoolExecutor(1, "analysis")
        self._fed: dict[str, _Fed] = {}
        """The least recently used is first."""
        self._working: dict[str, asyncio.Task[Any]] = {}

    async def run(self, catalog: Catalog) -> None:
        """Keep the panels of the latest experiments nearly current."""
        while True:
            await asyncio.sleep(KEEP_UP_EVERY_S)
            now = catalog.now()
            recent = [h for h in catalog.histories.values() if now and h.end_us > now.low_us - RECENT_US]
            for history in sorted(recent, key=lambda history: -history.end_us)[:KEPT_PANELS]:
                try:
                    while await self.keep_up(history):
                        await asyncio.sleep(_REST_S)
                except UnavailableError as error:
                    log.warning("Cannot keep up with the seals of %s: %s", history.name, error)
                except Exception:  # A fault on the read side must not take ingest down with it.
                    log.exception("Failed to feed the seals of %s", history.name)

    async def keep_up(self, history: History) -> bool:
        """Feed one helping, if that many seals are waiting. Return whether they were."""

        async def use(snapshot: Snapshot) -> bool:
            name = history.name
            seals = sum(published.sealing.count() for published in snapshot.clusters.values())
            if name not in self._fed and not self._outgrown(name, seals):
                return False
            fed = await self._panel(name, snapshot)
            if waiting := seals - fed.seals >= HELPING_SEALS:
                await self._feed(name, fed, islice(fed.unfed(snapshot), HELPING_SEALS))
            else:
                await self._save(name, fed)
            self._make_room(name)
            return waiting

        return await self._in_turn(history, use)

    async def analyze(self, history: History, analysis: Analysis) -> msgspec.Struct:
        async def use(snapshot: Snapshot) -> msgspec.Struct:
            fed = await self._panel(history.name, snapshot)
            await self._feed(history.name, fed, fed.unfed(snapshot))
            await self._save(history.name, fed)
            self._make_room(history.name)
            return await self._call(fed.answer, analysis, history, snapshot)

        return await self._in_turn(history, use)

    async def _in_turn(self, history: History, use: Callable[[Snapshot], Awaitable[T]]) -> T:
        name = history.name
        while (earlier := self._working.get(name)) and not earlier.done():
            await asyncio.wait([earlier])
        task = asyncio.create_task(self._model.read(name, history.clusters(), use))
        self._working[name] = task
        task.add_done_callback(lambda done: done.cancelled() or done.exception())  # Nobody may be waiting.
        return await asyncio.shield(task)

    async def _panel(self, name: str, snapshot: Snapshot) -> _Fed:
        fed = self._fed.pop(name, None)
        if fed is None or fed.generation != snapshot.generation:
            fed = await self._load(name, snapshot)
        self._fed[name] = fed
        return fed

    async def _load(self, name: str, snapshot: Snapshot) -> _Fed:
        self._saved.pop(name, None)
        if saved := await self._call(self._files.load, name):
            panel, marks = saved
            if (seals := await self._seals_up_to(name, marks, snapshot)) is not None:
                self._saved[name] = seals
                return _Fed(snapshot.generation, panel, marks, seals, panel.size_bytes)
            log.warning("Ignoring the saved panel of %s: it follows another history", name)
        return _Fed(snapshot.generation)

    async def _seals_up_to(self, name: str, marks: dict[str, Mark], snapshot: Snapshot) -> int | None:
        """None unless every mark is on its cluster's chain."""
        seals = 0
        for cluster, mark in marks.items():
            published = snapshot.clusters.get(cluster)
            blocks = published.sealing.blocks(0, mark.block + 1) if published else []
            if blocks[-1:] != [mark.block]:
                return None
            seals += len(blocks)
        rows = await self._model.rows(name, [(cluster, mark.block) for cluster, mark in marks.items()])
        return seals if [row.source for row in rows] == [mark.source for mark in marks.values()] else None

    def _outgrown(self, name: str, seals: int) -> bool:
        """Whether that many seals are too many more than the file has."""
        return seals - self._saved.get(name, 0) >= max(HELPING_SEALS, seals // SAVE_EVERY_PART)

    async def _save(self, name: str, fed: _Fed) -> None:
        if self._outgrown(name, fed.seals) and await self._call(self._files.save, name, fed.panel, fed.marks):
            self._saved[name] = fed.seals

    def _make_room(self, in_use: str) -> None:
        for name, fed in list(self._fed.items()):
            crowded = sum(each.size_bytes for each in self._fed.values()) > MAX_PANELS_BYTES
            on_disk = name in self._saved and not self._outgrown(name, fed.seals)
            if name != in_use and (len(self._fed) > MAX_PANELS or (crowded and on_disk)):
                del self._fed[name]

    async def _call(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, function, *arguments)

    async def _feed(self, name: str, fed: _Fed, places: Iterator[tuple[str, int]]) -> None:
        while some := list(islice(places, _FEED_ROWS)):
            seals = [
                (await self._model.whole_seal(row) if _lacks_reports(row) else row.seal, row)
                for row in await self._model.rows(name, some, histograms=True)
            ]
            await self._call(fed.feed, seals)


def _lacks_reports(row: Row) -> bool:
    """Only then does a panel need the roster."""
    return bool(row.seal.missing or (row.roster_size and not any(row.seal.confirmed[KEPT])))
