"""A census speaks only for the readings that came before it."""

import asyncio
from types import SimpleNamespace

from switchback.agent.series import scraper
from switchback.agent.series.duplicate_probe import likeness_of
from switchback.agent.series.duplicate_targets import DuplicateTargets
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Reading
from switchback.agent.series.sources import Sources
from tests.agent.series.meters import rules
from tests.agent.series.test_increases import ONE


async def test_a_worker_that_is_read_during_another_s_duplicate_probe_has_its_own(monkeypatch, tmp_path):
    def body(url):
        return f"asked_total {counts[url]}\nprocess_start_time_seconds 1000.25\n".encode()

    def read(url):
        page = parse_exposition(body(url), rules(ONE))
        duplicate_targets.see(url, Reading(page, 0, 0, (0, 0), True), likeness_of(page))

    async def sample(_, followed, __):
        answer = SimpleNamespace(body=body(followed.url))
        if next(changes, False):
            counts.update(a=41, b=61)
            read("b")
        return answer

    counts, duplicate_targets, changes = {"a": 1, "b": 1}, DuplicateTargets(), iter(())
    followed = {url: SimpleNamespace(url=url) for url in counts}
    own = SimpleNamespace(
        _duplicate_targets=duplicate_targets,
        _followed=followed,
        _sources=Sources(None, tmp_path, ""),
        _duplicate_probe=asyncio.Lock(),
    )
    monkeypatch.setattr(scraper, "_sample", sample)
    for url in counts:
        duplicate_targets.add(url, ())
        read(url)
    await scraper.Scraper._hold_duplicate_probe(own, "a", 1)
    assert duplicate_targets.of("b") == {"a"}
    changes = iter([False, False, False, True])
    read("a")
    for url in counts:
        await scraper.Scraper._hold_duplicate_probe(own, url, 1)
    assert not duplicate_targets.of("b")
