"""The rule for starting with no quorum, against every order in which members can act on it."""

import itertools
from collections.abc import Iterator

import pytest

from switchback.deploy.etcd.commit_note import CommitNote, read_note, write_note
from switchback.deploy.etcd.epoch_markers import EpochMarkers
from switchback.deploy.etcd.start_order import OLDER_COPY, Report, obstacle
from switchback.deploy.etcd.start_order import Testimony as Said
from switchback.deploy.etcd.wal import Disk

EMPTY, OLD, BEHIND, COMMITTED, AHEAD = None, (2, 5), (3, 8), (3, 9), (3, 10)
Logs = dict[str, tuple[int, int] | None]


def reports(logs: Logs, running: frozenset[str] = frozenset()) -> dict[str, Report]:
    return {name: Report(running=name in running, disk=log and Disk(1, log)) for name, log in logs.items()}


def allowed(logs: Logs, running: frozenset[str]) -> Iterator[str]:
    for name in logs.keys() - running:
        voters = list(logs) if any(logs[other] for other in running) else None
        word = () if 2 * list(logs.values()).count(EMPTY) > len(logs) else None
        if obstacle(name, reports(logs, running), list(logs), voters, word) is None:
            yield name


@pytest.mark.parametrize("size", [3, 5])
def test_no_majority_can_form_without_the_committed_entry_and_some_majority_forms(size: int) -> None:
    names, majority = "abcde"[:size], size // 2 + 1
    choices = [EMPTY, OLD, BEHIND, COMMITTED, AHEAD] if size == 3 else [EMPTY, OLD, COMMITTED]
    for positions in itertools.product(choices, repeat=size):
        logs = dict(zip(names, positions, strict=True))
        holders = {name for name, log in logs.items() if log and log >= COMMITTED}
        if not holders:
            continue
        # A minority may have outlived the quorum, whatever its logs. And any member may die again.
        todo = {frozenset(some) for count in range(majority) for some in itertools.combinations(names, count)}
        seen = set()
        while todo:
            seen.add(running := todo.pop())
            assert len(running - holders) < majority, (logs, running)
            starters = list(allowed(logs, running))
            assert starters or len(running) >= majority, (logs, running)
            todo |= ({running | {name} for name in starters} | {running - {name} for name in running}) - seen


def test_an_absent_member_is_awaited_until_an_operator_excuses_it() -> None:
    present = reports({"b": COMMITTED, "c": OLD})
    assert "a may hold the newest writes" in (obstacle("b", present, "abc", None) or "")
    assert obstacle("b", present, "abc", None, excused="a") is None
    assert obstacle("c", present, "abc", None, excused="a")


def test_a_new_etcd_is_never_founded_while_a_member_is_absent() -> None:
    assert obstacle("a", reports({"a": EMPTY, "b": EMPTY, "c": (1, 3)}), "abc", None) is None
    assert obstacle("a", reports({"a": EMPTY, "b": EMPTY}), "abc", None, excused="c")


@pytest.mark.parametrize("other", [EMPTY, (1, 3)])
def test_a_founding_is_repeated_if_a_kill_left_a_log_with_no_entry(other: tuple[int, int] | None) -> None:
    seen = reports({"a": (0, 0), "b": EMPTY, "c": other})
    assert [obstacle(name, seen, "abc", None) for name in "abc"] == [None] * 3
    for unsafe in Report(disk=Disk(0, (0, 0))), Report(disk=Disk(1, (0, 0)), had_data=True):
        assert obstacle("b", seen | {"a": unsafe}, "abc", None)


def test_a_learner_takes_no_place_in_the_majority() -> None:
    seen = reports({"a": AHEAD, "b": COMMITTED, "c": BEHIND}, frozenset("a"))
    assert obstacle("c", seen, "abc", voters="ac") is None
    assert obstacle("b", seen, "abc", voters="ac")


