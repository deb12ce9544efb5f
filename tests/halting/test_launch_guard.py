"""What takes a launch back, and what does not: the check on deaths, and the harm watch."""

from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.checks.launch_deaths import rise_in
from switchback.errors import InputError, UnavailableError
from switchback.ledger.fold import presence_of
from switchback.ledger.seal import Deaths, Missing, Vanished
from switchback.schedule import changes, launching
from switchback.schedule.experiment import Metric
from switchback.schedule.launch import Launch, Served
from switchback.schedule.pauses import Pause
from switchback.schedule.views import Summary
from switchback.server.results.summaries import Line
from switchback.server.watch.launch_guard import DEATHS, LaunchGuard
from switchback.server.watch.rules.suspending import Suspender
from switchback.wording import concerns, states
from tests.analysis import worlds
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import T0, S
from verification.calibration.suites import launch_guards

pytestmark = pytest.mark.filterwarnings("error")
HOUR_US = worlds.HOUR_US


def hours(*stretches):
    return np.concatenate([np.full(length, deaths, np.int64) for length, deaths in stretches])


def test_a_massacre_of_hours_is_an_incident_and_deaths_that_go_on_are_not():
    assert rise_in(hours((400, 0), (23, 500), (50, 0)), 336, HOUR_US) is None
    assert rise_in(hours((400, 0), (24, 1)), 336, HOUR_US) == (24, 24, 400, 0)


def test_a_fleet_that_always_has_deaths_needs_far_more_of_them():
    assert rise_in(hours((336, 50), (500, 60)), 336, HOUR_US) is None
    assert rise_in(hours((336, 50), (36, 200)), 336, HOUR_US)


@pytest.mark.parametrize("block_us", [S, HOUR_US])
def test_the_first_stage_s_deaths_do_not_excuse_the_last_s(block_us):
    """Twelve processes last 40 to 62 blocks, the shortest of them in the first stage."""
    record = launch_guards.launched([3, 3, 3, 3], 40, block_us, 24 * block_us)
    treated_from, deaths = record.experiment.treated_from, np.zeros((4, 260), int)
    for process in range(12):
        lasts = 40 + 2 * process
        deaths[process % 4, treated_from[f"c{process % 4:02}"] + lasts :: lasts] += 1
    assert launch_guards.hours_until_stopped(record, deaths)


