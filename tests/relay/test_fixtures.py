"""The bytes in clients/fixtures, against the relay. Each other language's tests hold its client to them."""

import json
import mmap
import struct
from pathlib import Path

import msgspec
import pytest

from switchback.clock import SECOND_US, Interval, TimeBounds
from switchback.node._request import Appender, long_requests_in
from switchback.node.relayed import protocol
from switchback.node.spool.page import Note, Shape, read_entries
from switchback.node.spool.slots import SlotStates
from switchback.node.stamper import GrantState, decide
from switchback.relay.tables import posting_of, table_of
from switchback.wire.messages import ExperimentGrant, GrantedRun

FIXTURES = Path(__file__).parents[2] / "clients/fixtures/protocol.json"
SETTINGS = {"pool": 2}, {"pool": 8, "policy": "lfu", "share": 0.5, "warm": True, "tiers": [1, 2]}
GRANT = ExperimentGrant(
    "pool",
    0,
    100 * SECOND_US,
    900 * SECOND_US,
    900 * SECOND_US,
    False,
    (GrantedRun(1, 0, b"\1\0", SETTINGS),),
)
STATE = GrantState((GRANT,), SECOND_US, TimeBounds(SECOND_US, Interval(96_999_000, 97_001_000)))


@pytest.fixture
def fixtures():
    return json.loads(FIXTURES.read_text())


def test_the_files_layout(fixtures):
    words = {name: 8 * word._index for name, word in vars(protocol.Header).items() if hasattr(word, "_index")}
    places = {"first_slot": protocol.SLOTS_AT, "tables": protocol.TABLES_AT, "end": protocol.FILE_BYTES}
    assert fixtures["offsets"] == words | places
    assert [*protocol.asked_at(fixtures["asked"]["experiment"])] == fixtures["asked"]["at"]


def test_the_relay_posts_this_table(fixtures):
    table = fixtures["table"]
    assert posting_of(STATE, SECOND_US).data == bytes.fromhex(table["frame"]) + table["text"].encode()


def test_a_table_agrees_with_the_stamper_at_every_instant_around_a_flip(fixtures):
    spans = table_of(STATE, SECOND_US).spans
    for now_us in range(3_990_000, 4_010_000):
        span = next(span for span in spans if now_us * 1000 < span.until_ns)
        assert span.stamps == [msgspec.structs.astuple(decide(STATE, now_us)[0]["pool"].stamp)]
    for read in fixtures["table"]["reads"]:
        stamp, choice, _ = decide(STATE, read["now_ns"] // 1000)[0]["pool"]
        assert [*msgspec.structs.astuple(stamp)] == read["stamp"] and choice.settings["pool"] == read["pool"]


def test_the_relay_reads_this_slot(fixtures):
    slot, memory = fixtures["slot"], mmap.mmap(-1, protocol.SLOT_BYTES)
    slots = SlotStates(memory, protocol.SLOT_BYTES)
    slots.claim(slot["owner"] << 16)
    appender = Appender(memory, slot["owner"] << 16)
    for entry in slot["entries"]:
        appender.write(bytes.fromhex(entry))
    assert memory[:8].hex() == slot["state"]
    table = read_entries(slots.seal(0, last=True)[0][1])
    shape = msgspec.convert([slot["stamps"], slot["metrics"], slot["labels"], True], Shape)
    _, *values, time_ns = struct.unpack("<qddq", table[shape])
    assert (values, time_ns // 1000) == (slot["values"], slot["ended_ns"] // 1000)
    took_us = (slot["ended_ns"] - slot["began_ns"]) // 1000
    assert took_us <= long_requests_in(table[shape], shape.words)[1] <= took_us * 33 / 32
    assert table.notes == (msgspec.convert([slot["ended_ns"] // 1000, [["pool", 7, -3]]], Note),)
