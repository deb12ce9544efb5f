"""Which stream owns each source, and from when it may count.

Any agent that is told of a source opens a stream under the source's name. The first to be heard owns it,
until that stream ends. An owner counts only while its grant lasts, and a silent stream is ended only after
that, so no two owners overlap. Exporters of one server have different names, so an owner that says which
server it reads must own that too.

A source that lived when its agent stopped is named missing until it has an owner again, or until that agent
comes back or is retired, which both begin a stream under the agent's name.
"""

from collections.abc import Callable, Container, Iterable, Mapping
from functools import reduce
from operator import and_
from typing import TypeVar

import msgspec

from switchback.errors import FormatError
from switchback.ledger.roster import OWNER_KEPT_US, Owner, RosterEntry
from switchback.ledger.seal import Missing, Vanished
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.schedule.plan import BlockPlan
from switchback.wire.batch import Batch
from switchback.wire.series import (
    UNTIL_READ_US,
    NameUse,
    SourceReport,
    SourceState,
    Vanishing,
    added_up,
    is_same_start,
)
from switchback.wire.source_names import identity_of


def claim(state: State, stream_id: str) -> None:
    stream = state.roster.streams[stream_id]
    _claim(state, stream_id, name := identity_of(stream.node))
    if state.roster.owners[name].stream == stream_id and (server := _server_of(stream)):
        _claim(state, stream_id, server)


def take_back(state: State, stream_id: str) -> None:
    """The stream may be of an agent that left sources. It will read again those that it still has."""
    stream = state.roster.streams[stream_id]
    state.ports.join(stream_id, stream)
    key = _left_by(stream.node)
    if (last := state.roster.owners.get(key)) and last.ended_us is None and stream.born_us >= last.from_us:
        _close(state, [each for each in _left(state) if each.left_by == stream.node])
        state.roster.owners[key] = Owner(stream_id, state.at_us, None, state.at_us)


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


def _cut_gaps(stream: RosterEntry, successor_from_us: int) -> None:
    stream.gaps = tuple(
        msgspec.structs.replace(gap, to_us=min(gap.to_us, max(successor_from_us, gap.from_us)))
        for gap in stream.gaps
    )


def _claim(state: State, stream_id: str, name: str) -> None:
    roster = state.roster
    last = roster.owners.get(name)
    if last is None or (last.stream != stream_id and last.ended_us is not None):
        _close(state, [each for each in _left(state) if name in (identity_of(each.node), _server_of(each))])
    if last is None:
        from_us = state.open_from_us - OWNER_KEPT_US
        roster.owners[name] = Owner(stream_id, max(from_us, state.restored_us or 0), None)
    elif last.stream == stream_id:
        last.ended_us = None
    elif last.ended_us is not None:
        roster.owners[name] = Owner(stream_id, max(last.from_us, last.ended_us), last.before or last.stream)


def release(state: State, stream_id: str) -> None:
    """The stream has ended."""
    stream = state.roster.streams[stream_id]
    for name in identity_of(stream.node), _server_of(stream):
        if (owner := state.roster.owners.get(name)) and owner.stream == stream_id:
            owner.ended_us = stream.ended_us
    state.ports.end(stream_id, state.roster.streams)


def uncounted_from_us(state: State, name: str, stream_id: str) -> int | None:
    """No other stream has counted an increase after this. None unless this one is the owner.

    An agent's own stream is the owner if it has taken back what that agent had left.
    """
    owners, stream = state.roster.owners, state.roster.streams.get(stream_id)
    if stream and (its := owners.get(_server_of(stream))) and its.stream != stream_id:
        return None
    owner = owners.get(identity_of(name)) or owners.get(_left_by(name))
    return owner.from_us if owner and owner.stream == stream_id else state.ports.returned_us(stream_id)


def away_from_us(state: State, stream_id: str) -> int | None:
    """When a reader's name last had a stream before this one, if the roster still has that."""
    streams = state.roster.streams
    if (own := streams[stream_id]).role != "reader":
        return None
    earlier = [each for each in streams.values() if each.node == own.node and each.born_us < own.born_us]
    last = max(earlier, key=lambda each: each.born_us, default=None)
    return last.ended_us if last and last.role == own.role else None


def reads_another_process(state: State, stream: RosterEntry) -> bool:
    """Than the owner of its name does, as when each machine resolves that name to a container of its own."""
    owner = state.roster.owners.get(identity_of(stream.node))
    its = state.roster.streams.get(owner.stream) if owner else None
    starts_us = [each.source.started_us if each and each.source else 0 for each in (stream, its)]
    return all(starts_us) and not is_same_start(*starts_us)


_Said = TypeVar("_Said")


