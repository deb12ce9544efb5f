"""The fold's C module: against its definitions, on any input, and for leaks."""

import math
import struct
import sys
from array import array
from collections import Counter
from contextlib import suppress
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from switchback.ledger._fold import Sums
from switchback.ledger.columns import Run, times_of
from switchback.ledger.fold import Fold
from switchback.ledger.values import MAX_MAGNITUDE, add_parts
from switchback.wire._columns import planes
from switchback.wire.batch import WIDTH_BYTES, Group, Packing
from tests.ledger.keys import bucket_keys

EDGES = [0.0, -0.0, 5e-324, -5e-324, 1e100, -1e100, math.nextafter(1e100, math.inf), math.nan, -math.inf]
VALUES = st.one_of(
    st.tuples(st.just("B"), st.lists(st.integers(0, 1), min_size=1, max_size=99)),
    st.tuples(st.just("B"), st.lists(st.sampled_from([0, 1] * 9 + [2, 255]), min_size=1, max_size=99)),
    st.tuples(st.just("B"), st.lists(st.integers(0, 255), min_size=1)),
    st.tuples(st.just("f"), st.lists(st.floats(width=32), min_size=1)),
    st.tuples(st.just("d"), st.lists(st.floats() | st.floats(-4, 4), min_size=1)),
)
NUMBERS = st.integers(-2, 20) | st.integers(-(2**63), 2**63 - 1)


def summary_of(letter, values, from_row=0, repeats=1):
    """Row n is at time n, and a column that is skipped comes first."""
    count = len(values)
    column = planes(struct.pack(f"<{count}{letter}", *values), WIDTH_BYTES[letter])
    data = b"pad" + b"\1" * count + bytes(3 * count) + b"\xff" * count + column
    run = Run(Group((), ("other", "x"), ("B", letter), count, 0, count), data, 3, 0, count)
    fold = Fold([from_row], {"x"})
    for _ in range(repeats):
        fold.add(run)
    (piece,) = fold.drain()
    return piece.summary("x")


@given(VALUES, st.integers(0, 9))
@example(("d", EDGES), 0)
def test_a_summary_is_exact(column, from_row):
    letter, values = column
    from_row %= len(values)
    valid = [value for value in values[from_row:] if abs(value) <= MAX_MAGNITUDE]
    summary = summary_of(letter, values, from_row)
    assert (summary.valid, summary.invalid) == (len(valid), len(values) - from_row - len(valid))
    assert sum(map(Fraction, summary.parts)) == sum(map(Fraction, valid))
    assert math.fsum(add_parts([], summary.parts)) == math.fsum(valid)
    assert summary.buckets == Counter(bucket_keys(np.array(valid, np.float64)).tolist())


@given(
    st.sampled_from("fd"),
    st.integers(3, 18),
    st.floats(2**-20, 2**20, width=32) | st.floats(width=32) | st.sampled_from([2.0**-127, 2.0**127]),
    st.sampled_from([1, 300, 9000, 1 << 16]),
    st.integers(0, 99),
)
def test_a_long_column_of_rounded_floats_is_summed_as_its_values_are(letter, kept_bits, least, spread, seed):
    width, count = WIDTH_BYTES[letter], 1000
    shift = (23 if letter == "f" else 52) - kept_bits
    base = int.from_bytes(struct.pack(f">{letter}", least)) >> shift
    codes = np.random.default_rng(seed).integers(spread, size=count).astype("<u2")
    values = ((codes.astype(np.uint64) + base) << shift).astype(f"<u{width}").view(f"<{letter}").tolist()
    sums = Sums(bytes([width]), b"", MAX_MAGNITUDE)
    sums.add(planes(codes.tobytes(), 2), 0, count, 0, 0, ((0, 0, 0), (16, shift, base)), 1)
    valid, _, parts = sums.summary(0, 0, buckets := {})
    expected = summary_of("d", values)
    assert (valid, buckets) == (expected.valid, expected.buckets)
    assert sum(map(Fraction, parts)) == sum(map(Fraction, expected.parts))


def test_the_most_rows_still_sum_exactly_and_more_are_refused():
    values = [math.nextafter(2, 0)] * 1023 + [1 + 2**-26 + 2**-52]
    parts = summary_of("d", values, repeats=1 << 16).parts
    assert sum(map(Fraction, parts)) == sum(map(Fraction, values)) * (1 << 16)
    with pytest.raises(ValueError, match="too many"):
        summary_of("B", [1] * 1024, repeats=(1 << 16) + 1)


