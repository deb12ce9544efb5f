"""Every interval that nodes and servers must agree on, and when a node next speaks. No I/O, and no clock.

A message costs a server as much as two thousand measurements, so a node speaks rarely: once an interval,
and soon after each block's end. The time that a seal may take is spent in three parts:

    block ends | every node reports | newborn nodes register | the seal is committed
                 report_window_us     NEWBORN_WAIT_US          SEAL_COMMIT_US
"""

from collections.abc import Iterable
from typing import Protocol

from switchback.clock import SECOND_US

BATCH_INTERVAL_US = 10 * SECOND_US
"""The longest that a connected node is silent, with or without measurements. Welcome tells it."""
FIRST_INTERVAL_US = SECOND_US
"""Until it has been told. The servers of release 0.2 never tell, and take a longer silence for an outage."""
SLOT_US = 100_000
"""Nodes speak only at multiples of this. A server that wakes once for many messages spends less on each."""
COMMIT_TICK_US = SECOND_US
"""The longest that a batch which can wait does wait, before its commit begins."""
NEWBORN_WAIT_US = 3 * SECOND_US
"""Once the network heals, a node must have said hello within this time: sealing waits no longer for it."""
SEAL_COMMIT_US = SECOND_US
"""For the last report to reach the ledger, and the seal to reach its readers."""
SOONEST_SEAL_US = 5 * SECOND_US
OVERDUE_US = COMMIT_TICK_US + 400_000
"""A node that has waited this long for an Ack asks, with a Ping, whether its server is alive."""
PING_TIMEOUT_US = 1_400_000
"""A server that is silent for this long after a Ping is left for another."""
FAILOVER_US = 5 * SECOND_US
"""The most that losing a server may cost, from a batch's cut to its answer."""


class Blocks(Protocol):
    """Block b is [start_us + b * block_us, start_us + (b + 1) * block_us)."""

    @property
    def start_us(self) -> int: ...

    @property
    def block_us(self) -> int: ...


def seal_delay_us(block_us: int) -> int:
    """The longest from a block's end to its seal, while every node and server works."""
    return max(SOONEST_SEAL_US, block_us // 100)


def report_window_us(block_us: int) -> int:
    """Every connected node has cut a batch within this time of a block's end."""
    return seal_delay_us(block_us) - NEWBORN_WAIT_US - SEAL_COMMIT_US


def next_batch_us(last_us: int, phase: float, interval_us: int, experiments: Iterable[Blocks]) -> int:
    """The fleet time at which to cut a batch, if the last one had the watermark `last_us`.

    `phase` is a node's own random number in [0, 1), which spreads a fleet evenly over the interval. A node
    whose turn comes too long after a block's end takes an extra one, spread evenly over the window.
    """

    def turn_from(time_us: int) -> int:
        return time_us + (_floored(int(phase * interval_us)) - time_us) % interval_us

    def report_us(blocks: Blocks) -> int:
        ended = max(0, (last_us - blocks.start_us) // blocks.block_us)
        end_us, window_us = blocks.start_us + (ended + 1) * blocks.block_us, report_window_us(blocks.block_us)
        wait_us = turn_from(end_us) - end_us
        if (over_us := wait_us + int(phase * interval_us) % SLOT_US - window_us) > 0:
            wait_us = _floored(min(window_us, over_us * window_us // max(SLOT_US, interval_us - window_us)))
        return end_us + wait_us

    reports_us = [time_us for time_us in map(report_us, experiments) if time_us <= last_us + interval_us]
    return min(reports_us, default=turn_from(last_us + 1))


def _floored(span_us: int) -> int:
    return span_us - span_us % SLOT_US


assert FIRST_INTERVAL_US <= BATCH_INTERVAL_US
assert report_window_us(0) > 0
# In blocks of 20 minutes, the rate of messages rises by a quarter at most after a block's end.
assert report_window_us(1200 * SECOND_US) >= BATCH_INTERVAL_US * 4 // 5
# A healthy commit draws no Ping, and a node that gives up on its server has two seconds for the next.
assert COMMIT_TICK_US < OVERDUE_US <= FAILOVER_US - PING_TIMEOUT_US - 2 * SECOND_US
