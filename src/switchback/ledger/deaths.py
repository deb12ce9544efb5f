"""Deaths and unrecorded requests, which no measurement can show, and which streams report them.

A treatment that kills a process, or hangs a request, removes its own evidence. So streams say both in their
batches, and a seal says how much of its block that covers. What no stream reported is None, and not zero.
"""

from collections.abc import Mapping

from switchback.ledger import clients
from switchback.ledger.roster import RosterEntry
from switchback.ledger.seal import SERVING_ROLES, Death
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.wire.batch import Batch


def take(state: State, batch: Batch, shift_us: int) -> None:
    """Call it before the stream's watermark moves.

    No death is dated behind that watermark. So its block is open, or else names the stream as missing.
    But an inherited one keeps its own time, since a later block may have the other arm. If its block has
    sealed, that names the agent which watched it, as missing or as unwatched.
    """
    stream = state.roster.streams[batch.stream]
    stream.reports_deaths |= batch.deaths is not None
    if batch.unrecorded is not None or (batch.groups and state.format > 5):
        stream.counts_requests = batch.unrecorded is not None
    if batch.cache and batch.cache.unwatched_us:
        from_us, to_us = batch.cache.unwatched_us
        for tally in state.tallies:
            if tally.format > 5 and from_us < tally.plan.end_us and tally.plan.start_us < to_us:
                tally.with_unwatched_clients[batch.stream] = None
    if batch.clients:
        clients.take(state, batch, shift_us)
    for told in batch.deaths or ():
        earliest_us = 0 if told.is_inherited else stream.watermark_us
        alive_us = min(max(told.alive_us + shift_us, earliest_us), state.at_us)
        dead_us = state.at_us if told.dead_us is None else min(told.dead_us + shift_us, state.at_us)
        for tally in state.tallies:
            if tally.plan.start_us <= alive_us < tally.plan.end_us:
                tally.add_deaths([Death(batch.stream, told.node, alive_us, max(alive_us, dead_us))])


def note_coverage(tally: Tally, streams: Mapping[str, RosterEntry]) -> None:
    """Call it once for each stream: when the block closes, or when the roster has no more room for it."""
    for key, stream in streams.items():
        if stream.lived_in(tally.plan):
            tally.counts_requests |= stream.counts_requests
            if stream.clients:
                tally.add_clients(name for name, at_us in stream.clients.items() if at_us < tally.plan.end_us)
            tally.central += bool(stream.source and stream.source.central)
            tally.has_watched |= stream.reports_deaths
            is_unwatched = not stream.reports_deaths and stream.role in (*SERVING_ROLES, "cache")
            tally.unwatched += is_unwatched or key in tally.with_unwatched_clients
