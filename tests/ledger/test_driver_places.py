"""Who answers for an `on_flip` node that has ended. Block 1 is treatment, from 60 s to 120 s."""

import pytest

from switchback.ledger.records import Leave, Mark
from tests.ledger.test_drivers import Caches, Cluster


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known_issue("a place is taken at the first report, and never given back")
@pytest.mark.parametrize(
    ("shared", "later"),
    [(True, {"stands_alone": False}), (False, {"serves_others": False})],
    ids=["a child whose parent was slow", "a cache that sends its first token"],
)
def test_a_driver_that_stands_alone_for_a_moment_leaves_a_free_place_free(shared, later):
    (cluster := Caches(shared)).end("a", 65, 70)
    cluster.drive("passing", 75, 77)
    cluster.drive("passing", 77, 125, **later)
    cluster.drive("b", 65, 125)
    assert cluster.doubts() == [(70, 120)]


def two_caches_of_which_one_ends_before_the_start(shared=True):
    cluster, said = Cluster(), {"stands_alone": True, "shared": shared, "named": False}
    for machine, stream in enumerate("ab"):
        cluster.report(stream, (40, 55), at=60, name=f"host:{stream}", machine=machine, **said)
    cluster.report("a", (55, 57), at=60, machine=0, owed=False, finished=True, **said)
    cluster.apply(Leave("a", None))
    return cluster


@pytest.mark.parametrize("shared", [True, pytest.param(False, marks=known_issue("it has made no call"))])
def test_a_driver_with_no_name_that_ends_just_before_its_first_experiment_is_missed(shared):
    cluster = two_caches_of_which_one_ends_before_the_start(shared)
    cluster.report("b", (55, 125), (60, 125), stands_alone=True, shared=shared)
    assert cluster.doubts() == [(60, 120)]


@pytest.mark.parametrize("remedy", ["successor", "mark"])
def test_a_driver_that_is_replaced_or_marked_before_its_first_experiment_excludes_nothing(remedy):
    cluster = two_caches_of_which_one_ends_before_the_start()
    if remedy == "mark":
        cluster.apply(Mark("host:a", True, "operator"))
    else:
        cluster.report("a again", (58, 125), (60, 125), stands_alone=True)
    cluster.report("b", (55, 125), (60, 125), stands_alone=True)
    assert cluster.doubts() == []


@known_issue("a newcomer takes the only free place, whoever it came to replace")
def test_an_overlapping_deploy_of_one_cache_s_driver_pays_nothing_for_another_s():
    (cluster := Caches()).apply(Leave("a", None))
    cluster.drive("b again", 75, 80, machine=1, owed=False, called=78)
    cluster.end("b", 65, 81, machine=1)
    assert cluster.debtors() == ["host:a"]


def test_a_driver_of_other_settings_does_not_excuse_a_named_cache_that_was_killed():
    (cluster := Cluster()).report("a", (40, 58), at=60, name="cache-a")
    cluster.at(70).apply(Mark("a", True, None))
    cluster.report("bystander", (40, 125), role="app", machine=2, owed=False, ignores=("e",))
    assert [each.node for each in cluster.state.caches.drivers.missed("e")] == ["cache-a"]
    cluster.report("a again", (125, 130), name="cache-a", owed=False, ignores=("e",))
    assert cluster.state.caches.drivers.missed("e") == []


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize("role", ["app", "cache"])
def test_marking_a_driver_that_died_before_it_could_tell_lets_the_experiment_count(role, named):
    said = {"role": role, "named": named, "stands_alone": role == "cache" and not named}
    (cluster := Cluster()).report("a", (40, 58), at=60, name="node-a", **said)
    cluster.at(70).apply(Mark("a", True, None))
    cluster.at(80).apply(Mark("node-a", True, "operator"))
    assert cluster.doubts() == [(60, 80)]


@pytest.mark.parametrize("role", ["app", "cache"])
def test_marking_one_of_two_drivers_that_died_before_they_could_tell_is_not_enough(role):
    cluster = Cluster()
    for stream in "ab":
        cluster.report(stream, (40, 58), at=60, name=f"node-{stream}", role=role)
    for stream in "ab":
        cluster.at(70).apply(Mark(stream, True, None))
    cluster.at(80).apply(Mark("node-a", True, "operator"))
    assert cluster.doubts() == [(60, 120)]
    cluster.at(90).apply(Mark("node-b", True, "operator"))
    assert cluster.doubts() == [(60, 90)]


def test_an_experiment_that_has_been_driven_still_needs_a_driver_after_a_mark():
    (cluster := Cluster()).report("a", (40, 65), (60, 65), name="node-a", role="app")
    cluster.at(70).apply(Mark("a", True, None))
    cluster.at(80).apply(Mark("node-a", True, "operator"))
    assert cluster.doubts() == [(65, 120)]


@known_issue("the successor of a spare is no spare, so the first driver has no heir")
def test_a_crashed_driver_is_not_missed_after_its_replacement_has_restarted():
    (cluster := Cluster()).report("crashed", (50, 65), (60, 65), stands_alone=True)
    said = {"stands_alone": True, "machine": 2}
    cluster.report("second", (66, 70), (66, 70), **said)
    cluster.report("second", (70, 195), (70, 120), owed=False, finished=True, **said)
    cluster.apply(Leave("second", None))
    cluster.report("third", (196, 200), **said)
    cluster.apply(Mark("crashed", True, None))
    cluster.report("third", (200, 210), owed=False, called=205, **said)
    assert (cluster.state.caches.drivers.missed("e"), cluster.debtors()) == ([], [])
