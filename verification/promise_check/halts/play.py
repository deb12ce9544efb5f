"""Runs trials side by side on one install, in a sandbox. Arguments: FOLDER SEED SERVERS JOBS CASE...

A case is SUBJECT/FAULT. Each further /TRAIT=VALUE fixes what the seed would draw.
"""

import os
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from random import Random

from verification.harness import network, sandbox
from verification.promise_check.diary import Diary
from verification.promise_check.plan import now
from verification.promise_check.run import together
from verification.promise_check.servers import Servers

from .services import Arms, Cache, OnFlip, Tokens
from .targets import Proxied, Rollout, Sentinel, SlowRollout, Valkey
from .trial import Trial

SUBJECTS = {
    each.kind: each for each in (SlowRollout, Sentinel, Proxied, Rollout, Valkey, Cache, Tokens, OnFlip, Arms)
}
CASES = [f"{kind}/{fault}" for kind, subject in SUBJECTS.items() for fault in subject.faults]


class Play:
    def __init__(self, folder: Path, seed: int, count: int) -> None:
        self.folder, self.seed = folder, seed
        self.diary, self.servers, self.done = Diary(folder), Servers(folder, count), threading.Event()

    def run(self, jobs: int, cases: list[str]) -> None:
        pairs = [(f"near{job}", f"far{job}") for job in range(jobs)]
        for pair in pairs:
            for host in pair:
                network.add(host)
        self.servers.boot()
        os.environ.update(SWITCHBACK_CONFIG=str(self.servers.config_path), PYTHONPATH=os.getcwd())
        waiting = enumerate(cases)

        def make_all() -> None:
            together(self.diary, *(partial(self.make_trials, pair, waiting) for pair in pairs))
            self.done.set()

        together(self.diary, make_all, self.fail_servers)

    def make_trials(self, hosts: tuple[str, str], waiting: Iterator[tuple[int, str]]) -> None:
        for number, case in waiting:
            kind, fault, *traits = case.split("/")
            (folder := self.folder / f"t{number}").mkdir()
            subject = SUBJECTS[kind](folder, hosts, Random(f"{self.seed}/{number}"))
            subject.traits.update((name, value) for name, value in (each.split("=") for each in traits))
            try:
                record = Trial(self.servers, subject, fault).run()
            except Exception:
                self.diary.note("error", text=f"{folder.name}, {case}: {traceback.format_exc(limit=-4)}")
            else:
                self.diary.note("trial", name=folder.name, subject=kind, traits=subject.traits, **record)

    def fail_servers(self) -> None:
        """One of three at a time, so that clusters change owners."""
        random, servers = Random(self.seed), self.servers
        while len(servers.names) > 1 and not self.done.wait(random.uniform(20, 40)):
            name, what = random.choice(servers.names), random.choice(["kill", "pause", "unheard"])
            since = now()
            if what == "kill":
                servers.kill(name)
                time.sleep(4)
                servers.up()
            else:
                cut = network.dropping(network.packets([name], network.others(name)))
                with servers.paused(name) if what == "pause" else cut:
                    time.sleep(random.uniform(2, 8))
            self.diary.note("fault", what=what, since=since, servers=[name])


if __name__ == "__main__":
    sandbox.set_up()
    if player := os.fork():  # The first process reaps orphans, as a machine's does.
        while (ended := os.wait())[0] != player:
            pass
        sys.exit(os.waitstatus_to_exitcode(ended[1]))
    Play(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])).run(int(sys.argv[4]), sys.argv[5:])
