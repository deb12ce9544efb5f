"""Which of the processes that left a store were replaced, by the rule of `series.turnover`. No I/O.

A store shows an end later than an arrival, so both wait for the watermark, and are then taken in order.
A deploy starts the new process first, and nothing does so before a crash or an eviction.
"""

from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter
from typing import NamedTuple

from switchback.agent.series.stamps import Stamps
from switchback.agent.series.turnover import REPLACED_WITHIN_US, Turnover
from switchback.wire.batch import Death
from switchback.wire.series import Vanishing


class _Change(NamedTuple):
    job: str
    at_us: int
    arrives: bool
    vanishing: Vanishing | None = None
    death: Death | None = None


class Replacements:
    def __init__(self) -> None:
        self._waiting: list[_Change] = []
        self._unreplaced: list[_Change] = []
        self._turnovers = defaultdict[str, Turnover](Turnover)

    def note_arrival(self, job: str, at_us: int) -> None:
        self._waiting.append(_Change(job, at_us, True))

    def note_end(self, job: str, at_us: int, vanishing: Vanishing | None, death: Death | None) -> None:
        """The vanishing stands if it is replaced. The death does instead, if the replacement comes later."""
        self._waiting.append(_Change(job, at_us, False, vanishing, death))

    def awaited_from_us(self, at_us: int, stamps: Stamps) -> list[int]:
        """The ends in earlier blocks whose replacements may still come. Those blocks must stay open."""
        blocks = stamps.blocks_at(at_us)
        return [us for each in self._turnovers.values() for us in each.awaited_from_us(at_us, blocks)]

    def settle(self, to_us: int, stamps: Stamps) -> Iterator[Death | Vanishing]:
        due = sorted((each for each in self._waiting if each.at_us < to_us), key=attrgetter("at_us"))
        self._waiting = [each for each in self._waiting if each.at_us >= to_us]
        for change in due:
            job, at_us, arrives, *_ = change
            self._unreplaced += [] if arrives else [change]
            paired_us = self._turnovers[job].pair(
                at_us, stamps.blocks_at(at_us), arrives=arrives, block_us=stamps.shortest_block_us
            )
            ended = job, paired_us if arrives else at_us
            if paired_us and (gone := next((each for each in self._unreplaced if each[:2] == ended), None)):
                self._unreplaced.remove(gone)
                yield from filter(None, [gone.death if arrives and gone.death else gone.vanishing])
        self._unreplaced = [each for each in self._unreplaced if each.at_us >= to_us - REPLACED_WITHIN_US]
