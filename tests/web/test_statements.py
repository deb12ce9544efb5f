"""What the page says about a verdict is true of the numbers beside it."""

from markupsafe import Markup
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.api.status import Concern
from switchback.metadata.audit_trail import Event
from switchback.schedule.versions import SetAside
from switchback.web import render
from switchback.wording.verdicts import reasons_set_aside
from tests.analysis.test_counts import dying
from tests.web.test_report import story_of
from tests.web.worlds import HISTORY, PLAN, SEALS, opened, view_of, withheld

ASIDE = replace(
    HISTORY, set_asides=(SetAside(from_us=0, to_us=1, reason="`db` fell", created_us=0, author=""),)
)


def after_an_edit(**changes):
    """It is in force, and none of its blocks is sealed."""
    record = replace(HISTORY, horizon=30).extended(replace(PLAN, **changes), PLAN.start_of(29))
    return view_of([seal for seal in SEALS if seal.plan.block < 30], record, 31)


def test_the_estimate_over_time_says_that_it_is_of_the_short_blocks():
    assert "from the short blocks alone" in render.report(view_of(SEALS))


def test_a_verdict_on_settings_that_an_edit_has_replaced_says_so():
    said = "about the settings before the last edit"
    assert said in after_an_edit(treatment={"depth": 9}).results.headline
    assert said not in after_an_edit(blocks=50).results.headline


def test_the_washout_shown_is_that_of_the_counted_blocks():
    assert "with 30m of washout" in render.report(after_an_edit(washout_us=PLAN.washout_us // 3))


def test_a_block_that_is_set_aside_says_so():
    def page(block):
        reasons = reasons_set_aside(ASIDE, block)
        story = story_of(SEALS[0])
        return render.page("block", story=story, arm="control", neighbours=[], metrics={}, set_aside=reasons)

    assert "This block is set aside: `db` fell" in page(1) and "set aside" not in page(2)


def test_a_reason_for_a_set_aside_stays_as_it_was_written():
    event = Event(at_us=0, action="set_aside", subject="eviction", detail="`db` fell", by="", by_name="admin")
    node = Concern("wait", "It waits for web`1 and web`2.", urgent=True)
    text = Markup(render.report(view_of(SEALS, ASIDE, events=[event], attention=[node]))).striptags()
    assert text.count("`db` fell") == 2 and node.text in text


def test_only_notices_are_folded_away():
    concerns = [Concern("nodes", f"Concern {number}.", urgent=number >= 3) for number in range(30)]
    shown, _, folded = render.report(view_of(SEALS, attention=concerns)).partition('id="more-attention"')
    assert (shown.count("Urgent:"), folded.count("Urgent:"), folded.count("Notice:")) == (27, 0, 3)


def test_a_withheld_answer_has_no_numbers_in_the_note_on_a_set_aside():
    assert "With every pair, the verdict is `withheld`." in view_of(withheld(), ASIDE).results.notes


def test_what_the_run_could_not_see_is_under_the_advice_and_not_folded_away(page, tmp_path):
    opened(page, view_of([dying(seal, 3) for seal in SEALS]), tmp_path)
    expect(page.get_by_text("This run cannot rule out that treatment caused up to")).to_be_in_viewport()
