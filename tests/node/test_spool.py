"""Values, overflow, bad disks, crashes, and damaged spools."""

import asyncio
import errno
import math
import struct
from array import array
from decimal import Decimal
from zlib import crc32

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from switchback.clock import SECOND_US
from switchback.node.spool import recorder
from switchback.node.spool.folder import MemoryFolder
from switchback.node.spool.page import (
    HEADER_BYTES,
    MAGIC,
    Page,
    Shape,
    Table,
    anonymous_memory,
    definition,
    recover_page,
)
from switchback.node.spool.records import Cut, NewerFormatError, Origin, Progress, encode_cut, read_cuts
from switchback.node.spool.slots import Slots, new_owner
from switchback.wire import _columns
from switchback.wire.limits import MAX_FRAME_BYTES, MAX_METRICS
from switchback.wire.messages import Close, Send
from tests.node.world import World
from verification.simulation.loop import simulate, simulated


class FaultyFolder(MemoryFolder):
    full = False

    def append(self, name, data):
        super().append(name, data[: len(data) // 2] if self.full else data)
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")

    def map(self, name, size_bytes):
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")
        return super().map(name, size_bytes)


class Hostile:
    def __float__(self):
        raise RuntimeError("no")


def narrowest(raw: bytes) -> array:
    return array(*_columns.values(raw, 1, 0, False))


@given(st.lists(st.floats() | st.floats(width=32) | st.integers(-2, 300), min_size=1, max_size=20))
def test_a_narrowed_column_gives_back_the_same_bits(values):
    raw = array("d", values).tobytes()
    assert array("d", narrowest(raw)).tobytes() == raw


@pytest.mark.parametrize(
    ("values", "letter"),
    [([0, 1], "B"), ([0, 255], "B"), ([-0.0], "f"), ([256], "f"), ([0.5, math.inf], "f"), ([1, 0.1], "d")],
)
def test_the_narrowest_exact_type_is_chosen(values, letter):
    assert narrowest(array("d", values).tobytes()).typecode == letter


@simulated
async def test_values_that_are_not_numbers_become_invalid_and_spoil_nothing_else():
    with World() as world:
        node = await world.ready_node(float32=("rough",))
        bad = [math.nan, None, "12", b"", [], 1j, 10**400, Hostile()]
        for value in [*bad, math.inf, True, Decimal("2.5"), 0.1]:
            node.begin().record(value=value, other=0.1, rough=0.1)
        assert await node.stream.flush(5)
        stored = [row.values for row in node.received.rows]
        assert all(math.isnan(values["value"]) for values in stored[: len(bad)])
        assert [values["value"] for values in stored[len(bad) :]] == [math.inf, 1, 2.5, 0.1]
        assert {(values["other"], values["rough"]) for values in stored} == {(0.1, array("f", [0.1])[0])}


@simulated
async def test_unusable_metric_names_cost_only_themselves(caplog):
    with World() as world:
        node = await world.ready_node()
        node.begin().record()
        node.begin().record(**{"": 1, "x" * 129: 2, "self": 3, "größe\ud800": 4})
        node.begin().record(**{f"m{index}": index for index in range(1000)})
        assert await node.stream.flush(5)
        none, odd, many = (row.values for row in node.received.rows)
        assert (none, odd, len(many)) == ({}, {"self": 3, "größe?": 4}, MAX_METRICS)
        assert "Left out 744 metrics" in caplog.text


@simulated
async def test_a_burst_of_rows_and_shapes_is_split_within_the_wire_s_limits():
    with World() as world:
        node = await world.ready_node()
        node.record(200_000)
        for index in range(3000):
            node.begin().record(n=200_000 + index, **{f"m{index}-{each}": 1 for each in range(20)})
        assert node.stream.stats().recorded == 203_000
        assert await node.stream.flush(60)
        assert world.platform.values() == list(range(203_000))
        assert max(map(len, node.received.batches.values())) < MAX_FRAME_BYTES / 2


@simulated
async def test_rows_hours_apart_in_one_cut_keep_their_times():
    with World() as world:
        world.set("dead")
        node = world.node()
        node.record()
        node.clock.booted_us += 3 * 3600 * SECOND_US
        node.record()
        world.set("up")
        assert await node.stream.flush(5)
        first, second = node.received.rows
        assert second.time_us - first.time_us == 3 * 3600 * SECOND_US


@simulated
async def test_a_preempted_thread_cannot_write_behind_a_watermark():
    with World() as world:
        node = await world.ready_node()
        await node.serve(3)
        node.clock.booted_us -= 2 * SECOND_US
        node.record()
        node.clock.booted_us += 2 * SECOND_US
        node.record()
        assert await node.stream.flush(5)
        assert world.platform.values() == list(range(32))


@simulated
async def test_upload_a_full_spool_keeps_the_oldest_and_declares_the_rest():
    with World() as world:
        limit_bytes = 256 << 10
        node = await world.ready_node(spool_bytes=limit_bytes)
        world.set("dead")
        times_us = []
        for _ in range(3000):
            times_us += [world.platform.now_us()] * 20
            await node.serve(0.1, rate=200)
            assert sum(map(len, node.folder.files.values())) <= limit_bytes
        world.set("up")
        assert not await node.stream.flush(60)
        await asyncio.sleep(2)
        stats, kept = node.stream.stats(), set(world.platform.values())
        assert kept >= set(range(10_000))
        assert stats.acknowledged + stats.dropped == stats.recorded == 60_000
        assert sum(span.count for span in node.received.dropped) == stats.dropped == 60_000 - len(kept) > 0
        for number in set(range(60_000)) - kept:
            assert any(s.from_us - 1000 <= times_us[number] < s.to_us + 1000 for s in node.received.dropped)
        await node.serve(5, rate=200)
        assert not await node.stream.flush(5)
        assert node.stream.stats().acknowledged == stats.acknowledged + 1000


@simulated
async def test_uneven_loss_rows_that_outrun_a_stalled_background_are_declared(monkeypatch):
    monkeypatch.setattr(recorder, "SPILL_BYTES", 64 << 10)
    with World() as world:
        node = await world.ready_node()
        node.record(20_000)
        assert not await node.stream.flush(5)
        stats = node.stream.stats()
        (span,) = node.received.dropped
        assert 0 < span.count == stats.dropped == 20_000 - stats.acknowledged


@simulated
async def test_records_after_close_count_as_dropped():
    with World() as world:
        node = await world.ready_node()
        unfinished = node.begin()
        node.record(3)
        assert await node.stream.close(5)
        unfinished.record(n=3, noise=0)
        node.record()
        stats = node.stream.stats()
        assert (stats.recorded, stats.acknowledged, stats.dropped) == (5, 3, 2)
        assert not await node.stream.flush(5)


@simulated
async def test_a_full_disk_loses_nothing_while_the_process_lives():
    with World() as world:
        node = await world.ready_node(folder=FaultyFolder())
        node.folder.full = True
        world.set("dead")
        await node.serve(20, rate=2000)
        node.folder.full = False
        await node.serve(20, rate=2000)
        world.set("up")
        assert await node.stream.close(60)
        assert world.platform.values() == list(range(80_000))


@simulated
async def test_a_full_disk_does_not_gain_a_file_for_each_cut():
    with World() as world:
        node = await world.ready_node(folder=FaultyFolder())
        node.folder.full = True
        world.set("dead")
        await node.serve(100)
        assert len(node.folder.files) <= 2


@simulated
async def test_a_crash_on_a_full_disk_repeats_nothing_and_says_what_may_be_lost():
    with World() as world:
        node = await world.ready_node(folder=FaultyFolder())
        node.folder.full = True
        await node.serve(3.5)
        node.crash()
        node.folder.full = False
        sent = world.platform.values()
        await node.adopt()
        assert world.platform.values() == sent
        assert node.received.close.lost_until_us


@simulated
async def test_an_unlogged_batch_that_commits_after_its_sender_died_keeps_its_number():
    with World() as world:
        node = await world.ready_node(folder=FaultyFolder())
        world.set("dead")
        node.folder.full = True
        node.record(5)
        node.stream.cut()
        *earlier, in_flight = (Send(entry.data) for entry in node.stream.spool.backlog.entries.values())
        node.record(5)
        node.crash()
        node.folder.full = False
        for send in earlier:
            world.platform.store(node.received, send)
        world.set("up")
        adopting = asyncio.create_task(node.adopt())
        while len(world.platform.sessions) < 2:
            await asyncio.sleep(0.01)
        world.platform.store(node.received, in_flight)
        await adopting
        assert world.platform.values() == list(range(5))
        assert node.received.close.lost_until_us


def test_a_sealed_page_keeps_its_rows_and_takes_no_more():
    page, table = Page(anonymous_memory(4096)), Table()
    appender, tag = page.writer(Shape((), ("n",)))
    appender.write(tag + struct.pack("<dq", 1.0, 1))
    page.seal()
    page.read_into(table)
    page.memory.close()
    with pytest.raises(ValueError, match="full or sealed"):
        appender.write(tag + struct.pack("<dq", 2.0, 1))
    assert table.rows == 1


@pytest.mark.parametrize("knew_time", [True, False])
@simulated
async def test_exit_an_adopter_sends_the_backlog_and_the_uncut_rows(knew_time):
    with World() as world:
        world.set("up" if knew_time else "dead")
        node = world.node()
        await node.serve(2)
        world.set("dead")
        await node.serve(30, rate=1000)
        last_us = world.platform.now_us()
        node.record(7)
        node.crash()
        await asyncio.sleep(100)
        world.set("up")
        await node.adopt()
        assert world.platform.values() == list(range(30_027))
        assert abs(node.received.rows[-1].time_us - last_us) < 5_000
        assert (node.received.close, node.folder.files) == (Close(), {})


@pytest.mark.parametrize("seed", range(10))
@simulated
async def test_adopters_may_crash_too(seed):
    with World(seed) as world:
        node = await world.ready_node()
        node.record(100)
        node.crash()
        for _ in range(5):
            adopting = asyncio.create_task(node.adopt())
            await asyncio.sleep(world.random.uniform(0.05, 0.2))
            adopting.cancel()
        if node.folder.files:
            await node.adopt()
        assert (world.platform.values(), node.received.close) == (list(range(100)), Close())


@simulated
async def test_a_crash_with_rows_in_memory_says_so():
    with World() as world:
        node = await world.ready_node()
        node.record(20_000)
        left = {name: bytearray(file) for name, file in node.folder.files.items()}
        world.set("dead")
        node.crash()
        await asyncio.sleep(1)
        node.folder.files = left
        world.set("up")
        await node.adopt()
        assert 8000 < len(node.received.rows) < 20_000
        assert node.received.close.lost_until_us


@pytest.mark.parametrize("boot", ["boot-1", "boot-2"])
@simulated
async def test_a_log_that_lost_its_end_repeats_no_row_and_no_number(boot):
    with World() as world:
        node = await world.ready_node()
        await node.serve(20)
        old_log = bytearray(node.folder.files["cuts-0000000000"])
        await node.serve(35)
        node.crash()
        sent = world.platform.values()
        node.folder.files["cuts-0000000000"] = old_log
        await node.adopt(boot)
        assert world.platform.values() == sent
        assert node.received.close.lost_until_us >= node.received.watermark_us


@pytest.mark.parametrize("uptime_change_s", [-1000, 1000])
@simulated
async def test_after_a_reboot_logged_batches_are_sent_and_pages_are_not_trusted(uptime_change_s):
    with World() as world:
        world.set("dead")
        node = world.node()
        born_us = world.platform.now_us()
        node.record(5)
        await asyncio.sleep(2)
        node.record(5)
        node.crash()
        node.clock.booted_us += uptime_change_s * SECOND_US
        world.set("up")
        await node.adopt("boot-2")
        assert world.platform.values() == list(range(5))
        assert abs(node.received.rows[0].time_us - born_us) < 5_000
        assert node.received.close.lost_until_us


@simulated
async def test_a_close_that_timed_out_is_finished_without_loss_even_after_a_reboot():
    with World() as world:
        node = await world.ready_node()
        world.set("dead")
        node.record(5)
        assert not await node.stream.close(2)
        world.set("up")
        await node.adopt("boot-2")
        assert (world.platform.values(), node.received.close) == (list(range(5)), Close())


@simulated
async def test_a_row_that_the_kill_cut_short_is_not_sent():
    with World() as world:
        node = await world.ready_node()
        node.record(2)
        before = (page := node.stream.recorder.page).memory[: page.written_bytes]
        node.record()
        end = page.written_bytes
        node.crash()
        node.folder.files["page-0000000000"][: len(before)] = before  # The check word is stored last.
        node.folder.files["page-0000000000"][end - 16 : end] = bytes(16)
        await node.adopt()
        assert world.platform.values() == [0, 1]


@simulated
async def test_a_batch_that_rots_on_disk_is_not_sent():
    with World() as world:
        node = await world.ready_node()
        world.set("dead")
        await node.serve(60, rate=1000)
        entry = next(each for each in node.stream.spool.backlog.entries.values() if each.data is None)
        node.folder.files[f"cuts-{entry.file:010}"][entry.offset_bytes + 800] ^= 1
        world.set("up")
        assert not await node.stream.flush(60)
        assert (node.stream.stats().dropped, node.received.gaps) == (entry.count, 1) == (9500, 1)


def test_0_7_0_leaves_this_release_s_spool_alone_and_its_own_is_read():
    """It would take a candidate's arm for damage, and skip the record."""
    origin = Origin("0" * 32, "n", "app", "boot", 1, 2)
    assert encode_cut(Cut(origin, Progress(), []))[5] > 3
    body = msgspec.msgpack.encode([astuple(origin)[:7], astuple(Progress(9, unrecorded=()))[:16], []])
    ((_, cut),) = read_cuts(struct.pack("<5sBII", b"SWCUT", 3, len(body), crc32(body, 3)) + body)
    assert cut == Cut(origin, Progress(9, unrecorded=()), [])


def test_a_newer_format_is_told_from_damage():
    record = struct.pack("<5sBII", b"SWCUT", 5, 3, crc32(b"new", 5)) + b"new"
    with pytest.raises(NewerFormatError):
        list(read_cuts(record))
    assert not list(read_cuts(record[:-1] + b"!"))


damage = st.tuples(
    st.floats(0, 1, exclude_max=True),
    st.sampled_from(["write", "cut", "insert", "remove"]),
    st.binary(max_size=40),
)


def spoil(data: bytearray, where: float, how: str, junk: bytes) -> None:
    at = int(where * len(data.rstrip(b"\0")))
    end = {"write": at + len(junk), "insert": at, "cut": len(data), "remove": at + 8 * len(junk)}[how]
    data[at:end] = junk if how in ("write", "insert") else b""


async def crashed_node(world: World):
    world.platform.interval_us = 1_000_000  # So that its log has several records.
    node = await world.ready_node()
    await node.serve(2)
    world.set("dead")
    await node.serve(4)
    node.record(5)
    node.begin().record(n=65)
    node.crash()
    world.set("up")
    return node


@settings(max_examples=300)
@given(st.lists(damage, min_size=1, max_size=4))
def test_fuzz_a_damaged_log_never_repeats_invents_or_hides(damages):
    async def run():
        with World() as world:
            node = await crashed_node(world)
            for each in damages:
                spoil(node.folder.files["cuts-0000000000"], *each)
            await node.adopt()
            values = world.platform.values()
            assert len(set(values)) == len(values)
            assert set(values) <= set(range(66))
            assert len(values) == 66 or node.received.gaps or node.received.close.lost_until_us

    simulate(run())


@settings(max_examples=300)
@given(st.lists(damage, min_size=1, max_size=4))
def test_fuzz_a_damaged_page_still_lets_the_stream_close(damages):
    async def run():
        with World() as world:
            node = await crashed_node(world)
            for each in damages:
                spoil(node.folder.files["page-0000000000"], *each)
            await node.adopt()
            assert node.received.close
            assert {row.values.get("n") for row in node.received.rows} >= set(range(50))

    simulate(run())


words = st.sampled_from([0, 1, 2, 3, -1, 1 << 32 | 2, 1 << 32 | 3]) | st.integers(-(1 << 63), (1 << 63) - 1)


@given(
    st.binary(max_size=200) | st.lists(words).map(lambda some: array("q", some).tobytes()), st.integers(0, 64)
)
def test_fuzz_noise_holds_no_record_and_no_row(noise, read_bytes):
    table = Table()
    recover_page(MAGIC + b"\0" + noise, HEADER_BYTES + read_bytes, table)
    assert not table
    assert not list(read_cuts(b"SWCUT\1\1" + noise))


@simulated
async def test_a_flipped_bit_in_a_row_is_noticed():
    with World() as world:
        node = await world.ready_node()
        node.begin().record(n=12.5)
        node.crash()
        (page,) = (file for name, file in node.folder.files.items() if name.startswith("page"))
        page[page.index(struct.pack("<d", 12.5)) + 7] ^= 1
        await node.adopt()
    assert world.platform.values() == [] and node.received.close.lost_until_us


@pytest.mark.parametrize("holder", ["page", "slot"])
def test_no_flipped_bit_changes_a_row_or_loses_one_in_silence(holder):
    def recovered(data):
        table = Table()
        if holder == "page":
            return recover_page(bytes(data), HEADER_BYTES, table), table
        (copy := anonymous_memory(4096)).write(data)
        return Slots(copy).take(table, 0, last=True)[1], table

    memory, owner, shape = anonymous_memory(4096), new_owner(), Shape((), ("n",))
    entry, tag = definition(1, shape)
    first, second = (tag + struct.pack("<dq", value, 1000) for value in (12.5, 0))
    if holder == "page":
        Page(memory).writer(shape)[0].write(first + second)
    else:
        assert (slots := Slots(memory)).write(slots.claim(owner), owner, 0, entry + first)
        assert slots.write(0, owner, len(entry + first), second)
    assert recovered(memory[:]) == (True, {shape: first + second})
    for bit in range(64, 8 * 256):
        (data := bytearray(memory))[bit // 8] ^= 1 << bit % 8
        whole, table = recovered(data)
        assert table == {shape: first + second} or (not whole and table in ({}, {shape: first}))
    (data := bytearray(memory))[memory.find(second, 0) + 8] ^= 1
    assert (table := recovered(data)[1]).rows + table.damaged_rows == 2 and table.damaged_rows
