"""The page's words agree with its numbers, and with what was served."""

import re
from types import SimpleNamespace

import numpy as np
import pytest
from markupsafe import Markup
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.analysis.report import ControlError, Interval, MetricResult, Results
from switchback.api.blocks import Node, Story, WaitingBlock
from switchback.api.status import Concern, ExperimentStatus, Status
from switchback.cli.check import Findings, _check_settings
from switchback.cli.results import show
from switchback.schedule.changes import halt
from switchback.schedule.experiment import Metric
from switchback.schedule.pauses import Pause
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from switchback.schedule.withdrawn import withdrawn_in
from switchback.server.results.fleet import fleet_view
from switchback.server.results.nodes import with_overdue
from switchback.web import render
from switchback.web.overview import Cell
from switchback.wire.vouch import CacheFinding
from switchback.wording import concerns, states, verdicts
from tests.analysis.worlds import experiment, seals, summary
from tests.web.served import only_chromium
from tests.web.worlds import HISTORY, PHONE, PLAN, SEALS, opened, view_of, withheld

NOW = 31
EARLY = [seal for seal in SEALS if seal.plan.block < 8]
LIVE = replace(HISTORY, horizon=PLAN.blocks)
HARM = Suspension(
    trip=Trip(metric="latency_ms", rule="twice_as_bad"),
    from_us=PLAN.start_of(8) + 1,
    worst_cluster="cache-01",
    treated_us=PLAN.start_of(8),
    harmed_us=PLAN.start_of(8),
)
STOPPED = {
    "suspended": replace(LIVE, suspensions=(HARM,)),
    "paused": replace(LIVE, pauses=(Pause(id="p", from_us=HARM.from_us, stored_us=HARM.from_us, by="ann"),)),
}


def text_of(html):
    return Markup(html).striptags()


def with_rates(errors):
    """Treatment lowers the latency by a tenth, and raises the hit rate from 60% to 64%."""
    metrics = {"latency_ms": Metric("lower", unit="ms"), "hit": Metric("higher"), "error": Metric("lower")}
    plan, random = experiment(metrics=metrics), np.random.default_rng(1)

    def flags(rate):
        return summary((random.random((SLICES, 200)) < rate).astype(float))

    sealed = [
        replace(s, metrics=s.metrics | {"hit": flags(0.6 + 0.04 * s.plan.arm), "error": flags(errors)})
        for s in seals(plan, factor=0.9)
    ]
    return view_of(sealed, ExperimentRecord.begin(plan))


def test_a_guardrail_has_one_worst_case(capsys):
    view = with_rates(0.01)
    row = view.results.metrics[-1]
    assert row.guard == "bounded"
    (first_line,) = re.findall(r"could still raise error by ([\d.]+)%", view.results.headline)
    show(view.results, False, False)
    for text in (text_of(render.report(view)), capsys.readouterr().out):
        assert f"at most {first_line}% worse" in text.lower() and f"to +{float(first_line):.1f}%" in text


@pytest.mark.parametrize(("reach", "high"), [(0, pytest.approx(0.0099)), (20, None)])
def test_no_end_of_a_row_passes_the_margin_that_it_is_said_to_be_within(reach, high):
    row = MetricResult(
        metric="m", statistic="p99", better="lower", unit="ms", margin=1, guard="safe", control=100
    )
    row = replace(row, control_error=ControlError(reach, 0, True), launch=Interval(0.5, -20, 0.99))
    row = row.showing(Interval(0.5, -26, 14))
    assert verdicts.standing(Results(primary="p"), row).label == "Within its margin"
    assert verdicts.as_shown(row).interval == Interval(0.5, -26, 0.99)
    assert (verdicts.margin_of(row), verdicts.in_table(row).relative.high) == ("1 ms (1%)", high)


@only_chromium
def test_a_phone_s_first_screen_has_each_change_in_its_own_units(page, tmp_path):
    opened(page, with_rates(0), tmp_path, PHONE)
    expect(page.locator("#verdict")).to_contain_text("Both arms had error at 0, which rules out a rate over")
    expect(page.locator("#verdict")).not_to_contain_text("could still")
    hit = page.locator("#effects tbody tr").filter(has_text="hit")
    for words in (r"from (59\.\d|60|60\.\d)% to 6[34]", r"\+[34]\.\d+ points", "higher is better"):
        expect(hit.get_by_text(re.compile(words))).to_be_in_viewport()


@pytest.mark.parametrize("phase", STOPPED)
def test_a_run_that_is_stopped_for_now_says_so_and_how_to_end_it(phase, capsys):
    view = view_of(EARLY, STOPPED[phase], 10)
    show(view.results, False, False, view.standing)
    for text in (text_of(render.report(view)), " ".join(capsys.readouterr().out.split())):
        assert "switchback halt eviction" in text
        assert ("switchback resume eviction" in text) == (phase == "paused")
        assert ("--cluster cache-01 --block 8" in text) == (phase == "suspended")
        assert not re.search("Keep it running|Running block|Let the experiment run", text)
    assert 'class="card verdict suspect"' in render.report(view)


