"""Earlier results stand in for slow ones, with their age, but never where somebody would ship on them."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.analysis.report import Results
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.server.results.stand_ins import SPARE_AGE_US, StandIns
from tests.reports.logs import new_record
from verification.simulation.loop import simulated

RECORD = new_record()


class Analysis:
    """Each call finds one more pair."""

    def __init__(self, verdict="undecided"):
        self.verdict, self.takes_s, self.calls, self.error = verdict, 0, 0, None
        self.stand_ins = StandIns(lambda: round(asyncio.get_running_loop().time() * SECOND_US))

    async def find(self):
        self.calls = pairs = self.calls + 1
        await asyncio.sleep(self.takes_s)
        if self.error:
            raise self.error
        return Results(primary="x", verdict=self.verdict, pairs=pairs)

    async def ask(self, record=RECORD, hidden=()):
        return await self.stand_ins.within(SECOND_US, record, hidden, self.find)


async def slow_after_a_first_answer(verdict="undecided"):
    analysis = Analysis(verdict)
    await analysis.stand_ins.current(RECORD, (), analysis.find)
    analysis.takes_s = 20
    return analysis


@simulated
async def test_results_that_are_ready_in_time_are_current_for_every_caller():
    analysis = await slow_after_a_first_answer()
    analysis.takes_s = 0.1
    answers = await asyncio.gather(analysis.ask(), analysis.ask(), analysis.ask())
    assert all(each.pairs > 1 and each.age_us is None and not each.notes for each in answers)


@simulated
async def test_the_last_results_stand_in_with_their_age_and_one_analysis_goes_on():
    analysis = await slow_after_a_first_answer()
    await asyncio.sleep(30)
    answers = [await analysis.ask(replace(RECORD, horizon=number)) for number in range(10)]
    assert [(each.pairs, round(each.age_us / SECOND_US)) for each in answers] == [
        (1, n) for n in range(31, 41)
    ]
    assert answers[0].notes[0].startswith("These results are 31s old.") and analysis.calls == 2
    await asyncio.sleep(11)
    later = await analysis.ask()
    assert (later.pairs, round(later.age_us / SECOND_US)) == (2, 22)


@pytest.mark.parametrize("verdict", ["better", "no_difference"])
@simulated
async def test_a_verdict_that_allows_a_launch_is_always_current(verdict):
    found = await (await slow_after_a_first_answer(verdict)).ask()
    assert (found.pairs, found.age_us) == (2, None)


@pytest.mark.parametrize(
    "other",
    [{"record": replace(RECORD, halted_us=5)}, {"record": new_record(seed=2)}, {"hidden": ("theirs",)}],
)
@simulated
async def test_nothing_stands_in_after_a_change_or_for_another_team(other):
    found = await (await slow_after_a_first_answer()).ask(**other)
    assert (found.pairs, found.age_us) == (2, None)


@simulated
async def test_results_that_are_older_than_a_pair_do_not_stand_in():
    analysis = await slow_after_a_first_answer()
    await asyncio.sleep((2 * RECORD.experiment.block_us + SPARE_AGE_US) / SECOND_US + 1)
    assert (await analysis.ask()).age_us is None


@simulated
async def test_an_error_is_not_hidden():
    analysis = await slow_after_a_first_answer()
    analysis.takes_s, analysis.error = 0.1, UnavailableError("No quorum.")
    with pytest.raises(UnavailableError):
        await analysis.ask()
