"""Tries the install's own doors, limits and refusals, while the nodes are running."""

import hashlib
import json
import secrets
import struct
from collections.abc import Callable
from typing import Any

import switchback

from .diary import Diary
from .plan import CLUSTERS, HASTY, SECOND, Experiment, now, sleep_until
from .servers import Servers
from .wire import CLOSE, CLOSED, Link, batch

COMMANDS = (
    "demo up down server status create edit halt schedule blocks results audit export "
    "plan analyze fleet agent"
)


def outcome(call: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
    try:
        return call(*args, **keywords)
    except Exception as error:
        return f"raised {error!r}"


class Guards:
    def __init__(self, servers: Servers, diary: Diary) -> None:
        self.servers, self.diary = servers, diary
        config = servers.config
        self.node, self.reader, self.admin = config.node_token, config.reader_token, config.admin_token
        self.first = servers.names[0]

    def expect(self, what: str, got: Any, *allowed: Any) -> None:
        self.diary.expect("doors", what, got, *allowed)

    def doors(self) -> None:
        halt = f"/v1/experiments/{HASTY.name}/halt"
        for name in self.servers.names:
            for what, path, token, body, allowed in (
                ("health", "/health", None, None, (200,)),
                ("liveness", "/health/live", None, None, (200,)),
                ("readiness", "/health/ready", None, None, (200,)),
                ("metrics, no token", "/metrics", None, None, (401,)),
                ("node scrapes", "/metrics", self.node, None, (403,)),
                ("a page, no token", f"/v1/pages/experiments/{HASTY.name}", None, None, (401,)),
                ("reader backs up", "/v1/backup/snapshot", self.reader, None, (403,)),
                ("reader fetches segments", "/v1/backup/segments", self.reader, b"{}", (403,)),
                ("no token", "/v1/status", None, None, (401,)),
                ("wrong token", "/v1/experiments", "wrong", None, (401,)),
                ("node reads", "/v1/experiments", self.node, None, (403,)),
                ("reader halts", halt, self.reader, b"{}", (403,)),
                ("reader lists credentials", "/v1/credentials", self.reader, None, (403,)),
                ("peer call, no token", f"/peer/v1/inventory?server={name}", None, None, (401, 404)),
                (
                    "peer call as admin",
                    f"/peer/v1/inventory?server={name}",
                    self.admin,
                    None,
                    (401, 403, 404),
                ),
                ("body over 1 MiB", "/v1/experiments", self.admin, bytes(2**20 + 1), (413,)),
                ("not JSON", "/v1/experiments", self.admin, b"{", (400,)),
            ):
                self.expect(f"{name}: {what}", self.servers.http(name, path, token, body)[0], *allowed)
            for offset in (2, 3, 4):
                status = self.servers.http(name, "/version", self.admin, port=offset)[0]
                self.expect(f"{name}: port +{offset} without a certificate", status, 0)
            for token in ("", "wrong", self.reader, self.admin):
                answer = Link(self.servers, name).hello(token, CLUSTERS[0])
                self.expect(f"{name}: Hello without a node's token", answer[1], "denied")

    def credentials(self) -> None:
        token = secrets.token_hex(32)
        digest = hashlib.sha256(token.encode()).hexdigest()
        body = json.dumps({"sha256": digest, "role": "node", "clusters": ["spare"], "label": "check"})
        self.expect(
            "issue", self.servers.http(self.first, "/v1/credentials", self.admin, body.encode())[0], 200
        )
        self.expect(
            "another's cluster", Link(self.servers, self.first).hello(token, CLUSTERS[0])[1], "denied"
        )
        link = Link(self.servers, self.first)
        self.expect("its own cluster", link.hello(token, "spare")[0], 16)
        self.servers.http(self.first, f"/v1/credentials/{digest[:12]}/revoke", self.admin, b"{}")
        self.diary.note("credential", id=digest[:12])
        self.expect("revoked while connected", link.refusal(), "denied")

    def limits(self) -> None:
        link = Link(self.servers, self.first)
        self.expect("long name", link.hello(self.node, "x" * 129)[1], "protocol")
        for what, data in (
            ("frame over 4 MiB", struct.pack(">I", 2**22 + 1)),
            ("garbage", b"\0\0\0\2\xc1\xc1"),
        ):
            link = Link(self.servers, self.first)
            link.hello(self.node, "spare")
            link.socket.sendall(data)
            self.expect(what, link.receive()[1], "protocol")
        link = Link(self.servers, self.first)
        link.hello(self.node, "spare")
        self.expect("a sound batch", link.deliver(batch(link.stream, 0, now(), [], now()), 0), ["ack", []])
        many = [[f"e{i}", 1, 0, 0, 0] for i in range(129)]
        most = batch(link.stream, 1, now(), many[1:], now())
        self.expect("128 stamps", link.deliver(most, 1), ["ack", []])
        for what, stamps, padding in (("payload over 2 MiB", [], 2**21), ("129 stamps", many, 0)):
            link = Link(self.servers, self.first)
            link.hello(self.node, "spare")
            data = batch(link.stream, 0, now(), stamps, now(), padding)
            self.expect(what, link.deliver(data, 0), ["bad_batch"])

    def sdk(self) -> None:
        """Nothing on the request's path may raise."""
        spool = str(self.servers.folder.with_name("spool"))
        node: Any = switchback.connect(cluster="spare", config=str(self.servers.config_path), spool_dir=spool)
        for odd in (None, "text", b"\xff", 10**400, [], {}, object(), 1j, "\ud800"):
            request = node.begin()
            self.expect(f"arm({odd!r:.20})", outcome(request.arm, odd), "control")
            self.expect(f"merge({odd!r:.20})", outcome(request.merge, odd), None)
            self.expect(f"record({odd!r:.20})", outcome(request.record, value=odd), None)
            request.record(value=1)
        node.begin().record(**{f"m{i}": i for i in range(300)})
        node.begin().record(**{"x" * 129: 1, "": 2, "\ud800": 3})
        node.begin().record()
        self.expect("odd values", [node.flush(timeout=20), node.stats().acknowledged], [True, 12])
        node.close()

    def names(self) -> None:
        listed = self.servers.run("--help").stdout
        self.expect("commands that are absent", [c for c in COMMANDS.split() if f"  {c} " not in listed], [])

    def fields(self) -> None:
        listed = self.servers.ask("status")["servers"]
        lacking = {pid for s in self.servers.servers() for pid in s.pids} - {
            p for s in listed for p in s["pids"]
        }
        self.expect("processes that `status` leaves out", sorted(lacking), [])
        for found, wanted in (
            (listed[0], "name up dir pids"),
            (self.servers.ask("blocks", HASTY.name)[0], "cluster block arm digest missing counts"),
            (self.servers.ask("results", HASTY.name), "effect low high verdict reasons"),
        ):
            self.expect("JSON fields that are absent", [f for f in wanted.split() if f not in found], [])

    def refusals(self, start: int, seconds: int) -> None:
        other = Experiment("other", 2, 4, 8).toml(start + 30 * SECOND, seconds, 1)
        for what, verb, text in (
            ("a name is reused", "create", HASTY.toml(start + 999 * SECOND, seconds, 1)),
            ("two experiments drive one setting", "create", other.replace("{ other", "{ hasty")),
            ("a start without an offset", "create", other.replace("+00:00", "")),
            ("a frozen start is moved", "edit", HASTY.toml(start + 30 * SECOND, seconds, 1)),
        ):
            self.expect(what, self.servers.run(verb, "-", stdin=text).returncode, 1)

    def retries(self) -> None:
        """A batch that is sent again gets its first answer, and a false stamp is not believed."""
        start = now() + 4 * SECOND
        text = Experiment("by-hand", 1, 4, 600, ("h0", "h1")).toml(start, 2, 1)
        self.servers.ask("create", "-", stdin=text)
        link = Link(self.servers, self.first)
        link.hello(self.node, "h0")
        arm = "CT".index(self.servers.get(self.first, "experiments/by-hand/schedule")["arms"]["h0"][0])
        at, end = start + SECOND // 2, start + 2 * SECOND
        sleep_until(end)
        link.hang_up()
        link.open(self.first)
        link.hello(self.node, "h0", link.stream)
        sent = [
            batch(link.stream, seq, at, [["by-hand", 1, 0, stamped, 0]], watermark)
            for seq, (stamped, watermark) in enumerate([(arm, at), (1 - arm, end)])
        ]
        for _ in range(2):
            for seq, data in enumerate(sent):
                self.expect("a batch, and its retry", link.deliver(data, seq), ["ack", []])
            link.hang_up()
            link.open(self.first)
            link.hello(self.node, "h0", link.stream)
        link.send(CLOSE, None)
        link.receive(CLOSED)
        self.stream, self.at = link.stream, at

    def retries_after_the_faults(self) -> None:
        path = ("blocks", "by-hand", "--cluster", "h0", "--block", "0")
        late = batch(stream := secrets.token_hex(16), 0, self.at, [], self.at)
        again = batch(self.stream, 0, self.at, [], self.at)
        for what, owner, data, answer in (
            ("a retry after Close and faults", self.stream, again, []),
            *[("a late batch, and its retry", stream, late, [[0, 1, {"by-hand": 1}, []]])] * 2,
        ):
            link = Link(self.servers, self.first)
            link.hello(self.node, "h0", owner)
            self.expect(what, link.deliver(data, 0), ["ack", answer])
            link.hang_up()
        seal = self.servers.ask(*path)["seal"]
        got = [seal["counts"]["included"], seal["excluded"], seal["late"]]
        self.expect("retries count once", got, [1, {"wrong_stamp": 1}, 1])
