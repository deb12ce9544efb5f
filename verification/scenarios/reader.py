"""Polls `blocks` on every server throughout, and keeps each seal as it was first shown."""

import threading
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from switchback.api.blocks import SealedBlock
from switchback.config import ClientConfig
from switchback.schedule.experiment import Experiment
from verification.harness.api import Api
from verification.scenarios.clock import steady_us

ANSWER_S = 30
RECENT_BLOCKS = 3
WHOLE_EVERY = 20
"""Most polls ask only for the recent blocks."""

Key = tuple[str, int]


class Reader:
    def __init__(
        self, config: ClientConfig, experiment: Experiment, seen: Sequence[SealedBlock] = ()
    ) -> None:
        """`seen` has what an earlier reader was shown."""
        self.seals: dict[Key, SealedBlock] = {}
        self.seen_us: dict[Key, int] = {}
        self.late: dict[Key, int] = {}
        self.problems: list[str] = []
        self.reads = 0
        self._experiment = experiment
        self._lock = threading.Lock()
        self._unsealed = 0
        self._take(seen)
        self._api = Api(config, ANSWER_S)
        self._ended = self._api.poll(self._poll, lambda error: self.problems.append(error))

    def stop(self) -> None:
        self._ended.set()

    def sealed_everywhere(self, block: int) -> bool:
        return all((cluster, block) in self.seals for cluster in self._experiment.weights)

    def read(self, url: str, first_block: int = 0) -> list[SealedBlock]:
        with self._lock:
            owed = {key for key in self.seals if key[1] >= first_block}
        shown = msgspec.convert(self._api.seals(url, self._experiment.name, first_block), list[SealedBlock])
        with self._lock:
            self.reads += 1
            self._take(shown)
            owed -= {(seal.cluster, seal.block) for seal in shown}
            self.problems += (f"{key} was sealed, and {url} lacks it" for key in owed)
        return shown

    def _take(self, shown: Sequence[SealedBlock]) -> None:
        for seal in shown:
            key = seal.cluster, seal.block
            self.seen_us.setdefault(key, steady_us())
            self.late[key] = max(self.late.get(key, 0), seal.late)
            if self.seals.setdefault(key, fixed := replace(seal, late=0)) != fixed:
                self.problems.append(f"{key} changed from {self.seals[key]} to {fixed}")

    def _poll(self, url: str, turn: int) -> None:
        unsealed = self._unsealed
        while self.sealed_everywhere(unsealed):
            unsealed += 1
        self._unsealed = unsealed
        self.read(url, max(0, unsealed - RECENT_BLOCKS) if turn % WHOLE_EVERY else 0)
