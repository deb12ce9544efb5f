"""The choice of the next action, against a target that is simulated in steps of a second."""

import random

import pytest

from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.rules import SAVE, Action, Returned, Running, Want, Wanted, choose
from switchback.agent.targets.state import UNSETTLED, State
from switchback.agent.targets.target import Reading, TargetError

S = 1_000_000
CONTROL, TREATMENT, MIXED, FOREIGN = 4, 16, -1, 9


def want(value, setting="pool"):
    return Want(setting, {setting: value}, {setting: CONTROL}, ({setting: TREATMENT},))


class World:
    """A write takes `takes_s` to serve, and reads as MIXED meanwhile."""

    def __init__(self, takes_s=0, converges_s=60, tells=False):
        self.takes_s, self.converges_us, self.tells = takes_s, converges_s * S, tells
        self.state, self.now_s, self.writes, self.stuck_s = State(), 0, [], []
        self.asked, self.serves_s = CONTROL, 0
        self.refused, self.never_serves, self.unreadable_on = (), (), ()

    def read(self):
        if self.asked in self.unreadable_on:
            return TargetError("no answer")
        if self.now_s >= self.serves_s and self.asked not in self.never_serves:
            return Reading({"pool": self.asked})
        return Reading({"pool": self.asked}, converging=True) if self.tells else Reading({"pool": MIXED})

    def choose(self, observed, *wants, recorded=True):
        wanted = Wanted(frozenset(["pool"]), wants, self.state.pending if recorded else PendingRestore())
        self.step = choose(self.state, wanted, observed, self.now_s * S, self.converges_us)
        self.state = self.step.state
        return self.step.action

    def run(self, seconds, value=None, **how):
        wants = [] if value is None else [want(value)]
        for _ in range(seconds):
            action = self.choose(self.read(), *wants, **how)
            self.said = self.step
            self.stuck_s += [self.now_s] * self.step.stuck
            if action is Action.APPLY:
                self.writes.append((self.now_s, asked := self.state.applying.values["pool"]))
                if asked not in self.refused and asked != self.asked:
                    self.asked, self.serves_s = asked, self.now_s + self.takes_s
                self.choose(Returned("refused" * (asked in self.refused)), *wants)
            self.now_s += 1

    def times_of(self, value):
        return [at_s for at_s, each in self.writes if each == value]

    @property
    def troubles(self):
        return [kind for _, kind in self.said.troubles if kind != "converging"]


@pytest.mark.parametrize("tells", [False, True])
def test_a_slow_change_is_made_once_and_waited_for(tells):
    world = World(takes_s=50, tells=tells)
    for value in TREATMENT, CONTROL, TREATMENT, None:
        world.run(100, value)
        assert not world.troubles
    assert [value for _, value in world.writes] == [TREATMENT, CONTROL] * 2
    assert not (world.stuck_s or world.state.pending or world.state.rolled_back)


def test_no_treatment_is_applied_before_the_ledger_has_its_restore():
    (world := World()).run(10, TREATMENT, recorded=False)
    assert world.state.pending and not world.writes


@pytest.mark.parametrize("fault", ["never_serves", "unreadable_on"])
def test_a_stuck_treatment_goes_back_to_control_and_is_retried_ever_less_often(fault):
    setattr(world := World(takes_s=5), fault, [TREATMENT])
    world.run(1200, TREATMENT)
    assert world.times_of(TREATMENT) == [1, 121, 301, 601, 1141]
    assert world.times_of(CONTROL) == world.stuck_s == [61, 181, 361, 661]
    assert world.troubles == ["unconfirmed"] and "--converges-within" in world.said.troubles[0][0]


def test_a_stuck_treatment_is_not_retried_until_control_is_serving():
    world = World(converges_s=3)
    world.run(2, CONTROL)
    world.never_serves = TREATMENT, CONTROL
    world.choose(Reading({"pool": CONTROL}), want(TREATMENT))
    world.choose(Returned(), want(TREATMENT))
    world.run(300, TREATMENT)
    assert not world.times_of(TREATMENT) and "left_on_treatment" in world.troubles


def test_a_refused_treatment_backs_off_and_counts_as_no_stuck_change():
    (world := World()).refused = [TREATMENT]
    world.run(300, TREATMENT)
    times = world.times_of(TREATMENT)
    assert len(times) <= 11 and times[-1] - times[-2] == 64 and not world.stuck_s
    world.refused = ()
    world.run(65, TREATMENT)
    assert world.asked == TREATMENT and not world.troubles


def test_control_is_retried_within_the_time_that_a_halt_waits():
    (world := World()).run(5, TREATMENT)
    world.refused = [CONTROL]
    world.run(20)
    assert world.times_of(CONTROL) == [5, 6, 8, 12, 16, 20, 24] and world.troubles == ["left_on_treatment"]


@pytest.mark.parametrize("tells", [False, True])
def test_a_halt_overtakes_a_converging_treatment_and_stays_pending_until_control_serves(tells):
    (world := World(takes_s=30, tells=tells)).run(10, TREATMENT)
    world.run(10)
    assert (
        world.times_of(CONTROL) == [10] and world.state.pending and "not serving yet" in world.said.not_back
    )
    world.run(30)
    assert world.times_of(CONTROL) == [10] and not world.state.pending


