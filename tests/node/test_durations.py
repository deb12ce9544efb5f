"""A batch says when its long requests began, however their rows reach it."""

import asyncio
import struct

from hypothesis import given
from hypothesis import strategies as st

from switchback.clock import SECOND_US
from switchback.node.spool.batching import split, to_columns
from switchback.node.spool.page import Shape, Table
from switchback.timing import IN_FLIGHT_US
from switchback.wire.batch import decode_batch
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_native import Bare
from tests.node.world import World
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated


class HandClock:
    now_us = 10**9

    def monotonic_us(self):
        return self.now_us


def reported(stream):
    groups = [group for data in stream.batches.values() for group in decode_batch(data).groups]
    return [group.long_requests for group in groups if group.long_requests]


@given(st.integers(0, 2 * IN_FLIGHT_US) | st.integers(0, 400 * 86400 * SECOND_US))
def test_a_duration_is_never_understated_and_moves_no_time(took_us):
    source = Bare(clock := HandClock())
    request = source.begin()
    clock.now_us += took_us
    request.record(x=1)
    source.begin().record(x=2)
    (rows,) = source.cut()
    assert list(rows.times_us) == [clock.now_us] * 2
    if took_us <= IN_FLIGHT_US:
        assert rows.long_requests is None
    else:
        assert took_us <= rows.long_requests.longest_us <= took_us * 33 / 32 + 1
        assert rows.long_requests.began_us == max(0, clock.now_us - rows.long_requests.longest_us)
        assert [part.long_requests for (part,) in split([rows], 1)] == [rows.long_requests] * 2


def test_a_row_that_is_dated_later_than_it_ended_lasted_until_then():
    source = Bare(clock := HandClock())
    request = source.begin()
    clock.now_us += SECOND_US
    request.record(x=1)
    (rows,) = to_columns(source.recorder.take()[0], 0, clock.now_us + 5 * SECOND_US, ())
    assert rows.long_requests.began_us + rows.long_requests.longest_us == rows.times_us[0]


def test_the_nanoseconds_in_a_page_of_the_last_release_are_no_duration():
    table = Table({Shape((), ("x",)): bytearray(struct.pack("<qdq", 3, 1, 10**12 + 777))})
    assert to_columns(table, 0, 0, ())[0].long_requests is None


@simulated
async def test_an_adopter_reports_the_long_request_of_a_killed_node():
    with World() as world:
        node = world.node()
        assert await node.stream.wait_ready(10)
        request, began_us = node.begin(), true_us()
        await asyncio.sleep(3)
        request.record(n=1)
        node.crash()
        await node.adopt()
        (long,) = reported(node.received)
        assert began_us - IN_FLIGHT_US < long.began_us < began_us + 10_000


def test_a_parent_reports_the_long_request_of_its_forked_child(platform, spools):
    program = """
if not (pid := os.fork()):
    request = node.begin()
    time.sleep(0.5)
    request.record(n=1)
    os._exit(0)
os.waitpid(pid, 0)
assert node.flush(90)
"""
    run(PATIENT + program)
    ((long,),) = map(reported, platform.streams.values())
    assert long.longest_us >= 500_000


def test_a_very_long_request_is_not_taken_to_have_begun_a_second_earlier():
    source = Bare(clock := HandClock())
    clock.now_us += 10**15  # No other test's request ends in the same microsecond.
    request, began_us = source.begin(), clock.now_us
    clock.now_us += 590 * SECOND_US
    request.record(x=1)
    (rows,) = source.cut()
    assert began_us - SECOND_US <= rows.long_requests.began_us


@given(st.lists(st.tuples(st.integers(1, 600), st.sampled_from([0, 1, 4093])), min_size=1, max_size=6))
def test_no_request_is_given_the_later_start_of_another(requests):
    source, ended_us, spans_us = Bare(clock := HandClock()), 10**10, {}
    for index, (took_s, after_us) in enumerate(requests):
        ended_us += after_us
        clock.now_us = began_us = ended_us - 500 * SECOND_US - took_s * 10_000
        request, clock.now_us = source.begin(), ended_us
        request.record(**{f"x{index}": 1})
        spans_us[f"x{index}"] = began_us
    for rows in source.cut():
        assert rows.long_requests.began_us <= spans_us[next(iter(rows.columns))]
