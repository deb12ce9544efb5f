"""`create --check` reads a metric as the run will, and refuses what would suspend a harmless one."""

from unittest.mock import Mock

import pytest

from switchback.api.checks import ClusterCheck, MetricReading
from switchback.cli.check import check_fleet
from switchback.schedule.files import parse_experiment


def checked(metric, **found):
    file = (
        'name = "e"\nclusters = ["a"]\nstart = "now"\nduration = "14d"\nseed = 1\nprimary = "x"\n'
        "arms = { control = { pool = 4 }, treatment = { pool = 8 } }\n"
        f'metrics.x = {{ better = "lower", {metric} }}'
    )
    client = Mock(post=lambda *_, **__: ClusterCheck(nodes=1, apps=1, **found))
    return check_fleet(parse_experiment(file.encode(), "e.toml").experiment, client, needs_caches=False)


@pytest.mark.parametrize(("gauge", "shown"), [("sum", "Sum 400,"), ("mean", "Mean 100,")])
def test_a_gauge_is_shown_as_the_run_takes_it(gauge, shown):
    found = checked(
        f'series = "memory", gauge = "{gauge}"', series=[MetricReading("x", 4, None, 4, 400)], sources=4
    )
    assert found.metrics[0].text == f"{shown} from 4 sampled sources."


@pytest.mark.parametrize(
    ("limit", "count", "total", "problems", "warnings"),
    [
        ("halt_above = 0.05", 10_000, 800, 1, 0),
        ("halt_above = 0.05", 10_000, 100, 0, 0),
        ("halt_above = 0.05", 20, 3, 0, 1),
        ("halt_below = 0.9, halt_above = 0.99", 10_000, 8000, 1, 0),
        ("halt_below = 0.9, halt_above = 0.99", 10_000, 9500, 0, 0),
        ('halt_above = 200, unit = "ms"', 1000, 300_000, 1, 0),
        ('halt_above = 200, unit = "ms"', 3, 900, 0, 1),
    ],
)
def test_a_limit_that_control_breaks_is_refused_unless_it_may_be_chance(
    limit, count, total, problems, warnings
):
    found = checked(limit, recorded=[MetricReading("x", 1, 100, count, total)])
    assert (len(found.problems), len(found.warnings)) == (problems, warnings)
