"""The subjects that an agent drives."""

import signal
import socket
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import mkdtemp

import psutil
import redis

from verification.harness import network
from verification.harness.waiting import until
from verification.promise_check.plan import now

from .programs import app, rollout
from .programs.app import POLICIES, POLICY, SENTINEL_PORT, VALKEY_PORT
from .subject import Fault, Sighting, Subject, send, stalled

PROGRAMS = Path(sys.executable).parent


class Target(Subject):
    faults = (
        *Subject.faults,
        *("agent_stopped", "agent_killed", "agent_stalls"),
        *("container_killed", "container_replaced", "container_stalls"),
    )

    def drive(self, *options: object) -> None:
        self.options, self.state_dir = options, mkdtemp(prefix="agent-", dir=self.folder)
        self.start_agent()

    def start_agent(self) -> None:
        own = "--cluster", self.cluster, "--name", "target", "--state-dir", self.state_dir
        self.agent = self.spawn(self.near, "agent", PROGRAMS / "switchback", "agent", *own, *self.options)

    def container(self) -> list[psutil.Process]:
        """The agent, its watchdog and its commands."""
        return [self.agent, *self.agent.children(recursive=True)]

    @contextmanager
    def without_agent(self, processes: list[psutil.Process], *signals: signal.Signals) -> Iterator[None]:
        send(processes, *signals)
        yield
        self.agent.wait()
        self.start_agent()

    def agent_stopped(self) -> Fault:
        return self.without_agent([self.agent], signal.SIGTERM)

    def agent_killed(self) -> Fault:
        return self.without_agent([self.agent], signal.SIGKILL)

    def agent_stalls(self) -> Fault:
        return self.stall([self.agent])

    def container_killed(self) -> Fault:
        return self.without_agent(self.container(), signal.SIGSTOP, signal.SIGKILL)

    def container_replaced(self) -> Fault:
        self.state_dir = mkdtemp(prefix="agent-", dir=self.folder)
        return self.container_killed()

    def container_stalls(self) -> Fault:
        return self.stall(self.container())

    @contextmanager
    def stall(self, processes: list[psutil.Process]) -> Iterator[None]:
        """The watchdog may kill the agent, which its supervisor then starts again."""
        with stalled(processes):
            yield
        with suppress(psutil.TimeoutExpired):
            self.agent.wait(2)
            self.start_agent()


class Rollout(Target):
    kind = "rollout"
    setting, values = "pool", (0, 1)
    takes_s, block_s = 2, 4

    def start(self) -> None:
        (self.folder / "orders").touch()
        command = f"{sys.executable} -IS {rollout.__file__}"
        prints = self.draw("prints", "old", "old", "null", "converging")
        self.drive(
            *("--setting", "pool", "--converges-within", f"{self.takes_s + 1}s", "--poll", "500ms"),
            *("--apply", f"{command} apply", "--read", f"{command} read {self.takes_s} {prints}"),
        )
        self.start_app(self.far, "rollout", self.takes_s)

    def look(self) -> Iterator[Sighting]:
        asked = now()
        if count := sum(rollout.state(self.takes_s, str(self.folder / "orders"))[0]):
            yield asked, f"{count} of {rollout.WORKERS} workers"


class SlowRollout(Rollout):
    """It takes longer than `halt` waits."""

    kind = "slow_rollout"
    takes_s, block_s = 9, 12


