"""An install's folder, and the running of all its servers on this machine.

DIR/client.toml      for commands and the SDK
DIR/install.toml     the servers and every secret
DIR/uninitialized    until `up` has opened the install that it made
DIR/servers/NAME/    the server's bundle and its log
DIR/data/NAME/       all that the server and its etcd member store
"""

import fcntl
import itertools
import logging
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from switchback.config import ClientConfig, load_config
from switchback.deploy import processes
from switchback.deploy.bundle import Bundle, Server, read_toml
from switchback.deploy.claims import check_not_copies, is_claimed
from switchback.deploy.etcd.program import find_etcd
from switchback.deploy.initializing import UNINITIALIZED, initialize_if_new
from switchback.deploy.manifest import MAX_SERVERS, Manifest, check_count
from switchback.deploy.ports import check_address, free_ports
from switchback.deploy.remote import launcher_state, not_ready
from switchback.deploy.state import State
from switchback.deploy.zones import dealt
from switchback.durable import make_folder, write_secret
from switchback.errors import InputError, UnavailableError
from switchback.segments.bucket import Bucket
from switchback.server.settings import AWAIT_RESTORE, ServerSettings
from switchback.service.logs import message_of
from switchback.wire.addresses import is_ip

READY_TIMEOUT_S = 120.0
_STATUS_TIMEOUT_S = 0.5


class LocalServer(msgspec.Struct, frozen=True):
    name: str
    up: bool
    """Its server process exists. It may be paused or not ready."""
    dir: str
    pids: list[int]
    """The launcher, etcd, the server and its workers, where they are alive."""


def local_servers(config_path: str | os.PathLike[str]) -> list[LocalServer]:
    """The servers that `up` runs beside this `client.toml`, alive or not. Empty if the file is a copy."""
    install = Install(Path(config_path).resolve().parent)
    return install.servers() if os.access(install.manifest_file, os.R_OK) and install.manifest().local else []


def etcd_waits(config_path: str | os.PathLike[str]) -> dict[str, str]:
    """Why members do not vote, by name. To ask their launchers takes the bundles beside `client.toml`."""
    install = Install(Path(config_path).resolve().parent)
    members = install.manifest().members if os.access(install.manifest_file, os.R_OK) else ()
    with ThreadPoolExecutor() as pool:
        states = pool.map(lambda member: _state(install.bundle(member.name), _STATUS_TIMEOUT_S), members)
    return {
        member.name: state.etcd_waiting
        for member, state in zip(members, states, strict=True)
        if state and state.etcd_waiting
    }


