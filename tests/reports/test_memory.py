"""What a reader needs to analyze an experiment."""

import tracemalloc

import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.analysis.results import results
from switchback.errors import UnavailableError
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results import reader, room
from switchback.service.processes import free_memory_bytes
from tests.analysis.worlds import experiment, seals
from tests.reports.logs import Owner, new_record


def peak_bytes(seals):
    tracemalloc.start()
    try:
        Panel.of(iter(seals))
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The analysis holds every block at once.")
async def test_the_memory_of_an_analysis_does_not_grow_with_the_experiment(meta, store):
    owner = Owner(meta, store, "a", new_record(blocks=400))
    await owner.run(400)
    peak_bytes(owner.seals[:2])
    assert peak_bytes(owner.seals) < 2 * peak_bytes(owner.seals[:40])


async def test_an_analysis_that_would_not_fit_is_refused_until_there_is_room(meta, store, monkeypatch):
    owner = Owner(meta, store, "a", run := new_record(clusters=("a",)))
    await owner.run(40)
    monkeypatch.setattr(reader, "SMALL_SERIES", 0)
    monkeypatch.setattr(room, "free_memory_bytes", lambda: 1000)
    reading = reader.Reader(meta, store)
    with pytest.raises(
        UnavailableError, match=r"The 40 seals of e need about .* Give one server more memory"
    ):
        await reading.analyze(run, results)
    monkeypatch.undo()
    monkeypatch.setattr(reader, "SMALL_SERIES", 0)
    assert (await reading.analyze(run, results)).pairs == 20


@pytest.mark.parametrize(("coin", "settles_within_us"), [("staged", None), ("matched", 0)])
def test_the_memory_that_an_analysis_needs_is_foreseen(coin, settles_within_us):
    plan = experiment(100, 60, coin=coin, hold_us=None, settles_within_us=settles_within_us)
    sealed, run = seals(plan, requests=2), replace(ExperimentRecord.begin(plan), horizon=plan.blocks)
    panel, part = Panel(sorted(plan.weights), plan.blocks), PartBuilder()
    for seal in sealed:
        part.add(seal, seal.digest())
    panel.merge(part.build())
    tracemalloc.start()
    try:
        results(panel, run)
        used = panel.size_bytes + tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert room.needed_bytes(run, len(sealed)) == pytest.approx(1.15 * used, rel=0.15)


@pytest.mark.parametrize(
    ("files", "free"),
    [
        ({}, float("inf")),
        ({"proc/meminfo": "MemTotal: 9 kB\nMemAvailable: 5 kB\n"}, 5120),
        (
            {
                "proc/self/cgroup": "0::/pod/own\n",
                "sys/fs/cgroup/pod/own/memory.max": "max\n",
                "sys/fs/cgroup/pod/memory.max": "1000\n",
                "sys/fs/cgroup/pod/memory.current": "900\n",
                "sys/fs/cgroup/pod/memory.stat": "anon 600\nactive_file 100\ninactive_file 200\n",
            },
            400,
        ),
        (
            {
                "proc/self/cgroup": "4:memory:/docker/1\n",
                "sys/fs/cgroup/memory/memory.limit_in_bytes": "1000\n",
                "sys/fs/cgroup/memory/memory.usage_in_bytes": "900\n",
                "sys/fs/cgroup/memory/memory.stat": "total_inactive_file 200\n",
            },
            300,
        ),
    ],
)
def test_free_memory_counts_a_containers_limit_and_the_cache_that_it_can_drop(tmp_path, files, free):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert free_memory_bytes(tmp_path) == free
