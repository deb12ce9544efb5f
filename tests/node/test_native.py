"""The C modules: against their definitions, on any input, under re-entry, and for leaks."""

import contextlib
import gc
import math
import struct
import sys
import tracemalloc
import weakref
from array import array
from itertools import pairwise
from random import Random

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from switchback.clock import SystemClock
from switchback.errors import FormatError
from switchback.ledger.columns import runs_of, times_of, values_of
from switchback.ledger.payload import unpack_payload
from switchback.node._request import Appender, Request, StampSetBase
from switchback.node.request import RequestSource, StampSet
from switchback.node.spool.batching import to_columns
from switchback.node.spool.page import Page, anonymous_memory
from switchback.node.spool.recorder import Recorder
from switchback.wire import _columns
from switchback.wire.batch import Rows, decode_batch, encode_batch
from switchback.wire.limits import MAX_PAYLOAD_BYTES
from switchback.wire.stamp import Arm, Stamp, Status
from tests.node import processes

FOREVER_NS = 1 << 62
TREATED = (Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED),)
int64 = st.integers(-(1 << 63), (1 << 63) - 1)
small = st.integers(-2, 5)


class Bare(RequestSource):
    """A gate and a recorder, without a stream."""

    def __init__(self, clock=None) -> None:
        super().__init__(clock or SystemClock())
        self.recorder = Recorder(Page(anonymous_memory(1 << 16)), lambda: None)
        self.learn(TREATED)

    def learn(self, stamps) -> StampSet:
        pin = StampSet(stamps, {"e": {"policy": "lfu"}}, self.recorder, self._clock)
        self._follow(lambda: (FOREVER_NS, pin))
        return pin

    def cut(self) -> list[Rows]:
        table, dropped = self.recorder.take(Page(anonymous_memory(1 << 16)))
        assert not dropped
        return to_columns(table, 0, 0, ())


def as_double(value) -> bytes:
    try:
        return struct.pack("d", value)
    except (struct.error, OverflowError):
        return struct.pack("d", math.nan)


value = st.floats() | st.integers() | st.integers(min_value=1 << 1020) | st.booleans() | st.none() | st.text()


@given(st.lists(value, min_size=1, max_size=8), st.sampled_from([1, 2, 125, 126, 127, 256]))
def test_any_values_come_back_bit_for_bit_or_as_nan(values, width):
    gate = Bare()
    for each in values:
        gate.begin().record(**{f"m{index}": each for index in range(width)})
    (rows,) = gate.cut()
    expected = b"".join(map(as_double, values))
    assert [array("d", column).tobytes() for column in rows.columns.values()] == [expected] * width


