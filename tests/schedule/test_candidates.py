"""Files with candidates, and the order in which a screen runs them."""

from collections import Counter
from itertools import pairwise
from pathlib import Path

import pytest

from switchback.errors import InputError
from switchback.schedule.candidates import opened
from switchback.schedule.files import parse_experiment
from switchback.schedule.rules import with_like_arms
from tests.schedule.world import World, experiment

FILE = Path(__file__).with_name("eviction.toml").read_text()


def parsed(arms, top=""):
    text = top + "\n" + FILE.replace("treatment =", f"{arms}\nlfu =")
    return opened(with_like_arms(parse_experiment(text.encode(), "file").experiment))


def test_a_file_names_its_candidates():
    found = parsed('ttl = { policy = "volatile-ttl" }', 'keep = ["lfu"]')
    assert (list(found.arms), found.keep, found.is_screening) == (["control", "lfu", "ttl"], ("lfu",), True)
    alone = parsed("")
    assert (alone.winner, alone.treatment) == ("lfu", {"policy": "allkeys-lfu"})


@pytest.mark.parametrize(
    ("arms", "top", "error"),
    [
        ("\n".join(f'c{n} = {{ policy = "x" }}' for n in range(8)), "", "9 beside control"),
        ('"a b" = { policy = "x" }', "", "not a valid name"),
        ('Control = { policy = "x" }', "", "another name"),
        ("ttl = {}", "", "`arms.ttl`: control names the setting 'policy'"),
        ("ttl = { policy = 1 }", "", "`arms.ttl.policy`: its type differs"),
        ('ttl = "x"', "", "`arms.ttl`: expected a table"),
        ('ttl = { policy = "x" }', 'keep = ["lfuu"]', "Did you mean `lfu`"),
    ],
)
def test_a_bad_candidate_is_refused(arms, top, error):
    with pytest.raises(InputError, match=error):
        parsed(arms, top)


def screen_of(count, clusters, blocks=1000):
    candidates = {f"c{n}": {} for n in range(count)}
    return opened(experiment(candidates=candidates, weights=dict.fromkeys(clusters, 1.0), blocks=blocks))


async def test_candidates_wait_for_an_upgrade_to_finish():
    async def earlier_releases(format=7):
        return ["s3"]

    catalog = World().server()
    catalog._of_earlier_releases = earlier_releases
    with pytest.raises(InputError, match="Finish upgrading s3"):
        await catalog.create(experiment(treatment={}, candidates={"lfu": {"policy": "lfu"}}))


def test_a_run_with_no_room_for_a_screen_is_refused():
    with pytest.raises(InputError, match="Use at least 4m"):
        screen_of(3, "a", 22)


@pytest.mark.parametrize("arms", range(3, 10))
def test_each_arm_follows_each_other_equally_often(arms):
    clusters = [f"c{n:02}" for n in range(2 * arms)]
    arms_of = screen_of(arms - 1, clusters).assignment()
    across_clusters = [arms_of(cluster, arms, arms) for cluster in clusters]
    across_rounds = [arms_of("c03", number * arms, arms) for number in range(2 * arms)]
    for rounds in across_clusters, across_rounds:
        assert all(sorted(each) == list(range(arms)) for each in rounds)
        follows = Counter(pair for each in rounds for pair in pairwise(each))
        assert list(follows.values()) == [2] * arms * (arms - 1)
    assert all(len(set(block)) == arms for block in zip(*across_clusters[:arms], strict=True))
    assert arms_of("c03", 5, 11) == b"".join(across_rounds)[5:16]


def test_a_screens_arms_never_change():
    assert screen_of(4, "ab").assignment()("b", 0, 15).hex()[1::2] == "412303012402341"
