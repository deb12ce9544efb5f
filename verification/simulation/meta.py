"""A linearizable metadata store. A request to it can be lost, land late, or succeed and lose its answer."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from switchback.errors import UnavailableError
from switchback.metadata.store import Entry, Expected, Outcome
from switchback.metadata.transaction import Transaction, checked, covers, is_as_expected
from verification.simulation.clocks import true_us
from verification.simulation.loop import Process
from verification.simulation.network import Network, settle

PLACE = "etcd"
TIMEOUT_S = 1.0

Watcher = Callable[[str, Transaction], object]
"""Told when a transaction is `asked`, `sent`, `applied` (only if it succeeded) and `answered`."""


class Write(NamedTuple):
    at_us: int
    key: str
    value: bytes


class Metadata:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.revision = 1
        self.writes: list[Write] = []
        self.watches: dict[Callable[[], None], str] = {}

    def apply(self, it: Transaction) -> Outcome:
        entries = self.entries
        succeeded = all(is_as_expected(entries.get(key), wanted) for key, wanted in it.expect.items())
        if succeeded and (it.put or entries.keys() & it.delete):
            self.revision += 1
            for key, value in it.put.items():
                entries[key] = Entry(value, self.revision)
                self.writes.append(Write(true_us(), key, value))
            for tell, watched in self.watches.items():
                if any(covers(watched, key) for key in it.put):
                    tell()
            for key in it.delete:
                entries.pop(key, None)
        return Outcome(succeeded, self.revision, self.read(*it.read))

    def read(self, *keys: str) -> dict[str, Entry]:
        found: dict[str, Entry] = {}
        for key in keys:
            if key.endswith("/"):
                found.update(sorted(item for item in self.entries.items() if item[0].startswith(key)))
            elif key in self.entries:
                found[key] = self.entries[key]
        return found


class MetaClient:
    """One process's `MetaStore`."""

    def __init__(self, metadata: Metadata, network: Network, process: Process, watcher: Watcher) -> None:
        self._metadata = metadata
        self._network = network
        self._process = process
        self._watcher = watcher

    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        it = checked(expect, put, delete, read)
        loop, network, place = asyncio.get_running_loop(), self._network, self._process.place
        answer: asyncio.Future[Outcome | None] = loop.create_future()
        wrote = False

        def arrive() -> None:
            nonlocal wrote
            outcome = self._metadata.apply(it)
            if wrote := outcome.succeeded and it.writes:
                network.counts["transaction.landed_late"] += answer.done()
                self._watcher("applied", it)
            network.send(PLACE, place, partial(self._process.soon, settle, answer, outcome))

        await self._step("asked", it)
        network.send(place, PLACE, arrive)
        self._watcher("sent", it)
        timer = loop.call_later(TIMEOUT_S, settle, answer, None)
        outcome = await answer
        timer.cancel()
        if outcome is None:
            network.counts["transaction.timed_out_after_success"] += wrote
            raise UnavailableError("the metadata store did not answer")
        if wrote:
            await self._step("answered", it)
        return outcome

    async def watch(self, key: str) -> AsyncIterator[None]:
        """Its news is lost as any packet is."""
        process, written, watches = self._process, asyncio.Event(), self._metadata.watches
        tell = partial(self._network.send, PLACE, process.place, partial(process.soon, written.set))
        watches[tell] = key
        process.at_death[lambda: watches.pop(tell, None)] = None
        try:
            while True:
                yield
                await written.wait()
                written.clear()
        finally:
            watches.pop(tell, None)

    async def _step(self, step: str, it: Transaction) -> None:
        self._watcher(step, it)
        if not self._process.running:
            await asyncio.sleep(0)

    async def close(self) -> None:
        pass
