"""The steps of docs/first-experiment.md work, as they are written there."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from switchback.config import load_config

pytestmark = pytest.mark.wall_clock
BLOCKS = re.findall(
    r"```\w+\n(.*?)```", (Path(__file__).parents[1] / "docs/first-experiment.md").read_text(), re.DOTALL
)
USERS_CODE = """
import types
def serve(query, policy):
    print(policy)
    return types.SimpleNamespace(latency_ms=20, was_cached=True, failed=False)
assert node.wait_ready(60)
handle("query")
assert node.flush(60) and node.stats().acknowledged == 1
"""


def step(words):
    (found,) = (block for block in BLOCKS if words in block)
    return found


def test_the_app_takes_part_in_the_experiment_with_no_admin_token(tmp_path):
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

    def run(script):
        env = {**os.environ, "PATH": path, "SWITCHBACK_SPOOL": str(tmp_path)}
        done = subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    (tmp_path / "app.py").write_text(step("def handle") + USERS_CODE)
    try:
        start = step("switchback up").partition("pip install .")[2]
        said = run(f"{start}{step('switchback create')}python app.py; switchback results eviction")
    finally:
        run("switchback down ./sb")
    assert "\nallkeys-lru\nNothing to decide yet." in said or "Keep it running." in said
    assert not load_config(tmp_path / "app.toml").admin_token
