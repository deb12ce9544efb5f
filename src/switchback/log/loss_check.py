"""Knowing whether every segment that the logs name still has a copy.

A committed segment was on disks, so it can only be lost with a disk, a file or a server. A server that sees
any such change, or that has just started, knows nothing until a walk (see `named`) has begun since. The
same holds once a restore has put in heads.

One server walks at a time, and leaves its answer in the metadata. Two that walk at once only waste work.
A walk reads every shard's newest data, so it goes slowly while ingest is behind.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

import msgspec

from switchback import formats
from switchback.errors import FormatError, UnavailableError
from switchback.log.chain import HEADS, decode_head
from switchback.log.named import Disks, Found, Summary, find_lost
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.store import MetaStore, Outcome
from switchback.periods import next_period
from switchback.segments.expiry import Expiry
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.repair import SLOWER_WHILE_BEHIND
from switchback.segments.store import FIRST_GROUP, PackGroup, Peer, Ref, SegmentKind, SegmentStore
from switchback.wire.frames import decode

ANSWER = "losses/answer"
TURN = "losses/turn"
"""Empty. A server rewrites it for as long as it walks."""
WALKED = HEADS, ANSWER
LOOK_EVERY_S = 0.5
TURN_LASTS_S = 6.0
ANSWER_LASTS_S = 3600.0
"""Each walk reads what is new since the last, so these keep short the one that somebody waits for."""
LOSS_LASTS_S = 30.0
"""The same for an answer that found a loss, which may expire. Or ten times as long as its walk took."""
_LONGEST_REST_S = 1.0

log = logging.getLogger(__name__)


class Answer(msgspec.Struct, frozen=True, array_like=True):
    format: formats.LossCheck = 1
    revision: int = 0
    """At which the heads were read. The disks were asked after that."""
    lost_bytes: int = 0
    took_s: float = 0
    summary: Summary | None = None


_answers = msgspec.msgpack.Decoder(Answer)


class _Yielding:
    """The segments, with a rest after each read while ingest is behind."""

    def __init__(self, segments: DiskSegments) -> None:
        self._segments = segments

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._segments.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        began_s = _now_s()
        segment = await self._segments.get(ref)
        if self._segments.repair.is_ingest_behind():
            await asyncio.sleep(min((SLOWER_WHILE_BEHIND - 1) * (_now_s() - began_s), _LONGEST_REST_S))
        return segment


class LossCheck:
    def __init__(
        self,
        meta: MetaStore,
        segments: DiskSegments,
        peers: Callable[[], Sequence[Peer]],
        is_restored: Callable[[], bool] = lambda: False,
    ) -> None:
        self._meta, self._segments, self._peers, self._is_restored = meta, segments, peers, is_restored
        self._turn = -1, 0.0
        """Its revision, and when this server first saw that."""

    async def run(self) -> None:
        """Every server runs this."""
        checked, due_s, revision, problem = None, -math.inf, 0, ""
        was_restored = False
        while True:
            await next_period(LOOK_EVERY_S)
            if was_restored != (was_restored := self._is_restored()):  # Its backup may have lacked segments.
                self._segments.logs_replaced()
            if (changes := self._segments.changes()) == checked and _now_s() < due_s:
                continue
            try:
                outcome = await self._meta.transact(read=[ANSWER, TURN])
                # A server that is refreshing its answer can take any newer one. After a change, it cannot.
                answer = await self._answer_after(revision if changes == checked else outcome.revision)
            except (UnavailableError, FormatError) as error:
                if problem != (problem := str(error)):
                    log.warning("cannot check the logs for lost segments: %s", error)
                continue
            self._segments.logs_checked(changes, answer.lost_bytes)
            lasts_s = max(LOSS_LASTS_S, 10 * answer.took_s) if answer.lost_bytes else ANSWER_LASTS_S
            checked, due_s, revision, problem = changes, _now_s() + lasts_s, answer.revision, ""

    async def _answer_after(self, revision: int) -> Answer:
        while True:
            outcome = await self._meta.transact(read=[ANSWER, TURN])
            if (answer := _answer_in(outcome)).revision > revision:
                return answer
            if not (self._may_walk(outcome) and await self._walk(outcome)):
                await asyncio.sleep(LOOK_EVERY_S)

    def _may_walk(self, outcome: Outcome) -> bool:
        if self._turn[0] != outcome.revision_of(TURN):
            self._turn = outcome.revision_of(TURN), _now_s()
        is_free = TURN not in outcome.entries or _now_s() > self._turn[1] + TURN_LASTS_S
        return is_free and self._hears_all()

    def _hears_all(self) -> bool:
        """A server that cannot reach the others would take all of their packs for lost."""
        live, views = {peer.name for peer in self._peers() if peer.live}, self._segments.survey.views
        return self._segments.local.name in live and all(n in views and views[n].present for n in live)

    async def _walk(self, last: Outcome) -> bool:
        """Return whether it left an answer."""
        began_s = _now_s()
        taken = await self._meta.transact(expect={TURN: last.revision_of(TURN)}, put={TURN: b""})
        if not taken.succeeded:
            return False
        keeping = asyncio.create_task(self._keep_turn())
        try:
            read = await self._meta.transact(read=WALKED)
            disks = await self._segments.census()
            found = await walk_from(read, _Yielding(self._segments), disks, self._read_expiry)
        finally:
            keeping.cancel()
        put = {}
        if not found.lost_bytes or self._hears_all():
            answer = Answer(1, read.revision, found.lost_bytes, _now_s() - began_s, found.summary)
            put[ANSWER] = msgspec.msgpack.encode(answer)
            if found.lost_bytes:
                log.warning("the logs name %d bytes that no server which answers has", found.lost_bytes)
        await self._meta.transact(expect={ANSWER: read.revision_of(ANSWER)}, put=put, delete=[TURN])
        return bool(put)

    async def _keep_turn(self) -> None:
        while True:
            await asyncio.sleep(TURN_LASTS_S / 3)
            with suppress(UnavailableError):
                await self._meta.transact(put={TURN: b""})

    async def _read_expiry(self) -> Expiry:
        return policy_in(await self._meta.transact(read=[RETENTION])).expiry


async def walk_from(
    read: Outcome, store: SegmentStore, disks: Disks, read_expiry: Callable[[], Awaitable[Expiry]]
) -> Found:
    """Given a read of WALKED, and disks that were asked after it."""
    heads = {
        key.removeprefix(HEADS): decode_head(e.value) for key, e in read.entries.items() if key != ANSWER
    }
    return await find_lost(store, disks, heads, _answer_in(read).summary, read_expiry)


def is_loss_outdated(outcome: Outcome, retention_revision: int) -> bool:
    """Whether a loss that servers tell of may have been given up, by that write of the retention."""
    answer = _answer_in(outcome)
    is_confirmed = answer.lost_bytes and answer.revision >= retention_revision
    return bool(policy_in(outcome).given_up) and not is_confirmed


def _answer_in(outcome: Outcome) -> Answer:
    entry = outcome.entries.get(ANSWER)
    return decode(_answers, entry.value, "answer on losses") if entry else Answer()


def _now_s() -> float:
    return asyncio.get_running_loop().time()
