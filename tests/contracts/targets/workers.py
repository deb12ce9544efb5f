"""Drivers for plain processes: behind the manual's own `--apply` and `--read` scripts, and with `on_flip`."""

import re
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from switchback.agent.targets.specs import CommandSpec
from tests.agent.rig import ROOT, Agent, call
from tests.contracts.targets.fleet import CLUSTER, Fleet, arm_of


class Workers(Fleet):
    def __init__(self, rig):
        self._rig, self._running = rig, {}
        for number in range(3):
            self._start(number)

    def _arguments(self, number):
        return ()

    def _start(self, number):
        program = Path(__file__).with_name("worker.py")
        process = self._rig.start(sys.executable, program, *self._arguments(number), stdout=subprocess.PIPE)
        with process.stdout:
            self._list(
                {**self._running, number: (process, f"http://127.0.0.1:{int(process.stdout.readline())}")}
            )

    def _list(self, running):
        self._running = running
        (new := self._rig.folder / "workers.new").write_text("\n".join(url for _, url in running.values()))
        new.rename(new.with_suffix(".txt"))

    def _stop(self, number, how="terminate"):
        process, _ = self._running[number]
        self._list({key: each for key, each in self._running.items() if key != number})
        getattr(process, how)()
        process.wait()

    def served(self):
        arms = set()
        for number, (_, url) in self._running.items():
            with suppress(OSError, ValueError):
                arm = arm_of(call(url)[1]["pool_size"])
                arms |= {arm} if number in self._running else set()
        return arms

    def deploy(self):
        self._start(3)
        self._stop(0)

    def scale_in(self):
        self._stop(1)

    def reboot(self):
        self._stop(2, "kill")
        self._start(2)

    def detach(self):
        (self._rig.folder / "stuck").touch()

    def attach(self):
        (self._rig.folder / "stuck").unlink()


class Commands(Workers):
    kind = CommandSpec
    options = ()

    def __init__(self, rig):
        page = (ROOT / "docs/agent.md").read_text()
        for name, script in re.findall(r"^`(\w+-pool)`.*?```\w+\n(.*?)```", page, re.DOTALL | re.MULTILINE):
            (rig.folder / name).write_text(script)
            (rig.folder / name).chmod(0o755)
        (rig.folder / "pool.json").write_text('{"pool_size": 8}')
        super().__init__(rig)
        command = re.search(r"switchback agent --cluster pool-01 (.*)", page)[1]
        Agent(rig, "--cluster", CLUSTER, *command.split(), "--poll=300ms", "--timeout=20s", *self.options)


class SlowCommands(Commands):
    options = ("--converges-within=30s",)


class Callbacks(Workers):
    kind = "on_flip"

    def _arguments(self, number):
        return CLUSTER, f"cache-{number}"
