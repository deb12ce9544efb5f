"""A named client of the agent's port, as docs/sdk.md describes one. clients/README.md lists its commands."""

import json
import os
import signal
import sys
import threading
import time
import urllib.request
import uuid

BEAT_S = 0.2
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def post(path, body):
    with _opener.open(os.environ["AGENT_URL"] + path, json.dumps(body).encode(), timeout=90) as answer:
        return json.load(answer)


class Driver:
    def __init__(self):
        self.lock, self.is_closed, self.cleans_up, self.fails = threading.RLock(), False, False, False

    def send(self, *measurements, closing=False):
        with self.lock:
            if not self.is_closed:
                call = {"client": self.name, "closing": closing, "measurements": measurements}
                post("/v1/record", call | {"id": str(uuid.uuid4())})
                self.is_closed = closing
        return True

    def beat(self):
        while self.send():
            time.sleep(BEAT_S)

    def connect(self, cluster, name):
        self.name = name
        threading.Thread(target=self.beat, daemon=True).start()
        return True

    def ready(self, seconds):
        return self.send()

    def flush(self, seconds):
        return True

    def begin(self, experiment):
        flag = post(f"/ofrep/v1/evaluate/flags/{experiment}", {"context": {"client": self.name}})
        self.stamp = flag["metadata"]["stamp"]
        return flag["variant"], {}

    def record(self, values):
        self.send({"stamp": self.stamp, "time_ms": time.time_ns() // 1_000_000, "metrics": values})

    def close(self, seconds):
        return self.send(closing=True)

    finish = close

    def clean_up(self, seconds, fails=False):
        self.cleans_up = True
        signal.signal(signal.SIGTERM, lambda *_: self.exit(int(fails)))

    def exit(self, status):
        """The closing call is the last thing that it does, and only if it has not failed."""
        if self.cleans_up and not status:
            self.send(closing=True)
        sys.exit(status)

    def crash(self):
        raise RuntimeError("planted")


if __name__ == "__main__":
    driver = Driver()
    for command in map(json.loads, sys.stdin):
        print(json.dumps(getattr(driver, command.pop("do"))(**command)), flush=True)
    driver.exit(0)
