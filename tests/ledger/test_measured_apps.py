"""Apps apply a setting, and series measure them. Block 1 is treatment, from 60 s to 120 s."""

import pytest

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Leave, Mark, Unlist
from switchback.ledger.seal import LATEST_FORMAT
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, Serving, Vouch
from tests.ledger.driver import T0, Driver, S, plan, us


class Cluster(Driver):
    def __init__(self, format=LATEST_FORMAT, is_read=True):
        super().__init__(format)
        self.at(60).open(1)
        if is_read:
            self.apply(Join("store", "store", "source", us(50)))

    def report(self, stream, lived, *sure, idle=(), applies=True, arm=Arm.TREATMENT, role="app"):
        self.at(lived[1])
        if stream not in self.seqs:
            self.apply(Join(stream, stream, role, us(lived[0])))
        vouches = tuple(Vouch("e", 1, arm, us(a), us(b)) for a, b in sure)
        own = Serving((("e", ("pool",)),) * applies, vouches, tuple((us(a), us(b)) for a, b in idle))
        self.send(stream, lived[1], cache=CacheReport(node=None if applies else NodeReport(()), serving=own))
        return self

    def unconfirmed(self):
        ledger = Ledger.restore(self.ledger.checkpoint())
        return [((each.from_us - T0) / S, (each.to_us - T0) / S) for each in ledger.doubts(plan(1))]


def healthy(**settings):
    return Cluster(**settings).report("a", (50, 125), (61, 125))


def test_a_span_counts_only_while_every_app_vouches_for_its_arm():
    assert healthy().unconfirmed() == [(60, 61)]
    assert healthy().report("b", (50, 125), (60, 70), (90, 125)).unconfirmed() == [(60, 61), (70, 90)]
    assert healthy().report("b", (50, 125), (60, 125), arm=Arm.CONTROL).unconfirmed() == [(60, 120)]


def test_an_app_that_says_nothing_has_not_vouched():
    """It is of an earlier release, or has been cut off since before the experiment."""
    (cluster := healthy()).apply(Join("b", "b", "app", us(80)))
    assert cluster.unconfirmed() == [(60, 61), (80, 120)]
    state = cluster.ledger.state
    assert state.measured_apps.behind([plan(1)], state.roster.streams, us(115)) == {"b"}


@pytest.mark.parametrize("is_unlisted", [False, True])
@pytest.mark.parametrize(("sure_s", "more"), [(81, []), (85, [(82, 85)])])
def test_a_deploy_costs_only_a_slow_start(sure_s, more, is_unlisted):
    cluster = Cluster().report("old", (50, 90), (61, 89), idle=[(89, 999)])
    cluster.apply(Leave("old", None))
    cluster.report("new", (80, 125), (sure_s, 125), idle=[(0, 82)])
    if is_unlisted:
        cluster.apply(Unlist())
    assert cluster.unconfirmed() == [(60, 61), *more]


@pytest.mark.parametrize("is_first", [False, True])
def test_an_app_that_has_not_asked_for_the_arm_vouches_for_nothing(is_first):
    cluster = Cluster()
    for stream in "ab"[:: -1 if is_first else 1]:
        cluster.report(stream, (50, 125), (60, 125), idle=[(0, 70)], applies=stream == "a")
    assert cluster.unconfirmed() == [(70, 120)]


def test_an_app_that_asks_late_was_only_idle():
    cluster = Cluster().report("a", (50, 90), (60, 90)).report("b", (50, 90), (60, 90), applies=False)
    assert cluster.report("a", (50, 125), (60, 125)).report("b", (50, 125), (60, 125)).unconfirmed() == []


def test_apps_need_not_ask_for_what_only_caches_apply():
    cluster = Cluster().report("a", (50, 125), (60, 125), role="cache")
    assert cluster.report("b", (50, 125), (60, 125), applies=False).unconfirmed() == []


def test_a_log_of_format_7_takes_the_word_of_an_app_that_has_not_asked():
    assert healthy(format=7).report("b", (50, 125), (60, 125), applies=False).unconfirmed() == [(60, 61)]


def test_nothing_is_asked_of_apps_while_none_applies_it():
    assert Cluster().report("a", (50, 125), applies=False).unconfirmed() == []


def test_nor_while_nothing_reads_series():
    assert Cluster(is_read=False).report("a", (50, 125)).unconfirmed() == []


@pytest.mark.parametrize(("drives", "is_asked"), [(("pool",), False), (("other",), True)])
def test_nor_if_an_agent_drives_all_its_settings(drives, is_asked):
    (cluster := Cluster().report("a", (50, 125))).apply(Join("g", "cache", "agent", us(50)))
    vouched = CacheReport((Vouch("e", 1, Arm.TREATMENT, us(60), us(125)),), node=NodeReport((), drives))
    cluster.send("g", 125, cache=vouched)
    assert cluster.unconfirmed() == [(60, 120)] * is_asked


@pytest.mark.parametrize(
    "answer", [Mark("b", True, "admin"), Join("b", "b", "app", us(50))], ids=["marked", "back"]
)
def test_a_silent_app_may_be_serving_control_until_somebody_answers_for_it(answer):
    cluster = Cluster().report("b", (50, 70), (60, 70)).report("a", (50, 80), (60, 80))
    cluster.apply(Mark("b", True, None))
    del cluster.ledger.state.roster.streams["b"]
    cluster.report("a", (80, 100), (60, 100))
    assert cluster.unconfirmed() == [(80, 120)] and cluster.ledger.state.can_retire("b")
    cluster.apply(answer)
    if isinstance(answer, Join):
        cluster.report("b", (100, 125), (60, 70), (100, 125))
    assert cluster.report("a", (100, 125), (60, 125)).unconfirmed()[-1][1] == 100
    assert not cluster.ledger.state.can_retire("b")


def test_a_split_cluster_cannot_hear_all_its_apps():
    (cluster := healthy()).ledger.state.end = "80"
    assert cluster.unconfirmed() == [(60, 120)]


def test_a_log_of_an_older_format_knows_none_of_this():
    assert healthy(format=6).unconfirmed() == []
