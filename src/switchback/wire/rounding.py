"""How far a cluster's experiments let nodes round times and values. On shared rows, the finest wins."""

from collections.abc import Sequence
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

    def splits_a_tick(self, from_us: int, to_us: int) -> bool:
        """Whether a block, its washout or its kept window ends inside a millisecond of [from_us, to_us)."""
        block_us, guard_us = self.block_us, guard_us_of(self.block_us)
        if not (
            self.from_us % TICK_US or block_us % TICK_US or self.washout_us % TICK_US or guard_us % TICK_US
        ):
            return False
        from_us, to_us = max(from_us, self.from_us), min(to_us, self.to_us + 1)
        for offset_us in (0, self.washout_us, block_us - guard_us):
            edge_us = from_us + (self.from_us + offset_us - from_us) % block_us
            if edge_us < to_us and (edge_us % TICK_US or (edge_us + block_us < to_us and block_us % TICK_US)):
                return True
        return False


class Rounding(msgspec.Struct, frozen=True, array_like=True):
    """The terms on which a cluster's batches may be copied."""

    since_us: int = 0
    """Earlier rows may have other uses too, and stay exact."""
    uses: tuple[Use, ...] = ()

    def allowed(self, metrics: Sequence[str], first_us: int, last_us: int) -> tuple[int, list[int]]:
        """The coarsest tick, and each metric's fewest bits. A metric that no experiment uses stays exact."""
        from_us, to_us = floor_us(first_us), floor_us(last_us) + TICK_US
        if from_us < self.since_us:
            return 1, [EXACT_BITS] * len(metrics)
        tick_us, wanted = TICK_US, [0] * len(metrics)
        for use in self.uses:
            if use.from_us < to_us and from_us < use.to_us:
                if use.splits_a_tick(from_us, to_us):
                    tick_us = 1
                for column, name in enumerate(metrics):
                    if (bits := use.kept_bits.get(name, 0)) > wanted[column]:
                        wanted[column] = bits
        return tick_us, [bits or EXACT_BITS for bits in wanted]


def floor_us(time_us: int) -> int:
    return time_us - time_us % TICK_US
