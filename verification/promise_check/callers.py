"""Callers that never finish a handshake stand at every door, while a node vanishes and halts race."""

import json
import shutil
import socket
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from .plan import CLUSTERS, HALTED, SECOND, Experiment, now
from .stage import Stage

IDLERS, IDLERS_PER_S = 600, 40
OPENINGS = b"", b"\x16\x03\x01\x02\x00\x01", b"GET / HTTP/1.1\r\n\r\n"  # Nothing, half a hello, and no TLS.
CROWDS, CROWD = 3, 400
PROBE = Experiment("probe", 3600, 600, 600, ("watched",))


class Callers(Stage):
    experiments = (
        Experiment("patient", 10, 20, 15),
        Experiment("hasty", 10, 20, 15),
        Experiment("halted", 10, 20, 15),
    )
    seconds = 120
    rate = 200

    def lanes(self) -> list[Callable[[], object]]:
        for place, cluster in enumerate(CLUSTERS * 2):
            self.nodes.start(cluster, quiet=place < len(CLUSTERS))
        for _ in range(CROWDS):
            self.nodes.start(CLUSTERS[0], crowd=CROWD, lone_spool=True, quiet=True)
        return [self.keep_idling, self.story]

    def keep_idling(self) -> None:
        idlers: deque[socket.socket] = deque()
        while now() < self.faults.at(1):
            host, port = self.random.choice(self.servers.config.ingest).split(":")
            with suppress(OSError):
                idlers.append(socket.create_connection((host, int(port)), 0.2))
                idlers[-1].sendall(self.random.choice(OPENINGS))
            if len(idlers) > IDLERS:
                idlers.popleft().close()
            time.sleep(1 / IDLERS_PER_S)
        for each in idlers:
            each.close()

    def story(self) -> None:
        number = self.nodes.start(CLUSTERS[2], lone_spool=True)
        self.servers.ask("create", "-", stdin=PROBE.toml(self.start + 10 * SECOND, 7200, self.seed))
        self.wait_until(14, 4)
        with self.faults.fault("vanish", node=number):
            self.nodes.processes[number].kill()
            self.nodes.processes[number].wait()
            shutil.rmtree(self.folder / f"spool-{number}")
        self.wait_until(50)
        seals = self.servers.ask("blocks", "hasty")
        named = any(seal["missing"] for seal in seals if seal["cluster"] == CLUSTERS[2])
        self.diary.expect("idle_callers", "the vanished node is named meanwhile", named, True)
        self.halt_everywhere()
        self.wait_until(62, 4)
        self.faults.kill(self.servers.names)
        self.diary.expect("idle_callers", "a new node is answered", self.acknowledges(30), True)
        self.wait_until(95)
        self.halt_past_a_silent_server()

    def halt_everywhere(self) -> None:
        def send(server: str) -> tuple[int, bytes]:
            path = f"/v1/experiments/{HALTED.name}/halt"
            return self.servers.http(server, path, self.servers.config.admin_token, b"")

        since = now()
        with ThreadPoolExecutor(2 * len(self.servers.names)) as pool:
            answers = list(pool.map(send, self.servers.names * 2))
        self.diary.note("halt", answer=(answer := self.servers.halt(HALTED.name)), since=since)
        for status, body in answers:
            said = [status, json.loads(body).get("halted_us")]
            self.diary.expect("one_halt", "a racing halt's answer", said, [200, answer["halted_us"]])

    def halt_past_a_silent_server(self) -> None:
        """The first server gets its copy of the request only when it wakes."""
        silent = self.servers.names[:1] if len(self.servers.names) > 1 else []
        with self.faults.fault("pause", servers=silent):
            if silent:
                with self.servers.paused(*silent):
                    since = now()
                    answer = self.servers.halt(PROBE.name)
            else:
                since, answer = now(), self.servers.halt(PROBE.name)
        took_s = (answer["halted_us"] - since) / SECOND
        self.diary.note("summary", text=f"With {silent} paused, the command halted in {took_s:.1f} s")
        self.diary.expect("one_halt", "it did not wait out the silent server", took_s < 5, True)
        time.sleep(8)
        later = self.servers.ask("schedule", PROBE.name)["halted_us"]
        self.diary.expect("one_halt", "the halt's time, once all are awake", later, answer["halted_us"])
        halts = sorted(e["subject"] for e in self.servers.ask("history") if e["action"] == "halt")
        self.diary.expect("one_halt", "halts in the history", halts, [HALTED.name, PROBE.name])
