"""Forked children that run under their parent's stream."""

import asyncio
import mmap
import os
import signal
import struct
import subprocess
import time
from random import Random

import pytest

import switchback
from switchback.clock import SECOND_US
from switchback.node.parent import Children
from switchback.node.spool.folder import MemoryFolder
from switchback.node.spool.page import Shape, Table, definition
from switchback.node.spool.records import Origin
from switchback.node.spool.slots import SLOT_BYTES, Slots, new_owner
from switchback.node.spool.spool import MIN_SPOOL_BYTES, Spool
from switchback.wire.messages import Ack, Close
from switchback.wire.stamp import Arm, Status
from tests.node.processes import python, run
from tests.waiting import until
from verification.simulation.clocks import SimulatedClock
from verification.simulation.loop import simulated

PARENT = """
import switchback.node.exits, switchback.node.parent, switchback.node.process
switchback.node.exits.DEADLINE_S = switchback.node.process.EXIT_TIMEOUT_S = 60
node = switchback.connect("cache-01")
assert node.wait_ready(90)
"""
PATIENT = PARENT + "switchback.node.parent.TRUSTED_US = 60_000_000  # A busy machine can stall the parent.\n"
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


def all_closed(platform) -> bool:
    return all(stream.close == Close() for stream in list(platform.streams.values()))


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.kill(os.getpid(), signal.SIGKILL)"])
def test_a_child_for_each_job_is_confirmed_and_counted_in_one_stream(platform, spools, ending):
    platform.pattern = b"\1"
    program = f"""
for number in range(300):
    if not (pid := os.fork()):
        node.begin().record(n=number)
        {ending}
    os.waitpid(pid, 0)
    time.sleep(0.002)
assert node.flush(90)
stats = node.stats()
assert stats.recorded == stats.acknowledged == 0
"""
    run(PATIENT + program)
    assert platform.values() == list(range(300))
    assert {(row.stamps[0].arm, row.stamps[0].status) for row in platform.rows()} == {
        (Arm.TREATMENT, Status.CONFIRMED)
    }
    assert len(platform.streams) == 1 and all_closed(platform)
    assert not list(spools.glob("*/*/*"))


UNTIL_CONTROL = """
if not os.fork():
    print(node.begin().arm("eviction"), flush=True)
    while (request := node.begin()).arm("eviction") == "treatment":
        time.sleep(0.01)
    print([stamp.status.label for stamp in request.stamps], flush=True)
    os._exit(0)
sys.stdin.read()
"""


def test_a_halt_reaches_a_child(platform):
    platform.pattern = b"\1"
    with subprocess.Popen(python(PATIENT + UNTIL_CONTROL), **PIPES) as parent:
        assert parent.stdout.readline() == b"treatment\n"
        platform.halted = True
        platform.announce()
        assert parent.stdout.readline() == b"['halted']\n"
    assert len(platform.streams) == 1


def test_a_child_stops_confirming_when_its_parent_could_not_tell_it_of_a_halt(platform):
    platform.pattern = b"\1"
    with subprocess.Popen(python(PARENT + UNTIL_CONTROL), **PIPES) as parent:
        assert parent.stdout.readline() == b"treatment\n"
        parent.send_signal(signal.SIGSTOP)
        try:
            assert parent.stdout.readline() == b"[]\n"
        finally:
            parent.send_signal(signal.SIGCONT)


@simulated
async def test_a_parent_is_trusted_all_the_while_it_runs_and_for_under_a_second_more():
    spool = Spool(MemoryFolder(), Origin("0" * 32, "n", "app", "boot", 0, 0), MIN_SPOOL_BYTES)
    children = Children(spool, clock := SimulatedClock(), lambda _: None)
    children.beat()
    for _ in range(500):
        await asyncio.sleep(0.01)
        assert 0 < children.board.trusted_until_us - clock.monotonic_us() < SECOND_US
    children.stop()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_children_that_outlive_their_parent_lose_and_repeat_nothing(platform, number):
    program = """
parent = os.getpid()
for first in range(0, 2400, 600):
    if not os.fork():
        for number in range(first, first + 600):
            if number == first + 599:  # However late the signal comes, this row needs a stream of its own.
                while os.getppid() == parent:
                    time.sleep(0.01)
                time.sleep(switchback.node.parent.TRUSTED_US / 1e6)
            node.begin().record(n=number)
            time.sleep(0.005)
            if number == 2100:
                print(flush=True)
        sys.exit()
sys.stdin.read()
"""
    with switchback.connect("cache-01"), subprocess.Popen(python(PARENT + program), **PIPES) as parent:
        parent.stdout.readline()
        parent.send_signal(number)
        parent.stdout.read()
        until(lambda: sum(stream.close == Close() for stream in list(platform.streams.values())) == 5)
    assert platform.values() == list(range(2400))


def test_a_busy_child_moves_to_its_own_stream_with_no_request_unconfirmed(platform):
    platform.pattern = b"\1"
    program = """
if not (pid := os.fork()):
    for number in range(4000):
        node.begin().record(n=number)
        if number == 1500:
            assert node.wait_ready(90)
    assert node.flush(90)
    assert node.stats().recorded == node.stats().acknowledged == 4000
    sys.exit()
assert os.waitpid(pid, 0)[1] == 0
"""
    run(PATIENT + program)
    assert platform.values() == list(range(4000))
    assert all(row.stamps[0].status is Status.CONFIRMED for row in platform.rows())
    assert [bool(stream.rows) for stream in platform.streams.values()] == [True, True]


