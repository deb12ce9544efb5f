"""The overview and the one-file report, from made-up seals."""

import msgspec
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.api.blocks import LateStream, Story
from switchback.api.status import ServerStatus, Status
from switchback.ledger.seal import Gone, Missing, UnconfirmedSpan
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from switchback.server.results.blocks import detail, lost_to, summarize
from switchback.server.results.fleet import exclusions, fleet_view
from switchback.server.results.owners import SelfReport
from switchback.web import render
from switchback.web.overview import Cell
from switchback.wording import concerns
from switchback.wording.edits import describe_halt, describe_version
from switchback.wording.format import number, percent
from switchback.wording.states import server_state, tell
from tests.analysis.worlds import experiment
from tests.web.worlds import HISTORY, PLAN, SEALS, view_of


def test_each_past_look_is_what_results_said_then():
    looks = view_of(SEALS).looks
    assert [look.pairs for look in looks] == list(range(6, 21))
    for look in looks:
        then = results(Panel.of(seal for seal in SEALS if seal.plan.block < 2 * look.pairs), HISTORY)
        expected = msgspec.structs.astuple(then.metrics[0].short_blocks)
        assert msgspec.structs.astuple(look.interval) == pytest.approx(expected)


def test_the_grid_has_each_blocks_arm_and_state():
    own = [seal for seal in SEALS if seal.cluster == "cache-00"]
    plan = own[2].plan
    missing = replace(own[2], missing=(Missing("s", "n", plan.start_us, plan.end_us, "silent"),))
    lost = replace(own[3], excluded={"expired": own[3].confirmed})
    both = replace(own[4], missing=missing.missing)
    empty = replace(own[5], roster=(), confirmed=(0,) * SLICES, metrics={})
    (row, *_) = view_of([*own[:2], missing, lost, both, empty], block=7, late={"cache-00": [1, 4]}).grid.rows
    states, arms = zip(*(divmod(ord(letter) - ord("a"), 2) for letter in row), strict=True)
    assert list(arms) == [seal.plan.arm for seal in own]
    names = "SEALED LATE MISSING LOST MISSING_AND_LATE NO_NODES WAITING RUNNING FUTURE"
    assert [Cell(state).name for state in states[:9]] == names.split()


def test_a_flip_takes_as_long_as_its_excluded_traffic():
    before, after = (
        replace(s, confirmed=(100,) * SLICES) for s in SEALS if s.cluster == "cache-00" and s.plan.block < 2
    )
    assert before.plan.arm != after.plan.arm
    rest = (0,) * (SLICES - 1)
    before = replace(before, confirmed=(*before.confirmed[:-1], 97), excluded={"clock": (*rest, 3)})
    after = replace(after, confirmed=(90, *after.confirmed[1:]), excluded={"applying": (10, *rest)})
    fleet = fleet_view(Status(servers=[]), [], [[before, after]], set())
    assert [(flip.measurements, flip.unconfirmed_us) for flip in fleet.flips] == [(13, PLAN.block_us / 100)]
    assert fleet.unconfirmed == []


def story_of(seal, late=0):
    plan = seal.plan
    return Story(
        experiment=plan.experiment,
        cluster=seal.cluster,
        block=plan.block,
        state="sealed",
        start_us=plan.start_us,
        end_us=plan.end_us,
        seal=summarize(seal, late),
        detail=detail(seal),
        late=[LateStream("s", "<tardy>", late)] * bool(late),
        lost_to=lost_to(seal),
    )


def test_trouble_is_named_in_the_story_and_the_fleet_view():
    plan = SEALS[0].plan
    doubts = (UnconfirmedSpan("<cache>", plan.start_us, plan.end_us),)
    seal = replace(SEALS[0], excluded={"cache_unconfirmed": SEALS[0].confirmed}, doubts=doubts)
    html = render.page("block", story=story_of(seal, 1234), arm="control", neighbours=[], metrics={})
    for text in ("1,234 late measurements", "&lt;tardy&gt;", "&lt;cache&gt;", "Cache unconfirmed"):
        assert text in html
    down = ServerStatus(name="s2", up=False, dir="", pids=[], problem="no answer")
    status = Status(servers=[down], attention=list(concerns.of_servers([down])))
    fleet = fleet_view(status, [SelfReport(down)], [[seal]], set())
    html = render.page("fleet", fleet=fleet, behind_us=1)
    for text in ("s2 is down: no answer", "0 of 1", "50%", "&lt;cache&gt;"):
        assert text in html


