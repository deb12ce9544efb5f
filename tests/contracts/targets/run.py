"""An experiment on a fleet, and an app whose every request records what really served it."""

import random
import threading
import time
from contextlib import contextmanager

import switchback
from tests.contracts.targets.fleet import CLUSTER, CONTROL, TREATMENT
from tests.waiting import until

VALUES = {CONTROL: 1000, TREATMENT: 2000}
NEITHER = 9000
EVERY_S = 0.04


@contextmanager
def measuring(fleet):
    done, chance = threading.Event(), random.Random(1)

    def serve():
        """At a fixed rate, or the time that `served` takes would move each arm's traffic by chance."""
        due_s = time.time()
        while not done.wait((due_s := due_s + EVERY_S) - time.time()):
            request = node.begin()
            request.arm("e")
            arms = fleet.served()
            request.record(x=(VALUES.get(*arms, NEITHER) if len(arms) == 1 else NEITHER) + chance.random())

    with switchback.connect(CLUSTER) as node:
        assert node.wait_ready(90)
        (app := threading.Thread(target=serve)).start()
        try:
            yield
        finally:
            done.set()
            app.join()


class Run:
    def __init__(self, rig, fleet, block_s, washout_s, blocks):
        self._rig, self._block_s = rig, block_s
        (file := rig.folder / "e.toml").write_text(
            f'name = "e"\nclusters = ["{CLUSTER}"]\nstart = "now"\nblock = "{block_s}s"\n'
            f'washout = "{washout_s}s"\nhold = "none"\n'
            f'settles_within = "{washout_s}s"\nduration = "{blocks * block_s}s"\nseed = 1\nprimary = "x"\n'
            f'metrics.x.better = "higher"\n[arms]\n{fleet.arms}\n'
        )
        rig.cli("create", file)
        schedule = rig.json("schedule", "e")
        self.arms = [TREATMENT if each == "T" else CONTROL for each in schedule["arms"][CLUSTER]]
        self.start_s = schedule["start_us"] / 1e6
        self.end_s = self.start_s + blocks * block_s

    def await_block(self, arm):
        """The start of the next block of that arm. Return its end."""
        starts_s = (self.start_s + at * self._block_s for at, each in enumerate(self.arms) if each == arm)
        start_s = next(each for each in starts_s if each > time.time())
        until(lambda: time.time() >= start_s)
        return start_s + self._block_s

    def true_rows(self, until_s):
        """By arm, how many rows count. Each met only processes that were on that arm."""
        counted = dict.fromkeys(VALUES, 0)
        for block in self._rig.sealed_past("e", CLUSTER, until_s - 0.1):
            if (x := block["metrics"].get("x")) and x["count"]:
                assert 0 <= x["sum"] / x["count"] - VALUES[block["arm"]] <= 1, block
                counted[block["arm"]] += x["count"]
        return counted
