"""Takes back a launch under which processes die, and lets any other advance by the time that it has served.

Each server's reader guards those that are dealt to it. Time counts only once its seals have been checked for
deaths, so a launch stands still while they cannot be read.

It counts what the verdict counts: reported deaths and streams that fell silent, and apart from those the
processes that left a central store. All of it is in the seals, so a server that takes over needs nothing.
A cluster whose seal is late holds up the next stage, but not the check of the others.
"""

import asyncio
import logging
import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from switchback.analysis.checks.launch_deaths import DOUBT_SHARE, Rise, doubt_in, rise_in
from switchback.analysis.inputs.absences import Absences, absences_of
from switchback.errors import SwitchbackError
from switchback.ledger.seal import Seal
from switchback.schedule import launching
from switchback.schedule.launch import Served
from switchback.schedule.versions import ExperimentRecord, Trip
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.reader import Reader
from switchback.wording.format import count, span

LOOK_EVERY_S = 2.5
PATIENCE_S = 60
"""For the seals. A look that runs out of it keeps what it has read."""
SLACK_BLOCKS = 0.1
"""A flip or a restart leaves a few measurements unconfirmed, which should not cost a whole block."""
DEATHS = Trip(metric="deaths", rule="deaths")

log = logging.getLogger(__name__)


class Counted:
    """The deaths among the clusters of each stage, in the seals that have been read."""

    def __init__(self, record: ExperimentRecord) -> None:
        assert record.launch
        self._stages, self._treated_from = (
            record.launch.stages,
            record.experiment.treated_from,
        )
        self._counts = np.zeros((2, len(self._stages), 0), np.int64)
        """Of deaths and of vanishings, by stage and block."""
        self.unread = dict.fromkeys(self._treated_from, 0)
        """By cluster, the first block whose seal it has not had."""

    def add(self, record: ExperimentRecord, cluster: str, block: int, deaths: int, vanished: int = 0) -> None:
        self.unread[cluster] = block + 1
        if block >= self._counts.shape[2]:
            self._counts = np.pad(self._counts, ((0, 0), (0, 0), (0, block + 1)))
        if (deaths or vanished) and not _is_paused(record, cluster, block):
            stages = [stage.first_block >= self._treated_from[cluster] for stage in self._stages]
            self._counts[:, stages, block] += np.array([[deaths], [vanished]])

    def rise(self, record: ExperimentRecord) -> Rise | None:
        """In the blocks that all of a stage's clusters ran. What the launch killed is not their past."""
        end_block, began = max(self.unread.values()), self._stages[0].first_block
        for number, stage in enumerate(self._stages):
            clusters = {name for name, block in self._treated_from.items() if block <= stage.first_block}
            ran = _ran(record, clusters, end_block)
            for counts in (each[ran] for each in self._counts[:, number, :end_block] if each.any()):
                if rise := rise_in(counts, int(ran[:began].sum()), record.experiment.block_us):
                    return rise
        return None

    def doubt(self, record: ExperimentRecord) -> Rise | None:
        """Once all have their stage. A pause would hide deaths, so its blocks are left out."""
        if (launch := record.launch) is None or launch.later:
            return None
        grid, end_block = record.experiment, max(self.unread.values())
        ran, blocks = _ran(record, set(self.unread), end_block), math.ceil(DOUBT_SHARE * launch.guard_blocks)
        for each in record.pauses:
            until_block = grid.blocks_before(each.until_us) if each.until_us else end_block
            ran[max(grid.block_at(each.from_us), 0) : max(until_block, 0)] = False
        treated_at = int(ran[: self._stages[0].first_block].sum())
        kinds = (each[ran] for each in self._counts[:, -1, :end_block] if each.any())
        return next(filter(None, (doubt_in(each, treated_at, blocks, grid.block_us) for each in kinds)), None)


class ServedTime:
    """How long the latest stage has really had treatment: the time of the cluster that has had least.

    A block counts for a cluster by the share of its measurements that were confirmed. So a pause, a
    suspension, an agent that is away and a lease that ran out all earn nothing, and nor does a lost block.
    An idle cluster holds up no other, but a block in which all of them were idle does not count.
    """

    def __init__(self, record: ExperimentRecord) -> None:
        assert record.launch
        self.stages, self._first_block = len(record.launch.stages), record.launch.stages[-1].first_block
        treated_from = record.experiment.treated_from
        clusters = [name for name, block in treated_from.items() if block <= self._first_block]
        self._unread = dict.fromkeys(clusters, self._first_block)
        self._unserved = dict.fromkeys(clusters, 0.0)
        self._busy: set[int] = set()
        self._most_blocks, self.blocks = record.launch.needed_blocks, 0

    def add(self, seal: Seal) -> None:
        cluster, block = seal.cluster, seal.plan.block
        if cluster not in self._unread or block < self._first_block or self.blocks >= self._most_blocks:
            return
        self._busy.update(lost := range(self._unread[cluster], block))
        self._unserved[cluster] += len(lost)
        self._unread[cluster], excluded = block + 1, sum(map(sum, seal.excluded.values()))
        if measurements := sum(seal.confirmed) + excluded:
            self._busy.add(block)
            self._unserved[cluster] += excluded / measurements

    def count(self) -> None:
        end_block = min(self._unread.values())
        busy = sum(block < end_block for block in self._busy)
        self.blocks = max(self.blocks, int(busy - max(self._unserved.values()) + SLACK_BLOCKS))


