"""What `status` and the page say about blocks that wait, and clusters with no owner, is true."""

import pytest
from msgspec.structs import replace

from switchback.api.blocks import Node, WaitingBlock
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results import nodes
from tests.analysis.worlds import experiment

S = 1_000_000
PLAN = experiment()
NOW = PLAN.start_of(8)
HISTORIES = {name: ExperimentRecord.begin(replace(PLAN, name=name)) for name in "abc"}


def waiting(name, block, silent_s=60, connected=False, awaited=1):
    node = Node("0" * 32, "app", "app", connected, 0, silent_s * S, False)
    return WaitingBlock(name, "cache", block, PLAN.start_of(block + 1), 0, awaited, [node])


def said(*blocks, records=HISTORIES):
    return list(nodes.of_silence(records, nodes.with_overdue(records, blocks, NOW), [], NOW))


@pytest.mark.parametrize(
    ("silent_s", "words", "command"),
    [
        (1, "is catching up", "switchback nodes cache"),
        (12, "was last heard", "switchback nodes cache"),
        (25, "has been silent", "switchback mark cache app"),
    ],
)
def test_a_connected_node_is_catching_up_only_while_it_is_heard(silent_s, words, command):
    (concern,) = said(waiting("a", 2, silent_s, connected=True, awaited=30))
    assert words in concern.text and concern.command == command


@pytest.mark.parametrize("silent_s", [1, 7])
def test_a_source_is_not_said_to_be_heard_when_only_its_agent_is(silent_s):
    source = Node("0" * 32, "fares", "source", True, 0, silent_s * S, False)
    (concern,) = said(replace(waiting("a", 2), waiting_for=[source]))
    assert "fares, which has had no later reading reported by its agent." in concern.text


def test_each_experiment_is_told_of_its_own_block():
    found = said(waiting("a", 2), waiting("b", 5), waiting("c", 2))
    assert [(each.text[:7], each.experiments) for each in found] == [
        ("Block 2", ["a", "c"]),
        ("Block 5", ["b"]),
    ]


def test_a_block_after_a_halt_holds_nothing_up():
    halted = {"a": replace(HISTORIES["a"], halted_us=PLAN.start_of(3) + S)}
    assert [len(said(waiting("a", block), records=halted)) for block in (2, 3, 4)] == [1, 0, 0]


def test_a_cluster_with_no_owner_concerns_its_own_experiments_once_it_could_have_one():
    records = {
        "a": HISTORIES["a"],
        "new": ExperimentRecord.begin(replace(PLAN, name="new", weights={"z": 1}), NOW),
    }
    assert list(nodes.of_unserved(records, {"z"}, NOW + S)) == []
    (concern,) = nodes.of_unserved(records, {"z"}, NOW + 6 * S)
    assert concern.urgent and concern.experiments == ["new"]
