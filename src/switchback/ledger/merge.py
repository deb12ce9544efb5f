"""Making one seal from the parts of a cluster's shards.

A part holds exact totals, so the seal has the same bits however the streams were divided, unless long
requests have lengthened a doubt. A cluster of one shard makes its seals the same way, from one part.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter

import msgspec

from switchback.ledger import roster
from switchback.ledger.long_requests import lengthened
from switchback.ledger.old_seals import in_its_format
from switchback.ledger.seal import (
    SERVING_ROLES,
    Explained,
    Gone,
    Member,
    Missing,
    Seal,
    ShardUnconfirmedSpan,
    UnconfirmedSpan,
)
from switchback.ledger.shards import END, FIRST
from switchback.ledger.tally import Tally
from switchback.schedule.plan import BlockPlan
from switchback.wire.series import NameUse, added_up

MAX_LISTED = 2000
"""A seal of more streams lists the agents and those that it names as missing, and counts the rest."""


class SealPart(msgspec.Struct, frozen=True, array_like=True):
    """What one shard adds to a seal. It never changes: whatever the shard gets for the block now is late."""

    end: str
    """Of the shard's range at the time, which is the start of the next part's."""
    tally: Tally
    roster: list[Member]
    missing: list[Missing]
    gone: list[Gone]
    doubts: tuple[UnconfirmedSpan, ...]
    """Only the first part has them. Each part's long requests have yet to lengthen them."""
    left_out: dict[str, int] = {}
    """By role, how many streams that reported everything are not in `roster`."""
    unlisted_gone: int = 0
    applied: tuple[str, ...] | None = None
    causes: tuple[Explained, ...] = ()
    units: tuple[tuple[str, str], ...] = ()
    names: tuple[NameUse, ...] = ()

    @property
    def plan(self) -> BlockPlan:
        return self.tally.plan

    def abridged(self) -> "SealPart":
        """If it is too large to list every stream. So is its seal, then."""
        if self.tally.format == 1 or not (self.left_out or len(self.roster) > MAX_LISTED):
            return self
        named, role = {span.stream for span in self.missing}, attrgetter("role")
        listed = [member for member in self.roster if member.role == "agent" or member.stream in named]
        left_out = Counter(self.left_out) + Counter(map(role, self.roster)) - Counter(map(role, listed))
        return msgspec.structs.replace(self, roster=listed, left_out=dict(left_out))


def whole(parts: Mapping[str, SealPart]) -> list[SealPart] | None:
    """Given a block's parts by the starts of their ranges. None unless they cover every stream id."""
    found, start = [], FIRST
    while start != END:
        if start not in parts:
            return None
        found.append(parts[start])
        start = parts[start].end
    return found


def merge(cluster: str, sealed_us: int, parts: Sequence[SealPart]) -> Seal:
    """`parts` is a result of `whole`."""
    part = _joined(parts).abridged()
    gone = part.gone[-roster.MAX_GONE :]
    seal = part.tally.finish(cluster, sealed_us, part.roster, roster.condensed(part.missing), gone)
    left_out = sum(part.left_out.values())
    apps = sum(part.left_out.get(role, 0) for role in SERVING_ROLES)
    serving = apps if apps or any(member.role in SERVING_ROLES for member in part.roster) else left_out
    seal = msgspec.structs.replace(
        seal,
        doubts=lengthened(part.doubts, parts[0].tally) if len(parts) == 1 else part.doubts,
        shard_doubts=tuple(_shard_doubts(parts)) if len(parts) > 1 else (),
        unlisted=seal.unlisted + left_out,
        unlisted_serving=serving,
        applied=part.applied,
        causes=part.causes,
        units=part.units,
        names=part.names,
        unlisted_gone=part.unlisted_gone + len(part.gone) - len(gone),
    )
    return in_its_format(seal, [*part.missing, *filter(None, [part.tally.unscheduled])])


def all_applied(of_shards: Sequence[Sequence[str] | None]) -> tuple[str, ...] | None:
    """As in `Seal.applied`, for a whole cluster."""
    return None if None in of_shards else tuple(sorted({name for some in of_shards for name in some or ()}))


def _shard_doubts(parts: Sequence[SealPart]) -> Iterator[ShardUnconfirmedSpan]:
    start, doubts = FIRST, parts[0].doubts
    shared = set(doubts)
    for part in parts:
        for doubt in lengthened(doubts, part.tally):
            if doubt not in shared:
                yield ShardUnconfirmedSpan(doubt.cache, doubt.from_us, doubt.to_us, start)
        start = part.end


def _joined(parts: Sequence[SealPart]) -> SealPart:
    first, by_stream = parts[0], attrgetter("stream")
    # A part that was opened after an upgrade may have more companions of its metrics.
    plan = max((part.plan for part in parts), key=lambda plan: len(plan.metrics))
    # One that was opened before an upgrade to format 5 or later has not counted all that its seals hold.
    format = first.tally.format if first.tally.format < 5 else min(part.tally.format for part in parts)
    tally, left_out = Tally(plan, 0, format=format), Counter[str]()
    for part in parts:
        tally.absorb(part.tally)
        left_out.update(part.left_out)
    return SealPart(
        end=END,
        tally=tally,
        roster=sorted((member for part in parts for member in part.roster), key=by_stream),
        missing=sorted((span for part in parts for span in part.missing), key=by_stream),
        gone=sorted((each for part in parts for each in part.gone), key=attrgetter("since_us", "stream")),
        doubts=first.doubts,
        left_out=dict(left_out),
        unlisted_gone=sum(part.unlisted_gone for part in parts),
        applied=all_applied([part.applied for part in parts]),
        causes=first.causes,
        units=tuple(sorted({each for part in parts for each in part.units})),
        names=added_up(each for part in parts for each in part.names),
    )
