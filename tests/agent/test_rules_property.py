"""The driver's rules against a team that edits, writes that fail half way, failed readings and restarts.

The checks know only what the target holds and who put it there, and nothing of the driver's phases.
"""

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import (
    RuleBasedStateMachine,
    invariant,
    precondition,
    rule,
    run_state_machine_as_test,
)

from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.rules import Action, Returned, Want, Wanted, choose
from switchback.agent.targets.state import UNSETTLED, State
from switchback.agent.targets.target import Reading, TargetError

S = 1_000_000
CONVERGES_S = 10
CONTROL = {"pool": 4, "idle": 1, "timeout": 500}
TREATMENT = {"pool": 16, "idle": 2, "timeout": 500}
FIRST = CONTROL | {"unused": 7}
"""No arm names the last."""
HOTFIX = 99


class Server:
    """Like a Valkey: a write serves at once, and can look at what it replaces."""

    takes_s, can_compare = 0, True

    def __init__(self):
        self.asked, self.serving, self.left_s = dict(FIRST), dict(FIRST), None

    def read(self):
        return Reading(dict(self.serving), is_atomic=True)

    def given(self, change):
        return change.without([n for n in change.values if not change.may_replace(n, self.asked[n])]).values

    def store(self, values):
        if self.asked != self.asked | values or (self.left_s is None and self.serving != self.asked):
            self.asked, self.left_s = self.asked | values, self.takes_s
        self.pass_time(0)

    edit = store

    def pass_time(self, seconds):
        if self.left_s is not None and (left_s := self.left_s - seconds) > 0:
            self.left_s = left_s
        elif self.left_s is not None:
            self.serving, self.left_s = dict(self.asked), None


class Deployment(Server):
    takes_s = 4

    def read(self):
        converging = self.serving != self.asked
        return Reading(dict(self.asked), converging, instance="uid", tells=True, asked=dict(self.asked))


class ConfigMap(Deployment):
    """Only the agent replaces its pods."""

    def edit(self, values):
        self.asked = self.asked | values


class File(Server):
    """The manual's commands: `--apply` replaces the whole file with what it is given."""

    takes_s, can_compare = 4, False

    def read(self):
        return Reading(dict(self.asked), self.serving != self.asked, tells=True)

    def given(self, change):
        return change.others | change.values


class PlainFile(File):
    """Its `--read` never says whether it is converging."""

    takes_s = 0

    def read(self):
        return Reading(dict(self.serving))


class Driving(RuleBasedStateMachine):
    def __init__(self, kind):
        super().__init__()
        self.target, self.state, self.now_s = kind(), State(), 0
        self.values, self.is_away, self.is_readable, self.fails_after = {}, False, True, None
        self.writes, self.last_failed = 0, None
        self.hotfixes, self.unread = set(), set()
        """The team's, and those of them that no reading has shown to the agent that runs now."""
        self.has_read, self.has_shown, self.awaits_showing = False, set(), set()
        """Of the agent that runs now. The last are settings whose first treatment has yet to read back."""
        self.broken_off = set()
        """Since the last reading."""
        self.mistaken = set()
        """A write broke off before the team's value was read, so that looks like half of the write."""

    def choose(self, observed):
        wants = (Want("e", self.values, CONTROL, (TREATMENT,)),) if self.values else ()
        wanted = Wanted(frozenset(FIRST), wants, self.state.pending)
        step = choose(self.state, wanted, observed, self.now_s * S, CONVERGES_S * S)
        self.state = step.state
        return step.action

    def look(self):
        if not self.is_readable:
            return self.choose(TargetError("no answer"))
        reading, self.has_read, self.unread, self.broken_off = self.target.read(), True, set(), set()
        self.has_shown |= {name for name in self.awaits_showing if reading.values[name] == TREATMENT[name]}
        self.awaits_showing -= self.has_shown
        return self.choose(reading)

    def write(self):
        change, target = self.state.applying, self.target
        try:
            given = target.given(change)
        except TargetError as error:
            self.choose(Returned.of(error))
            return
        if not target.can_compare and self.has_read:
            assert given.keys() == FIRST.keys(), "a command gets the same names every time"
        if change.is_control and self.last_failed:
            assert given | self.last_failed == self.last_failed | given, "a retry repeats the write"
        landing = dict(list(given.items())[: self.fails_after])
        undone = {name for name in self.hotfixes if landing.get(name, HOTFIX) != HOTFIX}
        assert undone <= (set() if target.can_compare else self.unread | self.mistaken), (
            "the team's value was overwritten"
        )
        self.hotfixes -= undone
        self.awaits_showing |= {n for n, v in change.values.items() if v != CONTROL[n]} - self.has_shown
        target.store(landing)
        self.writes += 1
        if self.fails_after is not None and not target.can_compare:
            self.broken_off |= change.values.keys()
            self.mistaken |= self.hotfixes & self.unread & self.broken_off
        self.last_failed = given if change.is_control and self.fails_after is not None else None
        self.choose(Returned("" if self.fails_after is None else "it failed half way"))

    @rule(seconds=st.sampled_from([1, 1, 2, 6, 15]))
    def run(self, seconds):
        for _ in range(seconds):
            if not self.is_away and self.look() is Action.APPLY:
                self.write()
            self.now_s += 1
            self.target.pass_time(1)
            self.no_treatment_is_forgotten()

    @rule(values=st.sampled_from([TREATMENT, TREATMENT, CONTROL, {}]), seconds=st.sampled_from([0, 2, 8]))
    def schedule(self, values, seconds):
        self.values, self.last_failed = values, None
        self.run(seconds)

    @rule(
        fails_after=st.sampled_from([None, None, 0, 1, 4]), is_readable=st.sampled_from([True, True, False])
    )
    def set_faults(self, fails_after, is_readable):
        self.fails_after, self.is_readable, self.last_failed = fails_after, is_readable, None

    @rule(name=st.sampled_from(sorted(FIRST)), is_hotfix=st.booleans())
    def edit(self, name, is_hotfix):
        if is_hotfix and name in self.awaits_showing | self.broken_off and not self.target.read().asked:
            return  # Nothing could tell that from a treatment that the target caps, or from half a write.
        self.target.edit({name: HOTFIX if is_hotfix else FIRST[name]})
        self.hotfixes = self.hotfixes | {name} if is_hotfix else self.hotfixes - {name}
        self.unread, self.last_failed = self.unread | {name}, None

    @precondition(lambda self: not self.is_away and self.target.can_compare)
    @rule(name=st.sampled_from(sorted(CONTROL)))
    def edit_between_a_reading_and_its_write(self, name):
        if self.look() is Action.APPLY:
            self.edit(name, is_hotfix=True)
            self.write()

    @rule(stays_away=st.booleans())
    def restart(self, stays_away):
        """The agent and its watchdog are killed."""
        pending = self.state.pending.with_unsettled(self.state.settings_in(*UNSETTLED))
        stored = PendingRestore.decode(pending.encode())
        self.state, self.is_away = State().inheriting(stored, stored.movable), stays_away
        self.has_read, self.has_shown, self.awaits_showing = False, set(), set()
        self.unread, self.broken_off, self.last_failed = set(FIRST), set(), None

    @invariant()
    def no_treatment_is_forgotten(self):
        for name in "pool", "idle":
            if TREATMENT[name] in (self.target.asked[name], self.target.serving[name]):
                assert name in self.state.pending.control

    def teardown(self):
        """The faults end, and the experiment is halted."""
        self.is_away, self.values = False, {}
        self.set_faults(None, True)
        self.run(4 * CONVERGES_S)
        assert self.target.asked == FIRST | dict.fromkeys(self.hotfixes, HOTFIX)
        for name in {"pool", "idle"} - self.hotfixes:
            assert self.target.serving[name] != TREATMENT[name]
        writes = self.writes
        self.run(4 * CONVERGES_S)
        assert self.writes == writes, "the writes cease"
        assert self.hotfixes or self.target.serving != FIRST or not self.state.pending