def test_a_child_s_flush_is_false_when_its_rows_were_late(platform):
    platform.late_before_us = 1 << 60
    program = """
if not (pid := os.fork()):
    node.begin().record(n=1)
    os._exit(node.flush(90) or node.stats().acknowledged)
assert os.waitpid(pid, 0)[1] == 0
"""
    run(PATIENT + program)
    assert platform.values() == [1]


def test_parent_and_children_each_count_their_own_late_rows(platform):
    """Three processes share one batch, whose first rows are late."""
    platform.late_before_us = (edge_s := int(time.time()) + 3600) * 1_000_000
    program = f"""
from switchback.node.spool import spool
# Rows are dated by their value, so that no race decides which are late.
def to_columns(*arguments, real=spool.to_columns):
    def dated(rows):
        values = sorted(rows.columns["n"])
        times_us = array.array("q", [({edge_s} + int(n) - 50) * 1_000_000 for n in values])
        return rows._replace(times_us=times_us, columns={{"n": array.array("d", values)}})
    return list(map(dated, real(*arguments)))
spool.to_columns = to_columns
def said():
    stats = node.stats()
    return stats.recorded, stats.acknowledged, stats.late, stats.dropped
recorded, pids = multiprocessing.Barrier(3), []
for values, right in ([1, 2, 61], (False, (3, 1, 2, 0))), ([62, 63], (True, (2, 2, 0, 0))):
    if not (pid := os.fork()):
        [node.begin().record(n=n) for n in values]
        recorded.wait()
        os._exit((node.flush(90), said()) != right)
    pids.append(pid)
[node.begin().record(n=n) for n in (3, 64, 65, 66)]
recorded.wait()
assert [os.waitpid(pid, 0)[1] for pid in pids] == [0, 0]
assert (node.flush(90), said()) == (False, (4, 3, 1, 0))
"""
    run("import array, multiprocessing" + PATIENT + program)


def test_a_child_s_rows_that_find_no_room_count_as_its_own_drops():
    spool = Spool(MemoryFolder(), Origin("0" * 32, "n", "app", "boot", 0, 0), MIN_SPOOL_BYTES)
    shape, random, table = Shape((), ("n",)), Random(1), Table()
    for child, first in (7, 0), (8, 20_000):
        rows = b"".join(TAG + struct.pack("<dq", random.random(), (first + n) * 1000) for n in range(20_000))
        spool.shares.add(child, spool.columns_of(Table({shape: bytearray(rows)})))
        table.add(shape, bytearray(rows))
    spool.cut(table, None, even_if_empty=False)
    kept = sum(entry.count for entry in spool.backlog.entries.values())
    assert 0 < kept < 20_000 and spool.shares.dropped_of == {7: 20_000 - kept, 8: 20_000}
    spool.answer(Ack(spool.progress.next_seq, 0))
    assert spool.shares.acknowledged == kept


def test_grandchildren_and_more_children_than_slots_lose_nothing(platform):
    program = """
node = switchback.connect("cache-01", spool_bytes=8 << 20)
switchback.node.parent.MAX_SLOTS = 2
for number in range(0, 30, 3):
    if not (pid := os.fork()):
        unfinished = node.begin()
        node.begin().record(n=number)
        if not (pid := os.fork()):
            unfinished.record(n=number + 1)
            os._exit(0)
        node.begin().record(n=number + 2)
        os._exit(os.waitpid(pid, 0)[1])
    assert os.waitpid(pid, 0)[1] == 0
"""
    run(PATIENT + program)
    assert platform.values() == list(range(30))


ENTRY, TAG = definition(1, Shape((), ("n",)))
ROW = ENTRY + TAG + struct.pack("<dq", 1.0, 1)


def test_a_reader_s_death_at_any_step_takes_each_row_once():
    memory, owner = mmap.mmap(-1, 4 * SLOT_BYTES), new_owner()
    slots = Slots(memory)
    assert slots.write(slots.claim(owner), owner, 0, ROW)
    assert slots.take(Table(), 0, last=False) == (1, True)
    assert not slots.write(0, owner, len(ROW), ROW)
    for _ in range(2):
        assert slots.write(slots.claim(owner), owner, 0, ROW)

    def adopted(cuts: int) -> int:
        copy = mmap.mmap(-1, len(memory))
        copy.write(memory[:])
        rows, _ = Slots(copy).take(Table(), cuts, last=True)
        assert Slots(copy).claim(owner) is None
        return rows

    assert (adopted(cuts=0), adopted(cuts=1)) == (3, 2)
    slots.free()
    assert adopted(cuts=1) == 2


def test_writers_that_race_a_reader_and_are_killed_commit_each_row_once():
    slots, told = Slots(mmap.mmap(-1, 8 * SLOT_BYTES)), mmap.mmap(-1, 8)
    committed = memoryview(told).cast("q")
    for round_number in range(30):
        committed[0], table, cuts = 0, Table(), 0
        if not (pid := os.fork()):
            owner = new_owner()
            while True:
                if (start := slots.claim(owner)) is not None:
                    data, length = ENTRY, 0
                    while length < 2000:
                        data += TAG + struct.pack("<dq", committed[0], 1)
                        if not slots.write(start, owner, length, data):
                            break
                        committed[0] += 1
                        data, length = b"", length + len(data)
        alive = True
        while alive:
            if committed[0] > 300 + round_number:
                os.kill(pid, signal.SIGKILL)
                alive = not os.waitpid(pid, 0)
            cuts += bool(slots.take(table, cuts, last=False)[0])
            slots.free()
        numbers = sorted(memoryview(table[Shape((), ("n",))]).cast("d")[1::3])
        assert numbers in (list(range(committed[0])), list(range(committed[0] + 1)))
    assert slots.claim(new_owner()) == 0 and not slots.crowded
