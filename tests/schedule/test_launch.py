"""A launch as a version: its stages, its grants, its handover, and the verdict that it leaves alone."""

import msgspec
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.clock import Interval, TimeBounds
from switchback.errors import InputError
from switchback.node.stamper import GrantState, due
from switchback.schedule import candidates, changes, launching, rules
from switchback.schedule.forecast import Disks, Traffic, forecast
from switchback.schedule.grants import Schedule, frozen
from switchback.schedule.launch import Served
from switchback.schedule.pauses import Pause
from switchback.schedule.screen import Step
from switchback.schedule.suspensions import Probe
from switchback.schedule.versions import ExperimentRecord, SetAside, Suspension, Trip, decode_record
from switchback.schedule.views import Summary, schedule_view
from switchback.server.halting.announcements import Announced
from switchback.server.placement.heartbeat import SERVERS, Heartbeat
from switchback.wording import states
from tests.analysis import worlds
from tests.schedule.world import T0, S, World, experiment
from verification.calibration.suites.launch_guards import with_every_stage

TEN = {f"c{n}": 1.0 for n in range(10)}
LRU, LFU = {"policy": "lru"}, {"policy": "lfu"}
ERRORS = Trip(metric="ms", rule="twice_as_bad")


def just_launched(record, now_us, end_block=40, stage_us=100 * S, others=()):
    records = {each.name: each for each in (record, *others)}
    found = launching.launch(records, launching.ShipIt(record, "Ship it.", end_block), stage_us, now_us, "me")
    return decode_record(found.stored())


def launched(*arguments, **named):
    """With every stage earned as soon as it can be, and then the handover."""
    record = with_every_stage(just_launched(*arguments, **named))
    return decode_record(replace(record, served=Served(record.launch.guard_blocks)).stored())


def running(now_s=455, **changed):
    return frozen(ExperimentRecord.begin(experiment(**changed)), T0 + now_s * S)


def served(record, cluster, at_s):
    """What a node with a fresh grant runs, and what it would fall back on."""
    now_us = T0 + at_s * S
    grant = Schedule(frozen(record, now_us)).grant(cluster, now_us)
    state = GrantState((grant,), 0, TimeBounds(0, Interval(now_us, now_us)))
    return due(state, 0)[0].get(record.name)


def test_a_tenth_half_and_all_follow_a_block_on_control_and_no_frozen_block_changes():
    before = running(weights=TEN)
    after = launched(before, T0 + 455 * S)
    first, rows = before.horizon, schedule_view(after, T0, [], 0, 200).arms
    assert {name: row[:first] for name, row in rows.items()} == schedule_view(before, T0, [], 0, first).arms
    treated = [sum(row[block] == "T" for row in rows.values()) for block in range(first, 200)]
    half, whole = (each.first_block - first for each in after.launch.stages[1:])
    assert treated == [0, *[1] * (half - 1), *[5] * (whole - half), *[10] * (200 - first - whole)]
    assert 10 < half - 1 <= 16 and 10 < whole - half <= 16
    assert after.state(T0 + 100 * 86400 * S) == "running"


@pytest.mark.parametrize(
    ("changed", "shares"),
    [
        ({"weights": {"a": 1.0}}, [1]),
        ({"weights": TEN, "coin": "fleet"}, [1]),
        ({"weights": {"a": 3.0, "b": 1.0}}, [0.25, 1]),
        ({"weights": {"a": 90.0, "b": 6.0, "c": 3.0, "d": 1.0}}, [0.1, 1]),
    ],
)
def test_stages_are_as_near_as_whole_clusters_allow(changed, shares):
    assert [each.share for each in launched(running(**changed), T0 + 455 * S).launch.stages] == shares


def test_after_the_end_no_block_runs_until_the_launch():
    record = launched(running(5000, weights={"a": 1.0}), T0 + 5003 * S, 100)
    first = record.launch.first_block
    assert first % 2 == 0 and record.experiment.start_of(first) > T0 + 5003 * S
    assert record.state(T0 + 5004 * S) == "waiting" and record.clusters_at(100) == []
    assert served(record, "a", 5004).stamp is None
    assert served(record, "a", 10 * first + 15).choice.settings == LFU
    plans = Schedule(frozen(record, T0 + 5100 * S)).plans("a", 98, T0 + (10 * first + 15) * S)
    assert [each.block for each in plans] == [98, 99, first, first + 1]


