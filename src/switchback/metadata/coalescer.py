"""Letting routine transactions share one trip to the metadata store.

etcd's CPU goes by transactions, hardly at all by what is in them. A busy server commits a few times a second
anyway, so its heartbeat and its look at the catalog wait to ride along. If no commit comes, they go
together. Each still takes effect between its call and its return, so they stay linearizable.
"""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore, Outcome

SEATS = 8
"""Operations that a driver must leave free."""


@dataclass(eq=False)
class _Rider:
    put: Mapping[str, bytes]
    read: Sequence[str]
    arrival: "asyncio.Future[Outcome | UnavailableError | None]"
    """None means that it must drive itself."""


class Carpool:
    def __init__(self, meta: MetaStore, patience_s: float) -> None:
        self._meta = meta
        self._patience_s = patience_s
        self._waiting: list[_Rider] = []

    async def ride(self, put: Mapping[str, bytes], read: Sequence[str], *, hurry: bool = False) -> Outcome:
        """A transaction with no expectations. The outcome may hold keys that others read."""
        if not hurry:
            rider = _Rider(put, read, asyncio.get_running_loop().create_future())
            self._waiting.append(rider)
            try:
                await asyncio.wait([rider.arrival], timeout=self._patience_s)
            finally:
                if left_waiting := rider in self._waiting:
                    self._waiting.remove(rider)
            arrival = None if left_waiting else await rider.arrival
            if isinstance(arrival, UnavailableError):
                raise arrival
            if arrival is not None:
                return arrival
        return await self.drive({}, put, read)

    def hurry(self) -> None:
        """Send off whoever is waiting."""
        if self._waiting:
            self._waiting.pop().arrival.set_result(None)

    async def drive(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], read: Sequence[str] = ()
    ) -> Outcome:
        """Transact now, and take the waiting riders along."""
        riders, self._waiting = self._waiting, []
        puts = {key: value for rider in riders for key, value in rider.put.items()}
        reads = [*read, *(key for rider in riders for key in rider.read)]
        arrival: Outcome | UnavailableError | None = None
        try:
            outcome = await self._meta.transact(expect=expect, put={**puts, **put}, read=reads)
        except UnavailableError as error:
            arrival = error
            raise
        else:
            arrival = outcome if outcome.succeeded else None
            return outcome
        finally:
            for rider in riders:
                if not rider.arrival.done():
                    rider.arrival.set_result(arrival)
