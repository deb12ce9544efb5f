"""A shard's demand follows what its nodes record, however fast its owner gets through that."""

import pytest

from switchback.clock import SECOND_US
from switchback.server.placement.demand import SAMPLE_EVERY_US, Demand

STREAM_BYTES_PER_S = 50_000


def after(*paces):
    demand, watermark_us = Demand(), 0
    for pace in paces:
        watermark_us += int(pace * SAMPLE_EVERY_US)
        assert demand.add(int(100 * STREAM_BYTES_PER_S * pace * SAMPLE_EVERY_US / SECOND_US), SAMPLE_EVERY_US)
        demand.sample({str(stream): watermark_us for stream in range(100)})
    return demand


@pytest.mark.parametrize("pace", [0, 0.5, 30])
def test_an_outage_an_overload_and_a_backlog_leave_it_alone(pace):
    demand = after(1, 1, pace, pace, pace)
    assert demand.work_us == after(1, 1).work_us > after(1).work_us
    assert demand.catching_up == (pace == 30)


def test_it_moves_with_the_shard():
    old, new = after(1, 1), Demand()
    new.inherit(old.work_us, old.streams)
    assert new.work_us == old.work_us
