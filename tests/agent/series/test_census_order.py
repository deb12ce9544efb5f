"""A census speaks only for the readings that came before it."""

import asyncio
from types import SimpleNamespace

from switchback.agent.series import scraper
from switchback.agent.series.census import likeness_of
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Reading
from switchback.agent.series.sources import Sources
from switchback.agent.series.twins import Twins
from tests.agent.series.meters import rules
from tests.agent.series.test_increases import ONE


async def test_a_worker_that_is_read_during_another_s_census_has_its_own(monkeypatch, tmp_path):
    def body(url):
        return f"asked_total {counts[url]}\nprocess_start_time_seconds 1000.25\n".encode()

    def read(url):
        page = parse_exposition(body(url), rules(ONE))
        twins.see(url, Reading(page, 0, 0, (0, 0), True), likeness_of(page))

    async def sample(_, followed, __):
        answer = SimpleNamespace(body=body(followed.url))
        if next(changes, False):
            counts.update(a=41, b=61)
            read("b")
        return answer

    counts, twins, changes = {"a": 1, "b": 1}, Twins(), iter(())
    followed = {url: SimpleNamespace(url=url) for url in counts}
    own = SimpleNamespace(
        _twins=twins, _followed=followed, _sources=Sources(None, tmp_path, ""), _census=asyncio.Lock()
    )
    monkeypatch.setattr(scraper, "_sample", sample)
    for url in counts:
        twins.add(url, ())
        read(url)
    await scraper.Scraper._hold_census(own, None, "a", 1)
    assert twins.of("b") == {"a"}
    changes = iter([False, False, False, True])
    read("a")
    for url in counts:
        await scraper.Scraper._hold_census(own, None, url, 1)
    assert not twins.of("b")