class Install:
    """`prefixes` gives, by server name, a command that executes the launcher: `ip netns exec a`, say."""

    def __init__(
        self, folder: str | os.PathLike[str], prefixes: Mapping[str, Sequence[str]] | None = None
    ) -> None:
        self.folder = Path(folder).resolve()
        self.config_path = self.folder / "client.toml"
        self.manifest_file = self.folder / "install.toml"
        self._prefixes = prefixes or {}

    @property
    def config(self) -> ClientConfig:
        return load_config(self.config_path)

    def manifest(self) -> Manifest:
        if not self.manifest_file.exists():
            raise InputError(f"{self.folder} holds no install. Name a folder that `up` or `bundle` made.")
        return read_toml(self.manifest_file, Manifest)

    def bundle(self, name: str) -> Bundle:
        return Bundle(self.folder / "servers" / name)

    def data(self, name: str) -> Path:
        return self.folder / "data" / name

    def servers(self) -> list[LocalServer]:
        found = processes.find(self.bundle(server.name) for server in self.manifest().servers)
        return [
            LocalServer(name, "server" in roles.values(), str(self.data(name)), [p.pid for p in roles])
            for bundle, roles in found.items()
            for name in [bundle.folder.name]
        ]

    def up(
        self,
        servers: int | None = None,
        *,
        hosts: str | Sequence[str] = (),
        zones: Sequence[str] = (),
        s3: Bucket | None = None,
        await_restore: bool = False,
        timeout_s: float = READY_TIMEOUT_S,
    ) -> None:
        """Make or grow the install, start what is down, and return once every server is ready.

        `hosts` gives the address that new servers listen on, or one for each server. Default: loopback.
        Servers that have no zone are dealt to `zones`.
        """
        if servers is not None:
            check_count(servers)
        hosts = [hosts] * MAX_SERVERS if isinstance(hosts, str) else hosts
        if wrong := [host for host in hosts if not is_ip(host) or host in ("0.0.0.0", "::")]:
            raise InputError(f"{wrong[0]!r} is not an IP address at which clients can reach this machine.")
        with self.locked(create=True):
            manifest = self._grown(servers, hosts, zones, s3)
            if manifest.members:
                find_etcd()
            if await_restore:
                manifest.save(self.folder)
                (self.folder / UNINITIALIZED).unlink(missing_ok=True)
                for server in manifest.servers:
                    make_folder(self.data(server.name))
                    write_secret(self.data(server.name) / AWAIT_RESTORE, b"")
            self._check_data(manifest)
            self.apply(manifest, timeout_s)
            initialize_if_new(self.folder, self.config, timeout_s)

    def down(self) -> None:
        with self.locked():
            names = [server.name for server in self._local_manifest().servers]
            self.stop(*names)
            self._await_strays(names)

    def apply(self, manifest: Manifest, timeout_s: float = READY_TIMEOUT_S) -> None:
        """Save the manifest, and bring the processes in line with it. The caller holds the lock."""
        manifest.save(self.folder)
        names = [server.name for server in manifest.servers]
        self.send(signal.SIGCONT, *names)
        self._await_strays(names)
        check_not_copies(map(self.bundle, names))
        for name in filter(lambda name: is_claimed(self.bundle(name)), names):
            if (state := _state(self.bundle(name))) and state.etcd_misfit:
                self.stop(name)  # This command may know of a better program.
        self.wait_ready(names, timeout_s, start=True)
        states = {s.name: launcher_state(self.bundle(s.name).tls(), s) for s in manifest.servers}
        # One at a time, and new etcd members before old ones, so that a quorum serves throughout.
        etcd_members = {member.name for member in manifest.members}
        for name in sorted(names, key=lambda name: (states[name].has_etcd, name not in etcd_members)):
            bundle = self.bundle(name)
            if launcher_state(bundle.tls(), manifest.server(name)).fingerprint != bundle.fingerprint():
                self.stop(name)
                self.wait_ready(names, timeout_s, start=True)

    def start(self, *names: str) -> dict[str, subprocess.Popen[bytes]]:
        """Start the launchers that are not running, and wait for nothing."""
        manifest = self._local_manifest()
        started = {}
        for bundle, roles in processes.find(map(self.bundle, names)).items():
            if "launcher" not in roles.values():
                name = bundle.folder.name
                command = processes.launcher_command(bundle, self.data(name), manifest.server(name).host)
                with bundle.log_file.open("ab") as log:
                    started[name] = subprocess.Popen(
                        [*self._prefixes.get(name, ()), *command],
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        cwd="/",
                        start_new_session=True,
                    )
                threading.Thread(target=started[name].wait, daemon=True).start()  # Leaves no zombie.
        return started

    def stop(self, *names: str, grace_s: float = processes.STOP_GRACE_S) -> None:
        bundles = [self.bundle(name) for name in names]
        while found := {p: role for roles in processes.find(bundles).values() for p, role in roles.items()}:
            launchers = [process for process, role in found.items() if role == "launcher"]
            if grace_s:
                processes.send(found, signal.SIGCONT)
            # A launcher ends its own children, in the right order.
            processes.stop((grace_s and launchers) or list(found), grace_s)

    def kill(self, *names: str) -> None:
        """SIGKILL all the processes of these servers, and return once they are gone."""
        self.stop(*names, grace_s=0)

    def send(self, number: signal.Signals, *names: str) -> None:
        """Signal all the processes of these servers: SIGSTOP and SIGCONT, say."""
        for roles in processes.find(map(self.bundle, names)).values():
            processes.send(roles, number)

    def wait_ready(
        self, names: Sequence[str], timeout_s: float = READY_TIMEOUT_S, *, start: bool = False
    ) -> None:
        """With `start`, start each launcher that is not running, even one that was still ending at first."""
        deadline_s = time.monotonic() + timeout_s
        tls = self.bundle(names[0]).tls()
        waiting = [self.manifest().server(name) for name in names]
        started: dict[str, subprocess.Popen[bytes]] = {}
        while waiting:
            if start and (unstarted := [server.name for server in waiting if server.name not in started]):
                started |= self.start(*unstarted)
            reasons = {server: reason for server in waiting if (reason := not_ready(tls, server))}
            for server in reasons:
                if start and server.name not in started and _has_old_keys(self.bundle(server.name)):
                    self.stop(server.name)
                    continue
                if server.name in started and started[server.name].returncode is not None:
                    raise self._failure(server, "its launcher ended")
                if server.name in started and (state := _state(self.bundle(server.name))):
                    if state.etcd_misfit:
                        raise InputError(f"{server.name} cannot start etcd: {state.etcd_waiting}.")
                    if state.server_failures >= 3:
                        raise self._failure(server, "its server process keeps failing")
                if time.monotonic() > deadline_s:
                    # The others may only be missing one that does not run.
                    first = next((each for each in reasons if not _state(self.bundle(each.name))), server)
                    raise self._failure(first, reasons[first])
            if waiting := list(reasons):
                time.sleep(0.1)

    @contextmanager
    def locked(self, *, create: bool = False) -> Iterator[None]:
        """Commands that change an install take turns."""
        if not create:
            self.manifest()
        try:
            make_folder(self.folder)
            held = os.open(self.folder, os.O_RDONLY)
            try:
                try:
                    fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    logging.getLogger(__name__).warning("Waiting for another command on %s.", self.folder)
                    fcntl.flock(held, fcntl.LOCK_EX)
                if not self.manifest_file.exists():
                    self._check_unused()
                yield
            finally:
                os.close(held)
        except OSError as error:
            raise InputError(f"Cannot use {self.folder} for an install: {error}") from error

    def _await_strays(self, names: Sequence[str]) -> None:
        """A launcher that was started before the folder was moved has its old path, and is about to end."""
        deadline_s = time.monotonic() + processes.STOP_GRACE_S
        while claimed := [bundle for bundle in map(self.bundle, names) if is_claimed(bundle)]:
            strays = [b for b, roles in processes.find(claimed).items() if "launcher" not in roles.values()]
            if not strays:
                return
            if time.monotonic() > deadline_s:
                raise InputError(
                    f"{strays[0].folder.name} was started when {self.folder} had another path, and still "
                    "runs. Move the folder back, and run `switchback down` there."
                )
            time.sleep(0.1)

    def _check_data(self, manifest: Manifest) -> None:
        names = [server.name for server in manifest.members or manifest.servers]
        marks = AWAIT_RESTORE, "etcd*/member/wal" if manifest.members else "server/metadata.sqlite"
        if not any(any(self.data(name).glob(mark)) for name in names for mark in marks) and any(
            self.bundle(name).had_data_file.exists()
            or (self.bundle(name).settings_file.exists() and not self.data(name).exists())
            for name in names
        ):
            raise InputError(
                f"This install has run before, but its data is gone from {self.folder / 'data'}. Put it "
                "back or mount its disk, or restore a backup. If only its metadata is gone, run "
                "`switchback rebuild`. To start afresh, use a new folder."
            )

    def _check_unused(self) -> None:
        if taken := [name for name in ("client.toml", "servers", "data") if (self.folder / name).exists()]:
            raise InputError(
                f"{self.folder} has {' and '.join(taken)} but no install.toml. "
                "Put that file back, or name another folder."
            )

    def _local_manifest(self) -> Manifest:
        manifest = self.manifest()
        if not manifest.local:
            raise InputError(
                f"{self.folder} holds bundles for other machines. Run `switchback server` on each."
            )
        return manifest

    def _grown(
        self, count: int | None, hosts: Sequence[str], zones: Sequence[str], s3: Bucket | None
    ) -> Manifest:
        manifest = self._local_manifest() if self.manifest_file.exists() else Manifest.new(local=True)
        servers = list(manifest.servers)
        count = count or len(servers) or 1
        if count < len(servers):
            raise InputError(
                f"{self.folder} has {len(servers)} servers. Leave out --servers to start them all, "
                "or take one away with `switchback remove`."
            )
        for host in set(hosts[len(servers) : count]) if not self._prefixes else ():
            check_address(host)
        used = {*manifest.identities, *manifest.removed}
        names = (f"s{number}" for number in itertools.count(1) if f"s{number}" not in used)
        for place in range(len(servers), count):
            host = hosts[place] if place < len(hosts) else "127.0.0.1"
            servers.append(Server(name=next(names), host=host, port=free_ports([s.port for s in servers])))
        return manifest.with_bucket(s3).with_servers(dealt(servers, zones))

    def _failure(self, server: Server, reason: str) -> UnavailableError:
        if not (file := self.bundle(server.name).log_file).exists():  # Only `up` makes one.
            return UnavailableError(f"{server.name} is not ready: {reason}.")
        lines = file.read_text(errors="replace").splitlines()[-8:]
        tail = "\n".join(message_of(line)[:300] for line in lines)
        return UnavailableError(f"{server.name} is not ready: {reason}. {file} ends:\n{tail}")


def _has_old_keys(bundle: Bundle) -> bool:
    """A server whose store has withdrawn the keys that it runs with will never be ready for its turn."""
    s3 = bundle.machine().s3
    return bool(s3 and _state(bundle)) and read_toml(bundle.settings_file, ServerSettings).s3 != s3


def _state(bundle: Bundle, timeout_s: float = 3) -> State | None:
    with suppress(UnavailableError, InputError):
        return launcher_state(bundle.tls(), bundle.machine().server, timeout_s)
    return None