def test_a_target_that_restarts_at_each_hold_does_so_once_on_each_arm():
    record = frozen(launched(running(), T0 + 455 * S), T0 + 9000 * S)
    (run,) = Schedule(record).runs("a", 890, 900)
    first = record.launch.first_block
    assert run.holds == ((first, 1), (first + 1, record.blocks - first - 1))


def test_the_winner_among_candidates_is_launched_under_its_name():
    plan = candidates.opened(experiment(treatment={}, candidates={"lfu": LFU, "ttl": {"policy": "ttl"}}))
    record = frozen(ExperimentRecord.begin(plan), T0 + 100 * S)
    record = frozen(changes.take_step(record, 1, Step(running=("ttl",)), T0 + 100 * S), T0 + 455 * S)
    choice = served(launched(record, T0 + 455 * S), "b", 2005).choice
    assert (choice.name, choice.settings) == ("ttl", {"policy": "ttl"})


def test_what_the_verdict_was_not_about_is_not_launched():
    record, now_us = running(), T0 + 455 * S
    paused = changes.pause(record, Pause(id="p", from_us=now_us), now_us)
    harm = Suspension(trip=ERRORS, from_us=now_us, worst_cluster="a", treated_us=T0, harmed_us=T0)
    for why, other in {
        "paused": paused,
        "halted": changes.halt(record, now_us, "me"),
        "suspended": replace(record, suspensions=(harm,)),
        "changed the arms": record.extended(experiment(treatment={"policy": "ttl"}), now_us),
        "added clusters": record.extended(experiment(weights={"a": 1.0, "b": 1.0, "c": 1.0}), now_us),
    }.items():
        with pytest.raises(InputError, match=why):
            launched(other, now_us)
    since = replace(record, suspensions=(replace(harm, until_us=now_us),))
    with pytest.raises(InputError, match="changed while"):
        launching.launch({record.name: since}, launching.ShipIt(record, "Ship it.", 40), None, now_us, "")
    with pytest.raises(InputError, match="drives the setting"):
        launched(
            record, now_us, others=[ExperimentRecord.begin(experiment(name="next", start_us=T0 + 9000 * S))]
        )
    with pytest.raises(InputError, match="last stage"):
        launched(record, now_us, stage_us=700 * 86400 * S)


def test_nothing_edits_a_launch_or_forges_one_but_its_file_may_be_applied_again():
    record, now_us = launched(running(), T0 + 455 * S), T0 + 600 * S
    records = {record.name: record}
    assert (
        changes.unchanged(record, experiment())
        and changes.edit(records, experiment(), now_us, "", "")[0] is record
    )
    assert just_launched(record, now_us) == record
    with pytest.raises(InputError, match="has been launched"):
        changes.edit(records, experiment(blocks=200), now_us, "", "")
    with pytest.raises(InputError, match="has been launched"):
        changes.set_aside(
            record, SetAside(from_us=T0, to_us=T0 + S, reason="x", created_us=now_us, author="")
        )
    with pytest.raises(InputError, match="only the servers"):
        rules.check(record.experiment)


async def test_a_server_of_an_earlier_release_is_never_given_one():
    catalog = (world := World()).server()
    await catalog.create(experiment())
    world.now_us = T0 + 455 * S
    old = Heartbeat(
        name="s9", api_url="", ingest_address="", pid=0, data_dir="", reads_format=6, writes_format=6
    )
    world.store.apply(None, {SERVERS + "s9": msgspec.msgpack.encode(old)})
    with pytest.raises(InputError, match="Finish upgrading s9"):
        await catalog.launch(launching.ShipIt(catalog.record_of("eviction"), "Ship it.", 40), None, "")


