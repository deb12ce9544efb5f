"""Promise 5: a block publishes only when every node has reported or is named missing, and never changes."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from switchback.clock import SECOND_US, Interval
from switchback.ledger.records import Join, Mark, Record, Sealed
from switchback.ledger.seal import Seal
from switchback.wire.stamp import Status
from verification.simulation.evidence import Client, Evidence, Served
from verification.simulation.rawlog import Log, Row, Stored, identity
from verification.simulation.story import seconds

_CLOCKS_AHEAD_US = 60 * SECOND_US
"""More than the steps of most servers' clocks add up to in any run. Fleet time may follow those."""


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    final = {_name(seal): seal for log in stored.logs.values() for seal in log.seals}
    for at_us, seal in evidence.seen:
        if final.get(_name(seal)) != seal:
            yield f"{_name(seal)} is no longer what a reader saw at {seconds(at_us)}"
    recorded: defaultdict[str, list[tuple[int, Served]]] = defaultdict(list)
    unheard = _unheard_clones(evidence, stored)
    for n, served in enumerate(evidence.requests):
        if served.finished_us is not None and served.client not in unheard:
            recorded[served.client.stream].append((n, served))
    for cluster, log in stored.logs.items():
        for name, times in Counter(map(_name, log.seals)).items():
            if times > 1:
                yield f"{name} was sealed {times} times"
        records = [(r.experiment, r.block, r.digest) for r, _, _ in log.records if isinstance(r, Sealed)]
        if records != [(seal.plan.experiment, seal.plan.block, seal.digest()) for seal in log.seals]:
            yield f"the seals that {cluster} published are not those in its log"
        yield from (f"{cluster}: {problem}" for problem in _gone_fairly(evidence, log, recorded))
        rows = {row.n: row for row in log.rows}
        for seal in log.seals:
            problems = (
                *_complete(evidence, log, seal, recorded, rows),
                *_justified(evidence, log, seal),
                *_gone_are_counted(log, seal),
            )
            yield from (f"{_name(seal)}: {problem}" for problem in problems)


def _unheard_clones(evidence: Evidence, stored: Stored) -> set[Client]:
    """Those that ended without learning that another process had gone on with their stream.

    They never registered under an id of their own, so no seal could know of them.
    """
    last = {batch.stream: identity(data) for log in stored.logs.values() for _, batch, data in log.batches}
    clones = {served.client for served in evidence.requests if served.client.lineage}

    def is_unheard(client: Client) -> bool:
        twins = [other for other in clones if other is not client and other.owns(client.stream)]
        # If a power cut took every batch in which the two differ, nothing shows that there were two.
        traceless = client.rebooted and any(twin.stream == client.stream for twin in twins)
        outrun = last.get(client.stream) not in {identity(data) for data in client.sent.values()}
        return bool(twins) and (traceless or outrun)

    return set(filter(is_unheard, clones))


def _finished(evidence: Evidence, served: Served) -> Interval | None:
    """Either of two clones may date a row, so both must have had true clocks."""
    client = served.client
    if not client.lineage:
        return evidence.finished(served)
    twins = [other for other in evidence.clients.values() if other.lineage & client.lineage]
    if served.finished_us is None or not served.knew_time or any(twin.clock_lied for twin in twins):
        return None
    error_us = max(twin.clock_error_us or 0 for twin in twins)
    low_us, high_us = evidence.fleet_time(served.finished_us)
    return Interval(low_us - error_us, high_us + error_us)


def _name(seal: Seal) -> str:
    return f"{seal.cluster} {seal.plan.experiment} {seal.plan.block}"


def _complete(
    evidence: Evidence,
    log: Log,
    seal: Seal,
    recorded: dict[str, list[tuple[int, Served]]],
    rows: dict[int, Row],
) -> Iterator[str]:
    """What a registered stream recorded in the block is in the seal, or in a span named missing."""
    plan = seal.plan
    for closed in log.closed.get((plan.experiment, plan.block), {}).values():
        if evidence.fleet_time(log.records[closed].committed_us).high_us < plan.end_us:
            yield "it was sealed before its end"
        _, at_us, true_us = log.records[closed]
        if true_us < min(plan.end_us, at_us - _CLOCKS_AHEAD_US):
            yield "it was sealed before its true end, by a fleet time that was far ahead"
        if closed > log.sealed.get((plan.experiment, plan.block), closed):
            yield "it was sealed before every part of it was closed"
    roster = {member.stream for member in seal.roster}
    unlisted = set[str]()
    until_us: dict[str, float] = {}
    for position, (record, at_us, _) in enumerate(log.records):
        if not isinstance(record, Join | Mark) or position > log.closed_at(seal, record.stream):
            continue
        if isinstance(record, Join) and not record.is_forwarder:
            until_us[record.stream] = math.inf
        elif isinstance(record, Mark) and record.gone:
            until_us[record.stream] = at_us
    for stream, gone_us in until_us.items():
        if stream not in evidence.clients:
            yield f"stream {stream[:8]} joined, and no node speaks for it"
            continue
        from_us = max(plan.start_us, evidence.fleet_time(evidence.clients[stream].announced_us).high_us)
        to_us = min(plan.end_us, gone_us)
        gaps = [gap for gap in seal.missing if gap.stream in (stream, "")]
        for n, served in recorded[stream]:
            row = rows.get(n)
            if row and log.in_time(seal, row):
                if plan.start_us <= row.time_us < plan.end_us and row.stream not in roster:
                    unlisted.add(served.client.name)
                continue
            when = _finished(evidence, served)
            if row and evidence.time_was_steady and (when or served.client.clock_lied):
                when = Interval(row.time_us, row.time_us)
            if not (when and from_us <= when.low_us and when.high_us < to_us):
                continue
            if not any(gap.from_us <= when.high_us and when.low_us < gap.to_us for gap in gaps):
                how = f"stored at {seconds(row.time_us)}" if row else "never stored"
                yield (
                    f"it lacks measurement {n} of {served.client.name} (finished at "
                    f"{seconds(served.finished_us)}, {how}), and does not say so"
                )
    if len(unlisted) > seal.unlisted:
        yield f"it counts measurements of {sorted(unlisted)}, and only {seal.unlisted} streams off its roster"