def test_the_next_agent_restores_a_change_that_was_half_way():
    (world := World(takes_s=30)).run(10, TREATMENT)
    stored = PendingRestore.decode(world.state.pending.encode())
    world.state = State().inheriting(stored, stored.movable)
    world.run(40)
    assert world.asked == CONTROL and not world.state.pending


@pytest.mark.parametrize("then", [TREATMENT, None])
def test_somebody_elses_deploy_is_waited_for_and_a_halt_is_not(then):
    (world := World(tells=True)).run(5, TREATMENT)
    world.serves_s = 500
    world.run(300, then)
    assert [value for _, value in world.writes] == [TREATMENT] + [CONTROL] * (then is None)
    assert not (world.troubles or world.stuck_s)


@pytest.mark.parametrize(("by_hand", "trouble"), [(FOREIGN, ["differs_from_control"]), (CONTROL, [])])
def test_a_value_that_somebody_sets_once_treatment_has_served_stays(by_hand, trouble):
    (world := World(takes_s=5)).run(10, TREATMENT)
    world.asked = by_hand
    world.run(200, TREATMENT)
    assert (world.asked, world.troubles, bool(world.state.rolled_back)) == (by_hand, trouble, not trouble)


@pytest.mark.parametrize("then", [TREATMENT, None])
def test_somebody_elses_value_stays_through_their_deploy(then):
    (world := World(tells=True)).run(5, TREATMENT)
    world.asked = FOREIGN
    world.run(5, TREATMENT)
    world.serves_s = 100
    world.run(200, then)
    assert world.asked == FOREIGN and world.state.pending


@pytest.mark.parametrize(
    ("applying", "then", "action"),
    [
        (TREATMENT, [want(TREATMENT)], Action.WAIT),
        (TREATMENT, [want(CONTROL)], Action.INTERRUPT),
        (TREATMENT, [], Action.INTERRUPT),
        (CONTROL, [want(TREATMENT)], Action.WAIT),
        (CONTROL, [], Action.WAIT),
    ],
)
def test_only_a_treatment_that_is_no_longer_wanted_is_interrupted(applying, then, action):
    (world := World()).run(3, TREATMENT + CONTROL - applying)
    assert world.choose(world.read(), want(applying)) is Action.APPLY
    assert world.choose(Running(), *then) is action


def test_a_restore_does_not_wait_for_another_experiments_apply():
    world, both = World(), (want(TREATMENT, "a"), want(TREATMENT, "b"))
    world.choose(Reading({"a": CONTROL, "b": CONTROL}), *both)
    world.choose(Reading({"a": CONTROL, "b": CONTROL}), *both)
    world.choose(Returned(), *both)
    world.choose(reading := Reading({"a": TREATMENT, "b": CONTROL}), *both)
    assert (world.state.applying.values, world.choose(Running(), *both)) == ({"b": TREATMENT}, Action.WAIT)
    assert world.choose(Running(), both[1]) is Action.INTERRUPT
    for values in {"a": CONTROL}, {"b": TREATMENT}:
        world.choose(Returned(*(("interrupted", True) if "a" in values else ())), both[1])
        assert world.choose(reading, both[1]) is Action.APPLY and world.state.applying.values == values
        reading = Reading({"a": CONTROL, "b": CONTROL})


def test_a_saved_treatment_is_pending_until_control_is_seen_to_be_saved():
    (world := World()).run(3, TREATMENT)
    world.choose(Reading({"pool": TREATMENT}, saves=1))
    world.choose(Returned())
    assert world.choose(Reading({"pool": CONTROL}, revision=1, saves=1)) is Action.APPLY
    assert world.state.applying == SAVE and world.choose(Returned()) and world.state.pending
    world.choose(Reading({"pool": CONTROL}, revision=1, saves=2))
    assert not world.state.pending


@pytest.mark.parametrize("seed", range(200))
def test_control_returns_after_any_run_of_faults_and_nothing_is_forgotten_before(seed):
    draw = random.Random(seed)
    world = World(draw.choice([0, 3, 20]), draw.choice([0, 5, 60]), draw.random() < 0.5)
    for _ in range(30):
        for fault in "refused", "never_serves", "unreadable_on":
            setattr(world, fault, [each for each in (CONTROL, TREATMENT) if draw.random() < 0.15])
        if draw.random() < 0.2:  # Its watchdog, or the next agent, takes over.
            pending = world.state.pending.with_unsettled(world.state.settings_in(*UNSETTLED))
            world.state = State().inheriting(pending, pending.movable)
        world.run(draw.choice([1, 4, 30]), draw.choice([CONTROL, TREATMENT, TREATMENT, None]))
        assert world.asked == CONTROL or world.state.pending
    world.refused = world.never_serves = world.unreadable_on = ()
    world.run(100)
    assert world.asked == CONTROL and not world.state.pending


