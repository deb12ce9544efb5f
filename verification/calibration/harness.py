"""A case is a trial that is repeated over seeds, and a way to turn its outcomes into figures."""

import math
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Any, Literal

import msgspec
import numpy as np

Mapper = Callable[[Callable[[Any], Any], Sequence[Any]], Iterable[Any]]

SEEDS_A_TASK, SEEDS_A_SETTING = 5, 42


class Figure(msgspec.Struct, frozen=True):
    name: str
    value: float
    unit: Literal["share", "blocks", "days", "points", "ms", "s"] = "share"
    least: float | None = None
    most: float | None = None
    """With neither bound, the figure is only reported."""
    detail: str = ""

    @property
    def outcome(self) -> Literal["pass", "miss", "info"]:
        if self.least is None and self.most is None:
            return "info"
        least = -math.inf if self.least is None else self.least
        most = math.inf if self.most is None else self.most
        return "pass" if least <= self.value <= most else "miss"

    def without_target(self) -> "Figure":
        return msgspec.structs.replace(self, least=None, most=None)


@dataclass(frozen=True)
class Case:
    name: str
    trial: Callable[..., Any]
    """Takes a random generator, after the shared setting if there is one."""
    score: Callable[[Sequence[Any]], Sequence[Figure]]
    binding: bool = True
    """False for a case beyond what is promised: its figures have no target."""
    repeated: bool = True
    prepare: Callable[[Mapper], None] | None = None
    setting: Callable[[np.random.Generator], Any] | None = None
    """A slow part of the trial, drawn once for every SEEDS_A_SETTING seeds."""
    needs: str = ""
    """A module that only the `calibration` extra brings."""

    def figures(self, seeds: range, mapper: Mapper = map) -> list[Figure]:
        if self.prepare:
            self.prepare(mapper)
        size = SEEDS_A_SETTING if self.setting else SEEDS_A_TASK
        chosen = seeds if self.repeated else seeds[:1]
        tasks = [list(task) for _, task in groupby(chosen, lambda seed: seed // size)]
        outcomes = [outcome for task in mapper(self._outcomes, tasks) for outcome in task]
        return [figure if self.binding else figure.without_target() for figure in self.score(outcomes)]

    def _outcomes(self, seeds: list[int]) -> list[Any]:
        shared = [self.setting(self._random(seeds[0] // SEEDS_A_SETTING, 1))] if self.setting else []
        outcomes = []
        for seed in seeds:
            try:
                outcomes.append(self.trial(*shared, self._random(seed)))
            except Exception as error:
                error.add_note(
                    f"To repeat it: python -m {__package__} {self.name} --first-seed {seed} --seeds 1"
                )
                raise
        return outcomes

    def _random(self, *stream: int) -> np.random.Generator:
        return np.random.default_rng([zlib.crc32(self.name.encode()), *stream])


def share(flags: Iterable[bool]) -> float:
    """NaN, which meets no target, if there are none."""
    values = list(flags)
    return sum(values) / len(values) if values else math.nan


def new_seed(random: np.random.Generator) -> int:
    return int(random.integers(2**32))
