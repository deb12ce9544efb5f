"""How far a cluster's experiments let nodes round times and values. On shared rows, the finest wins."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from math import gcd
from typing import Annotated

import msgspec

from switchback.wire.limits import guard_us_of

TICK_US = 1000
EXACT_BITS = 52
"""After the binary point of a float64."""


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

    @cached_property
    def ragged_uses(self) -> list[Use]:
        return [use for use in self.uses if use.is_ragged]

    def ragged_edges_us(self, after_us: int, until_us: int) -> Iterator[int]:
        """No time may be floored across these. They come in no order."""
        for use in self.ragged_uses:
            if use.from_us <= until_us and after_us < use.to_us:
                yield from use.ragged_edges_us(after_us, until_us)

    def kept_bits(self, metrics: Sequence[str], first_us: float, last_us: int) -> list[int]:
        """The fewest for each metric. One that no experiment uses stays exact."""
        wanted = [0] * len(metrics)
        for use in self.uses if first_us >= self.since_us else ():
            if use.from_us <= last_us and first_us < use.to_us:
                for column, name in enumerate(metrics):
                    if (bits := use.kept_bits.get(name, 0)) > wanted[column]:
                        wanted[column] = bits
        return [bits or EXACT_BITS for bits in wanted]


def floor_us(time_us: int) -> int:
    return time_us - time_us % TICK_US
