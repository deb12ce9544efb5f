"""Labels and set-asides on the report."""

from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.schedule.versions import History, SetAside
from tests.analysis.test_by_label import PLAN, labelled
from tests.web.worlds import PHONE, opened, view_of

ODD = "<img src=x onerror=alert(1)>" + "w" * 60


def test_a_breakdown_and_both_answers_fit_a_phone_and_stay_text(page, tmp_path):
    plan = replace(PLAN, seed=2, labels={"route": (*PLAN.labels["route"], ODD)})
    aside = SetAside(from_us=0, to_us=1, reason=ODD, created_us=0, author="")
    opened(
        page, view_of(labelled(plan), replace(History.begin(plan), set_asides=(aside,)), 60), tmp_path, PHONE
    )
    rows = page.locator("#label-1 > .scroll tbody tr")
    expect(rows).to_have_count(7)
    expect(rows.filter(has_text="moved")).to_contain_text("12.5% to 25.0%")
    expect(rows.filter(has_text=ODD)).to_contain_text("Too few.")
    for words in ("With every pair", "Without the 1 set aside", ODD):
        expect(page.locator("#answer")).to_contain_text(words)
    assert page.locator("img").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]
