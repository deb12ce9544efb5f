"""docs/getting-started.md works as it is written, from a package that is installed for the newest Python."""

import json
import os
import re
import subprocess
from pathlib import Path

from verification.harness.margins import Limit

ROOT = Path(__file__).parents[1]
NEWEST = ROOT / ".venv/newest/bin"
BLOCKS = re.findall(r"```(\w+)\n(.*?)```", (ROOT / "docs/getting-started.md").read_text(), re.DOTALL)


def test_the_quick_start_finds_the_true_effect(tmp_path):
    assert (NEWEST / "switchback").exists(), "`make test` installs it"
    env = {**os.environ, "PATH": f"{NEWEST}:{os.environ['PATH']}", "SWITCHBACK_SPOOL": str(tmp_path)}

    def run(script):
        done = subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    (app,) = (text for language, text in BLOCKS if language == "python")
    (tmp_path / "app.py").write_text(app)
    steps = "".join(text for language, text in BLOCKS if language == "sh")
    try:
        run(f"{steps}switchback audit prefetch\nswitchback results prefetch --json > results.json")
    finally:
        run("switchback down ./sb")
    results = json.loads((tmp_path / "results.json").read_text())
    assert abs(results["effect"] + 3) <= Limit(0.6) and results["high"] < 0
    assert results["verdict"] in ("better", "withheld")  # The page says how often that is a false alarm.
    assert "latency_ms" in (tmp_path / "prefetch.html").read_text()
