"""Follows the shards' chains of reports from where the stored summaries end, and extends the summaries.

A read waits for a look at the heads that began after it arrived. A look reads the heads and the summaries'
key in one linearizable transaction, and all waiting reads share the next one. The read then follows the
chains of its own clusters up to those heads, and takes in the reports of its own experiment. So it sees every
seal that was committed before it, or fails, and it never waits for another experiment's seals to be decoded.

One server publishes all that has come, which keeps that stretch short for all. The others do nothing until
they are asked. No answer depends on who publishes, or whether anyone does: the key moves by compare-and-swap.
To follow a chain is to fetch every experiment's seals. So in a burst, as when a hundred experiments end a
block together, a read stops following once the publisher's work is due. If a user has asked for it, or its
experiment is dealt to this reader, it follows that experiment alone, in `excerpts`. Any other waits for the
publisher.

Only seals and late notes are on these chains, so nothing here can show a metric of an unsealed block.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any, NamedTuple, TypeVar

import msgspec

from switchback.errors import FormatError, SwitchbackError, UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.log.chain import HEADS, Head, decode_head
from switchback.log.reports import Link, read_link
from switchback.metadata.store import MetaStore, Outcome
from switchback.segments.store import Ref, SegmentStore
from switchback.server.results.excerpts import MOST_LINKS, Excerpts, Stretch
from switchback.server.results.mending import GIVEN_UP, SummaryStore
from switchback.server.results.outliving import outliving
from switchback.server.results.summaries import (
    INDEX_CHUNKS,
    SUMMARIES,
    Chunk,
    Directory,
    Index,
    load,
    store_all,
)
from switchback.server.results.tail import Cut, Queued, Recent, Tail, Turns

log = logging.getLogger(__name__)
T = TypeVar("T")

FOLLOW_EVERY_S = 2
"""A read walks all the links that its clusters have had since the last summary, whoever's seals they hold."""
PUBLISH_REPORTS = 500
PUBLISH_REPORTS_PER_SHARD = 8
"""Publish once both are reached. A summary has a fixed cost for each shard."""
PUBLISH_BYTES = 8 << 20
"""Or once the reports come to this."""
BURST_SHARDS = 128
"""It is a burst if so many chains are still to be followed then."""
PUBLISHER_PATIENCE_S = 180
MAX_REPORTS = 100_000
MAX_REPORTS_BYTES = 256 << 20
"""In memory. A server that has this much, as after an upgrade or a restore, must publish it to go on."""
_CHAINS_AT_ONCE = 16
_HELD_BYTES = 2 << 20
"""A chain is found backwards and taken in forwards. What is longer than this is fetched twice."""


@dataclass
class _Followed:
    """All that has been found since one directory."""

    revision: int
    directory: Directory
    cursors: dict[str, Ref]
    reached: dict[str, tuple[int, Head]] = field(default_factory=dict)
    """By shard, the latest look whose head the cursor is at, and that head."""
    turns: defaultdict[str, asyncio.Lock] = field(default_factory=lambda: defaultdict(asyncio.Lock))
    """By shard."""
    tails: dict[str, Tail] = field(default_factory=dict)
    stretches: Turns = field(default_factory=Turns)
    reports: int = 0
    reports_bytes: int = 0
    is_full: bool = False
    """Once it is, cursors may be anywhere between heads, and it is good only for publishing."""
    published: asyncio.Future[None] | None = None
    """Done once there is a later directory, or the wait for it has been given up."""
    alone: dict[str, "_Followed"] = field(default_factory=dict)
    """By experiment, what has been found of it alone since the same directory."""
    is_backlog: bool = False
    """It has proved too much to follow in that way."""

    async def tail(self, store: SegmentStore, experiment: str) -> Tail:
        if experiment not in self.tails:
            ref = self.directory.indexes.get(experiment)
            index = await load(store, ref, Index) if ref else Index()
            self.tails.setdefault(experiment, Tail(index, self.stretches))
        return self.tails[experiment]

    def count(self, queued: list[Queued], sign: int = 1) -> None:
        self.reports += sign * max(len(queued), 1)  # A link may hold only totals.
        self.reports_bytes += sign * sum(len(each.report.data) for each in queued)
        self.is_full |= self.reports >= MAX_REPORTS or self.reports_bytes >= MAX_REPORTS_BYTES


