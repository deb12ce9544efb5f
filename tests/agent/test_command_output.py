"""Where a command's output goes, and what is shown of it."""

import pytest

from switchback.agent.targets.command import Command
from switchback.agent.targets.dry_run import answer
from switchback.agent.targets.target import TargetError
from switchback.wire.vouch import CacheQuestion

pytestmark = pytest.mark.wall_clock


def test_a_command_needs_no_temporary_folder(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "gone"))
    assert Command([], ["echo", '{"size": 8}'], ["size"], 30).read().values == {"size": 8}


def test_a_failed_command_is_explained_by_its_last_words():
    command = Command([], ["sh", "-c", "seq 1000 >&2; echo refused >&2; exit 1"], ["size"], 30)
    with pytest.raises(TargetError) as failure:
        command.read()
    assert answer(command, CacheQuestion("q", {"size": 8}, {}), failure.value, 0).problem.endswith("refused'")
