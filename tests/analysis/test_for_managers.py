"""What a file says of its purpose, worth, roles and margins, from a file to each surface."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.analysis.verdicts.edits import could_flatter
from switchback.cli.results import show
from switchback.errors import InputError
from switchback.schedule.files import parse_experiment
from switchback.schedule.implied import with_implied
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.server.placement.formats import formats_needed
from switchback.server.watch.rules.signals import signals_of
from switchback.web import render
from switchback.web.overview import findings, overview
from tests.analysis.worlds import seals, summary

FILE = """
name = "eviction"
clusters = ["a", "b", "c", "d"]
start = 2027-02-01T00:00:00Z
block = "1h"
duration = "4d"
settles_within = "1m"
seed = 1
primary = "ms"
{top}
[metrics]
{metrics}
"""
MS = 'ms = { better = "lower" }\n'
ABOUT = 'description = """Does <LFU>\n keep more?"""\nowner = "Cache team"\nlink = "https://wiki.example/a?b=1&c=2"'
REQUESTS = 400


def read(metrics=MS, top=""):
    return parse_experiment(FILE.format(top=top, metrics=metrics).encode(), "f").experiment


def run(plan, **values):
    """Treatment lowers `ms` by a fifth. Each of `values` gives a metric's by arm."""
    random = np.random.default_rng(1)
    made = seals(replace(plan, metrics={"ms": plan.metrics["ms"]}), requests=REQUESTS)
    more = ({name: summary(its(each.plan.arm, random)) for name, its in values.items()} for each in made)
    return Panel.of([replace(each, metrics=each.metrics | its) for each, its in zip(made, more, strict=True)])


def scaled(factor):
    return lambda arm, random: factor**arm * random.normal(10, 1, (SLICES, REQUESTS))


def slower_tail(arm, random):
    values = random.normal(10, 1, (SLICES, REQUESTS))
    values[:, :12] = 30 * 1.1**arm
    return values - arm * 0.1


def test_a_metric_that_only_reports_vetoes_nothing_and_is_shown(capsys):
    guarded, plan = (read(MS + f"cpu = {{ {fields} }}") for fields in ('better = "lower"', 'role = "report"'))
    panel = run(plan, cpu=scaled(3))
    assert results(panel, ExperimentRecord.begin(guarded)).verdict == "harmful"
    found, alone = (
        results(panel, ExperimentRecord.begin(plan)),
        results(panel, ExperimentRecord.begin(read())),
    )
    assert replace(found, reported=()) == alone and found.headline.startswith("Ship it")
    (row,) = found.reported
    assert (row.name, row.verdict, row.guard) == ("cpu", "undecided", None) and row.low < 20 < row.high
    assert plan.recorded_metrics == ("cpu", "ms") and signals_of(plan) == signals_of(read())
    show(found, False, False)
    assert any(
        line.startswith("cpu") and line.endswith("reported")
        for line in map(str.strip, capsys.readouterr().out.splitlines())
    )


def test_one_that_is_never_recorded_or_is_an_implied_guardrail_holds_nothing_up():
    plan = with_implied(read(MS + 'error = { role = "report" }\nmisspelt = { role = "report" }'), None)
    found = results(run(plan, error=scaled(3)), ExperimentRecord.begin(plan))
    assert found.verdict == "better" and "error" not in plan.metrics
    assert [(row.name, row.effect is None) for row in found.reported] == [
        ("error", False),
        ("misspelt", True),
    ]


def test_a_guardrail_cannot_be_made_to_only_report_once_it_has_shown_harm():
    guarded, plan = (read(MS + f"cpu = {{ {fields} }}") for fields in ('better = "lower"', 'role = "report"'))
    record = replace(ExperimentRecord.begin(guarded), horizon=48).extended(plan, plan.start_of(46))
    found = results(run(plan, cpu=scaled(3)), record)
    assert found.verdict == "withheld" and "an edit turned it from harmful" in found.headline


def test_each_quantile_has_its_own_margin():
    def judge(margin):
        plan = read(MS + f'db = {{ better = "lower", quantiles = [0.5, 0.99], margin = {margin} }}')
        return results(run(plan, db=slower_tail), ExperimentRecord.begin(plan))

    assert judge('"2%"').verdict == "harmful"
    found = judge('{ mean = "2%", p99 = "20%" }')
    shares = {row.name: row.margin / row.control for row in found.metrics[1:]}
    assert found.verdict == "better" and shares == pytest.approx({"db": 0.02, "db.p50": 0.01, "db.p99": 0.2})


