"""Cutting the agent's batches: when any node would, and when record calls are waiting for their answer."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from switchback.agent.apps.clients import Clients
from switchback.agent.apps.measurements import Sorted, to_rows
from switchback.agent.apps.receipts import Call, Receipt, Receipts
from switchback.agent.stream import AgentStream, CallRows
from switchback.agent.targets.observer import Observations, Observer
from switchback.clock import SECOND_US
from switchback.durable import sync
from switchback.errors import UnavailableError
from switchback.timing import RECORD_WINDOW_US, next_turn_us
from switchback.wire.vouch import CallId

MAX_WAITING_BYTES = 16 << 20
_CALL_OVERHEAD_BYTES = 1024
_BETWEEN_CUTS_S = 0.01
_LOOK_US = 100_000, SECOND_US
"""The least and the most between two looks at a watermark, which moves in steps as the cache is polled."""

log = logging.getLogger(__name__)


class _Call(NamedTuple):
    id: str
    digest: bytes
    found: Sorted
    answer: "asyncio.Future[Receipt | None]"


class Shipper:
    def __init__(
        self, stream: AgentStream, spool_path: Path, observer: Observer | None, receipts: Receipts | None
    ) -> None:
        self.clients = Clients()
        self._stream = stream
        self._spool_path = spool_path
        self._observer = observer
        self._receipts = receipts
        self._calls: list[_Call] = []
        self._waiting_bytes = 0
        self._wanted = stream.cut_wanted
        self._stopping = False
        self._cut_us = 0
        self._synced_file = ""
        self._unsynced_seq = 0
        """After a failed sync, no call gets 202 until the servers have every batch before this."""
        self._phase = stream.link.random.random()

    async def submit(self, call: str, digest: bytes, found: Sorted, size_bytes: int) -> Receipt:
        """Return once the measurements are in the spool, or are known to have been there."""
        if self._stopping or self._waiting_bytes >= MAX_WAITING_BYTES:
            raise UnavailableError("The agent is stopping, or has too many calls waiting. Try again.")
        self._waiting_bytes += size_bytes + _CALL_OVERHEAD_BYTES
        answer: asyncio.Future[Receipt | None] = asyncio.get_running_loop().create_future()
        self._calls.append(_Call(call, digest, found, answer))
        self._wanted.set()
        if (receipt := await asyncio.shield(answer)) is None:
            raise UnavailableError("The agent's spool is full, or its disk is full or failing. Try again.")
        return receipt

    def stop(self) -> None:
        self._stopping = True
        self._wanted.set()

    async def run(self) -> None:
        while not self._stopping:
            await asyncio.sleep(_BETWEEN_CUTS_S)
            while (wait_us := self._until_due_us()) > 0 and not self._wanted.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(min(max(wait_us, _LOOK_US[0]), _LOOK_US[1]) / SECOND_US):
                        await self._wanted.wait()
            await self._cut(last=False)
        self._give_up_clients()
        await self._cut(last=True)

    def _give_up_clients(self) -> None:
        """One that has not closed may have died since it was last heard, and no other agent may follow."""
        if self.clients.names and (now := self._stream.now()):
            heard_us = now.low_us - self.clients.longest_lag_us(self._stream.clock.monotonic_us())
            self._stream.cut((), Observations(), 0, (max(0, heard_us), now.high_us + 1))

    def _until_due_us(self) -> int:
        """The watermark lags, so it is not the time that must pass a block's end, but the watermark."""
        self._note_dead_clients()
        link, now = self._stream.link, self._stream.now()
        if not (now and self._stream.has_room):
            return SECOND_US
        last_us = self._stream.spool.progress.watermark_us or 0
        due_us = next_turn_us(last_us, self._phase, link.interval_us)
        return min(due_us - self._watermark_us(now.low_us), self._cut_us + link.interval_us - now.low_us)

    def _note_dead_clients(self) -> None:
        """Rows of unnamed clients say so themselves, so an agent that nobody records through hides none."""
        if self._receipts or self.clients.has_had_any:
            spool, dead = self._stream.spool, self.clients.take_dead(self._stream.clock.monotonic_us())
            spool.note_deaths(*(replace(d, is_inherited=d.alive_us < spool.origin.born_us) for d in dead))

    def _watermark_us(self, now_us: int) -> int:
        lag_us = self.clients.longest_lag_us(self._stream.clock.monotonic_us())
        watermark_us = now_us - max(RECORD_WINDOW_US if self._receipts else 0, lag_us)
        return min(watermark_us, self._observer.settled_us) if self._observer else watermark_us

    async def _cut(self, last: bool) -> None:
        self._wanted.clear()
        calls, self._calls, self._waiting_bytes = self._calls, [], 0
        now = self._stream.now()
        answers: list[Receipt] = []
        if now and self._stream.has_room:
            seq, receipts = self._stream.spool.progress.next_seq, self._receipts
            if receipts and calls and self._stream.is_stored_before(self._unsynced_seq):
                asked = [Call(each.id, each.digest, each.found.unstamped, each.found.stale) for each in calls]
                answers = await asyncio.to_thread(receipts.claim, asked, self._spool_path, seq, now.low_us)
            new = [
                _to_spool(call, now.low_us)
                for call, receipt in zip(calls, answers, strict=False)
                if receipt.outcome == "new"
            ]
            seen, self._cut_us = self._observer.take() if self._observer else Observations(), now.low_us
            watermark_us = now.low_us if last else self._watermark_us(now.low_us)
            if receipts and new:
                if self._stream.cut_calls(new, seen, watermark_us):
                    if not await asyncio.to_thread(self._sync, self._stream.spool.backlog.newest_file):
                        self._unsynced_seq, answers = self._stream.spool.progress.next_seq, []
                    receipts.settle()
                else:
                    receipts.void(seq)
                    new, answers = [], []
            if not new:
                self._stream.cut((), seen, watermark_us)
        for index, call in enumerate(calls):
            call.answer.set_result(answers[index] if answers else None)

    def _sync(self, file: str) -> bool:
        """A file that is gone has been acknowledged. A new one needs its folders too."""
        path = self._spool_path / file
        try:
            for each in path, *path.parents[: 0 if file == self._synced_file else 3]:
                sync(each)
            self._synced_file = file
        except FileNotFoundError:
            pass
        except OSError as error:
            log.warning("Cannot sync the spool, so calls get 503 until a server has what it holds: %s", error)
            return False
        return True


def _to_spool(call: _Call, now_us: int) -> CallRows:
    call_id = CallId(_to_number(blake3(call.id.encode()).digest()), call.found.contents, now_us // SECOND_US)
    rows = to_rows(call.found.table, call.found.long_requests)
    ends_us = [] if call.found.is_watched else [each.times_us[end] for each in rows for end in (0, -1)]
    unwatched_us = (min(ends_us), max(ends_us) + 1) if ends_us else None
    return CallRows(_to_number(call.digest), call_id, rows, unwatched_us, call.found.client_asked)


def _to_number(digest: bytes) -> int:
    """The wire's numbers have 53 bits."""
    return int.from_bytes(digest[:8]) >> 11
