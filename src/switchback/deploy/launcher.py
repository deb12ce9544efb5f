"""One machine of an install: keeps its server process and its etcd member running.

Its port serves other launchers and the operator's commands, and needs a server's certificate.
"""

import asyncio
import functools
import itertools
import logging
import os
import resource
import signal
import ssl
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from aiohttp import web

from switchback.deploy import processes
from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.children import RESTART_PAUSE_S, child, displaced, first
from switchback.deploy.claims import claim
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.cluster_ids import note_etcd_cluster_id, why_foreign
from switchback.deploy.etcd.guard import POLL_S, SETTLED_S, Guard
from switchback.deploy.etcd.leadership import keep_lead_fit
from switchback.deploy.etcd.leaving import await_successors, give_up_membership, until_member
from switchback.deploy.etcd.lookout import Lookout
from switchback.deploy.etcd.maintenance import EtcdMaintenance
from switchback.deploy.etcd.placeholder_members import PlaceholderMembers
from switchback.deploy.etcd.start_order import OLDER_COPY
from switchback.deploy.ports import check_free
from switchback.deploy.rebuilding import kept_packs, set_metadata_aside
from switchback.deploy.state import State
from switchback.deploy.zones import ZONE_VARIABLE, checked_zone
from switchback.durable import make_folder, write_secret
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata import sqlite
from switchback.metadata.sqlite_notes import OutsideNote
from switchback.periods import next_period
from switchback.segments import pack as packs
from switchback.server.catalog.restore_state import revisions_before
from switchback.service.http import json_response
from switchback.service.sockets import bind
from switchback.service.standing_calls import answering

MAX_LOG_BYTES = 16 << 20
RENEWAL_POLL_S = 5.0
CLUSTER_ID_POLL_S = 5.0
log = logging.getLogger(__name__)


