"""Slowness never makes work, for 24,000 streams on three 2-core servers. All times here are virtual."""

from itertools import chain

import pytest

from verification.simulation.crowd import crowd
from verification.simulation.loop import Process, simulate

LIMITS = {
    "none": (2, 0),
    "power_loss": (8, 0.45),
    "isolation": (8, 0.45),
    "all_lose_power": (20, 1.05),
    "slow": (5, 0),
    "swamped": (45, 1.3),
    "starved": (2, 0),
}
"""The worst wait, and handshakes a stream. A third of the streams were connected to the server that is
lost."""


@pytest.mark.parametrize("fault", LIMITS)
def test_the_servers_recover_and_blame_nobody_else(fault):
    found, (wait_s, handshakes) = simulate(crowd(1, fault)), LIMITS[fault]
    assert (found.failures, found.wrongly_down, found.wrongly_moved) == ({}, 0, 0)
    assert found.worst_wait_s <= wait_s and found.handshakes_a_stream <= handshakes


def test_it_finds_the_storm_if_the_heartbeat_waits_behind_the_work(monkeypatch):
    spend = Process.spend

    def spend_together(self, cpu_s):
        for process in filter(None, (self, self.parent)):
            spend(process, cpu_s)

    monkeypatch.setattr(Process, "spend", spend_together)
    found = [simulate(crowd(seed, "swamped")) for seed in (1, 2)]
    assert all(each.wrongly_down > 0 and each.handshakes_a_stream > LIMITS["swamped"][1] for each in found)
    # A shard moves only if some other server is able just then, which is so in about every other history.
    more = (simulate(crowd(seed, "swamped")) for seed in range(3, 11))
    assert any(each.wrongly_moved for each in chain(found, more))
