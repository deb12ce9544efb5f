"""Keeping a cluster's grant to what every node accepts, whatever experiments and edits the catalog holds."""

import logging
from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from switchback.wire.limits import MAX_EXPERIMENTS, MAX_FRAME_BYTES
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.rounding import Rounding

MOST_GRANTS_BYTES = MAX_FRAME_BYTES * 5 // 8
MOST_ROUNDING_BYTES = MAX_FRAME_BYTES // 8
"""The rest of a frame is for a cache's state, and a question to its agent."""

log = logging.getLogger(__name__)


def fitted(grants: Iterable[ExperimentGrant], read_us: int) -> tuple[ExperimentGrant, ...]:
    """By name. Those that have ended give way first, then halted ones, then the furthest versions."""

    def need(grant: ExperimentGrant) -> tuple[bool, bool, int]:
        end_us = _end_us(grant, grant.runs[-1]) if grant.runs else grant.start_us
        return end_us > read_us, not grant.halted, end_us

    if len(kept := list(grants)) > MAX_EXPERIMENTS:
        kept = sorted(kept, key=need, reverse=True)[:MAX_EXPERIMENTS]
    most_runs = max((len(grant.runs) for grant in kept), default=0)
    while most_runs > 1 and _size_bytes(kept) > MOST_GRANTS_BYTES:
        most_runs = most_runs // 2 if most_runs > 3 else most_runs - 1
        kept = [_shortened(grant, most_runs, read_us) for grant in kept]
    return tuple(sorted(kept, key=lambda grant: grant.name))


def fitted_rounding(rounding: Rounding) -> Rounding:
    """If it is too large, values stay exact."""
    if _size_bytes(rounding.uses) <= MOST_ROUNDING_BYTES:
        return rounding
    return replace(rounding, uses=tuple(replace(use, kept_bits={}) for use in rounding.uses))


def _shortened(grant: ExperimentGrant, most_runs: int, read_us: int) -> ExperimentGrant:
    """It expires where its runs end, so the node comes for the next ones in time."""
    ahead = tuple(run for run in grant.runs if _end_us(grant, run) > read_us) or grant.runs[-1:]
    if len(ahead) <= most_runs:
        return replace(grant, runs=ahead)
    runs = ahead[:most_runs]
    return replace(grant, runs=runs, expires_us=min(grant.expires_us, _end_us(grant, runs[-1])))


def _end_us(grant: ExperimentGrant, run: GrantedRun) -> int:
    return grant.start_us + (run.first_block + len(run.arms)) * grant.block_us


def _size_bytes(part: ExperimentGrant | Sequence[object]) -> int:
    return len(msgspec.msgpack.encode(part))
