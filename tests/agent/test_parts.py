"""The agent's parts that need no processes."""

import contextlib
import json
import math
import sqlite3
import sys
import threading
from itertools import pairwise

import pytest
from msgspec.structs import replace

from switchback.agent.apps.measurements import MAX_MEASUREMENTS, Sorted, parse, sort_out, to_rows
from switchback.agent.apps.receipts import Call, Receipts
from switchback.agent.apps.signed_stamps import SignedStamps, Signer
from switchback.agent.targets.command import Command
from switchback.agent.targets.observer import IN_FLIGHT_US, MAX_WAITING_LOOKUPS, Look, Observer
from switchback.agent.targets.target import Change, Reading, TargetError, Usage
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.errors import InputError
from switchback.ledger.seal import CACHE_UNCONFIRMED, Explained, UnconfirmedSpan
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.records import Origin
from switchback.node.spool.spool import Spool
from switchback.node.stamper import Choice, Decision
from switchback.schedule.versions import ExperimentRecord
from switchback.timing import CALLS_KEPT_US
from switchback.wire.stamp import Arm, Stamp, Status
from tests.analysis.worlds import experiment, seals

S = 1_000_000
NOW = 1_800_000_000 * S
STAMP = Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED)
MIXED = Stamp("e", 1, 0, Arm.TREATMENT, Status.MIXED)
NOTARY = Signer(bytes(32))


def witnessed(*readings, stamp=STAMP):
    """One reading a second. None is a failed one, and a number is a pause."""
    observer, at_us = Observer(["p"], 2 * S, "hit"), 0
    decisions = {"e": Decision(stamp, Choice(Arm.TREATMENT, {"p": "lfu"}), Choice(Arm.CONTROL, {"p": "lru"}))}
    for reading in readings:
        at_us += S * (reading if isinstance(reading, int) else 1)
        if reading is None:
            observer.interrupt()
        elif isinstance(reading, Reading):
            observer.see(Look(reading, at_us, at_us + 10, decisions))
    return observer.take()


GOOD = Reading({"p": "lfu"})


@pytest.mark.parametrize(
    ("readings", "spans"),
    [
        ([GOOD], []),
        ([GOOD, GOOD, GOOD], [(1, 3)]),
        ([GOOD, GOOD, Reading({"p": "lru"}), GOOD, GOOD], [(1, 2), (4, 5)]),
        ([GOOD, GOOD, *[GOOD._replace(revision=2)] * 2], [(1, 2), (3, 4)]),
        ([GOOD, GOOD, *[GOOD._replace(instance="new")] * 2], [(1, 2), (3, 4)]),
        ([GOOD, GOOD, GOOD._replace(converging=True), GOOD, GOOD], [(1, 2), (4, 5)]),
        ([GOOD, GOOD, None, GOOD, GOOD], [(1, 2), (4, 5)]),
        ([GOOD, GOOD, 5, GOOD, GOOD], [(1, 2), (8, 9)]),
    ],
)
def test_only_spans_between_two_like_readings_are_vouched_for(readings, spans):
    found = [(vouch.from_us, vouch.to_us) for vouch in witnessed(*readings).report.vouches]
    assert found == [(first * S + 10 + IN_FLIGHT_US, last * S) for first, last in spans]


