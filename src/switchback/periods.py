"""Loops that wake together. On cold caches, waking costs more than most of them do once they are awake."""

import asyncio

_TIMER_ERROR_S = 0.005


def until_next_s(period_s: float, phase_s: float = 0) -> float:
    """From now until the loop's clock is next `phase_s` past a multiple of the period."""
    left_s = (phase_s - asyncio.get_running_loop().time()) % period_s
    return left_s if left_s > _TIMER_ERROR_S else left_s + period_s


async def next_period(period_s: float, phase_s: float = 0) -> None:
    await asyncio.sleep(until_next_s(period_s, phase_s))
