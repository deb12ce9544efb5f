"""Screens in a server's reader: their rankings, their audits, and the loop that takes their steps."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from switchback.analysis.candidates.audit import audit_steps
from switchback.analysis.candidates.ranking import ranking
from switchback.analysis.candidates.readings import Readings
from switchback.analysis.candidates.report import AuditedSteps, Ranking
from switchback.analysis.candidates.rule import looks, next_step, without_harmful
from switchback.analysis.candidates.winner import screen_end
from switchback.analysis.report import Results
from switchback.analysis.results import sealed_everywhere
from switchback.errors import SwitchbackError
from switchback.ledger.seal import Seal
from switchback.schedule.screen import Step
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.outliving import outliving
from switchback.server.results.reader import Reader, Seals, read_ahead
from switchback.server.results.summaries import Line

STEP_EVERY_S = 1
_MOST_HELD = 128

log = logging.getLogger(__name__)


@dataclass
class _Held:
    readings: Readings
    end_block: int = 0
    """Those before it are sealed everywhere, and have been read."""
    ranked: tuple[object, Ranking] | None = None
    audited: tuple[str, AuditedSteps] | None = None
    """Each with what it rests on, so that a caller who gave up finds it done."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


_held: "WeakKeyDictionary[Reader, dict[object, _Held]]" = WeakKeyDictionary()
"""The least recently used is first."""


async def with_ranking(found: Results, reader: Reader, record: ExperimentRecord) -> Results:
    async def ranked() -> Ranking:
        async with _read(reader, record) as held:
            basis = record.experiment.screen, held.end_block
            if not (held.ranked and held.ranked[0] == basis):
                held.ranked = (
                    basis,
                    await asyncio.to_thread(ranking, record.experiment, held.readings, held.end_block),
                )
            return held.ranked[1]

    return replace(found, ranking=await outliving(ranked())) if record.experiment.screen else found


async def audited(reader: Reader, record: ExperimentRecord) -> AuditedSteps:
    async def replayed() -> AuditedSteps:
        async with _read(reader, record) as held:
            basis = record.versions[-1].digest
            if not (held.audited and held.audited[0] == basis):
                held.audited = (
                    basis,
                    await asyncio.to_thread(audit_steps, record, held.readings, held.end_block),
                )
            return held.audited[1]

    return await outliving(replayed()) if record.experiment.screen else AuditedSteps()


class Stepper:
    """A step follows from the history and the seals, so any server may take it, and two may try."""

    def __init__(self, catalog: Catalog, reader: Reader) -> None:
        self._catalog, self._reader = catalog, reader
        self._looked: dict[str, tuple[int, int]] = {}
        """By experiment: its number of steps, and the block until which no other was due."""

    async def run(self, is_senior: Callable[[], bool]) -> None:
        busy: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(STEP_EVERY_S)
                busy = {name: task for name, task in busy.items() if not task.done()}
                for name, record in self._catalog.records.items():
                    if record.experiment.is_screening and name not in busy and is_senior():
                        busy[name] = tasks.create_task(self.advance(record))

    async def advance(self, record: ExperimentRecord) -> None:
        assert record.experiment.screen
        try:
            if step := await self._due(record, self._catalog.known_now().low_us):
                await self._catalog.take_step(record.name, len(record.experiment.screen.steps), step)
        except SwitchbackError as error:
            log.debug("the screen of %s must wait: %s", record.name, error)
        except Exception:  # One experiment's fault must not take the reader down.
            log.exception("Failed to rank the candidates of %s", record.name)

    async def _due(self, record: ExperimentRecord, now_us: int) -> Step | None:
        screen = record.experiment.screen
        if screen is None or record.state(now_us) != "running" or record.horizon == record.blocks:
            return None
        if step := without_harmful(screen, record.harmful_candidates):
            return step
        taken, looked = self._looked.get(record.name, (0, 0))
        looked *= taken == len(screen.steps)
        if not any(each.stop > looked for each in looks(screen, record.experiment.block_at(now_us))):
            return None
        async with _read(self._reader, record) as held:
            step = await asyncio.to_thread(next_step, screen, held.readings, held.end_block, looked)
            self._looked[record.name] = len(screen.steps), looked if step else held.end_block
        return step


@contextlib.asynccontextmanager
async def _read(reader: Reader, record: ExperimentRecord) -> AsyncIterator[_Held]:
    first, end = record.version_at(0), screen_end(record)
    clusters = sorted({name for version, _ in record.spans(0, end) for name in version.experiment.weights})
    key, own = (first.digest, tuple(clusters), record.loss is None), _held.setdefault(reader, {})
    held = own[key] = own.pop(key) if key in own else _Held(Readings(first.experiment, clusters))
    if len(own) > _MOST_HELD:
        del own[next(iter(own))]
    async with held.turn:
        if held.end_block < end:
            seals = await reader.seals(record.name, record.clusters())
            end = min(end, sealed_everywhere(record, lambda cluster, _: seals.sealed_until(cluster)))
            # A copy of the history knows the versions of its frozen blocks only.
            if blocks := range(held.end_block, min(end, record.horizon)):
                await _add(held.readings, record, seals, blocks)
                held.end_block = blocks.stop
        yield held


async def _add(readings: Readings, record: ExperimentRecord, seals: Seals, blocks: range) -> None:
    async def with_histograms(line: Line) -> tuple[Line, Seal]:
        return line, await seals.whole(line)

    readings.reach(blocks.stop)
    for cluster in readings.rows:
        lines = [line async for line in seals.lines({cluster: blocks})]
        found = [(line, line.seal) for line in lines]
        if readings.experiment.primary_quantile:
            found = [each async for each in read_ahead(with_histograms, lines)]
        for line, seal in found:
            readings.add(record, seal, line.totals, line.excluded_totals)
