"""What a process, and a relay, vouch for while series measure them. Block 0 is treatment, for 100 s."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from switchback.clock import Interval, TimeBounds
from switchback.node.family import Family
from switchback.node.relayed import protocol
from switchback.node.serving import ServingReports
from switchback.node.stamper import FOREVER_US, Choice, GrantState
from switchback.node.stream import Stream
from switchback.relay import serving
from switchback.spans import minus, union
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Arm, Status

S = 1_000_000
RULES = (SeriesRule("m", "x", "", 1.0, None),)
APPLIED = {"e": Choice(Arm.TREATMENT, {"pool": 2})}


def granted(rules=RULES):
    run = GrantedRun(1, 0, b"\1\0", ({"pool": 1}, {"pool": 2}), rules)
    grant = ExperimentGrant("e", 0, 100 * S, 900 * S, 200 * S, False, (run,))
    return GrantState((grant,), 1, TimeBounds(0, Interval(0, 0), 0))


def unvouched(reports, from_s, to_s):
    sure = [(each.from_us, each.to_us) for report in reports for each in report.vouches]
    left = minus(((from_s * S, to_s * S),), union(sure, *(each.idle for each in reports)))
    return [(round(a / S), round(b / S)) for a, b in left]


def test_an_experiment_that_no_series_measure_costs_a_batch_nothing():
    (reports := ServingReports(0)).review(granted(()), S, 0)
    assert reports.report(None, last=False) is None


@pytest.mark.parametrize(("applied_s", "lost"), [(11, []), (15, [(12, 15)])])
def test_a_process_answers_for_all_but_its_start_and_its_closing(applied_s, lost):
    reports = ServingReports(10 * S)
    reports.review(GrantState(applied={}), 10 * S, 12 * S)
    reports.review(granted()._replace(applied=APPLIED), applied_s * S, 12 * S)
    reports.review(GrantState(time_bounds=granted().time_bounds), 50 * S, FOREVER_US)
    assert unvouched([reports.report(None, last=True)], 9, 100) == lost


def test_a_parent_does_not_vouch_while_a_worker_that_follows_has_no_grant():
    stream = Mock(grant_state=granted()._replace(applied=APPLIED), _closing=None, _serving=ServingReports(0))
    stream.spool.origin.born_us, stream._source.family, stream._is_idle = 0, Family(), bool
    for now_s in range(1, 60):
        if 20 < now_s <= 30:
            stream._source.family.unheard_us = now_s * S
        stream._clock.monotonic_us.return_value = now_s * S
        Stream._review_serving(stream)
    assert unvouched([stream._serving.report(None, last=False)], 2, 58) == [(20, 30)]


class Client:
    is_serving = True

    def __init__(self, born_s, applied_s=0, closed_s=999, hangs_up_s=999, failure=""):
        self.hello = SimpleNamespace(born_ns=born_s * S * 1000, applies=True)
        self._times_s, self._failure = (applied_s, closed_s, hangs_up_s), failure

    def at(self, now_s):
        applied_s, closed_s, hangs_up_s = self._times_s
        self.file = SimpleNamespace(lead_ns=0, state=protocol.CLOSED if now_s >= closed_s else protocol.OPEN)
        applied, failure = (APPLIED, "") if now_s >= applied_s else ({"e": Status.APPLYING}, self._failure)
        is_connected = now_s < min(closed_s, hangs_up_s)
        self.flipper = SimpleNamespace(applied=applied, failure=failure) if is_connected else None
        return self

    def is_untrusted(self, _):
        return False


@pytest.mark.parametrize(
    ("other", "lost"),
    [
        (Client(20, 21, closed_s=40), []),
        (Client(20, 25), [(22, 25)]),
        (Client(20, 25, failure="no"), [(20, 25)]),
        (Client(20, 21, hangs_up_s=30, closed_s=40), [(30, 40)]),
    ],
    ids=["deployed", "slow", "failing", "cut off"],
)
def test_a_relay_vouches_only_while_all_its_clients_have_the_arm(other, lost):
    reports, told, steady = ServingReports(0), [], Client(0)
    for now_us in range(S, 61 * S, S // 5):
        live = [each.at(now_us / S) for each in (steady, other) if each.hello.born_ns <= now_us * 1000]
        serving.review(reports, SimpleNamespace(live=live, has_unserved=False), granted(), now_us)
        told += [reports.report(None, last=False)] if now_us % (10 * S) == 0 else []
    assert unvouched(told, 0, 59) == lost