class Launcher:
    def __init__(self, bundle: Bundle, data: Path, bind: str) -> None:
        self._bundle, self._data, self._bind = bundle, data, bind
        machine = bundle.machine()
        self._me, self._members = machine.server, machine.members
        self._own_identity = tuple(file.read_bytes() for file in bundle.shown_files)
        self._fingerprint = bundle.fingerprint()
        self._server_failures = 0
        self._foreign: str | None = None
        zone = os.environ.get(ZONE_VARIABLE, "")
        self._settings = bundle.settings(data / "server", bind, zone and checked_zone(zone))
        self._guard: Guard | None = None
        self._lookout: Lookout | None = None
        self._placeholder_members: PlaceholderMembers | None = None

    async def run(self) -> None:
        """Until SIGTERM or SIGINT."""
        self._claim()
        stopping = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopping.set)
        async with HttpClient(self._bundle.tls(), connect_timeout_s=2) as http:
            admin = EtcdAdmin(http)
            duties = [self._trim_log, self._end_if_moved]
            if self._me.etcd:
                self._guard = Guard(self._bundle, self._data / "etcd", self._bind, http)
                self._lookout = lookout = Lookout(http, self._me, self._members, self._data)
                self._placeholder_members = PlaceholderMembers(admin, lookout, self._me, self._members)
                upkeep = EtcdMaintenance(admin, self._me, self._members)
                duties += [self._guard.run, upkeep.run, self._placeholder_members.run, lookout.time_syncs]
                duties.append(functools.partial(keep_lead_fit, admin, lookout, self._me, self._members))
            elif self._members:
                if (self._data / "etcd").exists():
                    self._guard = Guard(self._bundle, self._data / "etcd", self._bind, http)
                duties.append(functools.partial(self._leave_etcd, admin))
            else:
                duties.append(self._note_data)
            runner = await self._listen()
            try:
                await first(self._serve_until(stopping, admin), *(duty() for duty in duties))
            finally:
                if self._lookout:
                    self._lookout.close()
                await runner.cleanup()

    async def _leave_etcd(self, admin: EtcdAdmin) -> None:
        """In case an earlier bundle gave this server a seat."""

        async def succeeded() -> None:
            await await_successors(admin, self._members)
            await self._own_quorum(admin)

        if self._guard:
            await first(self._guard.run(), succeeded())
            self._guard = None
        while True:
            await give_up_membership(admin, self._me, self._members, self._data)
            await until_member(admin, self._me, self._members)

    def _claim(self) -> None:
        """Become the only user of the bundle, its data and its ports."""
        claim(self._bundle)
        processes.stop(processes.orphans(self._bundle), grace_s=2.0)
        check_free(self._bind, self._me.port)
        make_folder(self._data)
        set_metadata_aside(self._data)
        if kept_packs(self._data) is not None:
            self._settings = msgspec.structs.replace(self._settings, await_restore=True)
        if self._settings.await_restore and not (self._data / "etcd").exists():
            self._bundle.had_data_file.unlink(missing_ok=True)
        self._bundle.write_admitted()
        write_secret(self._bundle.settings_file, msgspec.toml.encode(self._settings))
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 1 << 20), most))

    async def _listen(self) -> web.AppRunner:
        app = web.Application()
        app.router.add_get("/state", answering(self._state))
        if self._guard:
            app.router.add_get("/member", self._member)
            app.router.add_post("/excuse", self._excuse)
        if self._lookout:
            app.router.add_get("/view", self._view)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        tls = self._bundle.tls(ssl.Purpose.CLIENT_AUTH)
        await web.SockSite(runner, bind(self._bind, self._me.port + 2), ssl_context=tls).start()
        return runner

    def _state(self, request: web.Request) -> State:
        if self._lookout and (caller := request.query.get("from")):
            self._lookout.called_by(caller)
        misfit, waiting = (self._guard.misfit, self._guard.waiting) if self._guard else (None, None)
        misfit = misfit or self._foreign
        return State(
            fingerprint=self._fingerprint,
            has_etcd=self._guard is not None,
            etcd_waiting=misfit or waiting,
            server_failures=self._server_failures,
            etcd_misfit=bool(misfit) or waiting == OLDER_COPY,
            bundle=str(self._bundle.folder),
            zone=self._settings.zone,
            kept_packs=kept_packs(self._data),
        )

    def _seated(self) -> Guard:
        if self._guard is None:
            raise web.HTTPNotFound(text="it has given up its etcd seat")
        return self._guard

    async def _member(self, _: web.Request) -> web.Response:
        return json_response(await self._seated().report())

    async def _view(self, _: web.Request) -> web.Response:
        assert self._lookout
        return json_response(await self._lookout.look())

    async def _excuse(self, request: web.Request) -> web.Response:
        self._seated().excuse(msgspec.json.decode(await request.read(), type=list[str]))
        return json_response(None)

    async def _serve_until(self, stopping: asyncio.Event, admin: EtcdAdmin) -> None:
        """The server ends before etcd does, so that it can hand over its shards."""
        await first(stopping.wait(), self._keep_server(admin))
        if self._placeholder_members:
            await self._placeholder_members.before_stopping()

    async def _own_quorum(self, admin: EtcdAdmin) -> int:
        """Wait for one that this data folder may join, and return its history."""

        async def quorum_at(member: Server) -> tuple[Server, int]:
            while True:
                with suppress(UnavailableError):
                    return member, await admin.etcd_cluster_id(member)
                await asyncio.sleep(POLL_S)

        while True:
            via, etcd_cluster_id = await first(*map(quorum_at, self._members))
            with suppress(UnavailableError, OSError):  # The guard may move the log while it is read.
                await admin.check_not_removed(via, self._me.name)
                if (foreign := await why_foreign(admin, via, self._data)) and not self._foreign:
                    log.error("%s", foreign)
                self._foreign = foreign
                if not foreign:
                    note_etcd_cluster_id(self._data, etcd_cluster_id)
                    return etcd_cluster_id
            await asyncio.sleep(RESTART_PAUSE_S if self._foreign else POLL_S)

    async def _let_serve(self, server: asyncio.subprocess.Process, admin: EtcdAdmin) -> None:
        """Return if etcd's members go over to another history.

        A server that finds itself removed ends. At its next start, this ends the launcher too.
        """
        etcd_cluster_id = await self._own_quorum(admin) if self._members else 0
        assert server.stdin
        with suppress(ConnectionError):
            server.stdin.write(b"\n")
        for member in itertools.cycle(self._members):
            await asyncio.sleep(CLUSTER_ID_POLL_S)
            with suppress(UnavailableError):
                if await admin.etcd_cluster_id(member) != etcd_cluster_id:
                    return
        await asyncio.Event().wait()

    async def _keep_server(self, admin: EtcdAdmin) -> None:
        folder, command = self._data / "server", processes.server_command(self._bundle)
        while True:
            self._check_data()
            began_s = time.monotonic()
            async with child(command, grace_s=5.0, stdin=asyncio.subprocess.PIPE) as process:
                code = await first(
                    process.wait(), displaced(folder), self._renewed(), self._let_serve(process, admin)
                )
            failed = code is not None and code > 0 and time.monotonic() < began_s + SETTLED_S
            self._server_failures = self._server_failures + 1 if failed else 0
            log.warning("the server ended with status %s", code)
            await asyncio.to_thread(processes.kill_workers, self._bundle)
            await asyncio.sleep(RESTART_PAUSE_S * min(max(1, self._server_failures - 1), 10))

    async def _renewed(self) -> None:
        """Return once the operator's certificate has been replaced by a good one."""
        certificate, key = self._bundle.own_files
        if not certificate.is_symlink():
            await asyncio.Event().wait()
        from switchback.deploy.certificates import check_own_certificate  # slow to import

        while True:
            try:
                if (found := (certificate.read_bytes(), key.read_bytes())) != self._own_identity:
                    check_own_certificate(certificate, key, self._bundle.authority_file, self._me.host)
                    break
            except (OSError, InputError) as error:
                log.error("the certificate cannot be renewed: %s", error)
            await asyncio.sleep(RENEWAL_POLL_S)
        log.info("the certificate was renewed, so the server restarts")
        self._own_identity = found

    def _check_data(self) -> None:
        """The only server has nobody to refill it. For more servers, `turn` has the same rule."""
        note, file = self._bundle.had_data_file, self._settings.metadata_file
        if self._members:
            return
        if self._has_metadata():
            sqlite.check_usable(file, OutsideNote(self._bundle.revision_file, revisions_before))
            return
        if kept_packs(self._data) is not None:
            return
        if any(packs.is_name(path.name) for path in self._settings.segments_dir.glob("*")):
            raise InputError(
                f"This server has stored measurements, but {file} is empty or missing. Put it back, run "
                f"`switchback rebuild`, or restore a backup. To start empty instead, empty {self._data} and "
                f"delete {note}."
            )
        if note.exists():
            raise InputError(
                f"This server had its data in {os.fsdecode(note.read_bytes())}, and there is none in "
                f"{self._data}. Put it back or mount its disk, or restore a backup. To start empty instead, "
                f"empty that folder and delete {note}."
            )

    def _has_metadata(self) -> bool:
        """SQLite takes a file of no bytes for a new database."""
        file = self._settings.metadata_file
        return file.exists() and file.stat().st_size > 0

    async def _note_data(self) -> None:
        """So that a later start can tell lost data from a new install. A guard keeps its own note."""
        while True:
            if self._has_metadata():
                with suppress(OSError):
                    write_secret(self._bundle.had_data_file, os.fsencode(self._data))
                    break
            await asyncio.sleep(POLL_S)
        await asyncio.Event().wait()

    async def _end_if_moved(self) -> None:
        """No command could find this launcher any more, and it could restart nothing."""
        while self._bundle.folder.exists():
            await next_period(RESTART_PAUSE_S)
        raise InputError(
            f"{self._bundle.folder} was moved or deleted while its server ran, so it has stopped."
        )

    async def _trim_log(self) -> None:
        """Under `up`, all three processes append to one file. A service manager keeps its own log."""
        file = self._bundle.log_file
        while True:
            await asyncio.sleep(60)
            try:
                trim_log(file)
            except OSError as error:
                log.warning("cannot trim %s: %s", file, error)


def trim_log(file: Path) -> None:
    """It is cut before its end is saved, since a full disk has no room for a copy."""
    if file.exists() and file.stat().st_size > MAX_LOG_BYTES:
        with file.open("r+b") as stream:
            stream.seek(-MAX_LOG_BYTES, os.SEEK_END)
            end = stream.read(MAX_LOG_BYTES)
            stream.truncate(0)
        file.with_suffix(".old").write_bytes(end)
