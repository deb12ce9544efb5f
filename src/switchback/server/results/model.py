"""The read model: any server answers for every shard, by following the shards' chains of reports.

A read first waits for a pass that began after it arrived. A pass reads the heads, linearizably, and walks
each chain that has moved back to the index's cursor. So a read sees every seal that was committed before
it, or fails. Passes run one at a time, and all waiting reads share the next one. A chain that cannot be read
fails only the reads that need its cluster.

Only seals and late notes are on these chains, so nothing here can show a metric of an unsealed block.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from switchback.errors import FormatError, SwitchbackError, UnavailableError
from switchback.ledger.seal import LateNote, Seal
from switchback.log.chain import Head, read_heads, read_reports
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.results.index import Cursor, DamagedIndexError, Index, Place, Row, Sealing, add_note

T = TypeVar("T")
log = logging.getLogger(__name__)

FOLLOW_EVERY_S = 10
"""Reads catch up by themselves. This only keeps small what they have to catch up on."""
_CHAINS_AT_ONCE = 8
_STAGE_ROWS = 256


class Published(NamedTuple):
    """What one cluster had published for one experiment, at one head."""

    head: Head
    sealing: Sealing


class Snapshot(NamedTuple):
    generation: int
    """Moves when the index is cleared. What was derived from an earlier one must be dropped."""
    clusters: dict[str, Published]
    """In order of name."""


class _Followed(NamedTuple):
    head: Head
    cursor: Cursor


class _Pass(NamedTuple):
    generation: int
    clusters: dict[str, _Followed | SwitchbackError]


class ReadModel:
    def __init__(self, meta: MetaStore, store: SegmentStore, path: Path) -> None:
        self.store = store
        self._generation = 0
        self._meta = meta
        self._index = Index(path)
        self._thread = ThreadPoolExecutor(1, "reports")
        self._cursors: dict[str, Cursor] = {}
        self._damaged = False
        self._wanted = asyncio.Event()
        self._waiting: list[asyncio.Future[_Pass | SwitchbackError]] = []

    async def run(self) -> None:
        """Reads work only while this runs."""
        try:
            while True:
                self._wanted.clear()
                waiting, self._waiting = self._waiting, []
                outcome = await self._try_pass()
                for future in waiting:
                    if not future.done():
                        future.set_result(outcome)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(FOLLOW_EVERY_S):
                        await self._wanted.wait()
        finally:
            await self._call(self._index.close)
            self._thread.shutdown()

    async def read(
        self, experiment: str, clusters: Collection[str], use: Callable[[Snapshot], Awaitable[T]]
    ) -> T:
        """Catch up, then call `use`. If that finds the index damaged, rebuild it and call `use` once more."""

        async def attempt() -> T:
            snapshot = await self._snapshot(experiment, clusters)
            with self._noting_damage(snapshot.generation):
                return await use(snapshot)

        return await _twice(attempt)

    async def rows(
        self, experiment: str, blocks: Iterable[tuple[str, int]], *, histograms: bool = False
    ) -> list[Row]:
        """Within `read`: the rows of published blocks, given by cluster and number.

        Without `histograms`, the seals' buckets cannot be used, and the rows cost much less.
        """
        return await self._call(self._index.rows, experiment, blocks, histograms)

    async def late(self, cluster: str, place: Place, published: Published) -> list[LateNote]:
        """Within `read`: who was late for a published block."""
        return await self._call(self._index.late, cluster, place, published.sealing.late.get(place[1], 0))

    async def whole_seal(self, row: Row) -> Seal:
        reports = (await read_reports(self.store, row.source)).reports
        await asyncio.sleep(0)  # A store may answer without ever yielding.
        return next(seal for seal in reports if isinstance(seal, Seal) and seal.plan == row.seal.plan)

    async def _snapshot(self, experiment: str, clusters: Collection[str]) -> Snapshot:
        future = asyncio.get_running_loop().create_future()
        self._waiting = [*(other for other in self._waiting if not other.done()), future]
        self._wanted.set()
        outcome = await future
        if isinstance(outcome, SwitchbackError):
            raise UnavailableError(str(outcome))
        published = {}
        for cluster in sorted(clusters):
            followed = outcome.clusters.get(cluster, _Followed(Head(), Cursor()))
            if isinstance(followed, SwitchbackError):
                raise UnavailableError(f"The seals of {cluster} cannot be read: {followed}")
            sealing = followed.cursor.experiments.get(experiment, Sealing())
            published[cluster] = Published(followed.head, sealing)
        return Snapshot(outcome.generation, published)

    async def _try_pass(self) -> _Pass | SwitchbackError:
        async def attempt() -> _Pass:
            if self._damaged:
                await self._call(self._index.clear)
                self._cursors.clear()
                self._damaged = False
                self._generation += 1
            with self._noting_damage(self._generation):
                return await self._pass()

        try:
            return await _twice(attempt)
        except SwitchbackError as error:
            return error
        except Exception:  # A fault on the read side must not take ingest down with it.
            log.exception("Failed to follow the reports")
            return UnavailableError("This server failed to follow the sealed blocks. Its log has the cause.")

    async def _pass(self) -> _Pass:
        heads = await read_heads(self._meta)
        outcome: dict[str, _Followed | SwitchbackError] = {}
        moved = []
        for cluster, head in heads.items():
            if (cursor := self._cursors.get(cluster)) and cursor.reports == head.reports:
                outcome[cluster] = _Followed(head, cursor)
            else:
                moved.append(cluster)

        async def follow_some() -> None:
            while moved:
                cluster = moved.pop()
                try:
                    self._cursors[cluster] = await self._follow(cluster, heads[cluster])
                    outcome[cluster] = _Followed(heads[cluster], self._cursors[cluster])
                except (UnavailableError, FormatError) as error:
                    outcome[cluster] = error

        followers = [follow_some() for _ in moved[:_CHAINS_AT_ONCE]]
        for error in await asyncio.gather(*followers, return_exceptions=True):
            if error is not None:
                raise error
        return _Pass(self._generation, outcome)

    async def _follow(self, cluster: str, head: Head) -> Cursor:
        cursor = await self._call(self._index.cursor, cluster)
        sealed: list[Place] = []
        late: dict[Place, dict[str, LateNote]] = {}
        rows: list[Row] = []
        ref = head.reports
        while ref != cursor.reports:
            if ref is None:
                raise DamagedIndexError(f"it follows another history of {cluster}")
            link = await read_reports(self.store, ref)
            for report in link.reports:
                if isinstance(report, Seal):
                    rows.append(Row.of(report, ref))
                    sealed.append((report.plan.experiment, report.plan.block))
                else:
                    add_note(late.setdefault((report.experiment, report.block), {}), report)
            ref = link.previous
            if len(rows) >= _STAGE_ROWS or ref == cursor.reports:
                await self._call(self._index.stage, rows)
                rows = []
            await asyncio.sleep(0)  # A store may answer without ever yielding.
        if head.reports is None or head.reports == cursor.reports:
            return cursor
        return await self._call(self._index.advance, cluster, head.reports, sealed, late)

    async def _call(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, function, *arguments)

    @contextlib.contextmanager
    def _noting_damage(self, generation: int) -> Iterator[None]:
        try:
            yield
        except DamagedIndexError as error:
            if generation == self._generation and not self._damaged:
                log.warning("Rebuilding the index of sealed blocks: %s", error)
                self._damaged = True
            raise


async def _twice(attempt: Callable[[], Awaitable[T]]) -> T:
    try:
        with contextlib.suppress(DamagedIndexError):
            return await attempt()
        return await attempt()
    except (DamagedIndexError, OSError) as error:
        raise UnavailableError(f"This server cannot use its index of sealed blocks: {error}") from error