@given(
    st.lists(
        st.tuples(
            st.lists(st.integers(0, 9) | st.integers(0, 2**32 - 1), min_size=1, max_size=30),
            st.integers(-20, 50),
            st.integers(0, 99) | st.just(2**40),
        ),
        min_size=1,
        max_size=10,
    ),
    st.sets(st.integers(0, 99) | st.integers(0, 2**33)).map(sorted),
)
def test_every_row_is_in_the_piece_of_its_time(shapes, cuts_us):
    runs, fold = [], Fold([-99, *cuts_us], {"row"})
    for offset, (steps, origin_us, last_us) in enumerate(shapes):
        numbers = np.arange(len(steps), dtype="<f8") + sum(run.group.count for run in runs)
        data = bytes(offset) + planes(np.array(steps, "<u4").tobytes(), 4) + planes((2**numbers).tobytes(), 8)
        runs.append(Run(Group((), ("row",), ("d",), len(steps), 0, 0), data, offset, origin_us, last_us))
        fold.add(runs[-1])
    expected = np.searchsorted(cuts_us, times_of(runs), side="right").tolist()
    found = {}
    for piece in fold.drain():
        keys = piece.summary("row").buckets  # Row n has the value 2**n.
        assert piece.rows == len(keys)
        found |= {key // 32 - 1023: [-99, *cuts_us].index(piece.from_us) for key in keys}
    assert found == dict(enumerate(expected))


@given(
    st.sampled_from([1, 8, 16, 32]),
    st.sampled_from([0, 3, 2**32 - 2]),
    st.sampled_from([0, 2, 31]),
    st.sampled_from([1, 1000]),
    st.integers(0, 99),
)
def test_a_long_group_is_cut_at_the_very_rows(code_bits, base, shift, tick_us, seed):
    """Its times are added up in strides."""
    random, count = np.random.default_rng(seed), 1500
    codes = random.integers(0, 2**code_bits, count).astype("<u4")
    data = planes(codes.tobytes(), 4)[: count * code_bits // 8]
    data = data if code_bits > 1 else np.packbits(codes.astype(bool), bitorder="little").tobytes()
    group = Group((), (), (), count, 0, 0, (Packing(code_bits, shift, base),), tick_us)
    times_us = times_of([run := Run(group, data, 0, 0, 2**62)])
    cuts_us = np.unique([0, *times_us[[256, 257, *random.integers(0, count, 2)]] + random.integers(0, 2, 4)])
    (fold := Fold(cuts_us.tolist(), None)).add(run)
    expected = Counter(cuts_us[np.searchsorted(cuts_us, times_us, side="right") - 1].tolist())
    assert {piece.from_us: piece.rows for piece in fold.drain()} == expected


def test_a_fold_asks_to_be_drained_before_it_is_large():
    fold, values = Fold([0], {"x"}), np.ldexp(1.0, np.arange(-1000, 300))
    data = bytes(4 * len(values)) + planes(values.tobytes(), 8)
    groups = [Group((), ("x", f"y{n}"), ("d", "B"), len(values), 0, 0) for n in range(20)]
    assert [fold.add(Run(group, data + bytes(len(values)), 0, 0, 0)) for group in groups][::19] == [
        False,
        True,
    ]
    assert sum(piece.rows for piece in fold.drain()) == 20 * len(values)
    assert not fold.add(Run(groups[0], data + bytes(len(values)), 0, 0, 0))


@given(
    st.binary(max_size=99),
    st.lists(st.sampled_from([1, 4, 8, -1, -4, -8]) | st.integers(-128, 127), max_size=3),
    st.binary(max_size=30),
    st.tuples(*[NUMBERS] * 6),
    st.lists(st.tuples(st.sampled_from([0, 1, 8, 24, 64]) | NUMBERS, NUMBERS, NUMBERS), max_size=4),
)
def test_any_arguments_are_answered_or_refused(data, widths, cuts, numbers, packing):
    with suppress(ValueError):
        sums = Sums(array("b", widths).tobytes(), cuts, MAX_MAGNITUDE)
        sums.add(data, *numbers[:4], tuple(packing), 1000)
        assert sum(rows for _, rows in sums.pieces()) == numbers[1]
        valid, invalid, _ = sums.summary(*numbers[4:], {})
        assert valid + invalid == dict(sums.pieces())[numbers[4]]
        whole = Sums(array("b", widths).tobytes(), b"", MAX_MAGNITUDE)
        assert whole.gather(sums, *numbers[4:]) <= sum(rows for _, rows in sums.pieces())


def test_nothing_leaks():
    def work():
        for _ in range(2000):
            summary_of("d", [0.1, -3e50, *EDGES], repeats=3)
            with suppress(ValueError):
                Sums(b"\4", bytes(8), MAX_MAGNITUDE).add(bytes(8), 0, 2, 0, 2, ((32, 0, 0), (32, 0, 0)), 1)
        return sys.getallocatedblocks()

    before = work()
    assert work() - before < 1000
