"""Making one seal from the parts of a cluster's shards.

A part holds exact totals, so the seal has the same bits however the streams were divided. A cluster of one
shard makes its seals the same way, from one part.
"""

from collections.abc import Mapping, Sequence
from operator import attrgetter

import msgspec

from switchback.ledger.roster import MAX_GONE, condensed
from switchback.ledger.seal import Doubt, Gone, Member, Missing, Seal
from switchback.ledger.shards import END, FIRST
from switchback.ledger.tally import Tally
from switchback.schedule.plan import BlockPlan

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
    doubts: tuple[Doubt, ...]
    """Only the first part has them."""

    @property
    def plan(self) -> BlockPlan:
        return self.tally.plan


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
    first, by_stream = parts[0], attrgetter("stream")
    tally = Tally(first.plan, 0, format=first.tally.format)
    for part in parts:
        tally.absorb(part.tally)
    roster = sorted((member for part in parts for member in part.roster), key=by_stream)
    missing = sorted((span for part in parts for span in part.missing), key=by_stream)
    gone = sorted((each for part in parts for each in part.gone), key=attrgetter("since_us", "stream"))
    if tally.format > 1:
        missing = condensed(missing)
    seal = tally.finish(cluster, sealed_us, roster, missing, gone[-MAX_GONE:])
    seal = msgspec.structs.replace(seal, doubts=first.doubts)
    return _abridged(seal) if len(roster) > MAX_LISTED and seal.format > 1 else seal


def _abridged(seal: Seal) -> Seal:
    named = {span.stream for span in seal.missing}
    listed = tuple(member for member in seal.roster if member.role == "agent" or member.stream in named)
    serving = seal.serving() - {member.stream for member in listed}
    unlisted = seal.unlisted + len(seal.roster) - len(listed)
    return msgspec.structs.replace(seal, roster=listed, unlisted=unlisted, unlisted_serving=len(serving))
