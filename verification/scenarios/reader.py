"""Polls `blocks` on every server throughout, and keeps each seal as it was first shown."""

import contextlib
import itertools
import threading
from collections.abc import Sequence

from msgspec.structs import replace

from switchback.api.blocks import SealedBlock
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.config import ClientConfig
from switchback.errors import SwitchbackError, UnavailableError
from switchback.fleet.witness import wall_us
from switchback.schedule.experiment import Experiment

POLL_S = 0.75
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
        self._ended = threading.Event()
        self._take(seen)
        self.clients = [Client(replace(config, api=(url,)), patience_s=0) for url in config.api]
        for number, client in enumerate(self.clients):
            delay_s = POLL_S * number / len(self.clients)
            threading.Thread(target=self._poll, args=(client, delay_s), daemon=True).start()

    def stop(self) -> None:
        self._ended.set()

    def sealed_everywhere(self, block: int) -> bool:
        return all((cluster, block) in self.seals for cluster in self._experiment.weights)

    def read(self, client: Client, first_block: int = 0) -> list[SealedBlock]:
        with self._lock:
            owed = {key for key in self.seals if key[1] >= first_block}
        shown = list(sealed_blocks(client, self._experiment.name, first_block=first_block))
        with self._lock:
            self.reads += 1
            self._take(shown)
            owed -= {(seal.cluster, seal.block) for seal in shown}
            self.problems += (f"{key} was sealed, and {client.config.api[0]} lacks it" for key in owed)
        return shown

    def _take(self, shown: Sequence[SealedBlock]) -> None:
        for seal in shown:
            key = seal.cluster, seal.block
            self.seen_us.setdefault(key, wall_us())
            self.late[key] = max(self.late.get(key, 0), seal.late)
            if self.seals.setdefault(key, fixed := replace(seal, late=0)) != fixed:
                self.problems.append(f"{key} changed from {self.seals[key]} to {fixed}")

    def _poll(self, client: Client, delay_s: float) -> None:
        self._ended.wait(delay_s)
        unsealed = 0
        for turn in itertools.count():
            if self._ended.wait(POLL_S):
                return
            while self.sealed_everywhere(unsealed):
                unsealed += 1
            try:
                with contextlib.suppress(UnavailableError):
                    self.read(client, max(0, unsealed - RECENT_BLOCKS) if turn % WHOLE_EVERY else 0)
            except SwitchbackError as error:
                self.problems.append(f"{client.config.api[0]} answered: {error}")
