"""What `audit` and `export` make of a log that a restore has begun anew, past a lost chapter."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.backup.salvage import load_past_lost_chapter
from switchback.errors import FormatError
from switchback.log import chain
from switchback.log.reach import LostLinkError
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.server.scans.scan import Scan
from tests.server.clients import CLUSTER, seals, started
from verification.simulation.loop import simulated


@simulated
async def test_the_blocks_after_it_are_whole_and_those_that_it_cuts_are_named(monkeypatch):
    world = await started()
    server = world.install.machines["s1"].server
    world.node(CLUSTER)
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    assert await world.users.write("create", world.experiment("e", [CLUSTER], blocks=8))
    await world.until("some time passes", lambda: len(world.install.stored) > 20, 60)
    monkeypatch.setattr(chain.LogWriter, "wants_checkpoint", False)
    monkeypatch.setattr(chain.LogWriter, "leaves_lane", lambda *_: False)
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 64)
    await world.all_seal()
    digests = {seal.plan.block: seal.digest() for seal in seals(world)}

    async def look():
        head = (await chain.read_heads(server.meta))[CLUSTER]
        first = (await chain.read_ledger(server, CLUSTER, head.checkpoint)).state.opened["e"] + 1

        async def get(ref):
            if ref == head.checkpoint.chapter:
                raise LostLinkError("it is lost")
            return await server.get(ref)

        log, _ = await load_past_lost_chapter(
            SimpleNamespace(get=get), CLUSTER, head, partial(server.put, "raw")
        )
        scan = Scan("audit", server.core.catalog.records["e"], CLUSTER, log.head, 0, digests, {})
        audited = [each async for each in audit(server, scan)][-1]
        assert 0 < first < 8 and {problem.block for problem in audited.problems} == set(range(first))
        with pytest.raises(FormatError, match="its reports say"):
            [each async for each in export(server, scan)]
        later = replace(scan, first_block=first, digests={block: digests[block] for block in range(first, 8)})
        assert [each async for each in export(server, later)][-1].blocks == 8 - first

    await server.process.spawn(look())
