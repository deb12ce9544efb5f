"""A takeover's seals do not depend on how its backlog is divided into steps, or on what is archived."""

import asyncio
import tempfile
from argparse import Namespace
from functools import cache
from unittest.mock import patch

from hypothesis import example, given, settings
from hypothesis import strategies as st

from benchmarks.owner_recovery import Recovery
from switchback.metadata.sqlite import SqliteMeta
from switchback.server.ingest import limits

LOAD = {"experiments": 3, "shards": 1, "streams": 6, "rows": 2000, "every": 4, "block": 10, "outage": 150}


@cache
def recovered(budget_mib, room, aligned):
    async def run(folder):
        options = Namespace(**LOAD, budget=budget_mib, aligned=aligned, young=True)
        recovery = Recovery(options, meta := SqliteMeta(f"{folder}/meta.sqlite"))
        digest = await recovery.run()
        await meta.close()
        return digest, recovery.counts

    with tempfile.TemporaryDirectory() as folder, patch.object(limits, "OPEN_SUMMARIES", room):
        return asyncio.run(run(folder))


@settings(max_examples=8)
@given(st.floats(0.01, 2), st.integers(1, 150), st.booleans())
@example(0.01, 1, False)
def test_any_budget_and_any_room_give_the_same_seals(budget_mib, room, aligned):
    digest, counts = recovered(64, limits.OPEN_SUMMARIES, aligned)
    assert counts["seals"] > 40 and not counts["archived kB"]
    assert recovered(budget_mib, room, aligned)[0] == digest


def test_a_small_room_does_archive():
    assert recovered(0.01, 1, False)[1]["archived kB"]
