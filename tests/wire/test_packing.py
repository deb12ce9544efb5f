"""The smaller copy of a batch: what it keeps exactly, what it rounds, and how small it is."""

import math
import struct
from array import array
from bisect import bisect_right
from fractions import Fraction
from zlib import crc32

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from switchback.ledger.columns import runs_of, times_of, values_of
from switchback.ledger.fold import Fold
from switchback.ledger.payload import unpack_payload
from switchback.ledger.values import MAX_MAGNITUDE
from switchback.schedule.experiment import Metric
from switchback.wire.batch import Rows, checksum_of, decode_batch, encode_batch
from switchback.wire.limits import guard_us_of
from switchback.wire.packing import is_allowed, smaller_copy
from switchback.wire.rounding import EXACT_BITS, Rounding, Use
from tests.ledger.driver import BLOCK, T0, S, stamp

LATER = 2 * T0
TENTH_OF_A_PERCENT = Metric("lower", precision_percent=0.1).kept_bits
COLUMNS = st.one_of(
    st.tuples(st.just("B"), st.lists(st.integers(0, 1), min_size=1, max_size=300)),
    st.tuples(st.just("B"), st.lists(st.sampled_from([4, 6]) | st.integers(0, 255), min_size=1)),
    st.tuples(st.just("f"), st.lists(st.floats(width=32), min_size=1)),
    st.tuples(st.just("d"), st.lists(st.floats() | st.floats(-4, 4), min_size=1)),
    st.tuples(st.just("d"), st.lists(st.sampled_from([0.0, -0.0, 1e100, 9.9999e99, 1.0001e100]), min_size=1)),
    st.tuples(st.just("d"), st.lists(st.integers(-(10**6), 10**6).map(float), min_size=1)),
)


def use(bits, from_us=T0, to_us=T0 + 2 * BLOCK):
    return Use(from_us, to_us, BLOCK, 0, {"x": bits})


def sent(times_us, column, *uses, watermark_us=0, seq=0):
    data = encode_batch("a", seq, T0, [Rows((), times_us, {"x": column})])
    copy = smaller_copy(data, Rounding(0, uses), watermark_us, LATER)
    batch = decode_batch(copy)
    assert (
        batch.format == 2
        and checksum_of(batch, copy) == crc32(data)
        and is_allowed(batch, Rounding(0, uses), LATER)
    )
    return batch, runs_of(batch, unpack_payload(batch), 0, 2 * T0)


def stored(column, *uses, seq=0):
    return values_of(sent([T0] * len(column), column, *uses, seq=seq)[1], "x")


@given(COLUMNS)
def test_without_a_precision_every_bit_is_kept(column):
    column = array(*column)
    for uses in ([], [use(EXACT_BITS)], [use(5), use(EXACT_BITS)], [use(5, from_us=T0 + BLOCK)]):
        assert stored(column, *uses).tobytes() == column.tobytes()


@given(COLUMNS, st.sampled_from([1e-6, 0.1, 1, 10]))
def test_a_rounded_value_is_within_its_precision_and_of_its_kind(column, percent):
    column, bits = array(*column), Metric("lower", precision_percent=percent).kept_bits
    for was, now in zip(column, stored(column, use(5), use(bits)).tolist(), strict=True):
        if abs(was) <= MAX_MAGNITUDE and was:
            assert abs(Fraction(now) - Fraction(was)) <= abs(Fraction(was)) * Fraction(percent) / 100
            assert abs(now) <= MAX_MAGNITUDE and (was % 1 or not now % 1)
        else:
            assert struct.pack("d", now) == struct.pack("d", was) or (math.isnan(was) and math.isnan(now))


@pytest.mark.parametrize("letter", "fd")
@pytest.mark.parametrize("value", [12.3456, -0.1, 1.0001, 1.9999, 5001, 3e-30])
@pytest.mark.parametrize(("rows", "batches"), [(100_000, 2), (1, 4000)])
def test_rounding_is_unbiased_even_if_every_value_is_the_same(letter, value, rows, batches):
    column = array(letter, [value] * rows)
    values = np.concatenate([stored(column, use(10), seq=seq) for seq in range(batches)]).astype(float)
    assert len(set(values)) == 2
    assert abs(values.mean() - column[0]) < 4.5 * values.std() / math.sqrt(len(values))