KINDS = [Server, Deployment, ConfigMap, File, PlainFile]


@pytest.mark.parametrize("kind", KINDS)
def test_a_third_value_stays_and_a_halt_reaches_control_or_the_teams_value(kind):
    limits = settings(
        max_examples=200, stateful_step_count=25, deadline=None, derandomize=True, database=None
    )
    run_state_machine_as_test(lambda: Driving(kind), settings=limits)


@pytest.mark.parametrize("kind", KINDS)
def test_a_healthy_run_has_one_write_for_each_flip(kind):
    driving = Driving(kind)
    for flips, values in enumerate([TREATMENT, CONTROL, TREATMENT, {}], 1):
        driving.schedule(values, 8)
        assert (driving.target.serving, driving.writes) == (FIRST | values, flips)
    assert not driving.state.pending


@pytest.mark.parametrize("is_halted", [False, True])
@pytest.mark.parametrize("kind", [Server, File, PlainFile])
def test_a_treatment_that_reads_back_as_another_value_is_still_undone(kind, is_halted):
    class Capped(kind):
        def store(self, values):
            super().store(
                {name: min(value, 10) if name == "pool" else value for name, value in values.items()}
            )

    (driving := Driving(Capped)).schedule(TREATMENT, 4)
    assert driving.target.asked["pool"] == 10
    if is_halted:
        driving.restart(stays_away=False)
    driving.schedule({} if is_halted else TREATMENT, CONVERGES_S + 4)
    assert driving.target.serving == FIRST


@pytest.mark.parametrize("kind", KINDS)
def test_the_teams_value_can_be_the_next_experiments_control(kind):
    (driving := Driving(kind)).schedule(TREATMENT, 8)
    driving.target.asked = driving.target.serving = FIRST | {"pool": HOTFIX}
    driving.hotfixes = {"pool"}
    driving.schedule({}, 8)
    state, wants = driving.state, (Want("next", {"pool": 32}, {"pool": HOTFIX}, ({"pool": 32},)),)
    for _ in range(2):
        state = choose(
            state, Wanted(frozenset(FIRST), wants, state.pending), driving.target.read(), 0, S
        ).state
    assert state.applying.values == {"pool": 32} and state.pending.control == {"pool": HOTFIX}


@pytest.mark.parametrize(("then", "waits_s"), [({}, 0), (CONTROL, CONVERGES_S)], ids=["halt", "flip"])
def test_the_old_value_of_a_setting_that_the_team_is_deploying_is_not_passed_on(then, waits_s):
    (driving := Driving(File)).schedule(TREATMENT, 8)
    driving.values, began_s = then, driving.now_s
    while driving.choose(Reading(TREATMENT | {"unused": None}, True, tells=True)) is not Action.APPLY:
        driving.now_s += 1
    assert (driving.target.given(driving.state.applying), driving.now_s - began_s) == (CONTROL, waits_s)


def test_one_that_only_the_agents_own_rollout_hides_is_passed_on():
    (driving := Driving(File)).schedule(TREATMENT, 3)
    driving.values = {}
    assert driving.choose(Reading(dict.fromkeys(FIRST), True, tells=True)) is Action.APPLY
    assert driving.target.given(driving.state.applying) == FIRST
