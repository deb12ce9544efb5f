"""The page ranks the candidates."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.web.overview import findings, overview
from tests.analysis.candidates.screens import Screened
from tests.web.test_breakdowns import CLIPPED
from tests.web.worlds import LAPTOP, PHONE, opened


async def views():
    """Before any seal, in the screen, and with a winner."""
    screen, found = await Screened().start(), []
    for blocks in 0, 6, 24:
        results = await screen.run(blocks)
        shown = replace(await screen.reader.analyze(screen.record, findings), results=results)
        found.append(overview(shown, screen.record, screen.world.now_us, {}))
    return found


def test_the_candidates_are_ranked_with_intervals(page, tmp_path):
    with ThreadPoolExecutor(1) as beside:  # The browser has this thread's event loop.
        empty, screening, decided = beside.submit(asyncio.run, views()).result()
    rows = page.locator("#candidates tbody tr")
    opened(page, empty, tmp_path)
    expect(rows.locator(".absent")).to_have_count(3)
    for view, size, standings in (
        (screening, PHONE, ["Not dropped"] * 3),
        (decided, LAPTOP, ["Winner", "Trailed", "Trailed"]),
    ):
        opened(page, view, tmp_path, size)
        expect(rows.locator(".name")).to_have_text(["lfu", "arc", "random"])
        expect(rows.locator(".badge")).to_have_text(standings)
        expect(rows.locator(".change small")).to_contain_text(["% to "] * 3)
        assert rows.locator("th, td").evaluate_all(CLIPPED) == 0
    expect(page.locator("#verdict")).to_contain_text("Treatment is lfu")
    page.locator("#blocks .viewport").focus()
    named = set()
    for _ in range(4):
        page.keyboard.press("ArrowRight")
        named.add(page.locator(".readout").inner_text().partition(": ")[2].partition(",")[0])
    assert named & {"lfu", "arc", "random"}
    assert all(set(row[:4]) == set("-012") and set(row[20:]) == set("-1") for row in decided.grid.candidates)
