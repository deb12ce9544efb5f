"""The promise check at toy size. The checks that a slow machine can fail are run, and not judged."""

import pytest

from verification.harness import sandbox
from verification.promise_check.record import load
from verification.promise_check.report import judge

UNTIMED = (
    "labels vouching no_guessing acknowledgements crashes edits nothing_partial seals_stay results pages "
    "backups"
)


def test_one_server_keeps_its_promises_and_every_check_notices_a_lie(tmp_path):
    seed, servers, seconds, rate = 1, 1, 60, 200
    done = sandbox.run("verification.promise_check.play", tmp_path, "faults", seed, servers, seconds, rate)
    print(done.stdout)
    findings, blind = judge(load(tmp_path))
    assert {name: findings[name] for name in UNTIMED.split() if findings[name]} == {}
    assert blind == []


def test_relays_keep_their_promises_and_every_check_notices_a_lie(tmp_path):
    seed, servers, starts = 1, 1, 40
    done = sandbox.run("verification.promise_check.play", tmp_path, "relays", seed, servers, 0, 0, starts)
    print(done.stdout)
    findings, blind = judge(load(tmp_path))
    untimed = "labels", "no_guessing", "closes", "seals_stay", "results", "pages", "relays_live"
    assert {name: findings[name] for name in untimed if findings[name]} == {}
    assert blind == []


@pytest.mark.parametrize("part", ["regions", "homes"])
def test_five_servers_keep_their_promises_while_a_region_is_destroyed(tmp_path, part):
    """With `homes`, one cluster is at home there. A cluster with no home may lose nothing."""
    seed, servers = 1, 5
    done = sandbox.run("verification.promise_check.play", tmp_path, part, seed, servers, 0, 0)
    print(done.stdout)
    findings, blind = judge(load(tmp_path))
    untimed = "labels", "no_guessing", "acknowledgements", "crashes", "seals_stay"
    assert {name: findings[name] for name in untimed if findings[name]} == {}
    assert blind == []