@given(
    st.lists(st.integers(0, 30_000), min_size=1).map(sorted),
    st.sampled_from([0, 2000]) | st.integers(0, 9000),
    st.sampled_from([20_000]) | st.integers(500, 20_000),
    st.sampled_from([0]) | st.integers(0, 400),
    st.integers(0, 30_000),
)
def test_a_time_is_floored_but_never_across_an_edge_or_the_watermark(
    times_us, start_us, block_us, washout_us, watermark_us
):
    watermark_us = min(watermark_us, times_us[0])
    offsets_us = (0, washout_us, block_us - guard_us_of(block_us), block_us)
    edges_us = sorted(
        start_us + block * block_us + offset_us for block in range(4) for offset_us in offsets_us
    )
    grid = Use(start_us, start_us + 4 * block_us, block_us, washout_us, {})
    _, runs = sent(times_us, array("f", range(len(times_us))), grid, watermark_us=watermark_us)
    for was_us, now_us in zip(times_us, times_of(runs).tolist(), strict=True):
        assert bisect_right(edges_us, was_us) == bisect_right(edges_us, now_us)
        passed_us = (edge_us for edge_us in edges_us if edge_us <= was_us)
        assert now_us == max(watermark_us, was_us // 1000 * 1000, *passed_us)
    assert values_of(runs, "x").tolist() == list(range(len(times_us)))


def test_a_group_with_too_many_edges_keeps_its_microseconds():
    times_us = list(range(T0 + 7, T0 + 100 * S, S // 3))
    _, runs = sent(times_us, array("B", bytes(len(times_us))), Use(T0 + 1, T0 + 100 * S, S, 0, {}))
    assert times_of(runs).tolist() == times_us


@given(COLUMNS, st.integers(0, 999), st.sets(st.integers(0, 50_000), max_size=9), st.integers(1, 900))
def test_the_fold_reads_a_copy_as_an_export_does(column, first_us, cuts_us, step_us):
    column = array(*column)
    times_us = range(T0 + first_us, T0 + first_us + step_us * len(column), step_us)
    _, runs = sent(times_us, column, use(10), watermark_us=T0 + first_us // 2)
    cuts_us = [0, *sorted(T0 + cut_us for cut_us in cuts_us)]
    fold = Fold(cuts_us, {"x"})
    fold.add(runs[0])
    pieces = np.array(cuts_us)[np.searchsorted(cuts_us, times_of(runs), side="right") - 1]
    for piece in fold.drain():
        values = values_of(runs, "x")[pieces == piece.from_us].tolist()
        valid, summary = [value for value in values if abs(value) <= MAX_MAGNITUDE], piece.summary("x")
        assert (piece.rows, summary.valid) == (len(values), len(valid))
        assert sum(map(Fraction, summary.parts)) == sum(map(Fraction, valid))


def test_a_copy_is_not_allowed_once_another_experiment_needs_more_of_its_rows():
    batch, _ = sent([T0 + 10, T0 + S], array("d", [0.1, 0.2]), use(7))
    assert is_allowed(batch, Rounding(0, (use(7), use(EXACT_BITS, from_us=T0 + 2 * S))), LATER)
    assert not is_allowed(batch, Rounding(0, (use(7), use(8, from_us=T0 + S))), LATER)
    assert not is_allowed(batch, Rounding(0, (use(7), use(7, from_us=T0 + 5))), LATER)
    assert not is_allowed(batch, Rounding(T0 + S, (use(7),)), LATER)


def test_a_row_that_may_arrive_before_its_time_suits_the_experiment_that_it_would_arrive_in():
    rounding = Rounding(0, (use(EXACT_BITS, from_us=T0 - 2 * BLOCK, to_us=T0), use(7)))
    data = encode_batch("a", 0, T0, [Rows((), [T0 + S], {"x": array("d", [0.1])})])
    exact, rough = (decode_batch(smaller_copy(data, rounding, 0, now_us)) for now_us in (T0 - 1, T0))
    assert is_allowed(exact, rounding, T0 - 1) and is_allowed(rough, rounding, T0)
    assert not is_allowed(rough, rounding, T0 - 1)


@pytest.mark.parametrize(("bits", "most_bytes"), [(TENTH_OF_A_PERCENT, 2.0), (EXACT_BITS, 7.3)])
def test_the_size_of_a_latency_and_two_flags(bits, most_bytes):
    random, count = np.random.default_rng(1), 6667
    columns = {
        "x": array("d", random.lognormal(0.7, 0.6, count)),
        "hit": array("B", (random.random(count) < 0.55).tolist()),
        "error": array("B", (random.random(count) < 0.002).tolist()),
    }
    rows = Rows((stamp(0),), np.sort(random.integers(T0, T0 + 10 * S, count)).tolist(), columns)
    copy = smaller_copy(encode_batch("a" * 32, 0, T0, [rows]), Rounding(0, (use(bits),)), 0, LATER)
    assert len(copy) < most_bytes * count