class _Look(NamedTuple):
    number: int
    """A later look has later heads."""
    followed: _Followed
    heads: dict[str, Head]
    read_part: Callable[[Ref], Awaitable[Link]] | None = None
    """Of a link, if only one experiment is followed."""

    def has_moved(self, shard: str) -> bool:
        return self.heads.get(shard, Head()).reports != self.followed.cursors.get(shard)

    def has_reached(self, shard: str) -> bool:
        """Or passed this look's head."""
        return self.followed.reached.get(shard, (0,))[0] >= self.number

    def is_due(self, shards: list[str]) -> bool:
        """Whether to follow the last of them would be the publisher's work."""
        followed = self.followed
        has_much = followed.reports_bytes >= PUBLISH_BYTES and not followed.is_backlog
        return has_much and (followed.is_full or self.has_moved(shards[-1]))

    def is_burst(self, shards: Collection[str]) -> bool:
        """If so, the publisher is sure to find its work due."""
        followed = self.followed
        if followed.reports_bytes < PUBLISH_BYTES or (followed.published and followed.published.done()):
            return False
        return sum(1 for _ in islice(filter(self.has_moved, shards), BURST_SHARDS)) == BURST_SHARDS


class Snapshot(NamedTuple):
    heads: dict[str, Head]
    """Of the shards of the clusters that were asked for. They lead to just the reports in `recent`."""
    recent: Recent


class _OtherHistoryError(Exception):
    """A head does not lead back to its cursor."""


class _BacklogError(Exception):
    """A chain is too long to follow for one experiment."""


