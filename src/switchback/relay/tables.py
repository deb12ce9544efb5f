"""From a grant to the table that a client reads: the stamps of the next few seconds. No I/O, and no clock."""

import logging
from typing import NamedTuple

import msgspec

from switchback.clock import SECOND_US
from switchback.node.integrations.fingerprints import fingerprints_of
from switchback.node.relayed.protocol import TABLE_BYTES, PostedChoice, PostedSpan, PostedTable
from switchback.node.serving import measured_in
from switchback.node.shared_memory import framed
from switchback.node.stamper import FOREVER_US, GrantState, decide

TRUSTED_US = 3 * SECOND_US
"""After the relay's last beat. A relay that is back within this time costs no measurement."""
COVERED_US = 2 * TRUSTED_US

_log = logging.getLogger("switchback")


class Posting(NamedTuple):
    data: bytes
    until_us: int
    """Where its last span ends."""


class Keys(NamedTuple):
    """As on a `RequestSource`."""

    signing: tuple[bytes, ...] = ()
    callers: tuple[bytes, ...] = ()


_NO_KEYS = Keys()


def table_of(grant_state: GrantState, now_us: int, keys: Keys = _NO_KEYS) -> PostedTable:
    table = PostedTable(
        time_bounds=grant_state.time_bounds, signing_keys=keys.signing, caller_keys=keys.callers
    )
    table.fleet_lead_us = grant_state.time_bounds.offset_us if grant_state.time_bounds else None
    table.has_series = bool(measured_in(grant_state))
    at_us, before = now_us, None
    while grant_state.time_bounds and grant_state.granted_us and at_us < now_us + COVERED_US:
        decisions, at_us = decide(grant_state, at_us)
        if decisions != before:
            stamps = tuple(each.stamp for each in decisions.values() if each.stamp)
            span = PostedSpan(0, list(map(msgspec.structs.astuple, stamps)), [], fingerprints_of(stamps))
            before = decisions
            table.spans.append(span)
            for name, (_, own, _) in decisions.items():
                if (choice := PostedChoice(name, own.arm, own.name, own.settings)) not in table.choices:
                    table.choices.append(choice)
                span.choices.append(table.choices.index(choice))
        table.spans[-1].until_ns = min(at_us, FOREVER_US >> 1) * 1000
    return table


def posting_of(grant_state: GrantState, now_us: int, keys: Keys = _NO_KEYS) -> Posting:
    table = table_of(grant_state, now_us, keys)
    if len(data := framed(msgspec.json.encode(table))) > TABLE_BYTES:
        _log.warning("Clients run control, since their settings take over %d bytes.", TABLE_BYTES)
        return EMPTY
    return Posting(data, table.spans[-1].until_ns // 1000 if table.spans else FOREVER_US)


EMPTY = Posting(framed(msgspec.json.encode(PostedTable())), FOREVER_US)
