"""A server of an earlier release rewrites a history, as for `set-aside`, without the fields that are new."""

import json

import pytest

from switchback.schedule.versions import HaltingVerdict
from switchback.server.catalog.catalog import EXPERIMENTS
from switchback.server.catalog.restore_state import CATALOG
from tests.server.test_time_under_faults import serving
from verification.simulation.loop import simulated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The verdict is only in the history.")
@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
@simulated
async def test_a_halt_s_verdict_outlasts_an_old_server_s_write(release):
    server = (await serving(1)).install.machines["s1"].server
    catalog, verdict = (
        server.core.catalog,
        HaltingVerdict(verdict="worse", finding="", end_block=2, withheld=True),
    )
    stored = json.loads((await server.process.spawn(catalog.halt("alpha", verdict=verdict))).encode())
    del stored["halting_verdict"]["withheld"]
    if release == "0.5.0":
        del stored["halting_verdict"]
    put = {EXPERIMENTS + "alpha": json.dumps(stored).encode(), CATALOG: b""}
    await server.process.spawn(server.meta.transact(put=put))
    await server.process.spawn(catalog.read())
    assert catalog.history("alpha").halting_verdict == verdict