class Valkey(Target):
    """The agent is on its host, or on the other."""

    kind = "valkey"
    faults = (*Target.faults, "cache_stalls", "cache_killed", "cache_unheard", "cache_deaf")
    setting, values = "policy", POLICIES

    def start(self) -> None:
        is_local = self.draw("cache", "local", "remote", "remote") == "local"
        self.start_caches((host := self.near if is_local else self.far, VALKEY_PORT))
        self.drive("--valkey", f"valkey://{'127.0.0.1' if is_local else network.address(host)}:{VALKEY_PORT}")
        self.start_app(self.far, "valkey", network.address(host))

    def start_caches(self, *places: tuple[str, int]) -> None:
        self.clients = {(host, port): app.valkey(network.address(host), port) for host, port in places}
        self.caches: dict[tuple[str, int], psutil.Popen] = {}
        for host, port in places:
            lines = f"port {port}", 'save ""', "protected-mode no", f"{POLICY} {POLICIES[0]}"
            more = f"dbfilename {host}-{port}.rdb", "repl-diskless-sync-delay 0", ""
            (self.folder / f"{host}-{port}.conf").write_text("\n".join(lines + more))
            self.start_cache(host, port)

    def start_cache(self, host: str, port: int) -> None:
        self.caches[host, port] = self.spawn(
            host, "valkey", PROGRAMS / "valkey-server", f"{host}-{port}.conf"
        )
        until(lambda: self.arm_of(host, port) is not None)

    def arm_of(self, host: str, port: int) -> int | None:
        with suppress(redis.RedisError):
            return app.arm_of(self.clients[host, port])
        return None

    def look(self) -> Iterator[Sighting]:
        for host, port in self.clients:
            asked = now()
            if self.arm_of(host, port):
                yield asked, f"{network.address(host)}:{port}"

    def serving(self) -> tuple[str, int]:
        return next(iter(self.caches))

    @contextmanager
    def cache_stalls(self) -> Iterator[None]:
        """It is asked as soon as it has stopped, so its first answer tells what it held meanwhile."""
        host, port = self.serving()
        process = self.caches[host, port]
        with socket.create_connection((network.address(host), port), timeout=90) as connection:
            connection.sendall(b"PING\r\n")
            connection.recv(100)
            with stalled([process]):
                until(lambda: process.status() == psutil.STATUS_STOPPED)
                connection.sendall(f"CONFIG GET {POLICY}\r\n".encode())
                yield
                woken = now()
            if POLICIES[1].encode() in connection.recv(100):
                self.sightings.append((woken, f"{network.address(host)}:{port}"))

    @contextmanager
    def cache_killed(self) -> Iterator[None]:
        place = self.serving()
        self.caches[place].kill()
        self.caches[place].wait()
        yield
        self.start_cache(*place)

    def cache_unheard(self) -> Fault:
        return network.dropping(network.packets([self.far], [self.near]))

    def cache_deaf(self) -> Fault:
        return network.dropping(network.packets([self.near], [self.far]))


class Sentinel(Valkey):
    """The first primary is on the far host, with an app that keeps using it. Its faults cause failovers."""

    kind = "sentinel"
    faults = (*Valkey.faults, "failover")

    def start(self) -> None:
        self.start_caches((self.far, VALKEY_PORT), (self.near, VALKEY_PORT))
        first, own = network.address(self.far), network.address(self.near)
        with app.valkey(own, VALKEY_PORT, timeout_s=90) as replica:
            replica.replicaof(first, VALKEY_PORT)
            until(lambda: replica.info("replication")["master_link_status"] == "up")
        (self.folder / "sentinel.conf").write_text(
            f"port {SENTINEL_PORT}\nprotected-mode no\nsentinel monitor m {first} {VALKEY_PORT} 1\n"
            "sentinel down-after-milliseconds m 2000\nsentinel failover-timeout m 5000\n"
        )
        self.spawn(self.near, "sentinel", PROGRAMS / "valkey-server", "sentinel.conf", "--sentinel")
        until(lambda: "+slave" in (self.folder / "sentinel.log").read_text())
        self.drive("--sentinel", f"valkey://{own}:{SENTINEL_PORT}")
        for host in self.near, self.far:
            self.start_app(host, "sentinel", own)

    def serving(self) -> tuple[str, int]:
        address = app.primary(network.address(self.near), timeout_s=90)
        return next(place for place in self.caches if network.address(place[0]) == address)

    @contextmanager
    def failover(self) -> Iterator[None]:
        """By an operator. Sentinel refuses it while the replica is unfit."""

        def is_begun() -> bool:
            with socket.create_connection((network.address(self.near), SENTINEL_PORT)) as connection:
                connection.sendall(b"SENTINEL FAILOVER m\r\n")
                return connection.recv(100).startswith(b"+OK")

        until(is_begun)
        yield


class Proxied(Valkey):
    """Two servers, and one address that leads to either. Open connections stay where they are."""

    kind = "proxied"
    faults = ("healthy", "address_moves", "agent_killed", "container_killed")

    def start(self) -> None:
        self.start_caches((self.far, VALKEY_PORT + 1), (self.far, VALKEY_PORT + 2))
        self.lead_to(VALKEY_PORT + 1)
        self.start_program(self.far, "proxy", VALKEY_PORT)
        self.start_app(self.far, "valkey", network.address(self.far))
        self.drive("--valkey", f"valkey://{network.address(self.far)}:{VALKEY_PORT}")

    def lead_to(self, port: int) -> None:
        (path := self.folder / "leads-to.new").write_text(str(port))
        path.replace(self.folder / "leads-to")

    @contextmanager
    def address_moves(self) -> Iterator[None]:
        self.lead_to(VALKEY_PORT + 2)
        yield
        self.lead_to(VALKEY_PORT + 1)
