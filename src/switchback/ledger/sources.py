"""Which stream owns each source, and from when it may count.

Any agent that is told of a source opens a stream under the source's name. The first to be heard owns it,
until that stream ends. An owner counts only while its grant lasts, and a silent stream is ended only after
that, so no two owners overlap.
"""

import msgspec

from switchback.errors import FormatError
from switchback.ledger.roster import OWNER_KEPT_US, Owner
from switchback.ledger.state import State
from switchback.wire.batch import Batch
from switchback.wire.series import SourceReport


def claim(state: State, stream_id: str) -> None:
    roster = state.roster
    name = roster.streams[stream_id].node
    last = roster.owners.get(name)
    if last is None:
        from_us = min((tally.plan.start_us for tally in state.tallies), default=state.at_us) - OWNER_KEPT_US
        roster.owners[name] = Owner(stream_id, max(from_us, state.restored_us or 0), None)
    elif last.stream == stream_id:
        last.ended_us = None
    elif last.ended_us is not None:
        roster.owners[name] = Owner(stream_id, max(last.from_us, last.ended_us), last.before or last.stream)


def release(state: State, stream_id: str) -> None:
    """The stream has ended."""
    stream = state.roster.streams[stream_id]
    if (owner := state.roster.owners.get(stream.node)) and owner.stream == stream_id:
        owner.ended_us = stream.ended_us


def uncounted_from_us(state: State, name: str, stream_id: str) -> int | None:
    """No other stream has counted an increase after this. None unless this one is the owner."""
    owner = state.roster.owners.get(name)
    return owner.from_us if owner and owner.stream == stream_id else None


def check_owner(state: State, name: str, batch: Batch) -> None:
    """An operator can mark a stream as gone while its grant lasts. Its heir then counts in its place."""
    owner = state.roster.owners.get(name)
    if owner and any(owner.stream != batch.stream or each.last_us < owner.from_us for each in batch.groups):
        raise FormatError("another agent has taken this source over")


def take(state: State, stream_id: str, report: SourceReport) -> None:
    roster, stream = state.roster, state.roster.streams[stream_id]
    owner = roster.owners.get(stream.node)
    if owner and owner.before and owner.stream == stream_id:
        if before := roster.streams.get(owner.before):
            before.gaps = tuple(
                msgspec.structs.replace(gap, to_us=min(gap.to_us, max(stream.watermark_us, gap.from_us)))
                for gap in before.gaps
            )
        owner.before = None
    for from_us, to_us in report.unread:
        if stream.gaps and (last := stream.gaps[-1]).reason == "unread" and last.to_us == from_us:
            from_us, stream.gaps = last.from_us, stream.gaps[:-1]
        roster.add_gap(stream_id, from_us, to_us, "unread")
    for span in report.uncertain:
        roster.add_uncertain(stream_id, msgspec.structs.replace(span, to_us=min(span.to_us, state.at_us)))
    if report.state:
        stream.source = report.state
    for tally in state.tallies:
        if tally.plan.start_us <= report.time_us < tally.plan.end_us:
            state.caches.note_interval(tally.plan, report.interval_us)
