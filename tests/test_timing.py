from collections import Counter
from itertools import pairwise
from types import SimpleNamespace

import pytest

from switchback.clock import SECOND_US
from switchback.timing import BATCH_INTERVAL_US, next_batch_us, report_window_us

START_US = 1_800_000_000_123_456


def blocks(block_s):
    return SimpleNamespace(start_us=START_US, block_us=int(block_s * SECOND_US))


def cuts_us(phase, experiments, from_s, to_s, interval_us=BATCH_INTERVAL_US):
    times_us = [START_US + from_s * SECOND_US]
    while times_us[-1] < START_US + to_s * SECOND_US:
        times_us.append(next_batch_us(times_us[-1], phase, interval_us, experiments))
    return times_us


@pytest.mark.parametrize("interval_us", [SECOND_US, BATCH_INTERVAL_US])
@pytest.mark.parametrize("lengths_s", [[], [0.3], [4], [9.5], [10], [60], [1200], [7, 60, 1200]])
def test_a_node_reports_every_block_in_time_and_is_never_silent_for_longer(lengths_s, interval_us):
    experiments = [blocks(length_s) for length_s in lengths_s]
    for phase in (0, 0.07, 0.5, 0.8, 0.999):
        times_us = cuts_us(phase, experiments, -30, 1300, interval_us)
        assert all(0 < after - before <= interval_us for before, after in pairwise(times_us))
        for each in experiments:
            for before_us, after_us in pairwise(times_us):
                end_us = START_US + (max(0, (before_us - START_US) // each.block_us) + 1) * each.block_us
                assert after_us <= end_us + report_window_us(each.block_us)


def test_a_block_as_long_as_the_interval_takes_one_batch():
    assert len(cuts_us(0.4, [blocks(10)], 5, 995)) <= 102


def test_a_long_block_has_no_spike_at_its_end():
    by_second = Counter(
        (time_us - START_US) // SECOND_US
        for node in range(3000)
        for time_us in cuts_us(node / 3000, [blocks(1200)], 1150, 1250)[1:]
    )
    assert max(by_second.values()) <= 300 * 1.25 + 1
