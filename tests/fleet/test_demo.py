import json
import re

from switchback.cli.demo import _show_progress
from switchback.fleet.supervisor import Progress
from verification.harness.margins import Limit


def test_the_demo_finds_the_truth_that_a_session_split_misses(cli, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    result = cli("demo", "--json")
    demo = json.loads(result.stdout)
    truth, split, switchback = demo["truth"], demo["session_split"], demo["switchback"]
    assert abs(switchback["effect"] - truth) < Limit(0.15 * truth)
    assert 0 < switchback["low"] < switchback["effect"] < switchback["high"]
    assert abs(split["effect"] - truth) > 0.5 * truth
    assert demo["recorded"] == demo["before"] + demo["sealed"] + demo["after"] > 0
    assert "block  8 of 16" in result.stderr
    (report,) = tmp_path.iterdir()
    assert str(report) in result.stderr
    assert "Settling curve" in report.read_text()


def test_each_block_is_shown_once_though_progress_comes_a_little_late(capsys):
    shown = {0}
    for step in range(1, 64):
        _show_progress(shown, Progress(1.016 * step, 40, 0, 0, 0))
    assert re.findall(r"block +(\d+) of", capsys.readouterr().err) == list(map(str, range(1, 17)))
