"""Which stream owns each source, and from when it may count.

Any agent that is told of a source opens a stream under the source's name. The first to be heard owns it,
until that stream ends. An owner counts only while its grant lasts, and a silent stream is ended only after
that, so no two owners overlap. Exporters of one server have different names, so an owner that says which
server it reads must own that too.

A source that lived when its agent stopped is named missing until it has an owner again, or until that agent
comes back or is retired, which both begin a stream under the agent's name.
"""

import msgspec

from switchback.ledger.roster import OWNER_KEPT_US, Owner, RosterEntry
from switchback.ledger.state import State
from switchback.wire.series import UNTIL_READ_US, SourceReport, SourceState, is_same_start
from switchback.wire.source_names import beside_host, identity_of, without_machine


def claim(state: State, stream_id: str) -> None:
    stream = state.roster.streams[stream_id]
    _claim(state, stream_id, name := _key(state, stream.node))
    if state.roster.owners[name].stream == stream_id and (server := _server_of(stream)):
        _claim(state, stream_id, server)


def take_back(state: State, stream_id: str) -> None:
    """The stream may be of an agent that left sources. It will read again those that it still has."""
    stream = state.roster.streams[stream_id]
    key = _left_by(stream.node)
    if (last := state.roster.owners.get(key)) and last.ended_us is None and stream.born_us >= last.from_us:
        _close(state, [each for each in _left(state) if each.left_by == stream.node])
        state.roster.owners[key] = Owner(stream_id, state.at_us, None, state.at_us)


def _key(state: State, name: str) -> str:
    """Of a source's owner. Before format 4 that was its whole name."""
    return name if state.format <= 3 or name in state.roster.owners else identity_of(name)


def _left_by(agent: str) -> str:
    """The key of the owner of all that an agent has left."""
    return f" left by {agent}"


def _left(state: State) -> list[RosterEntry]:
    return [each for each in state.roster.streams.values() if each.left_by]


def _close(state: State, streams: list[RosterEntry]) -> None:
    agents = {each.left_by for each in streams}
    for stream in streams:
        stream.source = stream.source and msgspec.structs.replace(stream.source, left_by="")
        stream.uncertain = {
            metric: [
                msgspec.structs.replace(span, to_us=min(span.to_us, state.at_us))
                for span in spans
                if span.from_us < state.at_us
            ]
            for metric, spans in (stream.uncertain or {}).items()
        }
    for agent in sorted(agents and agents - {each.left_by for each in _left(state)}):
        state.roster.owners.pop(_left_by(agent), None)


def _server_of(stream: RosterEntry) -> str:
    """No source's name begins with a space."""
    return f" {stream.source.server}" if stream.source and stream.source.server else ""


def _forerunner(state: State, key: str) -> Owner | None:
    """The owner of the name that an agent of 0.4.0 gave the same source, with no machine in it."""
    if state.format <= 3 or (bare := without_machine(key)) is None:
        return None
    return next((owner for name, owner in state.roster.owners.items() if beside_host(name) == bare), None)


def _awaits_forerunner(state: State, key: str, owner: Owner) -> bool:
    """It began before that had ended, so `release` is yet to cut the other's last spans short."""
    before = state.roster.streams.get(owner.before or "")
    if state.format <= 3 or not before:
        return False
    return before.ended_us is None and without_machine(key) == beside_host(before.node)


def _cut_gaps(stream: RosterEntry, successor_from_us: int) -> None:
    stream.gaps = tuple(
        msgspec.structs.replace(gap, to_us=min(gap.to_us, max(successor_from_us, gap.from_us)))
        for gap in stream.gaps
    )


def _claim(state: State, stream_id: str, name: str) -> None:
    roster = state.roster
    last = roster.owners.get(name) or _forerunner(state, name)
    if last is None or (last.stream != stream_id and last.ended_us is not None):
        _close(state, [each for each in _left(state) if name in (_key(state, each.node), _server_of(each))])
    if last is None:
        from_us = min((tally.plan.start_us for tally in state.tallies), default=state.at_us) - OWNER_KEPT_US
        roster.owners[name] = Owner(stream_id, max(from_us, state.restored_us or 0), None)
    elif last.stream == stream_id:
        last.ended_us = None
    elif last.ended_us is not None:
        before = last.stream if _awaits_forerunner(state, name, last) else last.before or last.stream
        roster.owners[name] = Owner(stream_id, max(last.from_us, last.ended_us), before)
    elif name not in roster.owners:  # The forerunner may be dead, or live on another machine.
        roster.owners[name] = Owner(stream_id, state.at_us, last.stream)