@pytest.mark.parametrize(
    ("after", "flatters"),
    [
        ('{ mean = "2%", p99 = "20%" }', True),
        ('{ mean = "1%", p99 = "3%" }', True),
        ('{ mean = "2%" }', True),
        ('{ mean = "2%", p99 = "1%" }', False),
        ('{ mean = "2%", p99 = "2%" }', False),
    ],
)
def test_an_edit_that_widens_any_margin_could_flatter(after, flatters):
    old, new = (
        read(f'ms = {{ better = "lower", quantiles = [0.99], margin = {m} }}') for m in ('"2%"', after)
    )
    assert could_flatter(old, new) is flatters


def test_worth_is_the_effect_times_a_month_of_traffic_on_every_surface(capsys):
    plan = read(
        MS + 'calls = { better = "lower", worth = "0.0004 EUR" }\n'
        'fee = { better = "lower", role = "report", numerator = "cents", denominator = "sales", '
        'worth = "0.01$" }',
        ABOUT,
    )
    panel = run(plan, calls=scaled(0.9), cents=scaled(1.5), sales=lambda *_: np.full((SLICES, REQUESTS), 2.0))
    record = replace(ExperimentRecord.begin(plan), webhook="https://example.com")
    found = results(panel, record)
    in_a_month = 4 * REQUESTS * 6 * 2 * 24 * 30  # Four clusters, and six slices in each half hour.
    calls, fee = found.metrics[1].worth, found.reported[0].worth
    assert (
        calls.saving == pytest.approx(in_a_month * 0.0004, rel=0.02) and calls.low < calls.saving < calls.high
    )
    assert fee.saving == pytest.approx(-in_a_month * 5 * 0.01, rel=0.02) and fee.currency == "$"
    show(found, False, False)
    printed, html = (
        " ".join(capsys.readouterr().out.split()),
        render.report(overview(findings(panel, record), record, plan.end_us, {})),
    )
    for text in printed, html:
        assert "The change in calls saves about 5,5" in text and "The change in fee costs about 69" in text
        assert "Cache team" in text
    assert "Does <LFU> keep more? · Owner: Cache team · https://wiki.example/a?b=1&c=2" in printed
    assert "Does &lt;LFU&gt; keep more?" in html and 'href="https://wiki.example/a?b=1&amp;c=2"' in html
    assert formats_needed(plan).keys() >= {
        "description",
        "owner",
        "link",
        "metrics.calls.worth",
        "metrics.fee.role",
    }


def test_a_withheld_run_is_worth_nothing_yet(capsys):
    plan = read('ms = { better = "lower", worth = "1 EUR" }')
    made = [
        replace(s, excluded={"expired": s.confirmed}) if s.plan.arm and s.plan.block % 5 < 2 else s
        for s in seals(plan)
    ]
    found = results(Panel.of(made), ExperimentRecord.begin(plan))
    show(found, False, False)
    assert found.verdict == "withheld" and "EUR" not in capsys.readouterr().out


@pytest.mark.parametrize(
    ("metrics", "top", "said"),
    [
        ('ms = { role = "report" }', "", "metrics.ms.role"),
        (MS + 'x = { role = "reports" }', "", "metrics.x."),
        (MS + 'x = { role = "report", margin = 1 }', "", "metrics.x.margin"),
        (MS + 'x = { role = "report", halt_above = 1 }', "", "stops nothing"),
        (MS + 'x = { role = "report", worth = "1 EUR" }', "", "metrics.x.better"),
        (MS + 'x = { better = "lower", worth = 1 }', "", "0.0004 EUR"),
        *(
            (MS + f'x = {{ better = "lower", worth = "{bad}" }}', "", "metrics.x.worth")
            for bad in ("1", "0,5 EUR", "1,000 EUR", "0 EUR", "-1 EUR", "EUR 1", "1e99 EUR", "1e-3")
        ),
        (MS + 'x = { better = "lower", series = "x", gauge = "sum", worth = "1 EUR" }', "", "a gauge"),
        ('ms = { better = "lower", margin = { p99 = "2%" } }', "", "add 0.99 to its `quantiles`"),
        ('ms = { better = "lower", margin = { median = "2%" } }', "", "metrics.ms.margin.median"),
        ('ms = { better = "lower", quantiles = [0.999], margin = { p99.9 = "2%" } }', "", "Quote a name"),
        ('ms = { better = "lower", quantiles = [0.99], margin = { p99 = "-2%" } }', "", "above 0"),
        (MS, 'link = "javascript:alert(1)"', "link"),
        (MS, f'description = "{"x" * 501}"', "up to 500"),
        (MS, "owner = 7", "owner"),
    ],
)
def test_bad_fields_are_refused(metrics, top, said):
    with pytest.raises(InputError) as refusal:
        read(metrics, top)
    assert said in str(refusal.value)