def _gone_are_counted(log: Log, seal: Seal) -> Iterator[str]:
    """Each stream that was gone when the block began, and had not returned in time, is listed or counted."""
    gone = set[str]()
    for position, (record, at_us, _) in enumerate(log.records):
        if isinstance(record, Join | Mark) and position < log.closed_at(seal, record.stream):
            if isinstance(record, Join) and not record.is_forwarder:
                gone.discard(record.stream)
            elif isinstance(record, Mark) and record.gone and at_us <= seal.plan.start_us:
                gone.add(record.stream)
    listed = {each.stream for each in seal.gone}
    if not listed <= gone or len(seal.gone) + seal.unlisted_gone != len(gone):
        yield f"{len(gone)} were gone, and it lists {len(listed)} and counts {seal.unlisted_gone} more"


def _justified(evidence: Evidence, log: Log, seal: Seal) -> Iterator[str]:
    """Only an operator or a long silence makes a stream missing."""
    for gap in seal.missing:
        sealed = log.closed_at(seal, gap.stream)
        if gap.reason == "operator" and not any(
            c.marked and c.owns(gap.stream) for c in evidence.clients.values()
        ):
            yield f"it says that an operator marked {gap.node}"
        if gap.reason == "silent" and sealed < len(log.records):
            silence_us = _silence_us(evidence, log, gap.stream, sealed)
            if silence_us < seal.plan.missing_after_us:
                yield f"it gave up on {gap.node} after {silence_us} us of silence"


def _gone_fairly(
    evidence: Evidence, log: Log, recorded: dict[str, list[tuple[int, Served]]]
) -> Iterator[str]:
    """No seal answers for a stream that is gone. So its grant and every `missing_after` must have run out."""
    for position, (mark, _, marked_us) in enumerate(log.records):
        if not (isinstance(mark, Mark) and mark.gone and mark.by is None):
            continue
        silence_us = _silence_us(evidence, log, mark.stream, position)
        for seal in log.seals:
            opened = log.opened.get((log.shards[position], seal.plan.experiment, seal.plan.block), position)
            if (
                opened < position < log.closed_at(seal, mark.stream)
                and silence_us < seal.plan.missing_after_us
            ):
                yield f"stream {mark.stream[:8]} was gone after {silence_us} us of silence"
        later = log.records[position:]
        joins_us = (at_us for r, _, at_us in later if isinstance(r, Join) and r.stream == mark.stream)
        back_us = next(joins_us, math.inf)
        for n, served in recorded[mark.stream]:
            if served.client.lineage:  # It may have had another id then.
                continue
            confirmed = any(stamp.status is Status.CONFIRMED for stamp in served.first_stamps)
            if confirmed and served.clock_was_true and marked_us < served.began_us < back_us:
                yield f"request {n} of {served.client.name} was confirmed while its stream was gone"


def _only_repeats(record: Record, before: Record) -> bool:
    """A Hello need not end a silence if the stream has sent no batch since the last."""
    return isinstance(record, Join) and record.again and isinstance(before, Join)


def _silence_us(evidence: Evidence, log: Log, stream: str, until: int) -> int:
    """The longest that any server could have thought it silent, by that position in the log."""
    heard = [position for position, batch, _ in log.batches if batch.stream == stream]
    heard += [at for at, (r, _, _) in enumerate(log.records) if isinstance(r, Join) and r.stream == stream]
    heard = [at for at in heard if at < until and not getattr(log.records[at].record, "is_forwarder", False)]
    heard.sort()
    # Only a replayed connection can have said Hello again, or those alone have used up its three tries.
    echoes = evidence.clients[stream].abandoned or evidence.clients[stream].replays >= 3
    while (
        echoes and heard[1:] and _only_repeats(log.records[heard[-1]].record, log.records[heard[-2]].record)
    ):
        heard.pop()
    now_us = evidence.fleet_time(log.records[until].committed_us).high_us
    return now_us - log.records[heard[-1]].at_us + evidence.time_spread_us
