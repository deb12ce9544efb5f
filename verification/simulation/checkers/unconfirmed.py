"""A seal's unconfirmed spans are those that a cache with no tokens did not vouch for, and no others."""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from switchback.ledger.records import RESTORE, Deliver, Join, Leave, Mark, Split
from switchback.ledger.seal import Seal
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, minus, union
from switchback.wire.rounding import TICK_US
from switchback.wire.vouch import DriverReport
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Log, Stored, distrusts

Lives = dict[str, list[tuple[int, int, DriverReport | None]]]
"""By stream: the position and time of each of its reports, and None where it ended."""


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for log in stored.logs.values():
        lives = _lives(log)
        for seal in log.seals:
            yield from (f"{seal.cluster} {seal.plan.place} {wrong}" for wrong in _judge(log, lives, seal))


def _judge(log: Log, lives: Lives, seal: Seal) -> Iterator[str]:
    """A real cache stays in the first shard. A simulated one may have any id, and need count only there."""
    plan, closed = seal.plan, log.closed_at(seal, "00")
    splits = (each.record for each in log.records[:closed] if isinstance(each.record, Split))
    first_shard_end = min((split.end for split in splits), default="g")
    spans = {stream: _within(_unvouched(log, life, plan, closed), plan) for stream, life in lives.items()}
    needed = union(*(its for stream, its in spans.items() if stream < first_shard_end))
    needed = tuple(span for span in needed if span[0] < plan.end_us - plan.guard_us)
    allowed = [span for its in spans.values() for span in its]
    longest_us = _longest_request_us(log, plan) if allowed else 0
    for shard in log.closed.get((plan.experiment, plan.block), ()):
        sealed = union((each.from_us, each.to_us) for each in seal.doubts_in(shard))
        if left := minus(needed, sealed):
            yield f"is confirmed in {left}, with no cache's word"
        if more := minus(sealed, union((start - TICK_US, end + longest_us) for start, end in allowed)):
            yield f"is unconfirmed in {more}, for no cache"
        for from_us, _ in sealed:
            if not any(0 <= start - from_us < TICK_US for start, _ in allowed):
                yield f"is unconfirmed from {from_us}, when no cache ceased to vouch"


def _longest_request_us(log: Log, plan: BlockPlan) -> int:
    """A span lasts until the requests that were under way in it have ended."""
    groups = (group for _, batch, _ in log.batches for group in batch.groups)
    its = (
        g for g in groups if any((s.experiment, s.block) == (plan.experiment, plan.block) for s in g.stamps)
    )
    return max((group.long_requests.longest_us for group in its if group.long_requests), default=0)


def _lives(log: Log) -> Lives:
    """Silence ends no life. An operator ends a silent one by its name."""
    reports = {position: batch for position, batch, _ in log.batches if batch.cache and batch.cache.driver}
    names = {each.record.stream: each.record.node for each in log.records if isinstance(each.record, Join)}
    wordless = {at: batch.stream for at, batch, _ in log.batches if batch.watermark_us and at not in reports}
    lives: Lives = defaultdict(list)
    silent = set[str]()
    for position, (record, at_us, _) in enumerate(log.records):
        if (batch := reports.get(position)) and batch.cache and (own := batch.cache.driver):
            assert isinstance(record, Deliver)
            shift_us = record.shift_us * (batch.watermark_us is None)
            own = replace(own, from_us=own.from_us + shift_us, to_us=own.to_us + shift_us)
            lives[batch.stream].append((position, at_us, own))
            silent.discard(batch.stream)
        elif isinstance(record, Join) and record.must_vouch:
            unheard = DriverReport(0, False, True, record.born_us, record.born_us)
            lives[record.stream].append((position, at_us, unheard))
        elif (life := lives.get(wordless.get(position, ""))) and _is_unheard(log, life):
            life.append((position, at_us, DriverReport(0, False, False, at_us, at_us)))
        elif isinstance(record, Leave) or (isinstance(record, Mark) and record.gone):
            ended, last = {record.stream}, lives[record.stream][-1][2] if lives[record.stream] else None
            if isinstance(record, Mark) and record.by is None and last:
                silent.add(record.stream)
                continue
            if isinstance(record, Mark) and record.by not in (None, RESTORE):
                ended |= {each for each in silent if names[each] == names.get(record.stream, record.stream)}
            silent -= ended
            for stream in ended:
                lives[stream].append((position, at_us, None))
    return lives


def _is_unheard(log: Log, life: list[tuple[int, int, DriverReport | None]]) -> bool:
    """A cache that has only registered. If it goes on with no report, it is one that makes none."""
    return isinstance(log.records[life[-1][0]].record, Join)


def _unvouched(
    log: Log, life: list[tuple[int, int, DriverReport | None]], plan: BlockPlan, closed: int
) -> Iterator[Span]:
    """Until its first token, after which it turns out that none of this life needed a vouch."""
    spans: list[Span] = []
    until_us: int | None = None
    is_first = False
    for position, at_us, report in life:
        if position > closed:
            break
        if report is None:
            yield from spans if until_us is None else (*spans, (until_us, at_us))
            spans, until_us = [], None
        elif isinstance(log.records[position].record, Join):
            until_us, is_first = min(report.from_us, until_us or report.from_us), True
        elif not report.serves_others:
            spans, until_us = [], None
        else:
            record, arm = log.records[position].record, (plan.experiment, plan.version, plan.arm)
            assert isinstance(record, Deliver)
            vouches = () if distrusts(record, plan.experiment) else report.vouches
            sure = union((v.from_us, v.to_us) for v in vouches if (v.experiment, v.version, v.arm) == arm)
            from_us, is_first = report.from_us if until_us is None or is_first else until_us, False
            until_us = min(report.to_us, at_us, record.watermark_at_most_us or at_us)
            spans += minus(union([(from_us, until_us)]), sure)
            if report.finished:
                yield from spans
                spans, until_us = [], None
    yield from spans if until_us is None else (*spans, (until_us, plan.end_us))


def _within(spans: Iterator[Span], plan: BlockPlan) -> Spans:
    return union((max(from_us, plan.start_us), min(to_us, plan.end_us)) for from_us, to_us in spans)