@pytest.mark.parametrize(("then", "verdict"), [((), "better"), ((None,) * 5, "withheld")], ids=["up", "down"])
def test_an_operator_that_sends_several_calls_every_ten_seconds_leaves_enough_for_a_verdict(then, verdict):
    """It does not excuse a server that is down after each burst."""
    readings = [
        (GOOD._replace(revision=turn), *then, *[GOOD._replace(revision=turn)] * 9) for turn in range(360)
    ]
    report, plan = witnessed(*(each for turn in readings for each in turn)).report, experiment(1, 40)
    causes = [each for each in report.causes if each.cause == "other_write"]
    gaps = [(first.to_us, second.from_us) for first, second in pairwise(report.vouches)]

    def doubted(seal):
        at_us = seal.plan.start_us + seal.plan.washout_us
        return replace(
            seal,
            excluded={CACHE_UNCONFIRMED: tuple(count // 9 for count in seal.confirmed)},
            doubts=tuple(UnconfirmedSpan("c", at_us + from_us, at_us + to_us) for from_us, to_us in gaps),
            causes=tuple(Explained("c", at_us + e.from_us, at_us + e.to_us, e.cause) for e in causes),
        )

    found = results(Panel.of(map(doubted, seals(plan))), ExperimentRecord.begin(plan))
    assert found.verdict == verdict, found.reasons
    assert any("did not change the setting" in each for each in found.reasons) == (verdict == "better")


def test_an_idle_replica_is_waited_for_until_it_is_on_its_arm():
    behind, ready = (Reading({"p": policy}, standby=True) for policy in ("lru", "lfu"))
    assert witnessed(behind, behind, ready, ready).report.idle == ((3 * S + 10 + IN_FLIGHT_US, 4 * S),)


def test_an_unconfirmed_arm_is_not_vouched_for():
    assert witnessed(GOOD, GOOD, stamp=Stamp("e", 1, 0, Arm.CONTROL, Status.EXPIRED)).report.vouches == ()


def counted(hits, misses, epoch=0, **changes):
    return GOOD._replace(usage=Usage(hits, misses, epoch), **changes)


def test_the_mean_of_the_hits_is_the_hit_rate_however_uneven_the_load():
    (rows,) = witnessed(counted(50, 50), counted(950, 140), counted(950, 150), counted(0, 0)).rows
    assert (rows.stamps, len(rows.times_us), sum(rows.columns["hit"])) == ((STAMP,), 1000, 900)


def test_lookups_amid_another_s_writes_are_left_to_the_missing_vouch():
    seen = witnessed(counted(0, 0), counted(0, 0), *[counted(7, 3, revision=2)] * 2)
    (rows,), (before, after) = seen.rows, seen.report.vouches
    assert rows.stamps == (STAMP,) and all(before.to_us < each < after.from_us for each in rows.times_us)


def test_an_operator_s_writes_do_not_excuse_a_pause_in_which_the_agent_may_have_missed_a_flip():
    seen = witnessed(counted(0, 0), counted(0, 0), 3600, counted(7, 3, revision=720))
    assert not seen.report.causes and seen.rows[0].stamps[0].status is not Status.CONFIRMED


def test_lookups_start_from_zero_after_a_reset_even_if_they_have_passed_the_old_counts():
    (rows,) = witnessed(counted(5, 1), counted(7, 3, epoch=1)).rows
    assert (len(rows.times_us), sum(rows.columns["hit"])) == (10, 7)


def test_lookups_ask_for_a_batch_long_before_they_would_be_dropped():
    observer, taken = Observer(["p"], 2 * S, "hit"), []
    for poll in range(61):
        observer.see(Look(counted(90_000 * poll, 0), poll * S // 10, poll * S // 10 + 10, {}))
        taken += [observer.take()] if observer.wants_a_cut or poll == 60 else []
    assert sum(len(rows.times_us) for each in taken for rows in each.rows) == 5_400_000


def test_lookups_over_a_restart_are_unconfirmed_and_a_flood_is_declared():
    flood = counted(7 + MAX_WAITING_LOOKUPS, 3, instance="new")
    observations = witnessed(counted(5, 1), counted(7, 3, instance="new"), flood)
    assert [(rows.stamps[0].status, len(rows.times_us)) for rows in observations.rows] == [
        (Status.APPLYING, 10)
    ]
    assert [dropped.count for dropped in observations.dropped] == [MAX_WAITING_LOOKUPS]


@pytest.mark.parametrize(
    ("script", "words"),
    [
        ("import sys; sys.exit('no pool')", "exited with 1: 'no pool'"),
        ("print('lru')", "one JSON object"),
        ("print('{}')", "no value for the setting 'p'"),
    ],
)
def test_a_failing_command_is_explained(script, words):
    with pytest.raises(TargetError, match=words):
        Command([], [sys.executable, "-c", script], ["p"], 60).read()


def test_a_hung_command_is_ended():
    with pytest.raises(TargetError, match="took longer"):
        Command(["sleep", "1000"], [], ["p"], 0.1).apply(Change({"p": 1}), threading.Event())


def sort(*measurements):
    body = {
        "id": "1",
        "measurements": [{"time_ms": NOW / 1000, "metrics": {"x": 1}, **m} for m in measurements],
    }
    call, found = parse(json.dumps(body).encode()), Sorted()
    list(sort_out(call, NOTARY, NOW + 7 * S, NOW, found))  # The wall clock is 7 s slow.
    return found


def ticket(age_s=1, stamp=STAMP, signer=NOTARY):
    return signer.sign(SignedStamps((stamp,), NOW + (7 - age_s) * S))


@pytest.mark.parametrize(
    ("stamp", "stamps"),
    [
        (ticket(), (STAMP,)),
        ([ticket(2), ticket()], (STAMP,)),
        ([ticket(2), ticket(stamp=Stamp("e", 1, 1, Arm.CONTROL, Status.CONFIRMED))], (MIXED,)),
        ([ticket(), None], (MIXED,)),
        (ticket(age_s=61), (MIXED,)),
        (ticket(age_s=-2), (MIXED,)),
        *[(text, ()) for text in (None, [], "", "treatment", "é", ticket(signer=Signer(b"k" * 32)))],
    ],
)
def test_only_a_fresh_ticket_of_ours_confirms(stamp, stamps):
    assert sort({"stamp": stamp}).table == {(stamps, ("x",), ()): [(NOW + 7 * S, 1)]}


def test_no_slip_of_one_character_makes_another_ticket():
    text = ticket()
    slips = [text[:at] + slip + text[at + 1 :] for at in range(len(text)) for slip in ("", "A", "z")]
    assert {NOTARY.check(slip) for slip in slips} <= {None, NOTARY.check(text)}


def test_rows_keep_their_own_times_and_exact_values():
    earlier = {"time_ms": NOW / 1000 - 250, "metrics": {"x": 0.1, "hit": None}}
    (rows,) = to_rows(sort({"metrics": {"x": 2**40, "hit": True}}, earlier).table)
    assert rows.times_us == (NOW + 6_750_000, NOW + 7 * S) and list(rows.columns["x"]) == [0.1, 2**40]
    assert math.isnan(rows.columns["hit"][0]) and rows.columns["hit"][1] == 1


@pytest.mark.parametrize(
    ("measurements", "words"),
    [
        ([{"time_ms": NOW / S}], "milliseconds since 1970"),
        ([{"time_ms": NOW}], "milliseconds since 1970"),
        ([{"metrics": {"x": "1"}}], r"measurements\[0\].metrics"),
        ([{"arm": "treatment"}], "unknown field `arm`"),
        ([{}] * (MAX_MEASUREMENTS + 1), "length <= 10000"),
    ],
)
def test_a_bad_call_is_explained(measurements, words):
    with pytest.raises(InputError, match=words):
        sort(*measurements)


@pytest.mark.parametrize(
    ("got_to", "boot", "retry"),
    [
        ("claim", "1", "new"),
        ("cut", "1", "duplicate"),
        ("settle", "1", "duplicate"),
        ("claim", "2", "new"),
        ("cut", "2", "duplicate"),
    ],
)
def test_a_receipt_stands_only_if_its_batch_is_in_the_spool(tmp_path, got_to, boot, retry):
    (path := tmp_path / "spool").mkdir()
    spool = Spool(DiskFolder(path), Origin("0" * 32, "n", "app", "1", 0, 0))
    spool.log(spool.batches_of([], 0, True))
    receipts = Receipts(tmp_path / "receipts", "1")
    calls = [Call("a", b"1"), Call("a", b"1"), Call("a", b"2")]
    assert [each.outcome for each in receipts.claim(calls, path, 1, NOW)] == ["new", "duplicate", "conflict"]
    if got_to != "claim":
        spool.log(spool.batches_of(to_rows(sort({}).table), 0, True))
    if got_to == "settle":
        receipts.settle()
    heir = Receipts(tmp_path / "receipts", boot)
    assert heir.claim(calls[:1], path, 0, NOW) == [(retry, 0, 0)]
    assert heir.claim(calls[2:], path, 0, NOW + CALLS_KEPT_US + 1) == [("new", 0, 0)]


def test_a_retry_gets_the_counts_of_the_try_that_was_taken(tmp_path):
    """An agent that has just started knows fleet time less well, and may find other stamps stale."""
    receipts = Receipts(tmp_path / "receipts", "1")
    assert receipts.claim([Call("a", b"1", 1, 0)], tmp_path, 0, NOW) == [("new", 1, 0)]
    receipts.settle()
    successor = Receipts(tmp_path / "receipts", "1")
    assert successor.claim([Call("a", b"1", 0, 2)], tmp_path, 0, NOW) == [("duplicate", 1, 0)]


def test_receipts_of_format_1_are_kept(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "receipts")) as db:
        db.executescript(
            "CREATE TABLE receipts (id TEXT PRIMARY KEY, digest BLOB, at_us INTEGER) WITHOUT ROWID;"
            f"INSERT INTO receipts VALUES ('a', X'31', {NOW}); PRAGMA user_version = 1;"
        )
    receipts = Receipts(tmp_path / "receipts", "1")
    assert receipts.claim([Call("a", b"1")], tmp_path, 0, NOW) == [("duplicate", 0, 0)]
