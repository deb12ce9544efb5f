"""The relay's folder and socket, and a stream for each cluster that its clients name."""

import asyncio
import contextlib
import fcntl
import logging
import os
import resource
import socket
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec

from switchback.clock import SECOND_US, SystemClock
from switchback.config import ClientConfig
from switchback.errors import FormatError, InputError
from switchback.node import _process
from switchback.node.halt_file import POLL_S, HaltFile
from switchback.node.link import tls
from switchback.node.link.config import LinkConfig
from switchback.node.relayed import protocol
from switchback.node.relayed.lines import Lines
from switchback.node.spool import last_answer
from switchback.node.spool.hardware import place
from switchback.node.spool.orphans import cluster_spools_path
from switchback.relay import waiting
from switchback.relay.client import Client
from switchback.relay.clock import MachineClock
from switchback.relay.cluster import Cluster
from switchback.relay.files import CLIENTS_NAME
from switchback.relay.inheritance import files_by_cluster
from switchback.relay.stream import RelayStream
from switchback.wire.limits import check_label

STOP_S = 8.0
IDLE_US = 300 * SECOND_US
"""A stream with no client closes after this long, so that no block waits for an idle machine."""
MAX_CLUSTERS = 256
MAX_LINE_BYTES = 4 << 20
MAX_LEAD_NS = 1 << 62
ACCEPT_PAUSE_S = 0.1
BACKLOG = 4096

_decoder: "msgspec.json.Decoder[protocol.FromClient]" = msgspec.json.Decoder(protocol.FromClient)
_log = logging.getLogger("switchback")


class RelayOptions(NamedTuple):
    folder: Path
    config: ClientConfig
    read_token: Callable[[], str] | None
    name: str
    spool_bytes: int
    clusters: tuple[str, ...] = ()
    """These have a stream whether or not they have a client."""


