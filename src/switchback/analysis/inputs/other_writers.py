"""What a seal's exclusions owe to others who write a target: a deploy tool, or an operator."""

from bisect import bisect

from switchback.ledger.seal import CACHE_UNCONFIRMED, Seal, UnconfirmedSpan
from switchback.schedule.plan import KEPT
from switchback.spans import Span, common, length, union

_WIDENED = 3
"""A doubt may reach past its cause by the time between two readings, on each side."""


def overwritten(seal: Seal) -> int:
    """The kept window's measurements that were excluded after a deploy tool put control back."""
    causes = {(each.target, each.cause) for each in seal.causes}
    synced = {
        target for target, cause in causes if cause == "overwritten" and (target, "stuck") not in causes
    }
    return _excluded_only_by(seal, [each for each in seal.doubts if each.cache in synced])


def between_like_readings(seal: Seal) -> int:
    """Those that were excluded only since somebody wrote a target between two readings of its arm."""
    writes = sorted((e.target, e.to_us, e.from_us) for e in seal.causes if e.cause == "other_write")

    def is_explained(doubt: UnconfirmedSpan) -> bool:
        first, last = (bisect(writes, (doubt.cache, at_us)) for at_us in (doubt.from_us, doubt.to_us))
        own = [
            (from_us, to_us) for target, to_us, from_us in writes[first : last + 1] if target == doubt.cache
        ]
        return doubt.to_us - doubt.from_us <= _WIDENED * _length_us(own, (doubt.from_us, doubt.to_us))

    return _excluded_only_by(seal, list(filter(is_explained, seal.doubts))) if writes else 0


def _excluded_only_by(seal: Seal, doubts: list[UnconfirmedSpan]) -> int:
    """By their share of the time in doubt."""
    if not doubts:
        return 0
    edges_us = seal.plan.edges_us()
    all_us, others_us = (
        _length_us([(each.from_us, each.to_us) for each in its], (edges_us[KEPT.start], edges_us[KEPT.stop]))
        for its in (seal.doubts, set(seal.doubts).difference(doubts))
    )
    return sum(seal.excluded.get(CACHE_UNCONFIRMED, ())[KEPT]) * (all_us - others_us) // max(all_us, 1)


def _length_us(spans: list[Span], within: Span) -> int:
    return length(common(union(spans), (within,)))
