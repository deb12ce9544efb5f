"""Makes an experiment halt itself on a telltale value in an open block, and looks for it in the news."""

import json
import re
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import switchback
from verification.harness import network

from .canary import SECRET, Canary
from .diary import Diary
from .plan import SECOND, Experiment, now, sleep_until
from .servers import Servers

TRIPPED = Experiment("tripped", 3600, 600, 600, ("t0", "t1"))
ROUTER = network.gateway(network.NODES)
EVENT_FIELDS = ["at", "event", "experiment", "id", "may_ship", "text", "trip", "verdict"]


class Tripwire:
    def __init__(self, servers: Servers, diary: Diary) -> None:
        self.servers, self.expect = servers, partial(diary.expect, "secrecy")
        self.canary = Canary(servers, diary, (TRIPPED.name,), TRIPPED.clusters)
        self.events: list[Any] = []

    def listen(self) -> int:
        events = self.events

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_: Any, **__: Any) -> None:
                pass

        receiver = HTTPServer((ROUTER, 0), Receiver)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        return receiver.server_port

    def trip(self) -> None:
        text = TRIPPED.toml(start := now() + 8 * SECOND, 7200, 1)
        text = text.replace('value = { better = "lower" }', 'value = { better = "higher", halt_below = 0 }')
        self.servers.ask("create", "-", stdin=f'webhook = "http://{ROUTER}:{self.listen()}/"{text}')
        config, spool = str(self.servers.config_path), self.servers.folder.with_name("spool-tripped")
        spool.mkdir()
        nodes = [switchback.connect(cluster=c, config=config, spool_dir=str(spool)) for c in TRIPPED.clusters]
        sleep_until(start)
        statuses: set[str] = set()
        while statuses != {"halted"} and now() < start + 60 * SECOND:
            time.sleep(0.02)
            requests = [node.begin() for node in nodes]
            statuses = {" ".join(stamp.status.label for stamp in request.stamps) for request in requests}
            for request in requests:
                request.record(id=1, value=SECRET if request.arm(TRIPPED.name) == "treatment" else 1)
        for node in nodes:
            node.close()
        self.expect("a limit halts within 60 s", sorted(statuses), ["halted"])
        deadline = now() + 2 * SECOND  # Nodes hear of a halt just before it is committed.
        while not self.servers.ask("schedule", TRIPPED.name)["halted_us"] and now() < deadline:
            time.sleep(0.1)
        self.sweep()

    def sweep(self) -> None:
        name, report = TRIPPED.name, self.servers.folder.with_name("tripped.html")
        for server in self.servers.names:
            results = self.servers.await_index(server, f"experiments/{name}/results")
            self.expect("a tripped verdict", [results["verdict"], results["effect"]], ["harmful", None])
            self.canary.judge(server, self.canary.read(server))
        commands = [("status",), ("list",), *((verb, name) for verb in ("blocks", "schedule", "history"))]
        commands.append(("results", name, "--detail", "--html", str(report)))
        texts = {words[0]: self.servers.run(*words).stdout for words in commands}
        texts |= {str(log): log.read_text() for log in self.servers.folder.glob("servers/*/log")}
        self.canary.judge("the news", texts | {"report": report.read_text(), "webhook": str(self.events)})
        self.expect("the webhook is told of the halt", any(e["event"] == "halted" for e in self.events), True)
        for event in self.events:
            self.expect("an event's other fields", sorted(set(event) - set(EVENT_FIELDS)), [])
            said = str([event["text"], event.get("trip"), event.get("verdict")])
            self.expect("numbers in an event", re.findall(r"\d+", said), [])