def test_a_story_says_what_its_cell_shows():
    seal, gap = SEALS[0], Missing("s", "n", 0, 1, "silent")
    empty = replace(seal, roster=(), confirmed=(0,) * SLICES, metrics={})
    for shown, late, cell, label, words in [
        (seal, 0, Cell.SEALED, "Sealed", "nobody missing and nothing late"),
        (
            replace(seal, missing=(gap,)),
            3,
            Cell.MISSING_AND_LATE,
            "Missing and late",
            "1 node missing and 3 late",
        ),
        (
            replace(seal, excluded={"expired": seal.confirmed}),
            0,
            Cell.LOST,
            "Lost",
            "50% of its measurements",
        ),
        (empty, 0, Cell.NO_NODES, "No nodes", "had no node"),
        (replace(empty, gone=(Gone("s", "n", 0),)), 0, Cell.LOST, "Lost", "last nodes vanished"),
    ]:
        row = view_of([shown], late={seal.cluster: [0] * bool(late)}).grid.rows[0]
        told = tell(story_of(shown, late))
        assert (Cell((ord(row[0]) - ord("a")) // 2), told.label) == (cell, label)
        assert words in told.text


def test_a_cluster_that_cannot_apply_one_arm_stays_listed_under_the_other():
    pair = [seal for seal in SEALS if seal.cluster == "cache-00" and seal.plan.block < 2]
    pair = [
        replace(s, confirmed=(0,) * SLICES, excluded={"apply_failed": s.confirmed}) if s.plan.arm else s
        for s in pair
    ]
    for run in (pair, pair[::-1]):
        fleet = fleet_view(Status(servers=[]), [], [run], set())
        assert [(each.arm, each.share) for each in fleet.unconfirmed] == [("treatment", 1)]
        assert "`apply_failed`" in next(exclusions([run])).text


def test_history_says_what_an_edit_changed_and_whether_it_took_effect():
    def edited(record, first_block, **changes):
        return replace(record, horizon=first_block).extended(replace(record.experiment, **changes), 0)

    record = ExperimentRecord.begin(experiment(treatment={"pool": 64, "on": False}))
    record = edited(
        record, 4, treatment={"pool": 2, "on": False}, blocks=60, weights={"cache-00": 1.0, "new": 1.0}
    )
    record = edited(record, 8, metrics={"latency_ms": Metric("lower", margin=0.0)})
    record = edited(edited(record, 8, seed=2), 12, treatment={})
    record = replace(record, halted_us=PLAN.start_of(11) + 5)
    assert [describe_version(record, version) for version in record.versions] == [
        "version 1, from block 0, at 1970-01-01 00:00:00 UTC",
        "version 2, from block 4, at 1970-01-01 04:00:00 UTC: added new; "
        "removed cache-01, cache-02, cache-03; `treatment.pool` from `64` to `2`; "
        "`duration` from `1d16h` to `2d12h`",
        "version 3, which version 4 replaced before it took effect: `metrics.latency_ms.margin` set to `0.0`",
        "version 4, from block 8, at 1970-01-01 08:00:00 UTC: `seed` from `1` to `2`",
        "version 5, which never took effect, as the halt came first: "
        "`treatment.pool` unset, from `2`; `treatment.on` unset, from `false`",
    ]
    assert describe_halt(record, record.halted_us).startswith("in block 11 of 60")


def test_numbers_are_written_out():
    assert [number(x) for x in (2.502e-05, 0.0, -0.0, -1234567.8, 12.3456)] == [
        "0.00002502",
        "0",
        "0",
        "-1,234,568",
        "12.35",
    ]
    assert [percent(x) for x in (5.5, -0.1, 0.00124, 0)] == ["+550%", "-10.0%", "+0.12%", "0%"]


@pytest.mark.parametrize("blocks", [0, 12, 14])
@pytest.mark.parametrize("halted", [False, True])
def test_an_early_or_halted_experiment_has_a_report(blocks, halted):
    record = replace(HISTORY, horizon=blocks, halted_us=PLAN.start_of(blocks) if halted else None)
    html = render.report(view_of([seal for seal in SEALS if seal.plan.block < blocks], record, blocks))
    assert ("too few blocks" in html) == (blocks == 0)
    assert "None" not in html


def test_sealed_blocks_without_the_metric_are_not_called_too_few():
    html = render.report(view_of([replace(seal, metrics={}) for seal in SEALS], HISTORY, PLAN.blocks))
    assert "no valid value of latency_ms has been recorded" in html


def test_a_server_that_is_only_slow_is_not_called_down():
    up = ServerStatus(name="s1", up=True, dir="", pids=[])
    slow = replace(up, name="s2", up=False, problem="it gives no answer", busy=True)
    (concern,) = concerns.of_servers([up, slow])
    assert (server_state(slow), concern.urgent) == ("busy", False) and "s2 is alive" in concern.text


def test_a_suspension_is_a_state_and_is_urgent():
    at_us, trip = PLAN.start_of(9), Trip(metric="error", rule="twice_as_bad")
    suspension = Suspension(trip=trip, from_us=at_us, worst_cluster="cache-00", treated_us=0, harmed_us=at_us)
    view = view_of([], replace(HISTORY, suspensions=(suspension,)), 10)
    assert view.standing.phase == "suspended" and "suspended on every cluster" in render.report(view)
    concern = concerns.of_verdict(view.summary, "suspended", "undecided", "")
    assert concern.urgent and "error was at least twice as bad" in concern.text
