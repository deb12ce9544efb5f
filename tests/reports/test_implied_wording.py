"""Guardrails that a file does not list are named where they guard, and are no fault where absent."""

from msgspec.structs import replace

from switchback.api.checks import ClusterCheck, MetricReading
from switchback.cli import check
from switchback.schedule.implied import with_implied
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.blindness import WatchHealth, of_blindness
from switchback.wording.edits import changes
from tests.reports.logs import new_record

GIVEN = new_record(clusters=["a"]).experiment
STORED = with_implied(GIVEN, None)


def test_the_check_names_those_that_are_recorded_unless_the_file_turns_them_off(monkeypatch):
    recorded = [MetricReading(metric=name, count=10, sum=1, sources=1) for name in ("x", "error")]
    monkeypatch.setattr(
        check, "ask_clusters", lambda *_: {"a": ClusterCheck(nodes=1, apps=1, recorded=recorded)}
    )
    found = check.check_fleet(GIVEN, None, needs_caches=False)
    assert [each.name for each in found.metrics] == ["x", "error"] and not found.problems
    assert "It is a guardrail" in found.metrics[1].text
    found = check.check_fleet(replace(GIVEN, unguarded=("error",)), None, needs_caches=False)
    assert [each.name for each in found.metrics] == ["x"]


def test_status_misses_only_the_metrics_that_the_file_lists():
    watch_health = WatchHealth("a", "e", True, ["x", "error", "abandoned"], None)
    (concern,) = of_blindness([watch_health], {"e": ExperimentRecord.begin(STORED)}, STORED.start_us)
    assert concern.text.startswith("The metric x of e reads nothing")


def test_an_edit_is_told_in_the_words_of_its_file():
    edited = with_implied(replace(GIVEN, unguarded=("error",), may_evict=True), STORED)
    assert set(changes(STORED, edited)) == {
        "`metrics.error` set to `false`",
        "`may_evict` from `false` to `true`",
    }