def test_short_blocks_do_not_make_one_deploy_many():
    assert rise_in(hours((20_000, 0), (180, 3), (100, 0)), 10_000, HOUR_US // 60) is None


@pytest.mark.parametrize(
    ("name", "seeds", "least", "most"),
    [("deaths/leak/twelve-processes", 20, 0.9, 1), ("deaths/sound/4-clusters-after-14-days", 40, 0, 0.03)],
)
def test_in_simulated_fleets(name, seeds, least, most):
    (case,) = (each for each in launch_guards.CASES if each.name.endswith(name))
    assert least <= case.figures(range(seeds))[0].value <= most


class Sealed:
    """A catalog and a reader. From block 120 on, the seals of the first cluster are as `changed` has them."""

    def __init__(self, changed, launched=launch_guards.launched):
        self.record, self.halts, self.failures = launched([1, 1, 1, 1], 100), [], 1
        self.is_readable, self.late = True, "c03"
        one = worlds.seals(replace(self.record.tested.experiment, weights={"c00": 1.0}), range(1))[0]
        one = replace(one, format=7)
        self._whole = {}
        for cluster, block in ((c, b) for c in self.record.experiment.weights for b in range(150)):
            seal = replace(one, cluster=cluster, plan=replace(one.plan, block=block))
            self._whole[cluster, block] = (
                replace(seal, **changed) if cluster == "c00" and block >= 120 else seal
            )

    async def seals(self, *_):
        if not self.is_readable:
            raise UnavailableError("No server has the segment.")

        async def lines(wanted):
            for cluster, blocks in wanted.items():
                for block in blocks:
                    yield Line.of(self._whole[cluster, block])

        async def whole(line):
            return self._whole[line.seal.cluster, line.seal.plan.block]

        # One cluster is far behind.
        return SimpleNamespace(
            sealed_until=lambda name: 90 if name == self.late else 150, lines=lines, whole=whole
        )

    async def halt(self, name, trip, reason):
        if self.failures:
            self.failures -= 1
            raise UnavailableError("no quorum")
        self.halts.append((trip, reason))

    async def advance_launch(self, name, stages, served):
        self.record = launching.advance(self.record, stages, served, 151 * HOUR_US)

    @property
    def records(self):
        return {self.record.name: self.record}

    async def guarded(self):
        guard = LaunchGuard(self, self)
        for _ in range(2):
            await guard.look(lambda _: True, 151 * HOUR_US)
        return self.halts


@pytest.mark.parametrize(
    "changed",
    [
        {"deaths": Deaths(1, (), 0)},
        {"missing": (Missing("a" * 32, "app-1", HOUR_US // 2, HOUR_US, "silent"),)},
        {"vanished": Vanished(1, ())},
    ],
    ids=["reported", "silent", "left-a-store"],
)
async def test_each_kind_of_death_takes_it_back_though_a_cluster_is_late_and_a_halt_fails(changed):
    assert await Sealed(changed).guarded() == [
        (DEATHS, "30 deaths in the last 1d6h, against 0 in the 5d before")
    ]


async def test_what_dies_during_a_pause_is_not_held_against_it():
    sealed, at_us = Sealed({"deaths": Deaths(1, (), 0)}), 122 * HOUR_US
    sealed.record, sealed.failures = changes.pause(sealed.record, Pause(id="p", from_us=at_us), at_us), 0
    assert not await sealed.guarded()


@pytest.mark.parametrize(
    ("changed", "late", "served"),
    [
        ({"confirmed": (999,), "excluded": {"unconfirmed": (1,)}}, "c03", None),
        ({"confirmed": (0,), "excluded": {"cache_unconfirmed": (50,)}}, "c03", 19),
        ({"confirmed": (10,), "excluded": {"unconfirmed": (90,)}}, "c03", 22),
        ({"confirmed": (0,)}, "c03", 19),
        ({}, "c00", 0),
    ],
    ids=["healthy", "agent-away", "mostly-on-control", "no-traffic", "unsealed"],
)
async def test_only_time_that_the_seals_show_on_treatment_earns_a_stage(changed, late, served):
    """The first stage is c00 alone, from block 101. It needs 24 blocks, and the clock has had 50."""
    sealed = Sealed(changed, launch_guards.just_launched)
    sealed.late = late
    await sealed.guarded()
    assert sealed.record.launch.stages[0].first_block == 101
    assert len(sealed.record.launch.stages) == (2 if served is None else 1)
    assert (sealed.record.served or Served()).blocks == (served or 0)


async def test_a_launch_whose_seals_cannot_be_read_stands_still_and_status_says_why():
    sealed = Sealed({}, launch_guards.just_launched)
    sealed.is_readable = False
    await sealed.guarded()
    summary = Summary.of(sealed.record, 151 * HOUR_US)
    concern = concerns.of_verdict(summary, "launched", "better", "Ship it.")
    assert len(summary.launch.stages) == 1 and concern.urgent
    for text in concern.text, states.standing(summary, "launched"):
        assert "cannot read its seals (No server has the segment)" in text
    sealed.is_readable = True
    await sealed.guarded()
    assert len(sealed.record.launch.stages) == 2 and not Summary.of(sealed.record, 0).launch_held_by


async def test_deaths_that_are_too_few_to_take_it_back_hold_the_handover_while_they_go_on():
    def briefly(processes, blocks):
        record = launch_guards.launched(processes, blocks, stage_us=HOUR_US)
        experiment = replace(record.experiment, launch=replace(record.launch, guard_blocks=28))
        return record.extended(experiment, 0)

    for dying, is_held in (range(140, 150), True), (range(110, 120), False):
        sealed = Sealed({}, briefly)
        sealed.late, sealed.failures = None, 0
        for block in dying:
            sealed._whole["c01", block] = replace(sealed._whole["c01", block], deaths=Deaths(1, (), 0))
        assert not await sealed.guarded()
        with pytest.raises(InputError, match="10 deaths in the last 20h") if is_held else nullcontext():
            launching.hand_over(sealed.record, 151 * HOUR_US, "me")


async def watched_launch(launch_s, harmful_from):
    def serve(at, cluster, treated):
        on_treatment[cluster] = at > launch_s + 130 and bool(treated)
        is_harmed = treated and harmful_from and cluster == "abcd"[harmful_from - 1] and on_treatment[cluster]
        return {"x": (100, 0.4 if is_harmed else 0.002)}

    rig, on_treatment = Rig(serve, clusters="abcd"), {}
    fields = {"block_us": 60 * S, "blocks": 12, "coin": "matched"}
    await rig.catalog.create(plan("pool", 0, {"x": Metric("lower")}, "abcd", **fields))
    await rig.run_until(launch_s)
    await rig.catalog.launch(launching.ShipIt(rig.catalog.record_of("pool"), "Ship it.", 6), 900 * S, "")
    return rig, on_treatment


@pytest.mark.parametrize("launch_s", [400, 1000], ids=["while-it-runs", "after-its-end"])
@pytest.mark.parametrize("harmful_from", [1, 2, 4, None], ids=["a-tenth", "half", "all", "sound"])
async def test_the_harm_watch_guards_every_stage(launch_s, harmful_from, monkeypatch):
    def with_all_earned(stages, later, **fields):
        later = (each.from_block(stages[0].first_block + 15 * at) for at, each in enumerate(later, 1))
        return Launch(stages=(*stages, *later), **fields)

    monkeypatch.setattr(launching, "Launch", with_all_earned)
    rig, on_treatment = await watched_launch(launch_s, harmful_from)
    await rig.run_until(launch_s + 2800)
    record = rig.catalog.record_of("pool")
    if harmful_from:
        began_us = record.experiment.start_of(record.experiment.treated_from["abcd"[harmful_from - 1]])
        assert record.trip and record.halted_us < max(began_us, T0 + (launch_s + 130) * S) + 800 * S
    else:
        assert not record.suspensions and all(on_treatment.values())


@pytest.mark.parametrize("harmful_from", [1, 2, None], ids=["a-tenth", "half", "sound"])
async def test_harm_is_never_tried_on_more_though_its_stage_has_served_its_time(harmful_from):
    rig, on_treatment = await watched_launch(1000, harmful_from)
    for at_s in range(1020, 3800, 20):
        await rig.run_until(at_s)
        record = rig.catalog.record_of("pool")
        stages, block = record.launch.stages, record.experiment.block_at(T0 + at_s * S)
        await rig.catalog.advance_launch(
            "pool", len(stages), Served(15 * (block > stages[-1].first_block + 2))
        )
    assert stages[-1].clusters == (harmful_from or 4) and bool(record.trip) == bool(harmful_from)
    assert harmful_from or (not record.suspensions and all(on_treatment.values()))


@pytest.mark.parametrize("doubles_in_days", [2, None], ids=["creeping", "steady"])
def test_harm_that_creeps_for_days_does_not_become_what_is_usual(doubles_in_days):
    record = launch_guards.launched([1], 100)
    start_us, suspensions = record.experiment.start_of(record.launch.first_block), ()
    suspender = Suspender(record.versions[-1], start_us)
    for second in range(600, 4 * 86400, 600):
        days = second / 86400
        level = 10 * (1 + 0.2 * np.sin(2 * np.pi * days)) * (1 + days / (doubles_in_days or np.inf))
        totals = {"ms": (12_000, 12_000 * level), presence_of("ms"): (12_000, 12_000)}
        reading = np.array([[each.read(totals, 600) for each in suspender.signals]], float)
        if suspensions := suspender.look(record, reading.transpose(2, 0, 1), start_us + second * S)[0]:
            break
    assert [each.trip.rule for each in suspensions] == ["twice_as_bad"] * bool(doubles_in_days)
