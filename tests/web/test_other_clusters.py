"""A page tells of its own experiment: its clusters' troubles, its blocks, and why a part is absent."""

from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from switchback.api.status import ServerStatus
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.scope import Scope
from switchback.server.halting.halt_status import HaltStatus, UnconfirmedNode
from switchback.server.results.halted import of_lost_experiments
from switchback.server.results.owners import SelfReport
from switchback.server.results.status import _problems
from switchback.web import render
from tests.web.test_harm import HALTED, SEALED
from tests.web.worlds import HISTORY, PLAN, view_of, withheld


def test_a_failing_on_flip_concerns_only_the_experiments_on_its_cluster():
    elsewhere = ExperimentRecord.begin(replace(PLAN, name="elsewhere", weights={"db": 1}))
    catalog = Mock(records={PLAN.name: HISTORY, "elsewhere": elsewhere}, broken={}, clusters=set)
    catalog.now.return_value = SimpleNamespace(middle_us=PLAN.start_of(3))
    halt_statuses = [
        SimpleNamespace(cluster=name, driver_troubles=["on_flip fails"]) for name in ("db", "unused")
    ]
    report = Mock(halt_statuses=halt_statuses, faults=[], server=Mock(storage=None, shards=[]))
    found = [each for each in _problems(catalog, [report], set()) if each.kind == "cache"]
    assert [(each.experiments, each.holds_up_all) for each in found] == [(["elsewhere"], False), ([], False)]


def test_a_halted_runs_caption_counts_the_blocks_in_its_grid():
    view = view_of(SEALED, HALTED)
    assert f"and {len(view.grid.rows[0])} blocks of" in render.report(view)
    assert f"cut it short of {PLAN.blocks}." in render.report(view)


def test_a_withheld_run_says_why_it_has_no_breakdown():
    labelled = ExperimentRecord.begin(replace(PLAN, labels={"route": ("search",)}))
    assert "There is no breakdown by label" in render.report(view_of(withheld(), labelled))
    assert "There is no breakdown by label" not in render.report(view_of(withheld()))


def test_a_team_is_not_told_that_an_experiment_it_may_not_see_was_lost_in_a_restore():
    catalog = Mock(records={"shared": HALTED}, restoration=Mock(install_epoch=0))
    catalog.now.return_value = SimpleNamespace(low_us=PLAN.start_us)
    waiting = [UnconfirmedNode("app-1", name, 0, True, "") for name in ("shared", "lost")]
    report = SelfReport(
        ServerStatus(name="s1", up=True, dir="", pids=[]),
        halt_statuses=[HaltStatus("a", [], [], 0, [], waiting)],
    )
    found = of_lost_experiments(catalog, [report], Scope(("a",)))
    assert [name for each in found for name in each.experiments] == ["lost"]
