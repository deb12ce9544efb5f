"""A verdict against treatment halts it with nobody asking, and stays what it was."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from switchback.analysis.results import results, sealed_everywhere
from switchback.errors import UnavailableError
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import decode_record
from switchback.schedule.views import Summary
from switchback.server.halting.announcements import Announcements
from switchback.server.halting.announcer import Announcer
from switchback.server.results.briefs import Briefs
from switchback.server.results.verdicts import basis_of, judged_or_failed
from switchback.wording import concerns
from tests.analysis.test_results import panel_of
from tests.analysis.worlds import experiment, recorded, seals
from tests.schedule.world import T0, World

PLAN = experiment(start_us=T0, control={"pool": 4}, treatment={"pool": 16})
SEALED_BLOCKS = 24


class Rig:
    """A catalog, with the real analysis in place of a reader."""

    def __init__(self, plan, factor):
        self.world, self.plan, self.factor = World(), plan, factor
        self.catalog = self.world.server()
        self.analyses, self.reader_is_dead = 0, False

    async def begin(self):
        await self.catalog.create(self.plan, webhook="https://example.com")
        self.panel = panel_of(seals(self.plan, range(SEALED_BLOCKS), self.factor))
        self.world.now_us = self.plan.start_of(SEALED_BLOCKS + 2) + 1
        await self.catalog.refresh()
        return self

    @property
    def record(self):
        return self.catalog.record_of(self.plan.name)

    async def look(self):
        """As a server that has just become the senior."""
        time = SimpleNamespace(now=self.catalog.now)
        core = SimpleNamespace(is_senior=True, healthy=True, catalog=self.catalog, time=time)
        core.can_store, core.is_dealt = True, lambda _: True
        announcer = Announcer(core, self.world.store, self)
        await announcer._read()
        await announcer._judge_all()
        return announcer.announced(self.plan.name)

    async def basis(self, record):
        return await basis_of(record, SimpleNamespace(follower=self))

    async def snapshot(self, _, clusters):
        sealed_until = dict.fromkeys(clusters, sealed_everywhere(self.record, self.panel.sealed_until))
        return SimpleNamespace(recent=SimpleNamespace(sealed_until=sealed_until, late=0))

    async def verdict(self, record):
        if self.reader_is_dead:
            raise UnavailableError("This server's reader ended before it had answered.")
        self.analyses += 1
        return await judged_or_failed(record.name, self._analysis(record))

    async def _analysis(self, record):
        return results(self.panel, record)


async def test_a_worse_treatment_halts_and_every_surface_says_why():
    rig = await Rig(PLAN, 1.7).begin()
    before = results(rig.panel, rig.record)
    await rig.look()
    record = decode_record(rig.record.stored())
    assert (record.state(rig.world.now_us), record.halting_verdict.verdict) == ("halted", "worse")
    after = results(rig.panel, record)
    assert (after.verdict, after.effect, after.low, after.high) == (
        "worse",
        before.effect,
        before.low,
        before.high,
    )
    assert after.headline.startswith("Do not ship. Treatment is worse: it raises latency_ms by")
    concern = concerns.of_verdict(Summary.of(record, rig.world.now_us), "halted", "worse", after.headline)
    assert concern.urgent and concern.text == "eviction halted itself: its verdict was `worse`."
    events = (await rig.look()).undelivered
    assert [(each.event, each.verdict) for each in events] == [("verdict", "worse"), ("halted", "worse")]


async def test_the_verdict_outlasts_later_seals_and_late_data():
    rig = await Rig(PLAN, 1.7).begin()
    await rig.look()
    then = results(rig.panel, rig.record)
    later = seals(PLAN, range(SEALED_BLOCKS), 1.7) + seals(
        PLAN, range(SEALED_BLOCKS, SEALED_BLOCKS + 2), 0.01
    )
    assert results(panel_of(later), rig.record) == then
    rig.panel.set_late({cluster: dict.fromkeys(range(SEALED_BLOCKS), 10**9) for cluster in PLAN.weights})
    assert results(rig.panel, replace(rig.record, halting_verdict=None)).verdict != "worse"
    found = results(rig.panel, rig.record)
    assert (found.verdict, found.headline) == ("worse", then.headline)


@pytest.mark.parametrize(("plan", "factor"), [(PLAN, 0.8), (PLAN, 1), (replace(PLAN, auto_halt=False), 1.7)])
async def test_any_other_run_goes_on_and_is_analysed_once_for_each_pair(plan, factor):
    rig = await Rig(plan, factor).begin()
    for _ in range(3):
        await rig.look()
    assert (rig.record.halted_us, rig.analyses) == (None, 1)


async def test_the_halt_survives_a_dead_reader_and_a_lost_write():
    rig = await Rig(PLAN, 1.7).begin()
    rig.reader_is_dead = True
    await rig.look()
    rig.reader_is_dead, rig.world.store.write_faults = False, ["lost", "lost"]
    await rig.look()
    assert rig.record.halted_us is None
    await rig.look()
    assert rig.record.halting_verdict.verdict == "worse"


async def test_a_crash_of_the_analysis_is_urgent_news_once_and_the_loss_halts_when_it_ends(monkeypatch):
    rig = await Rig(PLAN, 1.7).begin()
    with monkeypatch.context() as patch:
        patch.setattr("switchback.analysis.results.case_of", lambda *_: 1 / 0)
        await rig.look()
        told = await rig.look()
        brief = (await Briefs(rig, lambda _: told).of([rig.record], 600))[PLAN.name]
    assert [(each.verdict, "analysis failed" in each.text) for each in told.undelivered] == [
        ("withheld", True)
    ]
    concern = concerns.of_verdict(Summary.of(rig.record, rig.world.now_us), "running", *brief[:2])
    assert concern.urgent and "analysis failed" in concern.text and "switchback halt" in concern.text
    await rig.look()
    assert rig.record.halting_verdict.verdict == "worse"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It passes for a verdict that is on its way.")
async def test_a_loss_that_no_server_has_the_memory_to_analyze_is_urgent_news(monkeypatch):
    rig = await Rig(PLAN, 1.7).begin()
    monkeypatch.setattr(
        rig, "_analysis", AsyncMock(side_effect=UnavailableError("Give one server more memory."))
    )
    told = await rig.look()
    brief = (await Briefs(rig, lambda _: told).of([rig.record], 600)).get(PLAN.name, (None, ""))
    assert concerns.of_verdict(Summary.of(rig.record, rig.world.now_us), "running", *brief[:2]).urgent


async def test_a_verdict_on_arms_that_an_edit_has_replaced_halts_nothing():
    rig = await Rig(PLAN, 1.7).begin()
    change = await rig.catalog.edit(replace(PLAN, treatment={"pool": 8}))
    rig.world.now_us = change.effective_us + 1
    assert (await rig.look()).verdict == "worse"
    assert rig.record.halted_us is None


async def test_an_edit_of_the_arms_that_is_not_yet_in_effect_does_not_keep_the_old_ones_running():
    rig = await Rig(PLAN, 1.7).begin()
    await rig.catalog.edit(replace(PLAN, treatment={"pool": 8}))
    await rig.look()
    assert rig.record.halting_verdict.verdict == "worse"


async def test_a_verdict_that_the_last_release_announced_halts_without_waiting_for_another_pair():
    rig = await Rig(PLAN, 1.7).begin()
    old_key = f"1 None {SEALED_BLOCKS} 0"
    await Announcements(rig.world.store).change(
        PLAN.name, lambda old: replace(old, verdict="worse", judged=old_key)
    )
    await rig.look()
    assert rig.record.halted_itself


async def with_margin(slower, slow_share=0.0, quantiles=()):
    """Halfway through. Latency is 20, with a margin of 1, and `slow_share` of treated requests take 30."""

    def draw(random, seal):
        values = random.normal(20, 1, (SLICES, 20)) * random.normal(1 + slower * seal.plan.arm, 0.02)
        values[random.random(values.shape) < slow_share * seal.plan.arm] = 30
        return {"latency_ms": values}

    plan = replace(PLAN, blocks=80, metrics={"latency_ms": Metric("lower", quantiles, margin=1.0)})
    rig, sealed = await Rig(plan, 1).begin(), recorded(plan, draw)
    rig.panel = panel_of(seal for seal in sealed if seal.plan.block < 40)
    rig.world.now_us = plan.start_of(42) + 1
    await rig.catalog.refresh()
    return rig, panel_of(sealed)


async def test_a_loss_that_may_be_within_the_margin_runs_on_to_no_difference():
    rig, whole = await with_margin(0.035)
    assert (await rig.look()).verdict == "worse"
    assert rig.record.halted_us is None
    assert results(whole, rig.record).verdict == "no_difference"


@pytest.mark.parametrize("loss", [(0.09,), (0.01, 0.05, (0.99,))], ids=["mean", "only_its_tail"])
async def test_a_loss_that_is_surely_beyond_a_margin_halts(loss):
    rig, _ = await with_margin(*loss)
    await rig.look()
    assert rig.record.halting_verdict.verdict == "worse"


async def test_a_loss_whose_verdict_is_withheld_halts_and_stays_withheld():
    rig = await Rig(PLAN, 1.7).begin()
    sealed = seals(PLAN, range(SEALED_BLOCKS), 1.7)
    rig.panel = panel_of(replace(seal, excluded={"mixed": (2,) * SLICES}) for seal in sealed)
    assert results(rig.panel, rig.record).verdict == "withheld"
    await rig.look()
    record = decode_record(rig.record.stored())
    found = results(rig.panel, record)
    assert (record.state(rig.world.now_us), found.verdict) == ("halted", "withheld")
    assert found.headline.startswith("Do not ship. As measured, treatment raises latency_ms by")
    assert found.headline.endswith("withheld because too many requests may have run the wrong arm.")
    events = (await rig.look()).undelivered
    assert [(each.event, each.verdict) for each in events] == [
        ("verdict", "withheld"),
        ("halted", "withheld"),
    ]


@pytest.mark.parametrize("auto_halt", [False, True])
async def test_an_edit_of_auto_halt_counts_only_once_it_is_in_effect(auto_halt):
    rig = await Rig(replace(PLAN, auto_halt=auto_halt), 1.7).begin()
    await rig.catalog.edit(replace(PLAN, auto_halt=not auto_halt))
    await rig.look()
    assert bool(rig.record.halted_itself) == auto_halt