def test_a_damaged_disk_is_passed_over_only_if_a_majority_has_data() -> None:
    damaged = {"a": Report(damaged=True, disk=Disk(1, AHEAD))}
    assert obstacle("b", damaged | reports({"b": COMMITTED, "c": OLD}), "abc", None) is None
    assert "fails to start on a" in (
        obstacle("c", damaged | reports({"b": EMPTY, "c": OLD}), "abc", None) or ""
    )


def unbroken_member(placeholder_members: int, size: int = 3) -> Report:
    said = Said(
        etcd_members=frozenset(range(1, size + 1)),
        placeholder_members=placeholder_members,
        committed=COMMITTED,
    )
    return Report(running=True, disk=Disk(2, AHEAD), testimony=said)


@pytest.mark.parametrize("size", [3, 5])
def test_the_absent_are_passed_over_just_when_no_majority_avoids_the_witnesses(size: int) -> None:
    names, majority = "abcde"[:size], size // 2 + 1
    for roles in itertools.product(["witness", "vacant", "absent", "stopped"], repeat=size - 1):
        named = {role: [n for n, r in zip(names[1:], roles, strict=True) if r == role] for role in roles}
        unbroken_members, vacant = named.get("witness", []), named.get("vacant", [])
        if (
            len(unbroken_members) >= majority
            or len(vacant) >= majority
            or not {"vacant", "absent"} & set(roles)
        ):
            continue
        seen = reports(dict.fromkeys(["a", *named.get("stopped", ())], COMMITTED))
        seen |= dict.fromkeys(unbroken_members, unbroken_member(len(vacant), size))
        could_commit = itertools.combinations(sorted(set(names) - set(vacant)), majority)
        safe = all(set(quorum) & set(unbroken_members) for quorum in could_commit)
        assert (obstacle("a", seen, names, names, vacant=vacant) is None) is safe, roles


@pytest.mark.parametrize(
    ("mine", "starts"),
    [
        (Report(disk=Disk(1, COMMITTED)), True),
        (Report(disk=Disk(1, (4, 11))), True),
        (Report(disk=Disk(1, BEHIND)), False),
        (Report(disk=Disk(9, COMMITTED)), False),
        (Report(disk=Disk(1, COMMITTED), damaged=True), False),
        (Report(), False),
    ],
)
def test_beside_a_witness_only_a_disk_with_all_that_it_knows_committed_starts(
    mine: Report, starts: bool
) -> None:
    assert (obstacle("b", {"a": unbroken_member(1), "b": mine}, "abc", "abc", vacant="c") is None) is starts


def test_a_stale_disk_waits_until_the_member_that_lost_its_etcd_member_has_stopped() -> None:
    logs = {"a": AHEAD, "b": OLD, "c": BEHIND}
    assert "lost its seat" in (obstacle("b", reports(logs, frozenset("ac")), "abc", "abc", vacant="c") or "")
    assert obstacle("b", reports(logs, frozenset("a")), "abc", "abc", vacant="c") is None


def test_a_vacant_etcd_member_is_taken_only_in_place_of_an_excused_voter() -> None:
    everyone = reports({"a": AHEAD, "b": OLD, "c": BEHIND}, frozenset("a"))
    assert obstacle("c", everyone, "abc", "abc", vacant="c")
    assert obstacle("c", everyone, "abc", "abc", excused="", vacant="c")
    del everyone["b"]
    assert obstacle("c", everyone, "abc", "abc", vacant="c")
    assert obstacle("c", everyone, "abc", "abc", excused="b", vacant="c") is None


@pytest.mark.parametrize("excused", [None, "", "b"])
def test_no_word_passes_over_the_only_fresh_log_while_its_server_answers(excused):
    seen = {"a": Report(damaged=True, disk=Disk(1, COMMITTED))} | reports({"b": EMPTY, "c": OLD})
    seen = {name: report for name, report in seen.items() if name != excused}
    for name in seen:
        assert "a, whose log is fresher" in (obstacle(name, seen, "abc", None, excused) or "")
    assert obstacle("c", seen | reports({"a": EMPTY}), "abc", None, excused) is None


