"""What the ledger makes of nodes with `on_flip`. Block 1 is treatment, from 60 s to 120 s."""

from types import SimpleNamespace

import pytest

from switchback.ledger.callbacks import MAX_PENDING, OTHERS, SHARED
from switchback.ledger.ledger import Ledger
from switchback.ledger.lost import farewells
from switchback.ledger.records import RESTORE, Join, Leave, Mark
from switchback.ledger.seal import LATEST_FORMAT
from switchback.server.halting.halt_status import halt_status_of
from switchback.server.halting.unconfirmed import exposures
from switchback.server.ingest.senders import Senders
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, DriverReport, Duty, Vouch
from tests.ledger.driver import T0, Driver, S, plan, us
from tests.reports.logs import new_record


class Cluster(Driver):
    def __init__(self, format=LATEST_FORMAT):
        super().__init__(format)
        self.at(60).open(1)

    def report(self, stream, lived, *sure, owed=True, shared=False, serves_others=True, **said):
        self.at(lived[1])
        if stream not in self.seqs:
            self.apply(Join(stream, stream, "cache", us(lived[0])))
        vouches = tuple(Vouch("e", 1, Arm.TREATMENT, us(a), us(b)) for a, b in sure)
        duties = (Duty("e", ("pool",), owed, us(lived[0])),)
        own = DriverReport(0, shared, serves_others, *map(us, lived), vouches, duties, **said)
        self.send(stream, lived[1], cache=CacheReport(driver=own))

    def unconfirmed(self, block=1):
        ledger = Ledger.restore(self.ledger.checkpoint())
        return [((each.from_us - T0) / S, (each.to_us - T0) / S) for each in ledger.doubts(plan(block))]

    def reach(self, *connected):
        state = Ledger.restore(self.ledger.checkpoint()).state
        state.cluster = "a"
        senders = SimpleNamespace(agents=Senders().agents, by_stream=dict.fromkeys(connected))
        return halt_status_of(SimpleNamespace(state=state, senders=senders))

    def holds_up_a_halt(self):
        return [each.name for each in exposures(new_record(), [], [self.reach()], [], 0) if each.pending]


def test_a_healthy_cache_leaves_only_its_flip_unconfirmed():
    (cluster := Cluster()).report("a", (50, 90), (61, 90))
    cluster.report("a", (90, 125), (61, 119.5))
    assert cluster.unconfirmed() == [(60, 61)]


def test_each_cache_vouches_for_itself_and_a_silent_one_for_nothing():
    (cluster := Cluster()).report("a", (50, 80), (60, 70))
    cluster.report("b", (50, 125), (60, 125))
    assert cluster.unconfirmed() == [(70, 120)]
    cluster.report("a", (80, 125), (85, 125))
    assert cluster.unconfirmed() == [(70, 85)]


@pytest.mark.parametrize(
    ("end", "owing"),
    [(Leave("a", None), []), (Mark("a", True, "admin"), []), (Mark("a", True, RESTORE), ["a"])],
    ids=["delivered", "marked", "restored"],
)
def test_a_cache_is_unconfirmed_until_it_leaves_the_roster_and_owes_nothing_if_known_to_be_dead(end, owing):
    (cluster := Cluster()).report("a", (50, 80), (60, 80))
    assert cluster.holds_up_a_halt() == ["a"]
    cluster.at(90).apply(end)
    assert (cluster.unconfirmed(), cluster.holds_up_a_halt()) == ([(80, 90)], owing)
    assert cluster.reach().driver_troubles == []


@pytest.mark.parametrize("by", [None, RESTORE])
@pytest.mark.parametrize("answer", ["report", "adopter", "web-1", SHARED])
def test_a_node_that_may_only_be_frozen_owes_control_until_somebody_answers_for_it(by, answer):
    (cluster := Cluster()).apply(join := Join("a", "web-1", "cache", us(50)))
    cluster.report("a", (50, 80), (60, 80))
    cluster.at(90).apply(Mark("a", True, by))
    if answer in ("report", "adopter"):
        cluster.apply(join)
    assert cluster.holds_up_a_halt() == ["web-1"]
    if answer == "report":
        cluster.report("a", (80, 95), owed=False)
    elif answer == "adopter":
        cluster.apply(Leave("a", None))
    else:
        assert cluster.ledger.state.callbacks.can_retire(answer)
        cluster.apply(Mark(answer, True, "admin"))
    assert cluster.holds_up_a_halt() == []


