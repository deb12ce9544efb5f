"""When the next commit cycle begins.

A cycle costs two calls to peers, three syncs and a transaction, however little it carries. A server with many
senders therefore takes longer ones. Cycles also shrink a little, ahead of time, so that one begins just as a
seal falls due. The ledger sees silence only in whole cycles, so their lengths keep within bounds at which
it still notices every lull of a second, and every lapse of 1.67 s.
"""

CYCLE_US = 333_000
CROWDED_CYCLE_US = 416_000
CROWD = 100
"""Senders in one cycle."""
_LEAST_SHARE = 0.91
_LATE_US = 3_000
"""Timers may be a little early."""


def cycle_us(senders: int, seal_due_in_us: int | None) -> int:
    """The length of the cycle that has just run. The seal's time is counted from its beginning."""
    longest_us = CROWDED_CYCLE_US if senders >= CROWD else CYCLE_US
    if seal_due_in_us is None or seal_due_in_us <= 0:
        return longest_us
    cycles = -(-seal_due_in_us // longest_us)
    even_us = (seal_due_in_us + _LATE_US) // cycles
    return even_us if even_us >= _LEAST_SHARE * longest_us else longest_us