def test_recover_passes_over_a_damaged_disk_that_has_nothing_more():
    seen = {"a": Report(damaged=True, disk=Disk(1, COMMITTED))} | reports({"b": EMPTY, "c": COMMITTED})
    assert "switchback recover" in obstacle("c", seen, "abc", None)
    assert obstacle("c", seen, "abc", None, excused="") is None


def test_an_emptied_majority_waits_for_an_operator_s_word():
    emptied, survivor = Report(had_data=True), Report(running=True, disk=Disk(1, (3, 9)))
    seen = dict.fromkeys("abc", emptied) | dict.fromkeys("de", survivor)
    assert all("empty disks (a, b, c)" in obstacle(name, seen, "abcde", "abcde") for name in "abc")
    assert obstacle("a", seen, "abcde", "abcde", excused=()) is None


def test_members_that_have_yet_to_take_their_etcd_members_are_no_emptied_majority():
    seen = reports({"a": COMMITTED, "b": BEHIND, "c": EMPTY, "d": EMPTY, "e": EMPTY}, frozenset("a"))
    assert obstacle("b", seen, "acde", voters="abc") is None


def noting(log, noted=COMMITTED, etcd_cluster_id=7, **more):
    return Report(disk=log and Disk(1, log, cluster_id=7), noted=CommitNote(etcd_cluster_id, noted), **more)


LOGS = [EMPTY, OLD, BEHIND, COMMITTED]


@pytest.mark.parametrize(
    ("own", "logs"),
    [(own, logs) for own in (BEHIND, EMPTY) for logs in itertools.product(LOGS, LOGS) if own or any(logs)],
)
def test_older_copies_wait_for_an_operator_s_word_unless_one_log_has_what_was_noted(own, logs):
    seen = {"a": noting(own), "b": noting(logs[0], OLD), "c": noting(logs[1], OLD)}
    reasons = {obstacle(name, seen, "abc", None) for name in "abc"}
    assert None in reasons if COMMITTED in logs else reasons == {OLDER_COPY}
    assert any(obstacle(name, seen, "abc", None, excused=()) is None for name in "abc")


@pytest.mark.parametrize(
    "other",
    [noting(OLD, AHEAD, etcd_cluster_id=8), noting(AHEAD, AHEAD, applied=EpochMarkers(5))],
    ids=["from before a restore", "left out by recover"],
)
def test_a_note_of_what_an_operator_gave_up_stops_nobody(other):
    seen = dict.fromkeys("ab", noting(COMMITTED, applied=EpochMarkers(5, recovery=6))) | {"c": other}
    assert obstacle("a", seen, "abc", None) is None


def test_a_note_beside_an_emptied_disk_that_recover_left_out_stops_nobody():
    test_a_note_of_what_an_operator_gave_up_stops_nobody(Report(noted=CommitNote(7, AHEAD, 0)))


@pytest.mark.parametrize("recovery", [6, 9, None])
def test_a_note_that_may_be_from_since_the_last_recover_still_counts(recovery):
    seen = dict.fromkeys("ab", noting(COMMITTED, applied=EpochMarkers(5, recovery=6)))
    assert (
        obstacle("a", seen | {"c": Report(noted=CommitNote(7, AHEAD, recovery))}, "abc", None) == OLDER_COPY
    )


def test_a_note_s_recovery_is_not_read_after_an_earlier_release_has_rewritten_the_rest(tmp_path):
    for note in CommitNote(7, OLD, 6), CommitNote(7, AHEAD), CommitNote(7, AHEAD, 0):
        write_note(tmp_path / "had-data", note)
        assert read_note(tmp_path / "had-data") == note


def test_a_note_is_read_only_if_it_is_whole(tmp_path):
    file = tmp_path / "had-data"
    assert read_note(file) is None
    file.write_text("/var/lib/switchback/as/an/earlier/release/left/it")
    assert read_note(file) is None
    for position in AHEAD, OLD:
        write_note(file, CommitNote(7, position))
        assert read_note(file) == CommitNote(7, position)
    whole = file.read_bytes()
    for at in range(len(whole)):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]:
            file.write_bytes(damaged)
            assert read_note(file) is None
