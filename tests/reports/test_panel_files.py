"""A saved panel spares work and never changes an answer, whatever has happened to its file."""

import random
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from blake3 import blake3

from switchback.analysis import panel as panel_module
from switchback.analysis.panel import Panel
from switchback.analysis.results import results
from switchback.ledger.seal import Missing
from switchback.metadata.sqlite import SqliteMeta
from switchback.server.results import panels as reports_panels
from switchback.server.results.panels import Panels
from tests.reports.logs import Owner, following, history

ADD = Panel.add


@pytest.fixture(autouse=True)
def fed(monkeypatch):
    """The seals that servers have fed to panels."""
    seals = []
    monkeypatch.setattr(Panel, "add", lambda self, *seal: (seals.append(seal[0]), ADD(self, *seal)))
    monkeypatch.setattr(reports_panels, "HELPING_SEALS", 10)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1 << 40))
    return seals


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "panels"


def whole(seals):
    panel = Panel()
    for seal in seals:
        ADD(panel, seal)
    return panel


async def check(panels, *owners, name="e"):
    experiment = owners[0].schedules[name].history
    seals = [seal for owner in owners for seal in owner.seals if seal.plan.experiment == name]
    served = await panels.analyze(experiment, results)
    assert msgspec.json.encode(served) == msgspec.json.encode(results(whole(seals), experiment))


async def test_a_restart_feeds_only_what_is_new(model, folder, fed, a, b):
    for blocks in (7, 8, 5):  # Two of the three restarts fall inside a pair.
        await a.run(blocks)
        await b.run(blocks, ["s0", "s1"] if blocks == 7 else ["s0"])
        await check(Panels(model, folder), a, b)
    assert len(fed) == len(a.seals + b.seals) == 40


def flip_bit(seed):
    def damage(file, _):
        data, rng = bytearray(file.read_bytes()), random.Random(seed)
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        file.write_bytes(data)

    return damage


DAMAGE = {
    "deleted": lambda file, _: file.unlink(),
    "rolled back": lambda file, older: file.write_bytes(older),
    "empty": lambda file, _: file.write_bytes(b""),
    "cut short": lambda file, _: file.write_bytes(file.read_bytes()[:-8]),
    "a folder": lambda file, _: (file.unlink(), file.mkdir()),
    **{f"bit flipped {seed}": flip_bit(seed) for seed in range(5)},
}


@pytest.mark.parametrize("damage", DAMAGE)
async def test_a_damaged_file_changes_no_answer(model, folder, fed, a, b, damage):
    copies = []
    for _ in range(2):
        await a.run(7)
        await b.run(7)
        await check(Panels(model, folder), a, b)
        copies.append((folder / "e.panel").read_bytes())
    DAMAGE[damage](folder / "e.panel", copies[0])
    fed.clear()
    await check(Panels(model, folder), a, b)
    assert len(fed) == (14 if damage == "rolled back" else 28)


async def test_a_file_of_another_release_is_ignored(model, folder, fed, a, b, monkeypatch):
    await a.run(12)
    await check(Panels(model, folder), a, b)
    monkeypatch.setattr(panel_module, "FORMAT", panel_module.FORMAT + 1)
    await check(Panels(model, folder), a, b)
    assert len(fed) == 24


@pytest.mark.parametrize("blocks", [0, 12, 14, 16])
async def test_a_file_of_another_history_is_ignored(model, store, folder, tmp_path, fed, a, b, blocks):
    """As after a restore: the chains may be shorter than the file, as long, or longer."""
    await a.run(14)
    await b.run(14)
    await check(Panels(model, folder), a, b)
    meta = SqliteMeta(tmp_path / "other.sqlite")
    others = [Owner(meta, store, cluster, history()) for cluster in "ab"]
    for other in others if blocks else ():
        await other.run(blocks, ["s0"])
    fed.clear()
    async with following(meta, store, tmp_path / "other-index") as restored:
        await check(Panels(restored, folder), *others)
    assert len(fed) == 2 * blocks
    await meta.close()


async def test_the_background_saves_a_panel_that_nobody_asked_for(model, folder, fed, a, b):
    await a.run(12)
    await b.run(12)
    panels = Panels(model, folder)
    while await panels.keep_up(history()):
        pass
    assert len(fed) == 20
    await check(Panels(model, folder), a, b)
    assert len(fed) == 24


@pytest.mark.parametrize("free_bytes", [1 << 40, 1 << 30])
async def test_panels_leave_memory_only_for_a_file(meta, store, model, folder, fed, monkeypatch, free_bytes):
    monkeypatch.setattr(reports_panels, "MAX_PANELS_BYTES", 1)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    owner = Owner(meta, store, "a", *(history(name, ["a"]) for name in "efg"))
    panels = Panels(model, folder)
    for _ in range(2):
        await owner.run(12)
        for name in "efgefg":
            await check(panels, owner, name=name)
    assert not await panels.keep_up(history("e", ["a"]))
    assert len(fed) == len(owner.seals)
    roomy = free_bytes > 1 << 30
    assert list(panels._fed) == (["g"] if roomy else ["f", "g", "e"])
    assert len(list(folder.iterdir())) == (3 if roomy else 0)


async def test_the_format_is_raised_when_a_panel_comes_to_hold_something_else(a):
    """If this fails, files that servers have saved no longer fit: raise `FORMAT`, then update both here."""
    await a.run(21)
    seals = []
    for number, seal in enumerate(a.seals):
        reason = ("applying", "expired", "mixed", "cache_unconfirmed")[number % 4]
        gap = Missing("s1", "node-s1", seal.plan.start_us, seal.plan.end_us, "dropped", number % 3 or None)
        seals.append(
            msgspec.structs.replace(
                seal,
                confirmed=(100,) * len(seal.confirmed),
                excluded={reason: (number * number,) * len(seal.confirmed)},
                missing=(gap,) * (number % 2),
            )
        )
    panel = Panel()
    for seal in seals:
        ADD(panel, seal, "00" * 32)
    dump = msgspec.json.encode([panel.layout(), [array.round(9).tolist() for array in floats(panel)]])
    assert (panel_module.FORMAT, blake3(dump).hexdigest(8)) == (3, "e84d3b132b7e62fe")


def floats(panel):
    return [array.astype(float) for array in panel.dump()]


def test_a_dump_leaves_no_part_of_a_panel_out():
    """A new attribute needs a place in `dump` and `restore`."""
    dumped = {"_rows", "_sealed", "_digests", "_tallies", "_absences", "_causes", "_metrics", "_unpaired"}
    assert set(vars(Panel())) == dumped | {"_late"}
