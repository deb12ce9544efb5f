"""A real relay and its clients, each a process."""

import json
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

from switchback.wire.batch import decode_batch
from tests.waiting import strike, until

SWITCHBACK = Path(sys.executable).with_name("switchback")
PATIENT_S = 90


def patched(program):
    return sys.executable, "-c", f"import os\n{program}\nfrom switchback.cli.main import main\nmain()"


LONG_TRUSTED = patched("import switchback.relay.tables as t; t.TRUSTED_US *= 5; t.COVERED_US *= 5")
"""A relay whose table outlasts a stall of the machine. Tests of a table's end use the real one."""


class Driver:
    """Each method that it lacks is a command."""

    def __init__(self, process):
        self.process = process

    def send(self, do, **fields):
        print(json.dumps({"do": do, **fields}), file=self.process.stdin, flush=True)

    def answer(self):
        return json.loads(self.process.stdout.readline())

    def end(self):
        """In order, with its process."""
        self.send("exit", status=0)
        return self.process.wait(PATIENT_S) == 0

    def __getattr__(self, do):
        usual = {"seconds": PATIENT_S} if do in ("ready", "flush", "close", "finish") else {}
        usual |= {"experiment": "eviction"} if do in ("begin", "serve") else {}
        usual |= {"first": 0, "threads": 1} if do == "serve" else {}

        def call(**fields):
            self.send(do, **usual | fields)
            return self.answer()

        return call


class Machine:
    def __init__(self, folder, driver_command):
        self.folder, self._command = folder, driver_command
        self.processes = []
        self.log_path = folder / "log"
        self.log_path.touch()
        self.variables = {"SWITCHBACK_RELAY": str(folder)}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            with process:
                process.kill()
        print(log := self.log_path.read_text())
        assert "Exception in callback" not in log and "never retrieved" not in log

    def start(self, *command, **options):
        environment = os.environ | self.variables
        self.processes.append(subprocess.Popen(command, env=environment, text=True, **options))
        return self.processes[-1]

    def start_relay(self, *arguments, program=LONG_TRUSTED):
        def listens():
            assert self.relay.poll() is None, self.log_path.read_text()
            with socket.socket(socket.AF_UNIX) as probe:
                return probe.connect_ex(str(self.folder / "socket")) == 0

        with self.log_path.open("a") as log:
            self.relay = self.start(*program, "relay", self.folder, *arguments, stderr=log)
        until(listens)

    def use_real_relay(self):
        self.stop_relay()
        self.start_relay(program=(SWITCHBACK,))

    def stop_relay(self, number=signal.SIGTERM):
        strike(self.relay, number)
        if number != signal.SIGSTOP:
            self.relay.wait(PATIENT_S)

    def driver(self, prefix=()):
        return Driver(self.start(*prefix, *self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))

    def client(self, prefix=(), cluster="cache-01", **options):
        driver = self.driver(prefix)
        assert driver.connect(cluster=cluster, **options) and driver.ready()
        return driver

    def files(self):
        return list((self.folder / "clients").iterdir())


def told(platform, field):
    """That field's entries, over every batch."""
    batches = (data for stream in list(platform.streams.values()) for data in list(stream.batches.values()))
    return [each for data in batches for each in getattr(decode_batch(data), field) or ()]


def receipts(platform):
    report = last_report(platform)
    return report.node.halts if report and report.node else ()


def duties(platform):
    report = last_report(platform)
    return report and report.driver and [duty.experiment for duty in report.driver.duties]


def last_report(platform):
    stream = list(platform.streams.values())[-1]
    return stream.batches and decode_batch(stream.batches[max(stream.batches)]).cache
