"""The pack parser and the index, given damaged and arbitrary bytes."""

import random
from unittest import mock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from switchback import spans
from switchback.errors import FormatError
from switchback.segments import pack
from switchback.segments.replicated import index
from switchback.segments.replicated.transport import Copy
from verification.simulation.disk import SimulatedDisk
from verification.simulation.loop import simulate, simulated

PACK = "raw-" + "0" * 32
OTHER_FRAME = pack.encode(PACK, 1 << 20, [b"made for another place"])[0]
pieces = st.one_of(st.binary(max_size=120), st.sampled_from([pack.MAGIC, OTHER_FRAME, bytes(100)]))
contents = st.lists(pieces, max_size=4).map(b"".join)
fuzz = settings(max_examples=400)


def good_spans(data: bytes, window_bytes: int, end: int | None = None, name: str = PACK) -> spans.Spans:
    end = len(data) if end is None else end

    async def read(offset, size):
        assert size <= pack.MAX_FRAME_BYTES
        return data[offset : offset + size]

    async def walk():
        return [window async for window in pack.walk(name, (0, end), read)]

    with mock.patch.object(pack, "WINDOW_BYTES", window_bytes):
        windows = simulate(walk())
    assert [0, *(window.span[1] for window in windows)] == [*(window.span[0] for window in windows), end]
    assert all(window.part(span) == data[slice(*span)] for window in windows for span in window.good)
    return spans.union(*(window.good for window in windows))


def test_the_format_is_the_documented_one():
    frame, (ref,) = pack.encode(PACK, 0, [b"abc"])
    digest = "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85"
    assert frame.hex() == "89534201" + "00000003" + digest + "4c9048d8" + "616263"
    assert (ref.offset, ref.size, ref.digest.hex()) == (44, 3, digest)


@fuzz
@given(st.lists(contents, max_size=8), st.integers(pack.HEADER.size, 500), st.data())
def test_exactly_the_undamaged_frames_are_found(segments, window_bytes, draw):
    original, refs = pack.encode(PACK, 0, segments)
    data = bytearray(original)
    for offset, junk in draw.draw(st.lists(st.tuples(st.integers(0, len(data)), contents), max_size=3)):
        data[offset : offset + len(junk)] = junk
    data = bytes(data[: draw.draw(st.none() | st.integers(0, len(data)))])
    frames = [(ref.offset - pack.HEADER.size, ref.offset + ref.size) for ref in refs]
    intact = tuple(span for span in frames if data[slice(*span)] == original[slice(*span)])
    assert good_spans(data, window_bytes, max(len(data), len(original))) == spans.union(intact)


def test_every_flipped_bit_costs_its_own_frame_and_no_other():
    original, (_, ref, _) = pack.encode(PACK, 0, [b"one", b"two", b"three"])
    start, end = ref.offset - pack.HEADER.size, ref.offset + ref.size
    for bit in range(8 * start, 8 * end):
        data = bytearray(original)
        data[bit // 8] ^= 1 << bit % 8
        assert good_spans(bytes(data), 64) == ((0, start), (end, len(data)))


def test_frames_from_another_pack_or_offset_are_not_good():
    data, _ = pack.encode(PACK, 0, [b"one", b"two"])
    assert good_spans(data, 100, name="raw-" + "1" * 32) == good_spans(b"\0" + data, 100) == ()


@fuzz
@given(contents.filter(bool), st.booleans())
def test_a_write_of_anything_but_whole_frames_is_refused(junk, after_a_frame):
    frame = pack.encode(PACK, 0, [b"one"])[0] if after_a_frame else b""
    with pytest.raises(FormatError, match="no whole frame"):
        pack.check_headers(PACK, 0, frame + junk)


@fuzz
@given(st.sets(st.integers(0, 30)), st.sets(st.integers(0, 30)))
def test_spans_behave_as_sets(one, other):
    def of(offsets):
        return spans.union(tuple((offset, offset + 1) for offset in offsets))

    assert spans.length(of(one)) == len(one)
    assert spans.union(of(one), of(other)) == of(one | other)
    assert spans.minus(of(one), of(other)) == of(one - other)
    assert spans.common(of(one), of(other)) == of(one & other)


@simulated
async def test_a_torn_damaged_or_newer_index_gives_way_to_the_one_before():
    disk = SimulatedDisk(random.Random(0))
    older = index.Index(sequence=2, copies={PACK: Copy(((0, 50),))})
    newer = index.Index(sequence=3, copies={PACK: Copy(((0, 99),))})
    await index.save(disk, older)
    await index.save(disk, newer)
    assert await index.load(disk, await disk.sizes()) == newer
    whole = disk.snapshot()
    for offset in range(len(whole["index-1"])):
        for harm in (disk.corrupt, disk.truncate):
            disk.restore(whole)
            harm("index-1", offset)
            assert await index.load(disk, await disk.sizes()) == older
    await index.save(disk, msgspec.structs.replace(newer, format=2))
    assert await index.load(disk, await disk.sizes()) == older
