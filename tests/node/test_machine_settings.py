"""Two nodes with `shared=False` drive one setting of their machine, and one exits on treatment."""

import time

import pytest

import switchback
from switchback.clock import SECOND_US
from switchback.wire.stamp import Status
from tests.waiting import until


@pytest.fixture
def connect(platform):
    platform.pattern, platform.block_us, platform.lease_us = b"\1", 1200 * SECOND_US, 900 * SECOND_US
    platform.start_us = platform.now_us() - 100 * SECOND_US

    def connect(**options):
        node = switchback.connect(
            "cache-01", on_flip=lambda _, arm, __: connect.arms.append(arm), shared=False, **options
        )
        until(lambda: node.begin().arm("eviction") == "treatment")
        return node

    connect.arms = []
    return connect


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="they tell each other through their spool folder"
)
def test_a_neighbour_with_another_spool_folder_makes_a_node_apply_its_arm_again(connect, tmp_path):
    with connect() as staying:
        connect(spool_dir=tmp_path).close()
        time.sleep(1)
        assert staying.begin().arm("eviction") == connect.arms[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only requests that begin later see the notice")
def test_a_request_that_is_under_way_when_a_neighbour_restores_control_is_excluded(connect, platform):
    with connect() as staying:
        request = staying.begin()
        connect().close()
        request.record(n=1)
    assert platform.rows()[0].stamps[0].status is not Status.CONFIRMED
