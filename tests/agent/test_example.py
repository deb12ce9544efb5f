import json
import subprocess
import sys

from tests.agent.rig import ROOT


def test_lru_against_lfu_agrees_with_servers_that_never_flip():
    command = [sys.executable, ROOT / "examples/valkey/run.py", "--short", "--json"]
    report = json.loads(printed := subprocess.check_output(command, text=True))
    assert report["audit_ok"] and report["cache_unconfirmed"] > 0, printed
    assert report["estimates"].keys() == {"hit", "latency_ms"}, printed
    assert all(None not in estimate.values() for estimate in report["estimates"].values()), printed
    assert report["estimates"]["hit"]["truth"] > 0 and report["estimates"]["hit"]["effect"] > 0, printed
    for estimate in report["estimates"].values():
        # Twice the interval, since a 95% one misses one time in twenty.
        assert abs(estimate["effect"] - estimate["truth"]) < estimate["high"] - estimate["low"], printed


def test_the_best_of_three_policies_wins_and_ships_though_a_server_is_killed():
    command = [sys.executable, ROOT / "examples/valkey/candidates.py", "--short", "--json"]
    report = json.loads(printed := subprocess.check_output(command, text=True))
    assert (report["winner"], report["verdict"]) == (report["true_winner"], "better"), printed
    assert abs(report["effect"] - report["truth"][report["winner"]]) < 0.05, printed
