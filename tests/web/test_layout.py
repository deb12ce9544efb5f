"""The report in a browser: its first screen, its grid, and on paper."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.ledger.seal import Missing
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, Loss
from switchback.web import overview
from tests.analysis.worlds import experiment, seals
from tests.web.served import only_chromium
from tests.web.worlds import HISTORY, LAPTOP, PHONE, PLAN, SEALS, opened, view_of, with_guardrails, withheld

SIZES = pytest.mark.parametrize("size", [LAPTOP, PHONE], ids=["laptop", "phone"])
FITS = "() => document.documentElement.scrollWidth <= innerWidth"
COLOURED = """(canvas, colour) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const columns = new Set();
    for (let at = 0; at < data.length; at += 4) {
        const same = colour.every((part, index) => Math.abs(data[at + index] - part) < 5);
        if (same) columns.add((at / 4) % canvas.width);
    }
    return [columns.size / canvas.width, Math.max(...columns) / canvas.width];
}"""
"""The share of the canvas's columns that have that colour, and where the last of them is."""
MISSING, TREATMENT = [0xE5, 0x38, 0x3B], [0x35, 0x65, 0xD6]


def with_a_node_missing():
    plan = experiment(clusters=40, pairs=100)
    sealed = [
        replace(seal, missing=(Missing("s", "n", seal.plan.start_us, seal.plan.end_us, "silent"),))
        if seal.cluster == "cache-07" and seal.plan.block >= 20
        else seal
        for seal in seals(plan, range(120), requests=1)
    ]
    return view_of(sealed, ExperimentRecord.begin(plan), block=120)


@SIZES
def test_the_first_screen_says_not_to_ship_and_what_was_harmed(page, tmp_path, size):
    opened(page, view_of(*with_guardrails(6.5)), tmp_path, size)
    expect(page.locator("#verdict strong")).to_have_text("Do not ship.")
    expect(page.locator("#verdict strong")).to_have_css("color", "rgb(192, 42, 42)")
    rows = page.locator("#effects tbody tr")
    for row, texts in enumerate(
        [("latency_ms", "\N{MINUS SIGN}10.0%", " ms"), ("error", "+550%", "Harmful")]
    ):
        for text in texts:
            expect(rows.nth(row)).to_contain_text(text)
    expect(rows).to_have_count(5)
    expect(rows.last).to_be_in_viewport(ratio=1)
    expect(page.locator("#over-time circle")).to_have_count(15)
    expect(page.locator("#settling circle")).to_have_count(12)
    assert not re.search(r"\de[-\N{MINUS SIGN}]0", page.locator("main").text_content())
    assert page.evaluate(FITS)


def test_a_withheld_number_is_out_of_sight_until_asked_for(page, tmp_path):
    view = view_of(withheld())
    opened(page, view, tmp_path)
    assert view.results.verdict == "withheld" and view.results.effect
    expect(page.locator(".change:visible, #over-time svg, #clusters")).to_have_count(0)
    page.get_by_text("The withheld numbers").click()
    expect(page.locator("#withheld .change").first).to_be_visible()
    expect(page.locator("#withheld .badge").first).to_have_text("Withheld")


def test_the_settings_in_force_are_shown_before_any_of_their_blocks_is_sealed(page, tmp_path):
    record = ExperimentRecord.begin(plan := replace(PLAN, treatment={"pool": 64}))
    record = replace(record, horizon=20).extended(replace(plan, treatment={"pool": 2}), 0)
    sealed = [seal for seal in SEALS if seal.plan.block < 18]
    for block, live, old in ((19, "pool = 64", []), (20, "pool = 2", ["pool = 64"])):
        opened(page, view_of(sealed, record, block), tmp_path)
        expect(page.locator("#settings code")).to_have_text(live)
        expect(page.locator("#old-settings code")).to_have_text(old)


def test_a_restore_and_a_verdict_from_the_long_holds_are_named(page, tmp_path):
    at_us = PLAN.start_of(30)
    loss = Loss(
        restored_us=at_us, leases_end_us=PLAN.start_of(32), first_blocks=dict.fromkeys(PLAN.weights, 30)
    )
    record = replace(HISTORY, horizon=32, halted_us=at_us, loss=loss)
    view = view_of([seal for seal in SEALS if seal.plan.block < 30], record)
    held = replace(view.results.metrics[0], basis="long_holds", effect=1.0, low=0.5, high=1.5)
    results = replace(view.results, basis="long_holds", metrics=(held, *view.results.metrics[1:]))
    opened(page, replace(view, results=results), tmp_path)
    expect(page.locator(".title .badge")).to_have_text("Paused by a restore")
    expect(page.locator(".legend")).to_contain_text("lost (8)")
    expect(page.locator("#answer")).to_contain_text("from the long holds")
    expect(page.locator("#over-time")).to_contain_text("which the long holds overruled")


