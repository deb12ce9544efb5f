"""One experiment's reports since its last stored chunk.

Reports wait in a queue, still encoded, until someone needs this experiment. Decoding and digesting them is
most of the cost of a read, so each experiment pays only for its own, and has its own turn.
"""

import asyncio
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from switchback.analysis.inputs.panel_parts import PanelPart, PartBuilder
from switchback.ledger.seal import LateNote, Seal
from switchback.log.reports import Encoded
from switchback.segments.store import Ref
from switchback.server.results.summaries import Index, Line

_TURN_BYTES = 128 << 10
"""Taken in at a stretch, which is about 10 ms of work."""
_REPORT_BYTES = 4 << 10
"""A report's fixed cost, in the bytes that take as long."""
_GAP_S = 0.002
"""Between any two stretches, of whichever tails. Following a chain takes many short turns of the event loop,
and each would otherwise wait for a stretch of every busy experiment."""


class Recent(msgspec.Struct, frozen=True):
    """An experiment at one pass: its stored summaries, and what has come since."""

    index: Index
    sealed_until: dict[str, int]
    lines: dict[str, dict[int, msgspec.Raw]]
    notes: list[LateNote]
    builder: PartBuilder
    """Later passes may add to it, but only seals that `index` lacks."""

    @property
    def late(self) -> int:
        return self.index.late + sum(note.count for note in self.notes)


class Queued(NamedTuple):
    report: Encoded
    source: Ref
    partner: Encoded | None
    """The first seal of this one's pair, if that is already in a chunk."""


class Cut(NamedTuple):
    """All that came before a mark."""

    recent: Recent
    unpaired: dict[str, Ref]
    part: PanelPart | None
    """If the mark was for storing, and there is something to store."""


@dataclass
class Mark:
    """A place in the queue. Whoever takes in the reports up to it leaves the cut here."""

    for_storing: bool
    cut: Cut | None = None


class Turns:
    """All tails share these."""

    def __init__(self) -> None:
        self.gap = asyncio.Lock()
        self.unasked = asyncio.Lock()


class Tail:
    def __init__(self, index: Index, turns: Turns) -> None:
        self._turns = turns
        self.index = index
        self._unpaired = dict(index.unpaired)
        self._now = Recent(index, dict(index.sealed_until), {}, [], PartBuilder())
        self._frozen: Recent | None = None
        self._queue = deque[Queued | Mark]()
        self._asked = asyncio.Lock()

    def stored_partner(self, report: Encoded) -> Ref | None:
        """Where the first seal of this one's pair is, if that is already in a chunk."""
        follows = report.block is not None and self.index.sealed_until.get(report.cluster) == report.block
        return self.index.unpaired.get(report.cluster) if follows else None

    def add(self, queued: Queued) -> None:
        self._queue.append(queued)

    def mark(self, for_storing: bool = False) -> Mark:
        self._queue.append(mark := Mark(for_storing))
        return mark

    async def up_to(self, mark: Mark, asked: bool = False) -> Cut:
        """Each experiment that a user has `asked` for gets as many turns as all other work together."""
        while (cut := self._stretch(mark)) is None:
            async with self._asked if asked else self._turns.unasked, self._turns.gap:
                await asyncio.sleep(_GAP_S)
        return cut

    def _stretch(self, mark: Mark) -> Cut | None:
        turn_bytes = 0
        while mark.cut is None and turn_bytes <= _TURN_BYTES:
            if isinstance(first := self._queue[0], Mark):
                first.cut = self._cut(first.for_storing)
            else:
                self._take_in(first)
                turn_bytes += _REPORT_BYTES + len(first.report.data)
            self._queue.popleft()
        return mark.cut

    def _take_in(self, queued: Queued) -> None:
        now, report, self._frozen = self._now, queued.report.decoded(), None
        if isinstance(report, LateNote):
            return now.notes.append(report)
        line, block = Line.of(report, queued.source), report.plan.block
        if queued.partner and isinstance(partner := queued.partner.decoded(), Seal):
            now.builder.add_histograms(partner)
        now.builder.add(report, line.digest)
        now.lines.setdefault(report.cluster, {})[block] = msgspec.Raw(msgspec.msgpack.encode(line))
        now.sealed_until[report.cluster] = block + 1
        self._unpaired[report.cluster] = queued.source
        if block % 2:
            del self._unpaired[report.cluster]

    def _cut(self, for_storing: bool) -> Cut:
        """Its `recent` is the same object until something is taken in."""
        if self._frozen is None:
            index, sealed_until, lines, notes, builder = msgspec.structs.astuple(self._now)
            lines = {cluster: dict(by_block) for cluster, by_block in lines.items()}
            self._frozen = Recent(index, dict(sealed_until), lines, list(notes), builder)
        to_store = for_storing and (self._now.lines or self._now.notes)
        return Cut(self._frozen, dict(self._unpaired), self._now.builder.build() if to_store else None)
