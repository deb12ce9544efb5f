"""What the page says about a verdict is true of the numbers beside it."""

from msgspec.structs import replace

from switchback.schedule.versions import SetAside
from switchback.web import render
from switchback.wording.verdicts import reasons_set_aside
from tests.web.test_report import story_of
from tests.web.worlds import HISTORY, PLAN, SEALS, view_of, withheld

ASIDE = replace(
    HISTORY, set_asides=(SetAside(from_us=0, to_us=1, reason="`db` fell", created_us=0, author=""),)
)


def after_an_edit(**changes):
    """It is in force, and none of its blocks is sealed."""
    history = replace(HISTORY, horizon=30).extended(replace(PLAN, **changes), PLAN.start_of(29))
    return view_of([seal for seal in SEALS if seal.plan.block < 30], history, 31)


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
    assert "`db` fell" in render.report(view_of(SEALS, ASIDE))


def test_a_withheld_answer_has_no_numbers_in_the_note_on_a_set_aside():
    assert "With every pair, the verdict is `withheld`." in view_of(withheld(), ASIDE).results.notes