@SIZES
def test_long_names_and_odd_text_stay_in_their_places(page, tmp_path, size):
    names = {f"{'eu-west-1-production-' * 5}{number}": 1.0 for number in range(12)}
    settings = {"banner": "a   b\N{RIGHT-TO-LEFT OVERRIDE}c", "n": 12}
    opened(
        page, view_of(*with_guardrails(1, name="x" * 100, weights=names, treatment=settings)), tmp_path, size
    )
    assert page.evaluate(FITS)
    assert 'banner = "a   b\\u202ec"' in page.locator("#settings").inner_text()
    page.get_by_text("Guardrail error").click()
    page.get_by_text("2 more").click()
    expect(page.locator("#clusters tbody tr:visible")).to_have_count(12)
    assert page.locator("#clusters .scroll").first.evaluate("each => each.scrollWidth <= each.clientWidth")
    spilling = """labels => labels.filter((label) => {
        const [own, room] = [label, label.closest(".chart")].map((each) => each.getBoundingClientRect());
        return own.width && (own.left < room.left - 1 || own.right > room.right + 1);
    }).length"""
    assert page.locator(".chart text").evaluate_all(spilling) == 0


def test_a_large_grid_can_be_zoomed_and_walked(page, tmp_path):
    opened(
        page, view_of([], ExperimentRecord.begin(experiment(clusters=400, pairs=504)), block=500), tmp_path
    )
    expect(page.locator(".legend")).to_contain_text("to come (202,800)")
    assert page.locator("*").count() < 200
    zoom = page.get_by_role("button", name="Zoom in")
    while zoom.is_enabled():
        zoom.click()
    page.get_by_role("button", name="Zoom out").focus()
    page.keyboard.press("Tab")
    for key, place in [
        ("ArrowDown", "cache-01, block 500: "),
        ("Shift+ArrowRight", "cache-01, block 510: "),
        ("End", "block 1007: "),
        ("Home", "block 0: "),
    ]:
        page.keyboard.press(key)
        expect(page.locator(".readout")).to_contain_text(place)
        expect(page.locator(".readout")).to_be_in_viewport(ratio=1)


@only_chromium  # Playwright cannot tap in an ordinary Firefox.
def test_on_a_phone_a_run_of_trouble_is_drawn_and_can_be_reached_by_touch(page, tmp_path):
    opened(page, with_a_node_missing(), tmp_path, PHONE)
    canvas = page.locator(".viewport canvas")
    assert canvas.evaluate(COLOURED, MISSING)[0] > 0.35
    assert canvas.bounding_box()["height"] >= 40 * 14
    page.get_by_role("button", name="Next trouble").tap()
    expect(page.locator(".readout")).to_contain_text("cache-07, block 20:")
    expect(page.locator(".readout")).to_be_in_viewport()
    canvas.tap(position={"x": 200, "y": 27})
    expect(page.locator(".readout")).to_contain_text("cache-00, block")
    expect(page.get_by_role("button", name="Zoom out")).to_be_enabled()


@only_chromium  # Playwright cannot make an ordinary Firefox use the styles for print.
def test_paper_gets_every_block_and_section_in_the_wide_layout(page, tmp_path):
    opened(page, view_of(SEALS), tmp_path, PHONE)
    page.get_by_role("button", name="Zoom in").click()
    page.set_viewport_size({"width": 640, "height": 900})
    page.emulate_media(media="print")
    page.evaluate("dispatchEvent(new Event('beforeprint'))")
    canvas = page.locator(".viewport canvas")
    box = canvas.bounding_box()
    assert box["x"] + box["width"] <= 640 and canvas.evaluate(COLOURED, TREATMENT)[1] > 0.98
    expect(page.locator("details:not([open])")).to_have_count(0)
    expect(page.locator("#effects thead")).to_be_visible()
    assert page.evaluate(FITS)
    page.evaluate("dispatchEvent(new Event('afterprint'))")
    expect(page.locator("details[open]")).to_have_count(0)


def test_trouble_is_walked_a_patch_at_a_time_and_both_ways(page, tmp_path):
    def sealed(seal):
        empty = seal.plan.block < 6 or (seal.cluster == "cache-02" and 20 <= seal.plan.block < 30)
        return replace(seal, roster=(), confirmed=(0,) * SLICES, metrics={}) if empty else seal

    opened(page, view_of(list(map(sealed, SEALS))), tmp_path)
    for button, place in [("Next", "00, block 0:"), ("Next", "02, block 20:"), ("Previous", "00, block 0:")]:
        page.get_by_role("button", name=f"{button} trouble").click()
        expect(page.locator(".readout")).to_contain_text(place)


def test_a_grid_that_is_cut_short_says_so(page, tmp_path, monkeypatch):
    monkeypatch.setattr(overview, "MAX_GRID_CELLS", 100)
    opened(page, view_of([], block=0), tmp_path)
    expect(page.locator("#grid-span")).to_contain_text("the grid has blocks 0 to 24")


def test_on_a_phone_the_grid_tells_long_names_apart(page, tmp_path):
    names = {f"production-eu-west-{number}-search-cache-primary": 1.0 for number in range(4)}
    opened(page, view_of(*with_guardrails(1, weights=names)), tmp_path, PHONE)
    assert page.locator("block-grid").evaluate("grid => grid.names") == [f"…west-{n}…" for n in range(4)]
