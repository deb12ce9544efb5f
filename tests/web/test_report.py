"""The overview and the one-file report, from made-up seals."""

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.analysis.panel import Panel
from switchback.analysis.results import results
from switchback.api.blocks import LateStream, Story
from switchback.api.overview import Overview
from switchback.api.status import ServerStatus
from switchback.ledger.seal import Doubt, Missing
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import History
from switchback.server.results.blocks import detail, summarize
from switchback.server.results.fleet import fleet_view
from switchback.server.results.owners import SelfReport
from switchback.web import render
from switchback.web.overview import Cell, findings, overview
from tests.analysis.worlds import experiment, seals

PLAN = experiment(metrics={"latency_ms": Metric("lower", (0.5, 0.99))})
SEALS = seals(PLAN)
HISTORY = History.begin(PLAN)


def view_of(sealed, history=HISTORY, block=PLAN.blocks, late=None):
    view = overview(findings(Panel.of(sealed), history), history, PLAN.start_of(block), late or {})
    return msgspec.json.decode(msgspec.json.encode(view), type=Overview)


def opened(page, view, folder):
    (folder / "report.html").write_text(render.report(view), "utf-8")
    page.goto((folder / "report.html").as_uri())


def test_each_past_look_is_what_results_said_then():
    looks = view_of(SEALS).looks
    assert [look.pairs for look in looks] == list(range(6, 21))
    for look in looks:
        then = results(Panel.of(seal for seal in SEALS if seal.plan.block < 2 * look.pairs), HISTORY)
        expected = msgspec.structs.astuple(then.metrics[0].short_blocks)
        assert msgspec.structs.astuple(look.interval) == pytest.approx(expected)


def test_the_grid_has_each_blocks_arm_and_state():
    own = [seal for seal in SEALS if seal.cluster == "cache-00"]
    plan = own[2].plan
    missing = replace(own[2], missing=(Missing("s", "n", plan.start_us, plan.end_us, "silent"),))
    lost = replace(own[3], excluded={"expired": own[3].confirmed})
    (row, *_) = view_of([*own[:2], missing, lost], block=5, late={"cache-00": [1, 2]}).grid.rows
    states, arms = zip(*(divmod(ord(letter) - ord("a"), 2) for letter in row), strict=True)
    assert list(arms) == [seal.plan.arm for seal in own]
    names = "SEALED LATE MISSING LOST WAITING RUNNING FUTURE"
    assert [Cell(state).name for state in states[:7]] == names.split()


def test_a_flip_takes_as_long_as_its_excluded_traffic():
    before, after = (
        replace(s, confirmed=(100,) * SLICES) for s in SEALS if s.cluster == "cache-00" and s.plan.block < 2
    )
    assert before.plan.arm != after.plan.arm
    rest = (0,) * (SLICES - 1)
    before = replace(before, confirmed=(*before.confirmed[:-1], 97), excluded={"clock": (*rest, 3)})
    after = replace(after, confirmed=(90, *after.confirmed[1:]), excluded={"applying": (10, *rest)})
    fleet = fleet_view(0, [], [], [[before, after]])
    assert [(flip.measurements, flip.unconfirmed_us) for flip in fleet.flips] == [(13, PLAN.block_us / 100)]
    assert fleet.unconfirmed == []


def test_trouble_is_named_in_the_story_and_the_fleet_view():
    plan = SEALS[0].plan
    doubts = (Doubt("<cache>", plan.start_us, plan.end_us),)
    seal = replace(SEALS[0], excluded={"cache_unconfirmed": SEALS[0].confirmed}, doubts=doubts)
    story = Story(
        experiment=plan.experiment,
        cluster=seal.cluster,
        block=plan.block,
        state="sealed",
        start_us=plan.start_us,
        end_us=plan.end_us,
        seal=summarize(seal, 1234),
        detail=detail(seal),
        late=[LateStream("s", "<tardy>", 1234)],
    )
    html = render.page("block", story=story, arm="control", neighbours=[], now_us=0)
    for text in ("1,234 late measurements", "&lt;tardy&gt;", "&lt;cache&gt;", "Cache unconfirmed"):
        assert text in html
    down = SelfReport(ServerStatus(name="s2", up=False, dir="", pids=[], problem="no answer"))
    html = render.page("fleet", fleet=fleet_view(0, [down], [], [[seal]]))
    for text in ("s2: no answer", "0 of 1", "50%", "&lt;cache&gt;"):
        assert text in html


@pytest.mark.parametrize("blocks", [0, 12, 14])
@pytest.mark.parametrize("halted", [False, True])
def test_an_early_or_halted_experiment_has_a_report(blocks, halted):
    history = replace(HISTORY, horizon=blocks, halted_us=PLAN.start_of(blocks) if halted else None)
    html = render.report(view_of([seal for seal in SEALS if seal.plan.block < blocks], history, blocks))
    assert ("too few blocks" in html) == (blocks == 0)
    assert "None" not in html


def test_sealed_blocks_without_the_metric_are_not_called_too_few():
    html = render.report(view_of([replace(seal, metrics={}) for seal in SEALS], HISTORY, PLAN.blocks))
    assert "no valid value of latency_ms has been recorded" in html


def test_the_file_works_alone_and_fits_a_phone(page, tmp_path):
    opened(page, view_of(SEALS), tmp_path)
    expect(page.locator("#verdict")).to_contain_text("Treatment is better: it lowers latency_ms by 20%")
    expect(page.locator("#effects tbody tr")).to_have_count(3)
    expect(page.locator("#over-time circle")).to_have_count(15)
    expect(page.locator("#settling circle")).to_have_count(12)
    expect(page.locator("#checks")).to_contain_text("Carry over")
    page.set_viewport_size({"width": 360, "height": 740})
    page.wait_for_function("() => document.documentElement.scrollWidth <= innerWidth")


def test_a_large_grid_can_be_zoomed_and_walked(page, tmp_path):
    opened(page, view_of([], History.begin(experiment(clusters=400, pairs=504)), block=1), tmp_path)
    expect(page.locator(".legend")).to_contain_text("to come (402,400)")
    assert page.locator("*").count() < 200
    page.locator("block-grid canvas").first.click()
    expect(page.get_by_role("button", name="Zoom out")).to_be_enabled()
    page.mouse.move(0, 0)
    zoom = page.get_by_role("button", name="Zoom in")
    while zoom.is_enabled():
        zoom.click()
    for key in ("ArrowRight", "ArrowRight", "ArrowDown"):
        page.locator(".viewport").press(key)
    expect(page.locator(".readout")).to_contain_text("cache-01, block 1:")
    expect(page.locator(".readout")).to_contain_text("running")