def test_a_handover_makes_treatment_what_every_node_falls_back_on_and_frees_the_setting():
    record, now_us = launched(running(), T0 + 455 * S), T0 + 2005 * S
    assert served(record, "a", 2005).control.settings == LRU
    done = decode_record(launching.hand_over(record, now_us, "me").stored())
    assert done.state(now_us) == "finished" and now_us < done.end_us <= now_us + 60 * S
    for at_s in 2005, (done.end_us - T0) // S + 5:
        decision = served(done, "a", at_s)
        assert decision.choice.settings == decision.control.settings == LFU
    assert launching.hand_over(done, now_us + S, "me") is done
    with pytest.raises(InputError, match="was handed over"):
        changes.halt(done, now_us + S, "me")
    following = experiment(name="next", start_us=done.end_us, control=LFU, treatment=LRU)
    assert changes.create({done.name: done}, following, now_us, "", "")[1].changed


def test_a_halt_that_was_asked_for_before_a_handover_still_brings_control_back():
    done = launching.hand_over(launched(running(), T0 + 455 * S), T0 + 2005 * S, "me")
    halted = changes.halt(done, T0 + 2006 * S, "you", asked_us=T0 + 2000 * S)
    assert served(halted, "a", 2007).choice.settings == LRU


def test_a_restore_and_its_end_do_not_undo_a_handover():
    done = launching.hand_over(launched(running(), T0 + 455 * S), T0 + 2005 * S, "me")
    restored = changes.end_by_restore(done, {"a": 199, "b": 199}, T0 + 2006 * S)
    for record in restored, changes.halt(restored, T0 + 2007 * S, "me"):
        assert served(record, "a", 2008).choice.settings == LFU


def test_nothing_is_handed_over_while_some_node_runs_control_or_harm_is_suspected():
    record, now_us = launched(running(), T0 + 455 * S), T0 + 2005 * S
    times = {"from_us": now_us - 99 * S, "until_us": now_us - S, "treated_us": T0, "harmed_us": T0}
    on_trial = Suspension(trip=ERRORS, worst_cluster="a", stage="on_trial", **times)
    cleared = replace(record, suspensions=(replace(on_trial, stage="dismissed", suspect=False),))
    assert launching.hand_over(cleared, now_us, "me").handed_over_us
    for why, (other, at_us) in {
        "has not been launched": (running(), now_us),
        "serve 26m40s on all of the traffic. It has 28m20s left": (
            just_launched(running(), T0 + 455 * S),
            now_us,
        ),
        "10s left": (replace(record, served=Served(159)), now_us),
        "cannot read its seals": (replace(record, served=Served(160, "no disk")), now_us),
        "paused": (changes.pause(record, Pause(id="p", from_us=now_us), now_us), now_us),
        "still testing": (replace(record, suspensions=(on_trial,)), now_us),
        "the harm watch is": (replace(record, suspensions=(replace(on_trial, suspect=False),)), now_us),
        "is over": (changes.halt(frozen(record, now_us), now_us, "me"), now_us),
    }.items():
        with pytest.raises(InputError, match=why):
            launching.hand_over(other, at_us, "me")


def test_a_stage_that_has_served_its_time_earns_the_next_unless_something_holds_the_launch():
    record, now_us = just_launched(running(weights=TEN), T0 + 455 * S), T0 + 9005 * S
    record, enough = frozen(record, now_us), Served(10)
    times = {"from_us": now_us - 99 * S, "treated_us": T0, "harmed_us": T0}
    harm = Suspension(trip=ERRORS, worst_cluster="c0", clusters=("c0",), suspect=False, **times)
    for held, read in [
        (record, Served(9)),
        (record, Served(10, "no disk")),
        (changes.pause(record, Pause(id="p", clusters=("c9",), from_us=now_us), now_us), enough),
        (replace(record, suspensions=(harm,)), enough),
        (replace(record, suspensions=(replace(harm, until_us=now_us - S, stage="on_trial"),)), enough),
        (changes.halt(record, now_us, "me"), enough),
    ]:
        after = launching.advance(held, 1, read, now_us)
        assert after.versions == record.versions and after.experiment.treated_from["c1"] > after.blocks
    after = decode_record(launching.advance(record, 1, enough, now_us).stored())
    assert after.experiment.treated_from["c1"] == record.horizon and after.served is None
    assert launching.advance(after, 1, enough, now_us) is after  # Another server read the same.