class Relay:
    def __init__(self, options: RelayOptions) -> None:
        """Raises InputError if the folder will not do."""
        self._options = options
        self._clients_folder = options.folder / CLIENTS_NAME
        self._waiting_folder = options.folder / protocol.WAITING_NAME
        self._clock = SystemClock()
        self._machine = MachineClock()
        self._open_connection = partial(tls.open_tls, tls.trusting(options.config.authority))
        self._halt_file = HaltFile(options.folder)
        self._clusters: dict[str, Cluster] = {}
        self._closing: set[asyncio.Task[None]] = set()
        self._witness: asyncio.Task[None] | None = None
        try:
            self._listener = _take_folder(options.folder)
        except OSError as error:
            raise InputError(f"Cannot run a relay in {options.folder}: {error}") from None

    async def run(self, stopping: asyncio.Event) -> None:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self._halt_file.check()
        left = files_by_cluster(self._clients_folder)
        spooled = {path.parent.name for path in self._spools("any").parent.glob("*/*-*")}
        hellos = self._waiting_hellos()
        for name in sorted({*left, *spooled, *self._options.clusters}):
            self._start_cluster(name, left.get(name, []), hellos)
        self._admit(hellos)
        loop = asyncio.get_running_loop()
        loop.add_reader(self._listener.fileno(), self._accept)
        _log.info("Relaying for the processes that have SWITCHBACK_RELAY=%s.", self._options.folder)
        repeating = asyncio.create_task(self._repeat_notes())
        while not stopping.is_set():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_S):
                    await stopping.wait()
            self._review()
        for task in filter(None, (repeating, self._witness)):
            task.cancel()
        loop.remove_reader(self._listener.fileno())
        self._listener.close()
        await asyncio.gather(*self._closing, *(each.stop(STOP_S) for each in self._clusters.values()))

    async def _repeat_notes(self) -> None:
        """A cluster that has no stream here any more may still be the only one that can show a rollback."""
        idle = last_answer.clusters_in(self._spools("any").parent) - self._clusters.keys()
        await asyncio.gather(
            *(last_answer.repeat(self._spools(name), self._link_config(name)) for name in idle)
        )

    def _review_witness(self) -> None:
        """Any stream would show a rollback that is yet to come. With none, a note must."""
        if self._witness and self._clusters:
            self._witness.cancel()
            self._witness = None
        elif not (self._witness or self._clusters or self._closing):
            root = self._spools("any").parent
            self._witness = asyncio.create_task(last_answer.stand_witness(root, self._link_config))

    def _waiting_hellos(self) -> list[protocol.Hello]:
        known = {key for cluster in self._clusters.values() for key in cluster.stream.clients.by_key}
        hellos = []
        for hello in waiting.hellos_in(self._waiting_folder, known):
            with self._refusing(hello):
                self._check(hello)
                hellos.append(hello)
        return hellos

    def _admit(self, hellos: list[protocol.Hello]) -> None:
        """Each gets its file now, so that seals wait for it to connect, or name it."""
        for hello in hellos:
            with self._refusing(hello):
                self._cluster_for(hello, hellos).client_for(hello, self._clients_folder)

    @contextlib.contextmanager
    def _refusing(self, hello: protocol.Hello) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, InputError) as error:
            _log.warning("Refused %r: %s", hello.name, error)
            waiting.forget(self._waiting_folder / hello.key)

    def _review(self) -> None:
        self._admit(self._waiting_hellos())
        was_halted, now_us = self._halt_file.seen, self._clock.monotonic_us()
        is_halted = self._halt_file.check()
        for name, cluster in list(self._clusters.items()):
            stream = cluster.stream
            stream.review_callbacks()
            if is_halted != was_halted:
                stream.on_halt_file(is_halted)
            is_idle = not stream.clients.all and now_us - stream.clients.used_us > IDLE_US
            is_idle &= not stream.clients.has_treated_children
            if is_idle and name not in self._options.clusters and cluster.has_sent_all:
                self._closing.add(task := asyncio.create_task(self._clusters.pop(name).stop(STOP_S)))
                task.add_done_callback(self._closing.discard)
        self._review_witness()

    def _spools(self, cluster: str) -> Path:
        return cluster_spools_path(self._options.folder, self._options.config.authority, cluster)

    def _link_config(self, name: str) -> LinkConfig:
        options, config = self._options, self._options.config
        return LinkConfig(
            name,
            config.node_token,
            config.ingest,
            self._open_connection,
            self._clock,
            Random(),
            options.read_token,
            place,
            config.regions_by_address,
        )

    def _start_cluster(self, name: str, left: list[Path], hellos: list[protocol.Hello]) -> Cluster:
        options, link_config = self._options, self._link_config(name)
        births_ns = (each.born_ns + self._machine.lead_ns(each) for each in hellos if each.cluster == name)
        since_us = max(1, min(births_ns, default=self._clock.monotonic_us() * 1000) // 1000)
        cluster = Cluster(
            link_config, options.name, self._spools(name), options.spool_bytes, self._machine, left, since_us
        )
        cluster.stream.on_halt_file(self._halt_file.seen)
        self._clusters[name] = cluster
        return cluster

    def _accept(self) -> None:
        """All that are waiting, or else a watermark could pass a client that has begun to record."""
        accepted: list[socket.socket] = []
        try:
            while len(accepted) <= BACKLOG:
                accepted.append(self._listener.accept()[0])
        except BlockingIOError:
            pass
        except OSError as error:
            _log.warning("Cannot take a client just now: %s", error)
            loop, descriptor = asyncio.get_running_loop(), self._listener.fileno()
            loop.remove_reader(descriptor)
            loop.call_later(ACCEPT_PAUSE_S, loop.add_reader, descriptor, self._accept)
        for each in accepted:
            _Conversation(Lines(each, _decoder, MAX_LINE_BYTES), self._welcome)

    def _check(self, hello: protocol.Hello) -> None:
        if hello.protocol != protocol.PROTOCOL:
            raise InputError(f"This relay speaks protocol {protocol.PROTOCOL}, not {hello.protocol}.")
        check_label("A client's name", hello.name)
        if abs(self._machine.lead_ns(hello)) > MAX_LEAD_NS:
            raise InputError("The client's timens_offsets are impossible.")

    def _cluster_for(self, hello: protocol.Hello, waiting_hellos: list[protocol.Hello]) -> Cluster:
        if hello.cluster not in self._clusters and len(self._clusters) >= MAX_CLUSTERS:
            raise InputError(f"A relay serves up to {MAX_CLUSTERS} clusters.")
        return self._clusters.get(hello.cluster) or self._start_cluster(hello.cluster, [], waiting_hellos)

    def _welcome(
        self, hello: protocol.Hello, lines: Lines[protocol.FromClient]
    ) -> tuple[RelayStream, Client]:
        if self._listener.fileno() < 0:
            raise ConnectionError("the relay is stopping")
        self._check(hello)
        cluster = self._cluster_for(hello, [])
        client = cluster.client_for(hello, self._clients_folder)
        client.lines = lines
        client.exit_status.watch(lines.socket)
        cluster.stream.serve(client)
        now_ns = self._clock.monotonic_us() * 1000
        lines.send(protocol.Welcome(f"{CLIENTS_NAME}/{client.file.path.name}", now_ns))
        return cluster.stream, client


class _Conversation:
    def __init__(
        self,
        lines: Lines[protocol.FromClient],
        welcome: Callable[[protocol.Hello, Lines[protocol.FromClient]], tuple[RelayStream, Client]],
    ) -> None:
        self._lines = lines
        self._welcome = welcome
        self._served: tuple[RelayStream, Client] | None = None
        lines.watch(self._read)
        self._read()

    def _read(self) -> None:
        try:
            for message in self._lines.read():
                if self._served:
                    self._served[0].receive(self._served[1], message)
                elif isinstance(message, protocol.Hello):
                    self._served = self._welcome(message, self._lines)
                else:
                    raise FormatError("the first line must be a hello")
        except ConnectionError:
            self._end()
        except (OSError, ValueError, FormatError, InputError) as error:
            _log.warning(
                "Refused %s: %s", repr(self._served[1].hello.name) if self._served else "a client", error
            )
            self._lines.send(protocol.Refused(str(error)))
            self._end()

    def _end(self) -> None:
        self._lines.close()
        if self._served:
            stream, client = self._served
            client.hang_up()
            stream.clients.review(client)
            stream.review_callbacks()


def _take_folder(folder: Path) -> socket.socket:
    """Whoever can reach the folder may be a client, but cannot list the other clients' files."""
    folder.mkdir(0o755, parents=True, exist_ok=True)
    lock = os.open(folder / "lock", os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)  # Held until the end.
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InputError(f"Another relay is running in {folder}. Stop it first.") from None
    if _process.copies_on_write(lock):
        raise InputError(
            f"{folder} is on a file system that copies on write, where a full disk would kill the clients. "
            "Use ext4, XFS or tmpfs."
        )
    for name, mode in (CLIENTS_NAME, 0o711), (protocol.WAITING_NAME, 0o1733):
        (folder / name).mkdir(exist_ok=True)
        (folder / name).chmod(mode)
    (path := folder / protocol.SOCKET_NAME).unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(bytes(path))
    path.chmod(0o666)
    listener.listen(BACKLOG)
    listener.setblocking(False)
    return listener
