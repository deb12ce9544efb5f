"""Telling the ledger one thing about a target, from a process that is not its agent."""

import asyncio
import contextlib

import msgspec
from msgspec.structs import replace

from switchback.agent.stream import link_config_of, open_stream
from switchback.agent.targets.left_behind import LeftBehind
from switchback.agent.targets.observer import Observations
from switchback.agent.targets.pending import PendingRestore
from switchback.clock import drift_us
from switchback.config import ClientConfig
from switchback.errors import NotFoundError, UnavailableError
from switchback.node.spool.folder import MemoryFolder
from switchback.wire.limits import new_stream_id
from switchback.wire.node_report import NodeReport
from switchback.wire.vouch import CacheReport, CacheState

TIMEOUT_S = 10.0


class TargetName(msgspec.Struct, frozen=True):
    config: ClientConfig
    cluster: str
    name: str


async def send_notice(
    target: TargetName,
    state: CacheState | None,
    *,
    retire: bool,
    unless_taken_over: bool = False,
    undone_us: int = 0,
) -> None:
    """`state` is given the present time. A retired target is taken over once an agent has reported on it.

    `undone_us` is on this machine's monotonic clock. With no `state` it tells only that, in a state dated 0,
    which replaces no agent's.
    """
    link_config = link_config_of(target.config, target.cluster)
    stream = open_stream(link_config, MemoryFolder(), new_stream_id(first_shard=True), target.name, "app")
    stream.describe = lambda: NodeReport(asked=())
    sending = asyncio.create_task(stream.link.run())
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_S):
            while not stream.ready:
                await stream.news.wait()
                stream.news.clear()
    now = stream.now() if stream.ready else None
    if now and (last := stream.first_state) and not (unless_taken_over and last.agent):
        if state is None:
            state = CacheState(0)
        else:
            state = replace(state, at_us=now.high_us, members=last.members)
            state = replace(state, rolled_back=last.rolled_back, rollback_us=last.rollback_us)
        if undone_us:
            age_us = link_config.clock.monotonic_us() - undone_us
            state = replace(state, undone_us=max(0, now.low_us - age_us - drift_us(age_us)))
        if state.at_us and not retire:  # It is the watchdog, which has read the target.
            stored = LeftBehind.of(last.pending_restore).stored_with(
                PendingRestore.decode(state.pending_restore)
            )
            state = replace(state, pending_restore=stored, agent=last.agent, instance=last.instance)
        report = CacheReport(retired_us=now.high_us if retire else None, state=state)
        stream.cut((), Observations(report), now.low_us)
    if not (await stream.close(sending, TIMEOUT_S if now else 0) and now):
        raise UnavailableError(f"No server confirmed it: {stream.link.dialer.problem}. Try again.")
    had_left_sources = bool(stream.link.grant and stream.link.grant.uncounted_from_us)
    if not (stream.first_state or (retire and had_left_sources)):
        raise NotFoundError(
            f"{target.cluster} has had no agent named {target.name!r}, so nothing was retired. "
            "`switchback status` names each that is absent."
        )
