"""A metadata store whose faults a test chooses, a clock that it moves, and experiments to put in them."""

import asyncio
import random
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from switchback.clock import SECOND_US, Interval
from switchback.errors import UnavailableError
from switchback.metadata.store import Entry, Outcome
from switchback.metadata.transaction import checked, is_as_expected
from switchback.schedule.experiment import Experiment, Metric
from switchback.server.catalog.catalog import Catalog

S = SECOND_US
T0 = 1_801_440_000 * S
"""2027-02-01T00:00:00Z, when the experiments start."""


def experiment(**changes: Any) -> Experiment:
    """A hundred blocks of ten seconds, with a lease of three blocks."""
    usual = Experiment(
        name="eviction",
        weights={"a": 1.0, "b": 1.0},
        start_us=T0,
        block_us=10 * S,
        washout_us=2 * S,
        blocks=100,
        seed=1,
        primary="ms",
        metrics={"ms": Metric("lower")},
        control={"policy": "lru"},
        treatment={"policy": "lfu"},
        lease_us=30 * S,
        hold_us=0,
    )
    return msgspec.structs.replace(usual, **changes)


class Store:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.revision = 1
        self.calls = 0
        self.keys_read: set[str] = set()
        self.down = False
        self.write_faults: list[str] = []
        """For the next writes: "lost", "landed" (but timed out), or "delayed" (until the test says)."""
        self.delayed: list[Callable[[], Outcome]] = []
        self.hold_answers: list[asyncio.Event] = []
        """The next calls take effect at once, but answer only when their event is set."""
        self.jitter: random.Random | None = None

    async def transact(
        self,
        *,
        expect: Mapping[str, int] | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        checked(expect, put, delete, read)
        self.calls += 1
        await self._dawdle()
        fault = self.write_faults.pop(0) if put and self.write_faults else None
        if fault == "delayed":
            self.delayed.append(lambda: self.apply(expect, put))
        if fault == "landed":
            self.apply(expect, put)
        if fault or self.down:
            raise UnavailableError("The store did not answer.")
        outcome = self.apply(expect, put, read)
        if self.hold_answers:
            await self.hold_answers.pop(0).wait()
        await self._dawdle()
        return outcome

    def apply(
        self, expect: Mapping[str, int] | None, put: Mapping[str, bytes] | None, read: Sequence[str] = ()
    ) -> Outcome:
        succeeded = all(
            is_as_expected(self.entries.get(key), wanted) for key, wanted in (expect or {}).items()
        )
        if succeeded and put:
            self.revision += 1
            self.entries |= {key: Entry(value, self.revision) for key, value in put.items()}
        folders = tuple(key for key in read if key.endswith("/"))
        entries = {
            key: entry for key, entry in self.entries.items() if key in read or key.startswith(folders)
        }
        self.keys_read |= entries.keys()
        return Outcome(succeeded, self.revision, entries)

    async def close(self) -> None:
        pass

    async def _dawdle(self) -> None:
        for _ in range(self.jitter.randrange(6) if self.jitter else 0):
            await asyncio.sleep(0)


class World:
    def __init__(self) -> None:
        self.store = Store()
        self.now_us = T0 - 5 * S
        self.knows_time = True

    def now(self) -> Interval | None:
        return Interval(self.now_us - 1000, self.now_us + 1000) if self.knows_time else None

    def server(self, first_tokens: Mapping[str, str] | None = None) -> Catalog:
        return Catalog(self.store, self.now, first_tokens)
