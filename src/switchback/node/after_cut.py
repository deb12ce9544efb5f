"""A node that is back from a cut keeps its schedule while the servers read its backlog. No I/O, and no clock.

The servers cannot tell a cut from a treatment that kills every node, so they suspend a cluster whose reports
stop. A node that hears of that late knows better. One that hears at once, or was born since, obeys.
"""

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.node.own_watch import HANDOVER_US
from switchback.wire.messages import ExperimentGrant

UNHEARD_US = 5 * SECOND_US
"""A stream is cut off once a batch or a suspension has been on its way for this long."""

Grants = tuple[ExperimentGrant, ...]


def kept_through_cut(granted: Grants, followed: Grants, now_us: int) -> Grants:
    """`followed` is what the node last went by. No lease gets longer, so each cut is excused only once."""
    if not (late := {each.name for each in granted if 0 < each.unreported_us < now_us - UNHEARD_US}):
        return granted
    until_us = {
        each.name: min(each.expires_us, now_us + HANDOVER_US)
        for each in followed
        if each.name in late and not each.suspended and each.expires_us > now_us
    }
    return tuple(
        replace(each, suspended=False, expires_us=until_us[each.name]) if each.name in until_us else each
        for each in granted
    )