def release(state: State, stream_id: str) -> None:
    """The stream has ended."""
    stream = state.roster.streams[stream_id]
    for name in _key(state, stream.node), _server_of(stream):
        if (owner := state.roster.owners.get(name)) and owner.stream == stream_id:
            owner.ended_us = stream.ended_us
    for name, successor in state.roster.owners.items() if state.format > 3 else ():
        if successor.before == stream_id and without_machine(name) == beside_host(stream.node):
            if stream.watermark_us <= successor.from_us:  # Or else they ran side by side, on two machines.
                _cut_gaps(stream, successor.from_us)
            successor.before = None


def reads_another_process(state: State, stream: RosterEntry) -> bool:
    """Than the owner of its name does, as when each machine resolves that name to a container of its own."""
    owner = state.roster.owners.get(_key(state, stream.node))
    its = state.roster.streams.get(owner.stream) if owner else None
    starts_us = [each.source.started_us if each and each.source else 0 for each in (stream, its)]
    return all(starts_us) and not is_same_start(*starts_us)


def take(state: State, stream_id: str, report: SourceReport) -> None:
    roster, stream = state.roster, state.roster.streams[stream_id]
    if state.format <= 3 and report.state:  # The server that wrote this log read no more of it.
        report = msgspec.structs.replace(
            report, state=SourceState(report.state.problems, report.state.server)
        )
    elif report.state:
        known = msgspec.structs.replace(report.state, takes_deltas_for="", units=())
        report = msgspec.structs.replace(report, state=known)
    owner = roster.owners.get(key := _key(state, stream.node))
    if owner and owner.before and owner.stream == stream_id and not _awaits_forerunner(state, key, owner):
        if before := roster.streams.get(owner.before):
            _cut_gaps(before, stream.watermark_us)
        owner.before = None
    for from_us, to_us in report.unread:
        if stream.gaps and (last := stream.gaps[-1]).reason == "unread" and last.to_us == from_us:
            from_us, stream.gaps = last.from_us, stream.gaps[:-1]
        roster.add_gap(stream_id, from_us, to_us, "unread")
    agent = report.state.left_by if report.state else ""
    for span in report.uncertain:
        to_us = span.to_us if agent and span.to_us == UNTIL_READ_US else min(span.to_us, state.at_us)
        roster.add_uncertain(stream_id, msgspec.structs.replace(span, to_us=to_us))
    if report.state:
        before_server, stream.source = _server_of(stream), report.state
        if before_server != _server_of(stream):
            if (its := roster.owners.get(before_server)) and its.stream == stream_id:
                del roster.owners[before_server]
            if stream.role == "source" and stream.ended_us is None:
                claim(state, stream_id)
    for span in report.stood_by if reads_another_process(state, stream) else ():
        roster.add_uncertain(stream_id, msgspec.structs.replace(span, to_us=min(span.to_us, state.at_us)))
    if agent:
        _leave_open(state, stream_id, agent)
    for tally in state.tallies:
        if tally.plan.start_us <= report.time_us < tally.plan.end_us:
            state.targets.note_interval(tally.plan, report.interval_us)
        if report.ticks and report.ticks[0] < tally.plan.end_us and tally.plan.start_us <= report.ticks[1]:
            state.targets.note_reach(tally.plan, report.ticks[2])


def _leave_open(state: State, stream_id: str, agent: str) -> None:
    """A last report may be delivered only after the next agent, or the next owner, has begun."""
    roster, stream = state.roster, state.roster.streams[stream_id]
    owner, left_us = roster.owners.get(_key(state, stream.node)), stream.watermark_us
    is_back = any(each.node == agent and each.born_us >= left_us for each in roster.streams.values())
    if is_back or (owner and owner.stream != stream_id):
        _close(state, [stream])
    else:
        roster.owners[_left_by(agent)] = Owner(stream_id, left_us, None)
