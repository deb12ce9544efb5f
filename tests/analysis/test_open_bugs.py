"""Wrong answers that have no fix yet. Each test says what should hold."""

import pytest
from msgspec.structs import replace

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.results import results
from switchback.analysis.verdicts.decision import analyze
from switchback.ledger.seal import Member
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_long_run_effect import adding, plan
from tests.analysis.test_rule import hours_on
from tests.analysis.worlds import World, experiment, recorded

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)
TWO_WEEKS = experiment(1, pairs=168, seed=2, coin="staged", settles_within_us=None)


def test_a_leak_does_not_ship_when_rosters_show_that_a_restart_split_the_longest_hold():
    stay = stays(Schedule.of(TWO_WEEKS.design).arms[0])
    restart = stay.argmax() - stay.max() // 2

    def draw(random, seal):
        hours = min(stay[seal.plan.block], (seal.plan.block - restart) % len(stay))
        return {"latency_ms": random.normal(20 - seal.plan.arm + 3 * (hours > 45), 2, (13, 50))}

    sealed = [
        replace(seal, roster=(Member(("b" if seal.plan.block >= restart else "a") * 32, "app", "app"),))
        for seal in recorded(TWO_WEEKS, draw)
    ]
    assert results(Panel.of(sealed), ExperimentRecord.begin(TWO_WEEKS)).verdict != "better"


def test_a_wrong_settles_within_ships_no_loss():
    table = World().table(plan(4, days=2, settles_within_us=0))
    assert analyze(adding(table, lambda arms, share: 3 * (hours_on(arms, 36) > 2))).verdict != "better"
