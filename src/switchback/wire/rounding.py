"""How far a cluster's experiments let nodes round times and values. On shared rows, the finest wins."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property
from math import gcd
from typing import Annotated

import msgspec

from switchback.wire.limits import guard_us_of

TICK_US = 1000
EXACT_BITS = 52
"""After the binary point of a float64."""
_MOST_ANSWERS = 64


class Use(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What consecutive blocks of one version of an experiment need of the rows in [from_us, to_us)."""

    from_us: int
    to_us: int
    block_us: Annotated[int, msgspec.Meta(gt=0)]
    washout_us: int
    kept_bits: dict[str, Annotated[int, msgspec.Meta(gt=0, le=EXACT_BITS)]]
    """The fewest bits to keep after the binary point, for those of its metrics that any use rounds."""
    experiment: str = ""
    """A server of an earlier release does not say."""

    def ragged_edges_us(self, after_us: int, until_us: int) -> Iterator[int]:
        """The ends of blocks, washouts and kept windows in (after_us, until_us] that are inside a tick."""
        block_us, from_us = self.block_us, max(after_us + 1, self.from_us)
        for offset_us in (0, self.washout_us, block_us - guard_us_of(block_us)):
            if (self.from_us + offset_us) % TICK_US or block_us % TICK_US:
                first_us = from_us + (self.from_us + offset_us - from_us) % block_us
                edges_us = range(first_us, min(until_us, self.to_us) + 1, block_us)
                yield from (edge_us for edge_us in edges_us if edge_us % TICK_US)

    @property
    def is_ragged(self) -> bool:
        lengths_us = self.from_us, self.block_us, self.washout_us, guard_us_of(self.block_us)
        return gcd(TICK_US, *lengths_us) < TICK_US


class Rounding(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """The terms on which a cluster's batches may be copied."""

    since_us: int = 0
    """Earlier rows may have other uses too, and stay exact."""
    uses: tuple[Use, ...] = ()
    reads_unrecorded_each: bool = False
    """Whether the server knows that field of a batch."""

    @cached_property
    def ragged_uses(self) -> list[Use]:
        return [use for use in self.uses if use.is_ragged]

    def ragged_edges_us(self, after_us: int, until_us: int) -> Iterator[int]:
        """No time may be floored across these. They come in no order."""
        for use in self.ragged_uses:
            if use.from_us <= until_us and after_us < use.to_us:
                yield from use.ragged_edges_us(after_us, until_us)

    def kept_bits(self, metrics: tuple[str, ...], first_us: float, last_us: int) -> tuple[int, ...]:
        """The fewest for each metric. One that no experiment uses stays exact."""
        edges_us, answers = self._edges_us, self._answers
        question = metrics, bisect_right(edges_us, first_us), bisect_right(edges_us, last_us)
        if (bits := answers.get(question)) is None:
            if len(answers) >= _MOST_ANSWERS:
                answers.clear()
            bits = answers[question] = self._find_kept_bits(metrics, first_us, last_us)
        return bits

    @cached_property
    def _edges_us(self) -> list[int]:
        """Between two of these, all times have the same uses."""
        return sorted({self.since_us, *(us for use in self.uses for us in (use.from_us, use.to_us))})

    @cached_property
    def _answers(self) -> dict[tuple[tuple[str, ...], int, int], tuple[int, ...]]:
        return {}

    def _find_kept_bits(self, metrics: Sequence[str], first_us: float, last_us: int) -> tuple[int, ...]:
        wanted = [0] * len(metrics)
        for use in self.uses if first_us >= self.since_us else ():
            if use.from_us <= last_us and first_us < use.to_us:
                for column, name in enumerate(metrics):
                    if (bits := use.kept_bits.get(name, 0)) > wanted[column]:
                        wanted[column] = bits
        return tuple([bits or EXACT_BITS for bits in wanted])


def floor_us(time_us: int) -> int:
    return time_us - time_us % TICK_US
