"""A server of an earlier release would rewrite a history, as for `set-aside`, without its new fields."""

import json

import pytest

from switchback.schedule.versions import HaltingVerdict
from switchback.server.catalog.catalog import EXPERIMENTS
from tests.server.test_time_under_faults import serving
from verification.simulation.loop import simulated

READ_BY_EARLIER_RELEASES = 1
"""Up to 0.7.0, a server uses no history of another format, so it rewrites none."""


@pytest.mark.parametrize(
    "verdict", [HaltingVerdict(verdict="worse", finding="", end_block=2, withheld=True), None]
)
@simulated
async def test_a_halt_s_verdict_outlasts_an_old_server_s_write(verdict):
    """Any other halt may come in the middle of an upgrade, and must reach the old servers."""
    server = (await serving(1)).install.machines["s1"].server
    await server.process.spawn(server.core.catalog.halt("alpha", verdict=verdict))
    read = await server.process.spawn(server.meta.transact(read=[EXPERIMENTS + "alpha"]))
    stored = json.loads(read.entries[EXPERIMENTS + "alpha"].value)
    assert (stored["format"] == READ_BY_EARLIER_RELEASES) == (verdict is None)
    assert server.core.catalog.record_of("alpha").halting_verdict == verdict
