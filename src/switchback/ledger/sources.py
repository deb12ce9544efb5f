"""Which stream owns each source, and from when it may count.

Any agent that is told of a source opens a stream under the source's name. The first to be heard owns it,
until that stream ends. An owner counts only while its grant lasts, and a silent stream is ended only after
that, so no two owners overlap. Exporters of one server have different names, so an owner that says which
server it reads must own that too.
"""

import msgspec

from switchback.errors import FormatError
from switchback.ledger.roster import OWNER_KEPT_US, Owner, RosterEntry
from switchback.ledger.state import State
from switchback.wire.batch import Batch
from switchback.wire.series import SourceReport


def claim(state: State, stream_id: str) -> None:
    stream = state.roster.streams[stream_id]
    _claim(state, stream_id, stream.node)
    if state.roster.owners[stream.node].stream == stream_id and (server := _server_of(stream)):
        _claim(state, stream_id, server)


def _server_of(stream: RosterEntry) -> str:
    """No source's name begins with a space."""
    return f" {stream.source.server}" if stream.source and stream.source.server else ""


def _claim(state: State, stream_id: str, name: str) -> None:
    roster = state.roster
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
    for name in stream.node, _server_of(stream):
        if (owner := state.roster.owners.get(name)) and owner.stream == stream_id:
            owner.ended_us = stream.ended_us


def uncounted_from_us(state: State, name: str, stream_id: str) -> int | None:
    """No other stream has counted an increase after this. None unless this one is the owner."""
    owners, stream = state.roster.owners, state.roster.streams.get(stream_id)
    if stream and (its := owners.get(_server_of(stream))) and its.stream != stream_id:
        return None
    owner = owners.get(name)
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
        before_server, stream.source = _server_of(stream), report.state
        if before_server != _server_of(stream):
            if (its := roster.owners.get(before_server)) and its.stream == stream_id:
                del roster.owners[before_server]
            if stream.role == "source" and stream.ended_us is None:
                claim(state, stream_id)
    for tally in state.tallies:
        if tally.plan.start_us <= report.time_us < tally.plan.end_us:
            state.caches.note_interval(tally.plan, report.interval_us)
