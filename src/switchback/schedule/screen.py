"""The screen, in which several candidates take turns until one is left. `analysis.candidates` has its rule.

In a round, every cluster runs control and each candidate once. The orders are the rows of a Williams square,
so each arm follows each other equally often, and clusters of like traffic are on different arms at any time.
Each step begins new rounds. A running screen must get the same arms from every later release.
"""

from collections.abc import Iterator
from functools import lru_cache
from typing import Literal

import msgspec
from blake3 import blake3

FEWEST_ROUNDS, MOST_ROUNDS = 2, 24
LONG_SHARE = 1 / 4
"""Of the duration, at most, for long stays."""

Why = Literal["trailed", "guardrail", "failing", "harmful", "unmeasured"]
_CONTEXT = "switchback 2027-01-08 screen v1"


class Step(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    running: tuple[str, ...]
    """The candidates that go on, as arms 1 and up. If there is only one, it has won."""
    first_block: int = 0
    judged_blocks: int = 0
    """The rule had seen the blocks before this."""
    dropped: dict[str, Why] = {}
    stay: int = 1
    """For how many blocks in a row a cluster runs each arm."""

    @property
    def round_blocks(self) -> int:
        return (len(self.running) + 1) * self.stay


class Screen(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """All but `steps` is fixed at `create`."""

    rule: Literal[1] = 1
    short_blocks: int
    """The rounds of short blocks end by then."""
    long_stay: int
    """In blocks, for when only the leader and kept candidates are left. 1 if none is kept."""
    steps: tuple[Step, ...]

    def rounds(self, end_block: int) -> Iterator[tuple[Step, range]]:
        """In order. A round is cut short by the next step, and by `end_block`."""
        ends = [*(min(step.first_block, end_block) for step in self.steps[1:]), end_block]
        for step, end in zip(self.steps, ends, strict=True):
            for start in range(step.first_block, end, step.round_blocks) if len(step.running) > 1 else ():
                yield step, range(start, min(start + step.round_blocks, end))


def short_blocks(candidates: int, blocks: int) -> int:
    """How many of an experiment's blocks its screen may take, apart from long stays."""
    return min(MOST_ROUNDS * (candidates + 1), blocks // 3)


def long_stay(kept: int, blocks: int, settles_blocks: int) -> int:
    """The time to settle and half as long again, in which it is measured, or as much of that as fits."""
    return max(min(settles_blocks * 3 // 2, int(LONG_SHARE * blocks) // (kept + 2)), 1) if kept else 1


class Turns(msgspec.Struct, frozen=True):
    """The arms from one step on."""

    name: str
    seed: int
    ranks: dict[str, int]
    """Of the clusters, by traffic."""
    step: Step

    def arms(self, cluster: str, first_block: int, count: int) -> bytes:
        step, rank, arms = self.step, self.ranks[cluster], len(self.step.running) + 1
        first_round, skipped = divmod(first_block - step.first_block, step.round_blocks)
        found = bytearray()
        for number in range(first_round, first_round - (-skipped - count) // step.round_blocks):
            stream = f"{self.seed}\0{self.name}\0{step.first_block}"
            names = _shuffled(f"{stream}\0arms\0{number // (2 * arms)}", arms)
            shift = rank + _shuffled(f"{stream}\0rows\0{number // arms}", arms)[number % arms]
            row = [names[(shift + ((at + 1) // 2 if at % 2 else -at // 2)) % arms] for at in range(arms)]
            if arms % 2 and (rank // arms + number // arms) % 2:  # An odd square needs its mirror image.
                row.reverse()
            found += b"".join(bytes([arm]) * step.stay for arm in row)
        return bytes(found[skipped : skipped + max(count, 0)])


@lru_cache(maxsize=4096)
def _shuffled(stream: str, count: int) -> tuple[int, ...]:
    lots = blake3(stream.encode(), derive_key_context=_CONTEXT).digest(8 * count)
    return tuple(sorted(range(count), key=lambda at: lots[8 * at : 8 * at + 8]))