@pytest.mark.parametrize("answer", ["report", "adopter", "web-1", SHARED])
def test_a_cache_that_may_only_be_cut_off_stays_unconfirmed(answer):
    (cluster := Cluster()).apply(join := Join("a", "web-1", "cache", us(50)))
    cluster.report("a", (50, 80), (60, 80))
    cluster.at(90).apply(Mark("a", True, None))
    assert cluster.unconfirmed() == [(80, 120)]
    cluster.at(180).open(3)
    cluster.ledger.seal("e", 1)
    assert cluster.unconfirmed(3) == [(180, 240)]
    (advice,) = cluster.reach().driver_troubles
    assert "web-1" in advice and "`switchback mark a NAME --gone`" in advice
    cluster.at(200).apply(join if answer in ("report", "adopter") else Mark(answer, True, "admin"))
    if answer == "report":
        cluster.report("a", (190, 240), (200, 240))
    elif answer == "adopter":
        cluster.apply(Leave("a", None))
    assert (cluster.unconfirmed(3), cluster.reach().driver_troubles) == ([(180, 200)], [])


def test_a_cache_that_was_cut_off_before_it_heard_of_the_experiment_stays_unconfirmed():
    (cluster := Cluster()).report("a", (50, 60), owed=False)
    cluster.at(90).apply(Mark("a", True, None))
    assert (cluster.unconfirmed(), cluster.holds_up_a_halt()) == ([(60, 120)], [])


def test_a_silent_node_that_serves_no_others_excludes_nothing():
    (cluster := Cluster()).report("a", (50, 80), serves_others=False)
    cluster.at(90).apply(Mark("a", True, None))
    assert (cluster.unconfirmed(), cluster.reach().driver_troubles) == ([], [])


def test_a_report_from_before_fleet_time_was_known_is_shifted_as_its_rows_are():
    (cluster := Cluster()).at(100).apply(Join("a", "a", "cache", us(70)))
    own = DriverReport(0, False, True, us(10), us(20), finished=True)
    cluster.send("a", None, cache=CacheReport(driver=own), shift_us=60 * S)
    assert cluster.unconfirmed() == [(70, 80)]


def test_a_cache_that_closes_in_order_costs_nothing():
    (cluster := Cluster()).report("a", (50, 80), (60, 80), finished=True)
    cluster.at(90).apply(Leave("a", None))
    assert cluster.unconfirmed() == []


@pytest.mark.parametrize("has_children", [False, True])
def test_a_halt_waits_for_an_operator_if_a_parent_has_left_children_on_treatment(has_children):
    (cluster := Cluster()).report("a", (50, 80), serves_others=False, finished=True, owed=has_children)
    cluster.at(90).apply(Leave("a", None))
    assert cluster.holds_up_a_halt() == ["a"] * has_children and cluster.unconfirmed() == []
    cluster.apply(Mark("a", True, "admin"))
    assert cluster.holds_up_a_halt() == []


def test_a_cache_that_turns_out_to_send_tokens_need_never_have_vouched():
    (cluster := Cluster()).report("a", (50, 70))
    cluster.report("a", (70, 80), serves_others=False)
    assert cluster.unconfirmed() == []


def test_a_vouch_for_another_arm_or_from_a_doubted_clock_confirms_nothing():
    (cluster := Cluster()).at(120).open(2)
    cluster.report("a", (50, 180), (60, 180))
    assert (cluster.unconfirmed(1), cluster.unconfirmed(2)) == ([], [(120, 180)])
    (cluster := Cluster()).clock_in_doubt = True
    cluster.report("a", (50, 125), (60, 125))
    assert cluster.unconfirmed() == [(60, 120)]


