"""No number looks like more of an answer than it is, on the report or on the command line."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.analysis.report import Check, ControlError, Interval
from switchback.analysis.verdicts.amounts import from_to
from switchback.cli.results import show
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, SetAside
from switchback.wording import verdicts
from tests.analysis import test_by_label
from tests.analysis.test_set_aside import aside, times
from tests.analysis.worlds import experiment, seals
from tests.web.worlds import LAPTOP, PHONE, opened, view_of, with_guardrails

PLAN = replace(test_by_label.PLAN, seed=2)
SEALS = test_by_label.labelled(PLAN)
ODD = "<img src=x onerror=alert(1)>" + "w" * 60
CLIPPED = """cells => cells.filter((cell) => {
    const box = cell.getBoundingClientRect();
    return box.width && (box.right > innerWidth - 20 || cell.scrollWidth > cell.clientWidth + 1);
}).length"""


@pytest.fixture
def printed(capsys):
    def print_results(view):
        show(view.results, True, False, view.standing, next(iter(view.breakdowns), None))
        return " ".join(capsys.readouterr().out.split())

    return print_results


def with_row(view, index, verdict=None, **changes):
    """The view, had the analysis said this of one metric."""
    rows = list(view.results.metrics)
    rows[index] = replace(rows[index], **changes, **({"verdict": verdict} if verdict else {}))
    return replace(view, results=replace(view.results, metrics=tuple(rows)))


def test_a_breakdown_and_both_answers_fit_a_phone_and_stay_text(page, tmp_path):
    plan = replace(PLAN, labels={"route": (*PLAN.labels["route"], ODD)})
    hours = SetAside(from_us=0, to_us=1, reason=ODD, created_us=0, author="")
    view = view_of(
        test_by_label.labelled(plan), replace(ExperimentRecord.begin(plan), set_asides=(hours,)), 60
    )
    opened(page, view, tmp_path, PHONE)
    rows = page.locator("#label-1 > .scroll tbody tr")
    expect(rows).to_have_count(7)
    expect(rows.filter(has_text="moved").get_by_text("12.5% to 25.0%")).to_be_visible()
    expect(rows.filter(has_text=ODD)).to_contain_text("Too few.")
    for words in ("With every pair", "Without the 1 set aside", ODD):
        expect(page.locator("#answer")).to_contain_text(words)
    assert page.locator("img").count() == 0
    assert page.locator("tbody :is(th, td)").evaluate_all(CLIPPED) == 0


def test_hours_that_were_set_aside_show_everywhere_and_make_nothing_better(page, tmp_path, printed):
    plan = experiment(pairs=200)
    sealed = times(seals(plan, factor=1), dict.fromkeys(range(20, 40), 1.3), arm=1)
    view = view_of(times(sealed, dict.fromkeys(range(100, 120), 0.7), arm=1), aside((20, 40), plan=plan), 400)
    assert (view.results.set_aside.without.verdict, view.results.verdict) == ("better", "undecided")
    opened(page, view, tmp_path)
    expect(page.locator("#effects .badge").first).to_have_text("Undecided")
    expect(page.locator("#effects .better")).to_have_count(0)
    assert "% ) better" not in (text := printed(view)).replace("%)", "% )")
    for part, words in (("#left-out", "20 pairs that were set aside"), ("#evidence", "180 of 200 pairs")):
        assert words in page.locator(part).inner_text() in text
    expect(page.locator(".legend")).to_contain_text("left out: set aside")
    page.locator(".viewport").focus()
    for key in ("Home", *["Shift+ArrowRight"] * 4):
        page.keyboard.press(key)
    expect(page.locator(".readout")).to_contain_text("block 40: ")
    expect(page.locator(".readout")).to_contain_text("left out (set aside)")


def test_an_edit_and_a_halt_leave_one_count_of_pairs(page, tmp_path, printed):
    plan = experiment(pairs=40, treatment={"pool": 64})
    record = replace(ExperimentRecord.begin(plan), horizon=20).extended(
        replace(plan, treatment={"pool": 2}), 0
    )
    record = replace(record, horizon=60, halted_us=plan.start_of(50))
    view = view_of(seals(plan, range(50)), record, 60)
    opened(page, view, tmp_path)
    text = printed(view)
    for part, words in (("#left-out", "the 20 blocks before an edit"), ("#evidence", "From 15 pairs")):
        assert words in page.locator(part).inner_text() in text
    expect(page.locator(".legend")).to_contain_text("left out: before an edit")


def test_a_withheld_guardrail_leads_the_checks_and_has_no_breakdown(page, tmp_path, printed):
    failed = Check("recorded", "failed", "Treatment records cost in half as many requests.")
    view = view_of(SEALS, ExperimentRecord.begin(PLAN), 60)
    view = with_row(view, 2, "withheld", checks=(*view.results.metrics[2].checks, failed))
    opened(page, view, tmp_path)
    expect(page.locator("#checks li:visible").first).to_contain_text("FailedRecordedcost")
    page.locator("#label-1").get_by_text("Guardrail cost, mean: withheld").click()
    expect(page.locator("#label-1-2")).to_contain_text(verdicts.WITHHELD)
    expect(page.locator("#label-1-2 table")).to_have_count(0)
    assert f"Effect on cost (mean) by route. {verdicts.WITHHELD}" in printed(view)


def test_every_view_of_overruled_short_blocks_says_so(page, tmp_path, printed):
    view = view_of(SEALS, ExperimentRecord.begin(PLAN), 60)
    view = with_row(view, 0, "worse", basis="long_holds", effect=1.0, low=0.5, high=1.5)
    opened(page, view, tmp_path)
    for part in ("#over-time", "#clusters", "#label-1"):
        expect(page.locator(f"{part} > .warning")).to_have_text(verdicts.OVERRULED)
    assert f"Effect on latency_ms (mean) by route. {verdicts.OVERRULED}" in printed(view)


@pytest.mark.parametrize(
    ("guard", "label"),
    [("bounded", "At most 5% worse"), ("unproven", "Harm not ruled out"), ("coarse", "Too coarse to tell")],
)
def test_only_a_guardrail_that_is_safe_looks_safe(guard, label):
    view = view_of(*with_guardrails(1))
    launch, exact = Interval(0, -0.05 * view.results.metrics[3].control, 1), ControlError(0, 0, True)
    results = with_row(view, 3, guard=guard, low=-1.0, high=1e-9, launch=launch, control_error=exact).results
    assert verdicts.standing(results, results.metrics[3]) == ("undecided", label)


def test_the_effects_fit_in_any_fallback_font(page, tmp_path):
    error = Metric("lower", margin_percent=20.0, unit="errors for every request served")
    opened(
        page,
        with_row(view_of(*with_guardrails(1.08, error=error)), 3, relative=Interval(), control_error=None),
        tmp_path,
    )
    for font in ("sans-serif", "serif", "monospace"):
        page.evaluate("font => { document.body.style.fontFamily = font }", font)
        for width in (PHONE["width"], 1024, LAPTOP["width"]):
            page.set_viewport_size({"width": width, "height": 800})
            fits = page.locator("#effects .scroll").evaluate("each => each.scrollWidth <= each.clientWidth")
            assert fits, (font, width)


def test_a_guardrail_that_is_surely_worse_says_so_with_its_margin(page, tmp_path, printed):
    view = view_of(
        *with_guardrails(
            1.08, error=Metric("lower", margin_percent=20.0, unit="errors for every request served")
        )
    )
    view = with_row(view, 3, relative=Interval(), control_error=None)
    opened(page, view, tmp_path, PHONE)
    row = page.locator("#effects tbody tr").filter(has_text="error")
    expect(row.locator(".badge")).to_have_text("Worse, within its margin")
    for words in ("margin 0.000005", "(20%)", "% to +"):
        expect(row.get_by_text(words)).to_be_visible()
    expect(page.locator("#effects").get_by_text(ends := from_to(view.results.metrics[3]))).to_be_visible()
    assert page.locator("tbody :is(th, td)").evaluate_all(CLIPPED) == 0
    page.set_viewport_size(LAPTOP)
    assert page.locator("#effects .scroll").evaluate("each => each.scrollWidth <= each.clientWidth")
    assert "(20%) worse, within its margin" in (text := printed(view)) and ends in " ".join(text.split())
