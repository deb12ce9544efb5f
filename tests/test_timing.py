from collections import Counter
from itertools import pairwise

import pytest

from switchback.clock import SECOND_US
from switchback.timing import (
    BATCH_INTERVAL_US,
    NEWBORN_WAIT_US,
    SEAL_COMMIT_US,
    batch_interval_us,
    next_turn_us,
    seal_delay_us,
)

START_US = 1_800_000_000_123_456


def cuts_us(phase, interval_us, count):
    times_us = [START_US]
    for _ in range(count):
        times_us.append(next_turn_us(times_us[-1], phase, interval_us))
    return times_us


@pytest.mark.parametrize(("block_s", "delay_s"), [(1, 5), (100, 5), (200, 10), (400, 20), (1200, 20)])
def test_a_seal_takes_five_seconds_or_a_twentieth_of_its_block_up_to_twenty(block_s, delay_s):
    assert seal_delay_us(block_s * SECOND_US) == delay_s * SECOND_US


@pytest.mark.parametrize("lengths_s", [[], [0.3], [4], [10], [60], [137], [280], [1200], [7, 60, 1200]])
def test_a_node_reports_every_block_in_time_and_is_never_silent_for_over_ten_seconds(lengths_s):
    blocks_us = [int(length_s * SECOND_US) for length_s in lengths_s]
    interval_us = batch_interval_us(BATCH_INTERVAL_US, blocks_us)
    windows_us = [seal_delay_us(block_us) - NEWBORN_WAIT_US - SEAL_COMMIT_US for block_us in blocks_us]
    for phase in (0, 0.07, 0.5, 0.8, 0.999):
        gaps_us = [after - before for before, after in pairwise(cuts_us(phase, interval_us, 50))]
        assert 0 < gaps_us[0] <= interval_us <= min([10 * SECOND_US, *windows_us])
        assert set(gaps_us[1:]) == {interval_us}


def test_long_blocks_keep_the_longest_interval():
    assert batch_interval_us(BATCH_INTERVAL_US, [280 * SECOND_US, 1200 * SECOND_US]) == BATCH_INTERVAL_US


@pytest.mark.parametrize("block_s", [4, 137, 1200])
def test_a_fleet_is_spread_evenly_over_the_interval(block_s):
    interval_us = batch_interval_us(BATCH_INTERVAL_US, [block_s * SECOND_US])
    tenths = Counter(next_turn_us(START_US, node / 3000, interval_us) // 100_000 for node in range(3000))
    assert max(tenths.values()) <= 3000 * 100_000 / interval_us + 1