class Guarded:
    def __init__(self, record: ExperimentRecord) -> None:
        self.deaths, self.served = Counted(record), ServedTime(record)
        self.doubt = ""
        self.is_checked = True
        """All that has been read has been checked for deaths."""


class LaunchGuard:
    def __init__(self, catalog: Catalog, reader: Reader) -> None:
        self._catalog, self._reader = catalog, reader
        self._guarded: dict[str, Guarded] = {}

    async def run(self, is_dealt: Callable[[str], bool]) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if now := self._catalog.now():
                await self.look(is_dealt, now.low_us)

    async def look(self, is_dealt: Callable[[str], bool], now_us: int) -> None:
        launches = (each for each in self._catalog.records.values() if each.launch)
        dealt = [each for each in launches if each.state(now_us) == "running" and is_dealt(each.name)]
        self._guarded = {each.name: self._guarded_of(each) for each in dealt}
        await asyncio.gather(*(self._guard(each, now_us) for each in dealt))

    def _guarded_of(self, record: ExperimentRecord) -> Guarded:
        """A new stage has new clusters, so their past is read again."""
        assert record.launch
        known = self._guarded.get(record.name)
        return known if known and known.served.stages == len(record.launch.stages) else Guarded(record)

    async def _guard(self, record: ExperimentRecord, now_us: int) -> None:
        guarded, name, block_us = self._guarded[record.name], record.name, record.experiment.block_us
        try:
            trouble = await self._trouble_reading(record, guarded, now_us)
            if not guarded.is_checked:
                if rise := await asyncio.to_thread(guarded.deaths.rise, record):
                    reason = _told(rise, block_us)
                    log.warning("taking back the launch of %s: %s", name, reason)
                    await self._catalog.halt(name, trip=DEATHS, reason=reason)
                    return
                doubt = await asyncio.to_thread(guarded.deaths.doubt, record)
                guarded.doubt, guarded.is_checked = _told(doubt, block_us) if doubt else "", True
                guarded.served.count()
            found = guarded.served.stages, Served(guarded.served.blocks, trouble, guarded.doubt)
            if launching.advance(record, *found, now_us) is not record:
                await self._catalog.advance_launch(name, *found)
        except SwitchbackError as error:
            log.warning("cannot store what was found under the launch of %s: %s", name, error)
        except Exception:  # One launch's fault must not take the reader down.
            log.exception("Failed to guard the launch of %s", name)

    async def _trouble_reading(self, record: ExperimentRecord, guarded: Guarded, now_us: int) -> str:
        try:
            async with asyncio.timeout(PATIENCE_S):
                await self._read(record, guarded, now_us)
        except TimeoutError:
            return f"they did not come within {PATIENCE_S}s"
        except SwitchbackError as error:
            log.warning("cannot count the deaths under the launch of %s: %s", record.name, error)
            return str(error).rstrip(".") or "the servers' logs have the cause"
        except Exception:
            log.exception("Failed to count the deaths under the launch of %s", record.name)
            return "the servers' logs have the cause"
        return ""

    async def _read(self, record: ExperimentRecord, guarded: Guarded, now_us: int) -> None:
        """Nothing is asked until a block has ended."""
        counted = guarded.deaths
        if min(counted.unread.values()) >= record.experiment.block_at(now_us):
            return
        seals = await self._reader.seals(record.name, counted.unread.keys())
        wanted = {name: range(first, seals.sealed_until(name)) for name, first in counted.unread.items()}
        async for line in seals.lines(wanted):
            seal = await seals.whole(line) if line.has_missing else line.seal
            found, guarded.is_checked = Absences._make(absences_of(seal, 0)), False
            counted.add(record, seal.cluster, seal.plan.block, int(found.fell_silent), int(found.vanished))
            guarded.served.add(seal)


def _ran(record: ExperimentRecord, clusters: set[str], end_block: int) -> NDArray[np.bool_]:
    ran = np.zeros(end_block, bool)
    for version, blocks in record.spans(0, end_block):
        ran[blocks.start : blocks.stop] = clusters <= version.experiment.weights.keys()
    for gap in (each for each in record.gaps if not clusters.isdisjoint(each.first_blocks)):
        ran[min(gap.first_blocks.values()) : gap.end_block] = False
    return ran


def _is_paused(record: ExperimentRecord, cluster: str, block: int) -> bool:
    """For all of the block. Somebody has taken treatment away, so what dies then is not its doing."""
    from_us, to_us = map(record.experiment.start_of, (block, block + 1))
    return any(
        each.covers(cluster) and each.from_us <= from_us and to_us <= (each.until_us or to_us)
        for each in record.pauses
    )


def _told(rise: Rise, block_us: int) -> str:
    return (
        f"{count(rise.deaths, 'death')} in the last {span(rise.blocks * block_us)}, against "
        f"{rise.deaths_before:,} in the {span(rise.blocks_before * block_us)} before"
    )
