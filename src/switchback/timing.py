"""Every interval that nodes and servers must agree on, and when a node next speaks. No I/O, and no clock.

A message costs a server as much as two thousand measurements, so a node speaks rarely: once an interval,
at a phase of its own. It does nothing special at a block's end, so the fleet's rate of messages is flat.
Short blocks get a shorter interval instead. A commit costs as much as fifty messages, so an owner with time
to spare asks its nodes to take their turns together, just before every other tick.

The time that a seal may take is spent in three parts:

    block ends | every node reports | newborn nodes register | the seal is committed
                 report_window_us     NEWBORN_WAIT_US          SEAL_COMMIT_US
"""

from collections.abc import Iterable

from switchback.clock import SECOND_US

BATCH_INTERVAL_US = 10 * SECOND_US
"""The longest that a connected node is silent, with or without measurements. Welcome tells it."""
SLOT_US = 100_000
"""Nodes speak only at multiples of this. A server that wakes once for many messages spends less on each."""
COMMIT_TICK_US = SECOND_US
"""The longest that a batch which can wait does wait, before its commit begins."""
GATHER_US = 2 * COMMIT_TICK_US
"""Between the commits that gathered nodes need. Each look of the harm watch must have one."""
_GATHERED_LEAD_US, _GATHERED_SLOTS = 5 * SLOT_US, 2
"""Those nodes speak so long before the commit, which is between a door's two rounds."""
NEWBORN_WAIT_US = 3 * SECOND_US
"""Once the network heals, a node must have said hello within this time: sealing waits no longer for it."""
SEAL_COMMIT_US = SECOND_US
"""For the last report to reach the ledger, and the seal to reach its readers."""
SOONEST_SEAL_US = 5 * SECOND_US
LATEST_SEAL_US = 20 * SECOND_US
OVERDUE_US = COMMIT_TICK_US + 400_000
"""A node that has waited this long for an Ack asks, with a Ping, whether its server is alive."""
PING_TIMEOUT_US = 1_400_000
"""A server whose machine has not received a Ping within this time is left for another."""
STALL_US = 3_200_000
"""A server whose machine still receives is left once it has owed a word for this long."""
FAILOVER_US = 5 * SECOND_US
"""The most that losing a server may cost, from a batch's cut to its answer."""
RECORD_WINDOW_US = 5 * SECOND_US
"""An agent's clients have this long to send it a measurement."""
IN_FLIGHT_US = 100_000
"""A vouch starts this late, for requests that met the setting before. A longer one says when it began."""
LONGEST_REQUEST_US = 60 * SECOND_US
"""A stamp from an agent confirms nothing that finishes later."""
CALLS_KEPT_US = 2 * 3600 * SECOND_US
"""A record call's id is remembered for this long. An agent takes no call that is over an hour old."""


def seal_delay_us(block_us: int) -> int:
    """The longest from a block's end to its seal, while every node and server works."""
    return min(max(SOONEST_SEAL_US, block_us // 20), LATEST_SEAL_US)


def report_window_us(block_us: int) -> int:
    """Every connected node has cut a batch within this time of a block's end."""
    return min(_floored(seal_delay_us(block_us) - NEWBORN_WAIT_US - SEAL_COMMIT_US), BATCH_INTERVAL_US)


def batch_interval_us(longest_us: int, blocks_us: Iterable[int]) -> int:
    """For a node whose experiments have blocks of those lengths, if its server allows `longest_us`."""
    return min([longest_us, *map(report_window_us, blocks_us)])


def next_turn_us(last_us: int, phase: float, interval_us: int, gather_us: int = 0) -> int:
    """The first fleet time after `last_us` at which to cut a batch.

    `phase` is a node's own random number in [0, 1), which spreads a fleet evenly over the interval.
    If that is a multiple of `gather_us`, the fleet is spread over the times just before those multiples.
    """
    turn_us = _floored(int(phase * interval_us))
    if gather_us and interval_us % gather_us == 0:
        slot = int(phase * BATCH_INTERVAL_US) // SLOT_US % _GATHERED_SLOTS  # The same at any interval.
        turn_us += gather_us - turn_us % gather_us - _GATHERED_LEAD_US + slot * SLOT_US
    return last_us + 1 + (turn_us - last_us - 1) % interval_us


def _floored(span_us: int) -> int:
    return span_us - span_us % SLOT_US


assert report_window_us(0) > 0
# A healthy commit draws no Ping, and a node that gives up on its server has two seconds for the next.
assert COMMIT_TICK_US < OVERDUE_US <= FAILOVER_US - PING_TIMEOUT_US - 2 * SECOND_US
assert OVERDUE_US + PING_TIMEOUT_US <= STALL_US <= FAILOVER_US - 1_500_000