@pytest.mark.parametrize("then", [TREATMENT, CONTROL, None])
@pytest.mark.parametrize("taken_over", [False, True])
def test_a_treatment_that_has_served_and_then_cannot_be_read_goes_back_to_control(then, taken_over):
    (world := World()).run(5, TREATMENT)
    world.unreadable_on = TREATMENT, CONTROL
    if taken_over:
        world.state = State().inheriting(world.state.pending, world.state.pending.movable)
    world.run(600, then)
    assert world.writes == [(1, TREATMENT), (65 if then == TREATMENT else 5, CONTROL)]
    assert world.state.pending and not world.stuck_s
    world.unreadable_on = ()
    world.run(5, then)
    assert world.asked == (then or CONTROL) and not (world.troubles or world.state.rolled_back)


@pytest.mark.parametrize("fails_first", [False, True])
@pytest.mark.parametrize("reading", [Reading({"pool": None}), Reading({"pool": TREATMENT}, converging=True)])
def test_a_treatment_that_has_served_and_then_does_not_is_nobody_elses_value(reading, fails_first):
    (world := World()).run(5, TREATMENT)
    for observed in [TargetError("no answer")] * fails_first + [reading, reading]:
        if world.choose(observed, want(TREATMENT)) is Action.APPLY:
            world.choose(Returned())
    assert [kind for _, kind in world.step.troubles] == ["converging"]
    assert world.choose(reading) is Action.APPLY and world.state.applying.values == {"pool": CONTROL}


def test_a_treatment_that_could_not_be_read_rests_before_it_is_tried_again():
    (world := World()).run(5, TREATMENT)
    world.unreadable_on = [TREATMENT]
    world.run(150, TREATMENT)
    assert world.writes == [(1, TREATMENT), (65, CONTROL), (125, TREATMENT)]


def test_a_short_run_of_failed_readings_changes_nothing():
    (world := World()).run(5, TREATMENT)
    for unreadable_on in [[TREATMENT], []] * 3:
        world.unreadable_on = unreadable_on
        world.run(50, TREATMENT)
    assert world.writes == [(1, TREATMENT)] and not world.troubles


def test_failed_readings_do_not_undo_what_is_known_to_be_somebody_elses():
    (world := World()).run(5, TREATMENT)
    world.asked = FOREIGN
    world.run(1, TREATMENT)
    world.unreadable_on = FOREIGN, TREATMENT
    world.run(100)
    assert world.asked == FOREIGN
    world.asked, shipped = TREATMENT, PendingRestore(control={"pool": CONTROL}, applied={"pool": [CONTROL]})
    world.state = State().inheriting(shipped, shipped.movable)  # As a restored backup leaves it.
    world.run(100)
    assert world.asked == TREATMENT


class Rollout(World):
    """It reads as the last change that finished."""

    finished = CONTROL

    def read(self):
        self.finished = self.asked if self.now_s >= self.serves_s else self.finished
        return Reading({"pool": self.finished})

    def restart_agent(self):
        stored = PendingRestore.decode(self.state.pending.encode())
        self.state = State().inheriting(stored, stored.movable)


@pytest.mark.parametrize("restarts", [False, True])
def test_control_that_undoes_half_a_rollout_is_pending_for_as_long_as_a_change_may_take(restarts):
    (world := Rollout(takes_s=30)).run(20, TREATMENT)
    if restarts:
        world.restart_agent()
    world.run(60)
    assert world.state.pending and world.state.unproven and "on its way" in world.said.not_back
    world.run(1)
    assert world.times_of(CONTROL) == [20] and not (world.state.pending or world.stuck_s or world.troubles)


def test_control_that_undoes_a_stuck_rollout_is_not_taken_as_serving_at_once():
    (world := Rollout(takes_s=90)).run(70, TREATMENT)
    assert world.times_of(CONTROL) == [61] and world.state.unproven


def test_treatment_that_undoes_an_earlier_agent_s_half_restore_is_not_taken_as_serving_at_once():
    (world := Rollout(takes_s=30)).run(40, TREATMENT)
    world.run(20)
    world.restart_agent()
    world.run(60, TREATMENT)
    assert world.state.unproven
    world.run(1, TREATMENT)
    assert not (world.state.unproven or world.state.pending.unsettled or world.state.rolled_back)


def test_rollouts_that_finish_are_serving_as_soon_as_they_show():
    world = Rollout(takes_s=30)
    for value in TREATMENT, CONTROL, TREATMENT, None:
        world.run(33, value)
        assert not world.state.pending.unsettled


@pytest.mark.parametrize("starting", [Reading({"pool": None}), Reading({"pool": CONTROL}, converging=True)])
@pytest.mark.parametrize(
    ("instance", "then", "is_rollback"),
    [(2, [CONTROL], False), (2, [TREATMENT, CONTROL], True), (None, [CONTROL], True)],
)
def test_a_restart_explains_the_first_value_after_it_however_late_that_comes(
    starting, instance, then, is_rollback
):
    (world := World()).run(5, TREATMENT)
    for reading in starting, starting, *(Reading({"pool": value}) for value in then):
        action = world.choose(reading._replace(instance=instance), want(TREATMENT))
    assert bool(world.state.rolled_back) == is_rollback == (action is not Action.APPLY)