def _by_metric(
    streams: Mapping[str, RosterEntry],
    metrics: Container[str],
    says: Callable[[SourceState], Iterable[tuple[str, _Said]]],
) -> dict[str, dict[str, _Said]]:
    """What the sources say of those metrics, by metric and then by stream."""
    by_metric: dict[str, dict[str, _Said]] = {}
    for stream_id, stream in streams.items():
        for metric, said in says(stream.source) if stream.source else ():
            if metric in metrics:
                by_metric.setdefault(metric, {})[stream_id] = said
    return by_metric


def unit_clashes(streams: Mapping[str, RosterEntry], metrics: Container[str]) -> dict[str, set[str]]:
    """For each of the metrics that those streams send in several units, all the streams that send it."""
    by_metric = _by_metric(streams, metrics, lambda source: source.units)
    return {metric: set(units) for metric, units in by_metric.items() if len({*units.values()}) > 1}


def lacking_terms(streams: Mapping[str, RosterEntry], metrics: Container[str]) -> dict[str, set[str]]:
    """For each sum that those streams send: all that do, if none of them has one of its terms."""
    by_metric = _by_metric(streams, metrics, lambda source: source.lacks)
    return {metric: set(its if reduce(and_, its.values()) else ()) for metric, its in by_metric.items()}


def units_in(state: State, plan: BlockPlan) -> tuple[tuple[str, str], ...]:
    sources = (each.source for each in state.roster.streams.values() if each.source and each.lived_in(plan))
    return tuple(sorted({pair for each in sources for pair in each.units if pair[0] in plan.metrics}))


def names_in(state: State, plan: BlockPlan) -> tuple[NameUse, ...]:
    sources = (each.source for each in state.roster.streams.values() if each.source and each.lived_in(plan))
    return added_up(use for each in sources for use in each.names if use.metric in plan.metrics)


def uncertain_in(state: State, plan: BlockPlan) -> list[Missing]:
    """The ports that were away, and the sources whose values cannot be added up."""
    found = list(state.ports.missing_in(plan))
    streams = {key: each for key, each in state.roster.streams.items() if each.source and each.lived_in(plan)}
    named = *unit_clashes(streams, plan.metrics).values(), *lacking_terms(streams, plan.metrics).values()
    for stream_id in sorted(set[str]().union(*named)):
        stream = streams[stream_id]
        from_us, to_us = max(stream.born_us, plan.start_us), min(stream.ended_us or plan.end_us, plan.end_us)
        found += [Missing(stream_id, stream.node, from_us, to_us, "uncertain")] if from_us < to_us else []
    return found


def check_owner(state: State, name: str, batch: Batch) -> None:
    """An operator can mark a stream as gone while its grant lasts. Its successor then counts in its place."""
    owner = state.roster.owners.get(identity_of(name))
    if owner and any(owner.stream != batch.stream or each.last_us < owner.from_us for each in batch.groups):
        raise FormatError("another agent has taken this source over")


def take(state: State, stream_id: str, report: SourceReport) -> None:
    roster, stream = state.roster, state.roster.streams[stream_id]
    owner = roster.owners.get(identity_of(stream.node))
    if owner and owner.before and owner.stream == stream_id:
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
        if report.state.takes_deltas_for:
            state.ports.note(stream.node, stream_id, report.state.takes_deltas_for)
            state.ports.end(stream_id, roster.streams)  # If it came from a copy of a spool, no Close follows.
    for span in report.stood_by if reads_another_process(state, stream) else ():
        roster.add_uncertain(stream_id, msgspec.structs.replace(span, to_us=min(span.to_us, state.at_us)))
    if agent:
        _leave_open(state, stream_id, agent)
    for tally in state.tallies:
        if tally.plan.start_us <= report.time_us < tally.plan.end_us:
            state.targets.note_interval(tally.plan, report.interval_us)
        if report.ticks and report.ticks[0] < tally.plan.end_us and tally.plan.start_us <= report.ticks[1]:
            state.targets.note_reach(tally.plan, report.ticks[2])
        if report.vanished:
            _note_vanished(tally, report.vanished)


def _note_vanished(tally: Tally, told: Iterable[Vanishing]) -> None:
    plan = tally.plan
    if its := tuple(each for each in told if plan.start_us <= each.last_us < plan.end_us):
        tally.vanished = Vanished(len(its), its).plus(tally.vanished)


def _leave_open(state: State, stream_id: str, agent: str) -> None:
    """A last report may be delivered only after the next agent, or the next owner, has begun."""
    roster, stream = state.roster, state.roster.streams[stream_id]
    owner, left_us = roster.owners.get(identity_of(stream.node)), stream.watermark_us
    is_back = any(each.node == agent and each.born_us >= left_us for each in roster.streams.values())
    if is_back or (owner and owner.stream != stream_id):
        _close(state, [stream])
    else:
        roster.owners[_left_by(agent)] = Owner(stream_id, left_us, None)