class Follower:
    def __init__(
        self,
        meta: MetaStore,
        store: SegmentStore,
        excerpts: Excerpts | None = None,
        is_dealt: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._excerpts, self._is_dealt = excerpts, is_dealt
        self._meta = meta
        self._store = store
        self.summaries = SummaryStore(meta, store)
        self._followed: _Followed | None = None
        self._looks = 0
        self.restarts = 0
        """How often a log has turned out not to be the one that it had followed."""
        self._looking = asyncio.Lock()
        self._next_look: asyncio.Future[_Look] | None = None
        self._publishing = asyncio.Lock()

    async def snapshot(self, experiment: str, clusters: Collection[str], asked: bool = False) -> Snapshot:
        """`asked` is for a user's read of this experiment, which goes before work on all of them."""
        return await outliving(self._contained(self._snapshot(experiment, clusters, asked)))

    async def run(self, is_publisher: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(FOLLOW_EVERY_S)
            try:
                if is_publisher():
                    await self.publish_if_due()
                else:
                    await self._contained(self.summaries.give_up_if_lost())
            except SwitchbackError as error:
                log.warning("Cannot summarize the sealed blocks: %s", error)

    async def publish_if_due(self) -> bool:
        """Return whether it was."""
        try:
            await self._contained(self.summaries.give_up_if_lost())
            return await self._contained(self._publish_if_due())
        except UnavailableError:
            if not await self._contained(self.summaries.give_up_if_lost()):
                raise
        return await self._contained(self._publish_if_due())

    async def _contained(self, work: Coroutine[Any, Any, T]) -> T:
        """A fault on the read side must not take the harm watch down with it."""
        try:
            return await work
        except SwitchbackError:
            raise
        except Exception as error:
            self._followed = None  # A report may be half taken in.
            log.exception("Failed to follow the reports")
            raise UnavailableError("This server cannot follow the seals. Its log has the cause.") from error

    async def _snapshot(self, experiment: str, clusters: Collection[str], asked: bool) -> Snapshot:
        alone = experiment if self._excerpts and (asked or self._is_dealt(experiment)) else None
        while True:
            look, errors = await self._catch_up(lambda shard: cluster_of(shard) in clusters, not asked, alone)
            for shard, error in errors.items():
                raise UnavailableError(f"The seals of {cluster_of(shard)} cannot be read: {error}")
            tail, reached = await look.followed.tail(self.summaries, experiment), look.followed.reached
            if not look.followed.is_full:
                heads = {shard: head for shard, (_, head) in reached.items() if cluster_of(shard) in clusters}
                return Snapshot(heads, (await tail.up_to(tail.mark(), asked)).recent)

    async def _publish_if_due(self) -> bool:
        (_, followed, heads, _), _ = await self._catch_up(lambda _: True)
        due = followed.reports >= max(PUBLISH_REPORTS, PUBLISH_REPORTS_PER_SHARD * len(heads))
        due |= followed.reports_bytes >= PUBLISH_BYTES
        if due:  # What comes while it publishes is taken in twice, so the slow part goes first.
            for tail in list(followed.tails.values()):
                await tail.up_to(tail.mark())
            (_, followed, heads, _), _ = await self._catch_up(lambda _: True)
        # A forgotten shard may start a new log, which would not lead back to its stored cursor.
        if due or followed.directory.cursors.keys() - heads.keys():
            await self._publish(followed)
        return due

    async def _catch_up(
        self, wanted: Callable[[str], bool], is_patient: bool = False, alone: str | None = None
    ) -> tuple[_Look, dict[str, str]]:
        """Follow those shards to their heads. Return too why chains could not be read, by shard.

        The look may have nothing but the experiment that will do `alone`.
        """
        until_s = asyncio.get_running_loop().time() + PUBLISHER_PATIENCE_S
        while True:
            look = await self._look()
            followed = look.followed
            shards = list(filter(wanted, {*followed.cursors, *look.heads}))
            if alone and not followed.is_backlog:
                stops: Callable[[list[str]], bool] = look.is_due
            else:
                stops = look.is_burst if is_patient else lambda _: False
            try:
                errors = {} if alone in followed.alone else await self._follow_all(look, shards, stops)
            except _OtherHistoryError as error:
                log.warning("The log of %s is not the one that was followed. Starting again.", error)
                self.restarts += 1
                had_news = followed.cursors.get(str(error)) != followed.directory.cursors.get(str(error))
                if self._followed is followed:
                    self._followed = None if had_news else _Followed(followed.revision, Directory(), {})
                continue
            if shards and alone and not followed.is_backlog:
                if found := await self._follow_alone(look, wanted, alone):
                    return found
            elif shards:
                followed.published = followed.published or outliving(self._await_publisher(followed))
                await asyncio.shield(followed.published)
                is_patient = asyncio.get_running_loop().time() < until_s
            elif followed.is_full:
                await self._publish(followed)
            else:
                return look, errors

    async def _follow_alone(
        self, look: _Look, wanted: Callable[[str], bool], experiment: str
    ) -> tuple[_Look, dict[str, str]] | None:
        """None if that will not do."""
        whole, excerpts = look.followed, self._excerpts
        assert excerpts
        if experiment not in whole.alone:
            cursors = dict(whole.directory.cursors)
            whole.alone[experiment] = _Followed(
                whole.revision, whole.directory, cursors, stretches=whole.stretches
            )
        followed, fetched = whole.alone[experiment], dict[Ref, Link]()

        async def read_part(ref: Ref) -> Link:
            return fetched.get(ref) or await excerpts.read(experiment, ref)

        look = look._replace(followed=followed, read_part=read_part)
        shards = list(filter(wanted, {*followed.cursors, *look.heads}))
        index = (await followed.tail(self.summaries, experiment)).index
        stretches = {
            shard: Stretch(
                look.heads.get(shard, Head()).reports,
                followed.cursors.get(shard),
                index.unpaired.get(cluster_of(shard)),
            )
            for shard in shards
            if look.has_moved(shard) and not look.has_reached(shard)
        }
        fetched |= await excerpts.fetch(experiment, stretches)
        try:
            errors = await self._follow_all(look, shards, lambda _: False)
            if not followed.is_full:
                return look, errors
        except _OtherHistoryError:
            self.restarts += 1
        except _BacklogError:
            pass
        whole.is_backlog, whole.alone = True, {}
        return None

    async def _await_publisher(self, followed: _Followed) -> None:
        until_s = asyncio.get_running_loop().time() + PUBLISHER_PATIENCE_S
        while asyncio.get_running_loop().time() < until_s:
            await asyncio.sleep(FOLLOW_EVERY_S)
            with contextlib.suppress(UnavailableError):
                if self._followed is not followed or not await self._is_latest(followed):
                    return

    async def _is_latest(self, followed: _Followed) -> bool:
        return (await self._meta.transact(read=[SUMMARIES])).revision_of(SUMMARIES) == followed.revision

    async def _look(self) -> _Look:
        if self._next_look is None:
            self._next_look = outliving(self._look_in_turn())
        return await asyncio.shield(self._next_look)

    async def _look_in_turn(self) -> _Look:
        async with self._looking:
            self._next_look = None
            outcome = await self._meta.transact(read=[HEADS, SUMMARIES, GIVEN_UP])
            self.summaries.given_up_revision = outcome.revision_of(GIVEN_UP)
            self._looks += 1
            return _Look(self._looks, await self._since_directory(outcome), _heads_in(outcome))

    async def _since_directory(self, outcome: Outcome) -> _Followed:
        revision = outcome.revision_of(SUMMARIES)
        if self._followed is None or self._followed.revision != revision:
            directory = Directory()
            if entry := outcome.entries.get(SUMMARIES):
                ref = msgspec.msgpack.decode(entry.value, type=Ref)
                directory = await load(self.summaries, ref, Directory)
            self._followed = _Followed(revision, directory, dict(directory.cursors))
        return self._followed

    async def _follow_all(
        self, look: _Look, shards: list[str], stops: Callable[[list[str]], bool]
    ) -> dict[str, str]:
        """What is left when it `stops` stays in `shards`."""
        errors = {}

        async def follow_some() -> None:
            while shards and not stops(shards):
                shard = shards.pop()
                try:
                    await self._follow(look, shard)
                except (UnavailableError, FormatError) as error:
                    errors[shard] = str(error)

        followers = [follow_some() for _ in shards[:_CHAINS_AT_ONCE]]
        for error in await asyncio.gather(*followers, return_exceptions=True):
            if error is not None:
                raise error
        return errors

    async def _follow(self, look: _Look, shard: str) -> None:
        """The tails get all of the new links at once, so that any mark falls at a head."""
        followed, head = look.followed, look.heads.get(shard, Head())
        async with followed.turns[shard]:
            if followed.is_full or look.has_reached(shard):
                return
            links, found = await self._links_since(look, shard), []
            try:
                while links and not followed.is_full:
                    ref, held = links.pop()
                    queued = await self._sort(look, ref, held or await self._read(look, ref))
                    found.append((ref, queued))
                    followed.count(queued)
            except SwitchbackError:
                for _, queued in found:
                    followed.count(queued, -1)
                raise
            for ref, queued in found:
                followed.cursors[shard] = ref
                for each in queued:
                    followed.tails[each.report.experiment].add(each)
            followed.reached[shard] = look.number, head

    async def _read(self, look: _Look, ref: Ref) -> Link:
        return await (look.read_part or partial(read_link, self._store))(ref)

    async def _links_since(self, look: _Look, shard: str) -> list[tuple[Ref, Link | None]]:
        """The newest is first."""
        cursor, ref = look.followed.cursors.get(shard), look.heads.get(shard, Head()).reports
        links: list[tuple[Ref, Link | None]] = []
        held_bytes = 0
        while ref != cursor:
            if ref is None:
                raise _OtherHistoryError(shard)
            if look.read_part and len(links) == MOST_LINKS:
                raise _BacklogError
            link = await self._read(look, ref)
            held_bytes += link.size_bytes
            links.append((ref, link if held_bytes <= _HELD_BYTES or not links else None))
            ref = link.previous
        return links

    async def _sort(self, look: _Look, source: Ref, link: Link) -> list[Queued]:
        """With all that a tail needs, so that taking the reports in cannot fail for want of a segment."""
        queued, earlier = [], dict[Ref, Link]()
        for report in link.encoded():
            tail, partner = await look.followed.tail(self.summaries, report.experiment), None
            if report.block and (ref := tail.stored_partner(report)):
                earlier[ref] = earlier.get(ref) or await self._read(look, ref)
                partner = earlier[ref].encoded_seal(report.experiment, report.block - 1)
            queued.append(Queued(report, source, partner))
        return queued

    async def _publish(self, followed: _Followed) -> None:
        """Of servers that race, one wins. The next look starts from its directory."""
        async with self._publishing:
            if not await self._is_latest(followed):
                return
            cursors, indexes = dict(followed.cursors), dict(followed.directory.indexes)
            marks = [(name, tail, tail.mark(for_storing=True)) for name, tail in followed.tails.items()]
            for name, tail, mark in marks:
                if (cut := await tail.up_to(mark)).part:
                    indexes[name] = await self._store_chunk(cut, indexes.get(name))
            (ref,) = await store_all(self._store, [Directory(cursors, indexes)])
            await self._meta.transact(
                expect={SUMMARIES: followed.revision}, put={SUMMARIES: msgspec.msgpack.encode(ref)}
            )

    async def _store_chunk(self, cut: Cut, index_ref: Ref | None) -> Ref:
        """Return the new index."""
        recent, index = cut.recent, cut.recent.index
        blocks = [block for by_block in recent.lines.values() for block in by_block]
        lines = {cluster: msgspec.msgpack.encode(by_block) for cluster, by_block in recent.lines.items()}
        values = [lines, cut.part, *([recent.notes] if recent.notes else [])]
        lines_ref, part_ref, *late = await store_all(self._store, values)
        span = min(blocks, default=0), max(blocks, default=-1) + 1
        chunk = Chunk(*span, lines_ref, part_ref, late[0] if late else None)
        full = len(index.chunks) >= INDEX_CHUNKS
        previous, chunks = (index_ref, [chunk]) if full else (index.previous, [*index.chunks, chunk])
        new = Index(previous, chunks, recent.sealed_until, cut.unpaired, recent.late)
        return (await store_all(self._store, [new]))[0]


def _heads_in(outcome: Outcome) -> dict[str, Head]:
    entries = outcome.entries.items()
    return {key.removeprefix(HEADS): decode_head(one.value) for key, one in entries if key.startswith(HEADS)}