def test_a_shared_callback_confirms_nothing_until_an_operator_answers_for_it():
    (cluster := Cluster()).report("a", (70, 80), (70, 80), shared=True)
    assert cluster.ledger.state.callbacks.is_shared("a")
    assert "Upgrade its SDK" in cluster.reach("a").driver_troubles[0]
    cluster.report("a", (80, 90), shared=True, owed=False, finished=True)
    cluster.apply(Leave("a", None))
    assert (cluster.unconfirmed(), cluster.holds_up_a_halt()) == ([(70, 120)], [])
    (advice,) = cluster.reach().driver_troubles
    assert f"`switchback mark a {SHARED} --gone`" in advice and cluster.ledger.state.callbacks.can_retire(
        SHARED
    )
    cluster.at(100).apply(Mark(SHARED, True, "admin"))
    assert (cluster.unconfirmed(), cluster.reach().driver_troubles) == ([(70, 100)], [])


@pytest.mark.parametrize("end", ["delivered", "silent", "restored"])
def test_only_an_operator_answers_for_a_shared_callback_that_died_on_treatment(end):
    (cluster := Cluster()).report("a", (50, 80), (60, 80), shared=True)
    ends = {"delivered": [Leave("a", None)], "silent": [Mark("a", True, None)]}
    for record in ends.get(end) or farewells(cluster.ledger):
        cluster.at(90).apply(record)
    assert cluster.holds_up_a_halt() == ["a"]
    assert "MAY BE LEFT ON TREATMENT" in cluster.reach().driver_troubles[-1]
    cluster.at(200).open(3)
    cluster.ledger.seal("e", 1)
    cluster.apply(Mark("a", True, "admin"))
    assert cluster.holds_up_a_halt() == []


def test_a_shared_callback_that_goes_away_on_treatment_is_named_before_it_is_known_to_be_dead():
    (cluster := Cluster()).report("a", (50, 80), (60, 80), shared=True)
    assert "LEFT ON TREATMENT" not in " ".join(cluster.reach("a").driver_troubles)
    said = " ".join(cluster.reach().driver_troubles)
    assert "MAY BE LEFT ON TREATMENT" in said and "kept on control" not in said
    (exposure,) = (each for each in exposures(new_record(), [], [cluster.reach()], [], 0) if each.pending)
    assert "on control by hand, and run `switchback mark a a --gone`" in exposure.text
    cluster.report("a", (80, 90), shared=True, owed=False)
    assert "LEFT ON TREATMENT" not in " ".join(cluster.reach().driver_troubles)


def test_no_pending_restore_is_dropped_for_want_of_room():
    callbacks = Cluster().ledger.state.callbacks
    for number in range(MAX_PENDING + 2):
        callbacks.note_pending(f"node-{number}", [f"e{number}"], us(70))
    assert callbacks.pending[OTHERS].experiments == [f"e{MAX_PENDING}", f"e{MAX_PENDING + 1}"]


@pytest.mark.parametrize("must_vouch", [False, True], ids=["an older log", "today"])
def test_a_cache_that_is_cut_off_before_its_first_report_is_unconfirmed(must_vouch):
    (cluster := Cluster()).at(70).apply(Join("a", "a", "cache", us(69), must_vouch=must_vouch))
    assert cluster.unconfirmed() == [(69, 120)] * must_vouch
    cluster.at(90).apply(Mark("a", True, None))
    assert cluster.unconfirmed(3) == [(180, 240)] * must_vouch


@pytest.mark.parametrize("falls_silent", [False, True])
@pytest.mark.parametrize("kind", ["vouches", "sends tokens", "makes no reports"])
def test_a_new_cache_s_first_word_ends_the_doubt(kind, falls_silent):
    (cluster := Cluster()).at(70).apply(join := Join("a", "a", "cache", us(69), must_vouch=True))
    if falls_silent:
        cluster.at(90).apply(Mark("a", True, None))
        cluster.apply(join)
    cluster.at(180).open(3)
    if kind == "makes no reports":
        cluster.at(245).send("a", 245)
    else:
        cluster.report("a", (69, 245), (100, 245), serves_others=kind == "vouches")
    assert cluster.unconfirmed(3) == []
