"""The Python client's driver for the suites. clients/README.md lists its commands."""

import atexit
import json
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import switchback
from switchback.errors import InputError


class Driver:
    def __init__(self):
        self.applied, self.fails = [], False

    def on_flip(self, *call):
        if self.fails:
            raise RuntimeError("told to fail")
        self.applied.append(call)

    def connect(self, cluster, name=None, labels=None, applies=False):
        on_flip = self.on_flip if applies else None
        try:
            self.node = switchback.connect(cluster, name=name, labels=labels, on_flip=on_flip, shared=False)
        except InputError:
            return False
        return True

    def ready(self, seconds):
        return self.node.wait_ready(seconds)

    def begin(self, experiment):
        self.request = self.node.begin()
        return self.request.arm(experiment), self.request.settings(experiment)

    def record(self, values, labels=None):
        self.request.label(**labels or {})
        self.request.record(**values)

    def discard(self):
        self.request.discard()

    def serve(self, experiment, first, count, threads):
        def work(thread):
            for n in range(first + thread, first + count, threads):
                request = self.node.begin()
                request.record(n=n, treated=request.arm(experiment) != "control")

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(work, range(threads)))

    def flips(self, fails=False):
        self.fails = fails
        return self.applied.copy()

    def flush(self, seconds):
        return self.node.flush(seconds)

    def close(self, seconds):
        return self.node.close(seconds)

    finish = close

    def clean_up(self, seconds, fails=False):
        atexit.register(self.node.close, seconds)
        signal.signal(signal.SIGTERM, lambda *_: (self.node.close(seconds), sys.exit(int(fails))))

    def exit(self, status):
        sys.exit(status)

    def crash(self):
        raise RuntimeError("planted")

    def listen(self, server):
        from python_routes import listen

        return listen(self.node, server)

    def stats(self):
        stats = self.node.stats()
        return stats.recorded, stats.acknowledged, stats.late, stats.dropped


if __name__ == "__main__":
    driver = Driver()
    for command in map(json.loads, sys.stdin):
        print(json.dumps(getattr(driver, command.pop("do"))(**command)), flush=True)
