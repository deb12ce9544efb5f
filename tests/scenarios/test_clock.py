"""A scenario judges its nodes by a clock that a paused machine's jump does not move."""

import os
import subprocess
import sys

from verification.harness.wall_clock import WallClock

PROGRAM = """
import pathlib, sys, time
from verification.scenarios.findings import SIZES
from verification.scenarios.stage import Stage
stage = Stage(SIZES["ci"], pathlib.Path(sys.argv[1]))
print(flush=True)
input()
print(*(round(time.time() - us / 1e6, -3) for us in (stage.spec.true_us(), stage.phase("after the jump"))))
"""


def test_neither_the_script_s_nor_the_witness_s_time_follows_the_wall_clock(tmp_path):
    clock, pipes = WallClock(tmp_path / "offset"), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = [sys.executable, "-c", PROGRAM, tmp_path]
    with subprocess.Popen(command, env=os.environ | clock.environment, text=True, **pipes) as scenario:
        scenario.stdout.readline()
        clock.set(45_000)
        assert scenario.communicate("\n")[0] == "45000.0 45000.0\n"
