"""Each write to the catalog fails the commits under way, so watches take turns to store grave levels."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.suspensions import GraveLevels
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch import watched
from switchback.wire.stamp import Arm
from tests.schedule.test_forecast import NOW_US, experiment

OLD, NEW = ((GraveLevels(arm=Arm.TREATMENT, metric="x", version=1, limits=(at,)),) for at in (1.0, 2.0))


def many(count, levels):
    records = (ExperimentRecord.begin(experiment(f"e{number:02}", start_days=-1)) for number in range(count))
    return [replace(record, grave_levels=levels) for record in records]


def seconds_of_writes(stored, monkeypatch):
    """By experiment, when its watch stores `NEW`."""
    monkeypatch.setattr(watched, "renewed", lambda *_: NEW)
    watches, written = [watched.Watched(None, None, None, NOW_US, None) for _ in stored], {}
    for now_us in range(NOW_US, NOW_US + 200 * SECOND_US, SECOND_US // 2):
        for number, watch in enumerate(watches):
            if new := watch.new_grave_levels(stored[number], stored, now_us):
                stored[number] = replace(stored[number], grave_levels=new)
                written[number] = (now_us - NOW_US) / SECOND_US
    return written


@pytest.mark.parametrize("levels", [(), OLD], ids=["first", "renewed"])
def test_a_few_write_at_once_and_the_rest_leave_room_for_commits(levels, monkeypatch):
    seconds = sorted(seconds_of_writes(many(100, levels), monkeypatch).values())
    assert len(seconds) == 100 and seconds[:4] == [0] * 4
    assert {after - before for before, after in pairwise(seconds[3:])} == {1.5}


def test_a_new_experiment_does_not_wait_for_the_others_renewals(monkeypatch):
    assert (
        seconds_of_writes([*many(99, OLD), ExperimentRecord.begin(experiment("new"))], monkeypatch)[99] == 0
    )
