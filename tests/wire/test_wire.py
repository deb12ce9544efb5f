import contextlib
from array import array

import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from switchback.errors import FormatError
from switchback.ledger.columns import runs_of, times_of, values_of
from switchback.ledger.payload import unpack_payload
from switchback.ledger.records import Deliver
from switchback.wire.batch import Batch, Group, Rows, decode_batch, encode_batch
from switchback.wire.frames import FROM_NODE, FrameReader, encode_frame
from switchback.wire.limits import MAX_PAYLOAD_BYTES
from switchback.wire.messages import Close, Hello, Ping, Renew, Send
from switchback.wire.packing import smaller_copy
from switchback.wire.rounding import Rounding
from tests.ledger.driver import T0, Driver, S, rows, stamp

MESSAGES = [
    Hello(1, "token", "c", "0" * 32, "nøde", "app", 5, 0),
    Ping(7),
    Send(b"x" * 300),
    Renew(),
    Close(),
]
STREAM = b"".join(map(encode_frame, MESSAGES))
BATCH = encode_batch("a", 0, T0 + 40 * S, [rows([stamp(0)], [20, 30], [1.5, 2.5]), rows([], [31], [1], "B")])


def mutations(data):
    def mutate(edits):
        mutated = bytearray(data)
        for at, length, insert in edits:
            mutated[at : at + length] = insert
        return bytes(mutated)

    edit = st.tuples(st.integers(0, len(data)), st.integers(0, 2), st.binary(max_size=2))
    return st.lists(edit, min_size=1, max_size=3).map(mutate)


@pytest.mark.parametrize("size", [1, 7, len(STREAM)])
def test_frames_survive_any_chunking(size):
    reader = FrameReader(FROM_NODE)
    chunks = [STREAM[at : at + size] for at in range(0, len(STREAM), size)]
    assert [message for chunk in chunks for message in reader.feed(chunk)] == MESSAGES


def test_an_oversized_frame_is_refused_from_its_first_four_bytes():
    with pytest.raises(FormatError, match="over the limit"):
        list(FrameReader(FROM_NODE).feed((1 << 30).to_bytes(4)))


@settings(max_examples=2000)
@given(mutations(STREAM) | st.binary())
def test_damaged_frames_give_messages_or_a_format_error(data):
    with contextlib.suppress(FormatError):
        for message in FrameReader(FROM_NODE).feed(data):
            assert isinstance(message, Hello | Ping | Send | Renew | Close)


@given(
    st.lists(
        st.tuples(st.integers(0, 2**32 - 1), st.floats(), st.floats(width=32), st.integers(0, 255)),
        min_size=1,
    )
)
def test_a_batch_keeps_every_bit(table):
    offsets, *values = zip(*sorted(table, key=lambda row: row[0]), strict=True)
    times_us = [T0 + offset for offset in offsets]
    columns = {kind: array(kind, column) for kind, column in zip("dfB", values, strict=True)}
    batch = decode_batch(encode_batch("a", 0, None, [Rows((), times_us, columns)] * 2))
    runs = runs_of(batch, unpack_payload(batch), 0, 2 * T0)
    assert times_of(runs).tolist() == times_us * 2
    for kind, column in columns.items():
        assert values_of(runs, kind).tobytes() == column.tobytes() * 2


def test_the_batch_format_is_pinned():
    batch = decode_batch(BATCH)
    assert msgspec.msgpack.decode(BATCH)[:6] == [
        *(1, "a", 0, T0 + 40 * S, []),
        [
            [[["e", 1, 0, 0, 0]], ["x"], ["d"], 2, T0 + 20 * S, T0 + 30 * S, [], 1, None],
            [[], ["x"], ["B"], 1, T0 + 31 * S, T0 + 31 * S, [], 1, None],
        ],
    ]
    assert unpack_payload(batch).hex() == "0080009600980000" + "0000" * 6 + "f8043f40" + "0000000001"


@pytest.mark.parametrize(
    ("count", "payload_bytes", "cause"),
    [(10, 1 << 28, "not the 40 bytes"), (MAX_PAYLOAD_BYTES, 4 * MAX_PAYLOAD_BYTES, "over the limit")],
)
def test_a_payload_that_would_swell_is_refused_unread(count, payload_bytes, cause):
    payload = zstandard.compress(bytes(payload_bytes))
    with pytest.raises(FormatError, match=cause):
        unpack_payload(Batch(1, "a", 0, None, (), (Group((), (), (), count, 0, 0),), payload))


@settings(max_examples=3000)
@given(
    mutations(BATCH) | mutations(smaller_copy(BATCH, Rounding(), 0, 0)), st.integers(-(2**53) + 1, 2**53 - 1)
)
def test_whatever_passes_the_checks_can_be_tallied_sealed_and_checkpointed(data, shift_us):
    try:
        batch = decode_batch(data)
        unpack_payload(batch)
    except FormatError:
        return
    driver = Driver()
    driver.open(0)
    driver.join(batch.stream)
    driver.at(50).apply(Deliver(data, shift_us, True))
    (seal,) = driver.at(5000).seal()
    assert sum(seal.counts.values()) <= batch.count
    assert driver.ledger.restore(driver.ledger.checkpoint()).state == driver.ledger.state