def test_a_fleet_that_often_has_incidents_waits_only_for_a_trial_that_stands_out():
    record, now_us = launched(running(), T0 + 455 * S), T0 + 9005 * S
    times = {"from_us": now_us - 9 * S, "until_us": now_us - S, "treated_us": T0, "harmed_us": now_us - 9 * S}
    slow = Suspension(trip=ERRORS, worst_cluster="a", stage="on_trial", suspect=False, **times)
    cleared = (replace(slow, stage="dismissed"),) * 2

    def is_held(*suspensions):
        return bool(launching.held_by(replace(record, suspensions=suspensions), now_us))

    assert is_held(slow) and not is_held(*cleared, slow)
    for changed in {"suspect": True}, {"treated_us": now_us - 99 * S}, {"probe": Probe(odds=0.4)}:
        assert is_held(*cleared, replace(slow, **changed))


@pytest.mark.parametrize("judged", [40, 60], ids=["while-it-runs", "after-its-end"])
def test_the_verdict_stays_whatever_the_launch_brings(judged):
    plan, now_us = worlds.experiment(pairs=30), (judged + 1) * worlds.HOUR_US
    record, before = frozen(ExperimentRecord.begin(plan), now_us), worlds.seals(plan, range(judged))
    found = results(Panel.of(before), record)
    assert found.headline.startswith("Ship it")
    record, later_us = launched(record, now_us, judged), 200 * worlds.HOUR_US
    record = changes.pause(frozen(record, later_us), Pause(id="p", from_us=later_us), later_us)
    record = changes.halt(record, later_us, "", ERRORS)
    after = worlds.seals(replace(plan, blocks=200), range(judged, 200), factor=9)
    assert results(Panel.of(before + after), record) == found
    said = states.results_in(states.phase_of(Summary.of(record, later_us), True), found)
    assert said.verdict == "better" and said.headline.startswith("Its launch was taken back")
    assert states.results_in("suspended", found).headline.startswith("Its launch is suspended")


def test_each_step_is_told_once_and_none_is_a_verdict():
    record = replace(just_launched(running(weights=TEN), T0 + 455 * S), webhook="http://127.0.0.1:1/")
    told = Announced(started=True)
    for at_s in range(456, 1000, 7):
        stages = record.launch.stages
        read = Served(999 * (at_s > 10 * stages[-1].first_block + 100))
        record = launching.advance(record, len(stages), read, T0 + at_s * S)
        told = told.after_changes(frozen(record, T0 + at_s * S), T0 + at_s * S)
    assert ["10%" in each.text for each in told.undelivered] == [True, True, False, False]
    record = frozen(record, now_us := T0 + 1000 * S)
    for kind, last in {
        "handed_over": launching.hand_over(record, now_us, "me"),
        "halted": changes.halt(record, now_us, "", ERRORS),
    }.items():
        events = told.after_changes(last, now_us).after_changes(last, now_us + S).undelivered
        assert [(each.event, each.verdict) for each in events] == [
            *[("launched", "better")] * 4,
            (kind, "better"),
        ]
    assert "taken back" in events[-1].text and not events[-1].may_ship


def test_a_launch_of_an_experiment_whose_events_were_forgotten_does_not_start_it_again():
    record = replace(launched(running(5000), T0 + 5003 * S, 100), webhook="http://127.0.0.1:1/")
    assert [each.event for each in Announced().after_changes(record, T0 + 5004 * S).undelivered] == [
        "launched"
    ]


def test_the_disks_are_not_forecast_to_fill_with_years_of_it():
    record = launched(running(), T0 + 455 * S)
    traffic = [Traffic("a", 100, 1000)]
    found = forecast([record], traffic, Disks(0, None), T0 + 9000 * S)
    assert found.needs_bytes == pytest.approx(7 * found.bytes_per_day, rel=0.01)


def test_a_stage_takes_whole_groups():
    groups = {"eu": ("c0", "c9"), "us": ("c1", "c2", "c3"), "asia": ("c4", "c5", "c6", "c7", "c8")}
    record = launched(running(weights=TEN, groups=groups), T0 + 455 * S)
    assert [stage.share for stage in record.launch.stages] == [0.2, 0.5, 1]
    firsts = [{record.experiment.treated_from[each] for each in its} for its in groups.values()]
    assert firsts == [{stage.first_block} for stage in record.launch.stages]
