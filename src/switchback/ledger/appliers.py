"""Who applies an experiment's settings, by what the streams of a block have said of themselves."""

from msgspec.structs import replace

from switchback.ledger.records import Deliver, Mark
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.wire.vouch import DriverReport


def take_driver(state: State, stream_id: str, report: DriverReport, record: Deliver) -> None:
    stream = state.roster.streams[stream_id]
    to_us = min(report.to_us, state.at_us, record.watermark_at_most_us or state.at_us)
    report = replace(report, to_us=to_us, vouches=() if record.clock_in_doubt else report.vouches)
    state.debts.take(stream_id, stream.node, report)
    state.caches.drivers.take(
        stream_id, stream.node, stream.role == "cache", report, (tally.plan for tally in state.tallies)
    )
    if stream.ended_us is not None:  # It came from a copy of a spool, so no Close will follow.
        end_driver(state, stream_id)


def end_driver(state: State, stream_id: str, mark: Mark | None = None) -> None:
    """Its stream has closed, or else is marked as gone. It does nothing for a node with no `on_flip`."""
    if (debtor := state.debts.live.get(stream_id)) is None:
        return
    plans = (tally.plan for tally in state.tallies)
    state.caches.drivers.end(stream_id, plans, state.at_us, in_order=debtor.finished)
    if debtor.shared and not debtor.finished:
        state.caches.restores.assume_restore(state.at_us)
    state.debts.end(stream_id, state.at_us, is_dead=mark is None)
    if mark and mark.by:
        state.debts.forgive(stream_id)


def applied(state: State, tally: Tally) -> tuple[str, ...] | None:
    """The settings that agents drive. None if some node was handed the arm, and so may have applied any.

    Whether an agent's cache really was on them is for `caches` to say.
    """
    plan, driven = tally.plan, set[str]()
    if tally.unlisted:
        return None
    for stream in state.roster.streams.values():
        if not stream.lived_in(plan):
            continue
        if report := stream.report:
            if report.asked is None or plan.experiment in report.asked:
                return None
            driven.update(report.drives)
        elif stream.role in ("app", "cache"):
            return None
        elif stream.role == "agent":  # Of a release before 0.4.0.
            cache = state.caches.known.get(stream.node)
            if stream.latest_us or not (cache and (plan.experiment, plan.version) in cache.unaffected):
                return None
    return tuple(sorted(driven))
