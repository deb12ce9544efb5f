"""Agents that run at the same time under one name. Each would vouch for the other's cache.

Two may overlap for a moment as one replaces the other. If they read the same server, that does no harm.
"""

from typing import NamedTuple

import msgspec

from switchback.clock import SECOND_US
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.vouch import CacheState

HANDOVER_US = 60 * SECOND_US
ADVICE = "Two agents ran under one name at once. Give each its own --name, and then retire this one."
_CLOCK_ERROR_US = SECOND_US // 2
_MOST_AGENTS = 4
_SUFFIX = " (second cache of this name)"


class Tenure(msgspec.Struct, array_like=True):
    """A span in which one agent reported one instance."""

    agent: int
    instance: int
    from_us: int
    to_us: int
    debt: bytes


class Clash(NamedTuple):
    from_us: int
    to_us: int
    lasts: bool
    """If not, it may be a hand-over, and is over when either agent stops."""
    debt: bytes


def namesake_of(name: str) -> str:
    """It stands for whichever cache is not being reported. Nobody vouches for it."""
    return name[: MAX_LABEL_CHARACTERS - len(_SUFFIX)] + _SUFFIX


def clash_in(tenures: list[Tenure], state: CacheState, at_us: int) -> Clash | None:
    """It adds the state to `tenures`."""
    now_us = min(state.at_us, at_us)
    own = next((one for one in tenures if (one.agent, one.instance) == (state.agent, state.instance)), None)
    own = Tenure(state.agent, state.instance, own.from_us if own else now_us, now_us, state.debt)
    # One that lies ahead is from before fleet time was set back.
    others = [one for one in tenures if one.agent != own.agent and one.to_us <= at_us + _CLOCK_ERROR_US]
    tenures[:] = [*others[1 - _MOST_AGENTS :], own]
    for other in reversed(others):
        from_us, to_us = max(own.from_us, other.from_us), min(own.to_us, other.to_us)
        known = own.instance and other.instance
        if to_us - from_us > _CLOCK_ERROR_US and not (known and own.instance == other.instance):
            return Clash(from_us, to_us, bool(known) or to_us - from_us > HANDOVER_US, own.debt or other.debt)
    return None