@given(st.lists(st.integers(0, 1 << 62)), st.integers(-(1 << 52), 1 << 52), st.integers(0, 1 << 53))
def test_times_are_shifted_and_floored(times_ns, offset_us, floor_us):
    rows = array("q", [word for time_ns in times_ns for word in (2, time_ns)])
    expected = [max(time_ns // 1000 + offset_us, floor_us) for time_ns in times_ns]
    data, in_order = _columns.times(rows, 2, offset_us, floor_us)
    assert (array("q", data).tolist(), in_order) == (expected, expected == sorted(expected))


@given(st.lists(st.floats()))
def test_rounding_is_that_of_float32(values):
    assert _columns.values(array("d", values), 1, 0, True) == ("f", array("f", values).tobytes())


@given(st.lists(st.integers(0, 1 << 33), min_size=1, max_size=4))
def test_a_step_that_does_not_fit_is_refused(times_us):
    steps = [0] + [after - before for before, after in pairwise(times_us)]
    if all(0 <= step < 1 << 32 for step in steps):
        assert array("I", _columns.steps(array("q", times_us))).tolist() == steps
    else:
        with pytest.raises(OverflowError):
            _columns.steps(array("q", times_us))


@given(st.binary(max_size=96) | st.lists(small | int64).map(lambda w: array("q", w).tobytes()), st.data())
def test_fuzz_any_buffer_and_any_bounds_give_a_result_or_an_error(buffer, data):
    buffer = memoryview(b"\0" + buffer)[1:]  # Not aligned.
    one, other, third = (data.draw(small | int64) for _ in range(3))
    found = {tag: bytearray() for tag in (0, 1, 2, 3, -1)}
    assert (_columns.gather(buffer, one, found) - one) * 8 == sum(map(len, found.values()))
    with contextlib.suppress(ValueError):
        assert len(_columns.times(buffer, one, other, third)[0]) * one == len(buffer)
    with contextlib.suppress(ValueError):
        assert len(array(*_columns.values(buffer, one, other, False))) * one * 8 == len(buffer)
    with contextlib.suppress(ValueError, OverflowError):
        assert len(_columns.steps(buffer)) * 2 == len(buffer)
    with contextlib.suppress(ValueError):
        assert _columns.planes(buffer, one) == b"".join(bytes(buffer)[at::one] for at in range(one))


@given(
    st.lists(st.tuples(st.sampled_from([1, 99, 100, 700, 20_000]), st.text("Bfd", max_size=4)), max_size=3)
)
@example([(20_000, "dddd"), (20_000, "dddd"), (20_000, "dddf")])
@example([(20_000, "dddd")] * 3)
def test_a_payload_of_any_blocks_is_one_frame_that_reads_back(shapes):
    random, groups = Random(1), []
    for count, letters in shapes:
        columns = {
            f"m{n}": array(x, random.randbytes(count * struct.calcsize(x))) for n, x in enumerate(letters)
        }
        groups.append(Rows((), range(0, 300 * count, 300), columns))
    batch = decode_batch(encode_batch("a", 0, None, groups))
    if sum(count * struct.calcsize("=I" + letters) for count, letters in shapes) > MAX_PAYLOAD_BYTES:
        with pytest.raises(FormatError, match="over the limit"):
            unpack_payload(batch)
        return
    for rows, run in zip(groups, runs_of(batch, unpack_payload(batch), 0, FOREVER_NS), strict=True):
        assert times_of([run]).tolist() == list(rows.times_us)
        assert all(values_of([run], name).tobytes() == bytes(each) for name, each in rows.columns.items())


def test_a_time_a_float32_and_two_flags_take_under_five_and_a_half_bytes():
    random, count = Random(1), 667
    columns = {
        "latency_ms": array("f", [random.lognormvariate(2, 1) for _ in range(count)]),
        "hit": array("B", [random.random() < 0.8 for _ in range(count)]),
        "error": array("B", [random.random() < 0.002 for _ in range(count)]),
    }
    rows = Rows(TREATED, sorted(random.choices(range(10**15, 10**15 + 10**6), k=count)), columns)
    assert len(encode_batch("a" * 32, 0, 10**15, [rows])) < 5.5 * count


def test_a_value_may_do_anything_while_it_is_converted():
    class Meddler:
        def __float__(self):
            request.merge(None)
            request.record(n=0)
            gate.learn(())
            gate.begin().record(n=1)
            cuts.append(gate.cut())
            gc.collect()
            return 2.0

    gate, cuts = Bare(), []
    gate.begin().record(n=-1)
    request = gate.begin()
    request.record(n=Meddler())
    stored = [(rows.stamps, list(rows.columns["n"])) for rows in cuts[0] + gate.cut()]
    assert stored == [(TREATED, [-1]), ((), [1]), (TREATED, [2])]


def test_an_interrupt_is_not_swallowed():
    class Interrupted:
        def __float__(self):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        Bare().begin().record(n=Interrupted())


def test_a_pin_from_older_knowledge_is_not_kept():
    def preempted():
        gate.learn(())
        return FOREVER_NS, old

    gate = Bare()
    old = gate.learn(TREATED)
    gate._follow(preempted)
    assert [gate.begin().arm("e") for _ in range(2)] == ["treatment", "control"]


def test_arguments_may_be_named():
    request = Bare().begin()
    request.merge(token=request.token)
    assert (request.arm(experiment="e"), request.settings(experiment="e")) == ("treatment", {"policy": "lfu"})


def misuse(gate: Bare) -> None:
    request = gate.begin()
    assert request.arm([]) == "control"
    for call in (
        request.arm,
        lambda: request.arm(name="e"),
        lambda: request.merge(b"", b""),
        lambda: request.record(1),
        Request,
        lambda: Appender(b"read only"),
        lambda: Appender(anonymous_memory(8)).write(b"odd"),
        lambda: StampSetBase({}, "text", {}, 0),
    ):
        with pytest.raises(TypeError):
            call()
    with pytest.raises(RuntimeError):
        RequestSource(SystemClock()).begin()
    for answer in ((0, None), (0, StampSetBase.__new__(StampSetBase)), ()):
        gate._follow(lambda answer=answer: answer)
        with pytest.raises(TypeError):
            gate.begin()


def test_misuse_raises_and_nothing_leaks():
    """In a process of its own, since any other thread's objects would count too."""
    processes.run(f"import runpy; runpy.run_path({__file__!r})['check_for_leaks']()")


def check_for_leaks():
    class Stopped:
        def monotonic_us(self):
            return 10**12

    def exercise():
        for gate in (Bare(), Bare(Stopped())):
            for values in ({}, {name: number, "bad": None}, wide) * 2:
                request = gate.begin()
                request.merge(request.token)
                assert request.arm("e") != request.arm(name)
                assert request.settings("e")
                assert request.stamps == TREATED
                request.merge(token)
                request.record(**values)
                request.record(**values)
            assert encode_batch("a", 0, None, gate.cut())
            misuse(gate)

    def held(rounds):
        for _ in range(rounds):
            exercise()
        gc.collect()
        return tracemalloc.get_traced_memory()[0], list(map(sys.getrefcount, watched))

    name, number, token, wide = "some name", 1.5, b"other", {f"m{index}": 0.1 for index in range(200)}
    watched = (name, number, token, TREATED, "control", "treatment")
    tracemalloc.start()
    try:
        (before_bytes, before), (after_bytes, after) = held(50), held(200)
    finally:
        tracemalloc.stop()
    assert after == before
    assert after_bytes - before_bytes < 200 * 24, "less than the smallest object in each round"


def test_a_cycle_through_a_request_is_collected():
    gate = Bare()
    gate.recorder.owner = gate, gate.begin()
    alive = weakref.ref(gate.recorder)
    del gate
    gc.collect()
    assert alive() is None


@pytest.mark.parametrize("span_ns", [5000, 10**10, 1 << 63])
def test_rows_sort_by_their_microsecond_and_keep_their_order_within_it(span_ns):
    random = Random(span_ns)
    rows = [(number, random.randrange(span_ns)) for number in range(3000)]
    data = bytearray(b"".join(struct.pack("<qq", *row) for row in rows))
    _columns.sort_rows(data, 2)
    assert list(struct.iter_unpack("<qq", data)) == sorted(rows, key=lambda row: row[1] // 1000)
