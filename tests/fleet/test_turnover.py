"""The plan of deploys and lost machines."""

from collections import Counter

import pytest

from switchback.errors import InputError
from switchback.fleet import layout
from switchback.fleet.spec import FleetSpec
from switchback.fleet.turnover import replacements

FAREPATH = {"clusters": 40, "nodes": 3000, "rate": 2e6, "processes": 20}


def causes(**options):
    """Over every lane of every machine, with each group at its first size."""
    found = Counter()
    for index in range(len(options.get("machines", "1"))):
        spec = FleetSpec(**FAREPATH | options, index=index)
        for lane in (lane for process in layout.processes(spec) for lane in process.lanes):
            size = len(lane.group.weights)
            seats, planned = set(lane.nodes(size)), list(replacements(spec, lane))
            assert [each.tick for each in planned] == sorted(each.tick for each in planned)
            found.update(e.cause for e in planned if e.seat_among(size) in seats and e.tick < spec.ticks)
    return found


def test_by_default_a_day_has_three_deploys_and_loses_a_twentieth_of_the_machines():
    assert causes(duration_s=86_400) == {"deploy": 9000, "vanished": 150}
    minute = causes(duration_s=60)
    assert 70 < minute["deploy"] < 130 and not minute["vanished"]


@pytest.mark.parametrize("machines", [{}, {"machines": ("a:1", "b:1", "c:1")}])
def test_a_run_can_be_given_its_deploys_and_losses(machines):
    assert causes(duration_s=300, deploys=2, vanish=0.1, **machines) == {"deploy": 6000, "vanished": 300}


def test_a_steady_fleet_has_neither():
    assert not causes(duration_s=86_400, steady=True) and not causes(duration_s=86_400, deploys=0, vanish=0)
    with pytest.raises(InputError, match="steady fleet"):
        FleetSpec(steady=True, deploys=1)
