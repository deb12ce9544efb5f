"""`clock` names a server whose wall clock the majority outvotes."""

import asyncio
from functools import partial
from unittest.mock import Mock

import msgspec
import pytest
from click.testing import CliRunner

from switchback.cli.clock import clock
from switchback.clock import SECOND_US, Interval
from switchback.server.fleet_time.calls import Reading
from switchback.server.fleet_time.state import Moment
from switchback.server.http import time as time_routes
from tests.server.test_time_state import NOW_US, T0, settled

OTHERS_AGREE = "The other servers' wall clocks agree with fleet time."


@pytest.mark.parametrize(
    ("ahead_s", "lines"),
    [
        ({"b": 0.5}, ["The servers' wall clocks agree with fleet time."]),
        ({"b": 259_200}, ["The wall clock of b is 3d ahead of most servers'. Check its NTP.", OTHERS_AGREE]),
        ({"me": -259_200}, ["The wall clock of me is 3d behind most servers'. Check its NTP.", OTHERS_AGREE]),
    ],
)
def test_one_wrong_wall_clock_of_three_is_named(ahead_s, lines, monkeypatch):
    def get(path, type):
        return msgspec.json.decode(msgspec.json.encode(asyncio.run(handlers[path](None))), type=type)

    walls_us = {name: T0 + int(ahead_s.get(name, 0) * SECOND_US) for name in ("me", "a", "b")}
    time, at, handlers = settled(), Moment(NOW_US, walls_us["me"], "a", 3), {}
    for name in "ab":
        time.hear(name, NOW_US, Reading(walls_us[name], Interval(T0, T0)), at)
    fleet_time = Mock(
        known_jump=partial(time.wanted_jump, at), stray_walls_us=lambda: time.stray_walls_us(at)
    )
    monkeypatch.setattr(time_routes, "get", handlers.setdefault)
    time_routes.routes(Mock(time=fleet_time))
    monkeypatch.setattr("switchback.cli.clock.Client", lambda: Mock(get=get))
    assert CliRunner().invoke(clock, catch_exceptions=False).stdout.splitlines()[1:] == lines
