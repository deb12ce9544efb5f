"""Which nodes owe a halt their receipt, and for how long that is said."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.clock import Interval
from switchback.ledger.roster import Roster, RosterEntry
from switchback.schedule.changes import create, end_by_restore, halt, jump_ahead
from switchback.server.catalog.restore_state import Restoration
from switchback.server.halting.halt_status import (
    HaltStatus,
    Replaced,
    UnconfirmedNode,
    UnconfirmedStream,
    UnconfirmedTarget,
    unheard_in,
)
from switchback.server.halting.unconfirmed import exposures
from switchback.server.results.halted import of_ends, of_halts, of_lost_experiments
from switchback.wire.node_report import NodeReport
from tests.schedule.world import experiment

S = 1_000_000
NOW = 1_800_000_000 * S
RECEIPT = NodeReport(halts=("e",))


def halted_now(start_s=-100):
    """Its lease is a minute."""
    planned = experiment(name="e", start_us=NOW + start_s * S, weights={"a": 1.0}, lease_us=60 * S)
    return halt(replace(create({}, planned, NOW - 500 * S, "", "")[0], horizon=planned.blocks), NOW, "")


def owing(roster, at_us=NOW + 30 * S):
    state = SimpleNamespace(cluster="a", roster=roster, callbacks=SimpleNamespace(live={}), at_us=at_us)
    return unheard_in(state, halted_now(), NOW, lambda _: ()).count


@pytest.mark.parametrize("heard_s", [-200, -30, 0.5, 3])
@pytest.mark.parametrize(
    ("role", "report", "born_us", "ended_us", "count"),
    [
        ("app", RECEIPT, 0, None, 0),
        ("app", None, 0, None, 1),
        ("cache", NodeReport(halts=("another",)), 0, None, 1),
        ("app", None, NOW, None, 1),
        ("app", None, NOW + 1, None, 0),
        ("app", None, 0, NOW, 0),
        ("agent", None, 0, None, 1),
        ("agent", NodeReport(serves_apps=True), 0, None, 1),
        ("agent", NodeReport(), 0, None, 0),
        ("reader", None, 0, None, 0),
    ],
)
def test_only_a_receipt_clears_a_node_that_had_a_grant(heard_s, role, report, born_us, ended_us, count):
    entry = RosterEntry("n", role, born_us, 0, NOW + int(heard_s * S), 0, ended_us=ended_us, report=report)
    assert owing(Roster({"s": entry})) == count


def test_a_receipt_does_not_answer_for_a_clone_that_is_cut_off():
    roster = Roster({"s": RosterEntry("n", "app", 0, 0, NOW, 0, report=RECEIPT)})
    roster.name_clone("s", "elsewhere", NOW, NOW + 60 * S)
    assert (owing(roster), owing(roster, NOW + 61 * S)) == (1, 0)


@pytest.mark.parametrize("has_receipts", [True, False])
def test_an_owner_of_the_last_release_confirms_nothing(has_receipts):
    reach = HaltStatus("a", [], [], 0, [], unheard={"e": UnconfirmedStream(0, [])}, has_receipts=has_receipts)
    assert len(list(exposures(halted_now(), [], [reach], [], NOW + 30 * S))) == (not has_receipts)


@pytest.mark.parametrize("unheard", [{"e": UnconfirmedStream(1, ["n"])}, {}], ids=["a node", "its owner"])
@pytest.mark.parametrize(
    ("start_s", "after_s", "pending"), [(-100, 5, [True]), (-100, 30, [False]), (-100, 90, []), (300, 5, [])]
)
def test_what_has_not_heard_is_named_while_a_lease_can_cover_a_block(unheard, start_s, after_s, pending):
    reach = HaltStatus("a", [], [], 0, [], unheard=unheard, has_receipts=True)
    assert [
        each.pending for each in exposures(halted_now(start_s), [], [reach], [], NOW + after_s * S)
    ] == pending


@pytest.mark.parametrize(("silent_s", "after_s", "named"), [(20, 30, True), (70, 30, False), (20, 90, False)])
def test_a_replaced_agent_is_named_until_its_lease_ends_though_its_owner_was_away(silent_s, after_s, named):
    halted = halted_now()
    agent = Replaced("cache", list(halted.experiment.driven_settings), silent_s * S)
    reach = HaltStatus(
        "a", [], [], 0, [], replaced=[agent], unheard={"e": UnconfirmedStream(0, [])}, has_receipts=True
    )
    assert [each.name for each in exposures(halted, [], [reach], [], NOW + after_s * S)] == ["cache"] * named


@pytest.mark.parametrize(("receipts", "named"), [(("e",), False), (("other", "e/lifted"), True)])
def test_a_replaced_agent_that_had_heard_of_the_halt_is_not_named(receipts, named):
    halted = halted_now()
    agent = Replaced("cache", list(halted.experiment.driven_settings), 20 * S, receipts)
    reach = HaltStatus(
        "a", [], [], 0, [], replaced=[agent], unheard={"e": UnconfirmedStream(0, [])}, has_receipts=True
    )
    assert [each.name for each in exposures(halted, [], [reach], [], NOW + 30 * S)] == ["cache"] * named


@pytest.mark.parametrize(
    ("halted_us", "after_s", "named"),
    [
        (None, 5, [("a", False)]),
        (None, 86_399, [("", False)]),
        (None, 86_400, []),
        (NOW, 5, [("a", False)]),
        (NOW, 90, []),
    ],
)
def test_after_a_restore_only_the_lease_s_end_clears_a_cluster(halted_us, after_s, named):
    """Unless the backup has its halt, a lost edit may have made that a day."""
    restored = end_by_restore(replace(halted_now(), halted_us=halted_us), {"a": 0}, NOW)
    reach = HaltStatus("a", [], [], 0, [], unheard={"e": UnconfirmedStream(0, [])}, has_receipts=True)
    found = exposures(restored, [], [reach], [], NOW + after_s * S)
    assert [(each.cluster, each.pending) for each in found] == named


@pytest.mark.parametrize(("after_s", "is_named"), [(-5, False), (5, False), (20, True), (10**6, True)])
def test_a_callback_that_still_owes_control_after_a_planned_end_is_named(after_s, is_named):
    ended = replace(halted_now(), halted_us=None)
    now = Interval(*[ended.end_us + after_s * S] * 2)
    catalog = SimpleNamespace(records={"e": ended}, now=lambda: now, known_now=lambda: now, clusters=set)
    reach = HaltStatus("a", [], [], 0, [], [UnconfirmedNode("web-1", "e", 0, True, "")])
    report = SimpleNamespace(
        halt_statuses=[reach], server=SimpleNamespace(works=True, shards=[]), next_shards=[]
    )
    assert ["web-1 of a" in each.text for each in of_ends(catalog, [report])] == [True] * is_named


@pytest.mark.parametrize(("backup", "after_s", "count"), [("b", 1, 2), ("b", 86_401, 1), ("", 1, 0)])
def test_a_restore_warns_of_experiments_that_are_newer_than_its_backup(backup, after_s, count):
    restoration, now = Restoration(done=True, backup=backup, at_us=NOW), Interval(*[NOW + after_s * S] * 2)
    catalog = SimpleNamespace(records={"e": halted_now()}, restoration=restoration, now=lambda: now)
    reach = HaltStatus(
        "a", [], [], 0, [], [UnconfirmedNode("web-1", name, 0, True, "") for name in ("e", "newer")]
    )
    found = list(of_lost_experiments(catalog, [SimpleNamespace(halt_statuses=[reach])]))
    assert [("web-1 of a" in each.text, each.experiments) for each in found] == [
        (True, ["newer"]),
        (False, []),
    ][:count]


@pytest.mark.parametrize("of", ["e", "other"])
def test_a_cluster_that_an_edit_added_after_the_backup_is_named_by_its_own_word(of):
    planned = replace(halted_now().experiment, control={"policy": "lru"}, treatment={"policy": "lfu"})
    restored = end_by_restore(create({}, planned, NOW - 500 * S, "", "")[0], {"a": 0}, NOW)
    now = Interval(*[NOW + 1000 * S] * 2)
    catalog = SimpleNamespace(records={"e": restored}, now=lambda: now, known_now=lambda: now, clusters=set)
    cache = UnconfirmedTarget("cache-1", ["policy"], False, "", served={"policy": of})
    reach = HaltStatus("added", [cache], [], 0, [], [UnconfirmedNode("web-1", of, 0, True, "")])
    report = SimpleNamespace(
        halt_statuses=[reach], server=SimpleNamespace(works=True, shards=[]), next_shards=[]
    )
    said = "".join(each.text for each in of_halts(catalog, [report]))
    assert [f"{name} of added" in said for name in ("cache-1", "web-1")] == [of == "e"] * 2


@pytest.mark.parametrize(("after_s", "is_named"), [(30, True), (90, False)])
def test_status_names_a_node_that_missed_a_jump_past_the_planned_end(after_s, is_named):
    running, to_us = replace(halted_now(), halted_us=None), NOW + 10**7 * S
    now = Interval(*[to_us + after_s * S] * 2)
    records = {"e": jump_ahead(running, NOW, to_us)}
    catalog = SimpleNamespace(records=records, now=lambda: now, known_now=lambda: now, clusters=set)
    reach = HaltStatus("a", [], [], 0, [], unheard={"e": UnconfirmedStream(1, ["far"])}, has_receipts=True)
    report = SimpleNamespace(
        halt_statuses=[reach], server=SimpleNamespace(works=True, shards=[]), next_shards=[]
    )
    assert ["(far)" in each.text for each in of_ends(catalog, [report])] == [True] * is_named