def test_a_healthy_run_is_told_to_go_on_and_a_withheld_one_how_to_stop():
    healthy = text_of(render.report(view_of(EARLY, LIVE, 8)))
    assert "Keep it running." in healthy and "switchback halt" not in healthy
    view = view_of([seal for seal in withheld() if seal.plan.block < NOW], LIVE, NOW)
    concern = concerns.of_verdict(view.summary, "running", view.results.verdict, view.results.headline)
    assert view.results.verdict == "withheld"
    assert "switchback halt eviction" in concern.text and "switchback halt eviction" in render.report(view)


@pytest.mark.parametrize("phase", STOPPED)
def test_an_unsealed_block_s_cell_and_story_say_what_was_served(phase):
    record, now_us = STOPPED[phase], PLAN.start_of(10)
    grid = view_of(EARLY, record, 10).grid
    for cluster, letters in zip(grid.clusters, grid.rows, strict=True):
        for block, state in ((7, None), (8, "waiting"), (9, "waiting"), (10, "running"), (11, None)):
            cell, treated = divmod(ord(letters[block]) - ord("a"), 2)
            withdrawn = withdrawn_in(record, cluster, block, now_us)
            assert withdrawn == (phase if state and treated else None)
            assert (cell == Cell.SUSPENDED) == bool(withdrawn)
            if withdrawn:
                text = block_page(state=state, withdrawn=withdrawn)
                assert "Scheduled for treatment Suspended" in text and f"Treatment was {phase}" in text


def block_page(**fields):
    story = Story(experiment="e", cluster="c", block=0, start_us=0, end_us=1, **fields)
    return text_of(render.page("block", story=story, arm="treatment", neighbours=[], metrics={}))


def node(silent_s):
    return Node("a" * 32, "app-1", "app", True, 0, silent_s * 1_000_000, False)


def test_a_block_after_a_halt_is_not_treatment_and_a_frozen_node_is_not_connected():
    text = block_page(state="waiting", after_halt=True, waiting_for=[node(35)])
    assert "Scheduled for treatment After the halt" in text and "Connected" not in text
    assert [states.node_state(node(silent_s)) for silent_s in (5, 35)] == ["connected", "silent"]


def test_after_a_halt_the_fleet_has_no_flip_and_no_more_overdue_blocks():
    run = [seal for seal in SEALS if seal.cluster == "cache-00" and seal.plan.block < 2]
    for phase, flips in (("running", 1), ("paused", 0), ("halted", 0)):
        status = Status(servers=[], experiments=[ExperimentStatus(PLAN.name, phase, 4, 40, 2, phase)])
        assert len(fleet_view(status, [], [run], set()).flips) == flips
    block = WaitingBlock(PLAN.name, "cache-00", 3, PLAN.start_of(4), 20, 1, [node(35)])
    for record, later in ((LIVE, 20), (halt(LIVE, PLAN.start_of(6) + 1, "admin"), 2)):
        (found,) = with_overdue({PLAN.name: record}, [block], PLAN.start_of(24))
        assert (found.overdue, found.later) == (True, later)


def test_what_may_still_be_on_treatment_comes_first():
    safe = Concern("verdict", "a halted itself.", urgent=True)
    exposed = Concern("cache", "b is halted, but some of it MAY STILL BE ON TREATMENT.", urgent=True)
    assert concerns.worst_first([notice := Concern("nodes", ""), safe, exposed]) == [exposed, safe, notice]


@pytest.mark.parametrize("phase", ["running", "sealing"])
def test_only_a_run_that_goes_on_is_told_to(phase):
    results = Results(primary="p", next_steps=("Let the experiment run into its long holds.",))
    assert (states.results_in(phase, results) == results) == (phase == "running")


@only_chromium
@pytest.mark.parametrize("overdue", [False, True])
def test_a_wait_for_a_seal_is_trouble_only_if_it_is_overdue(page, tmp_path, overdue):
    opened(
        page, view_of(EARLY, LIVE, 9, attention=[Concern("wait", "Late.", urgent=True)] * overdue), tmp_path
    )
    expect(page.locator(".legend")).to_contain_text("waiting (4)")
    expect(page.get_by_role("button", name="Next trouble")).to_have_count(int(overdue))


def test_an_empty_install_has_a_sample_that_is_a_valid_file(tmp_path, cli):
    html = render.page("experiments", rows=[], status=Status(servers=[]), now_us=0, reads=True, actions={})
    (tmp_path / "e.toml").write_text(re.search(r'id="sample">(.*?)</code>', html, re.DOTALL)[1])
    cli("create", tmp_path / "e.toml", "--check", "--offline")


@pytest.mark.parametrize(
    ("coin", "other", "warned"), [("staged", "p", 1), ("fleet", "p", 0), ("staged", "q", 0)]
)
def test_one_target_in_several_clusters_is_named_once_and_warned_of(coin, other, warned):
    def driving(name):
        cache = CacheFinding(name, ("pool",), "", tried_treatment=True)
        return SimpleNamespace(caches=[cache])

    plan, found = replace(PLAN, coin=coin, control={"pool": 1}, treatment={"pool": 2}), Findings()
    _check_settings(plan, {"a": driving("p"), "b": driving(other)}, found)
    assert ("on p (in 2 clusters)." in str(found.settings), len(found.warnings)) == (other == "p", warned)
