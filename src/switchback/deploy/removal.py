"""Take servers out of an install for good, without ever resting on them for a copy."""

import asyncio
import shutil
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.copies import SURVEY_S, Progress, await_copies, lacking_bytes, peers_of
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.recovery import committing
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.deploy.remote import ELECTION_S, launcher_state, not_working, require_ready
from switchback.deploy.state import State
from switchback.durable import write_secret
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.store import REMOVED
from switchback.segments.layout import Layout, region_of
from switchback.server.placement.heartbeat import SERVERS
from switchback.wording.format import listed, size

_FORGET_S = 60.0
_UNFINISHED = "unfinished-removal"
"""A note in the install's folder, of the servers that `remove` has been given since it last finished."""


def remove(install: Install, names: Sequence[str], progress: Progress, accept_loss: bool = False) -> Manifest:
    """Safe to interrupt, and to run again. Their data folders are left alone.

    The dead are no help to the others, so they go together, however many are down. Those that run go one at a
    time, since between them they may have every copy of a pack, or etcd's quorum.
    """
    with install.locked():
        manifest = install.manifest()
        leaving = [manifest.server(name) for name in dict.fromkeys(names) if name not in manifest.removed]
        staying = [server for server in manifest.servers if server not in leaving]
        if len(staying) < 3:
            raise InputError(
                f"Without {listed(names)} there would be fewer than three servers. Add one first."
            )
        if leaving:
            meant = sorted({*_unfinished(install), *(server.name for server in leaving)})
            write_secret(install.folder / _UNFINISHED, "\n".join(meant).encode())
        bundle = install.bundle(staying[0].name)
        running = [server.name for server in leaving if _state(bundle, server)]
        if running and not manifest.local:
            raise InputError(f"{running[0]} is running. Stop and disable its service, then run this again.")
        if again := [name for name in names if name in manifest.removed]:
            manifest = _remove_again(bundle, manifest, again, leaving)
        dead = [server.name for server in leaving if server.name not in running]
        if dead:
            manifest = _take_out(install, manifest, dead, False, accept_loss, progress)
        if dead or not running:
            _follow(install, manifest)
        for name in running:
            _follow(install, manifest := _take_out(install, manifest, [name], True, accept_loss, progress))
        if leaving:
            (install.folder / _UNFINISHED).unlink()
        return manifest


def check_unfinished(install: Install) -> None:
    """For `wait`, after which disks get emptied. No copy counts on a server that was meant to go."""
    note, servers = install.folder / _UNFINISHED, install.manifest().servers
    names = _unfinished(install)
    leaving = [server.name for server in servers if server.name in names]
    staying = [server for server in servers if server.name not in names]
    if leaving and staying and (lacking := _lacking_bytes(install.bundle(staying[0].name), staying)):
        raise UnavailableError(
            f"The removal of {listed(leaving)} has not finished, and no other server has {size(lacking)} "
            f"that the logs name. Wipe no disk. Remove one at a time, or to keep them, delete {note}."
        )


def _unfinished(install: Install) -> list[str]:
    return note.read_text().split() if (note := install.folder / _UNFINISHED).exists() else []


def await_repair(install: Install, progress: Progress) -> int:
    """After a removal. Return how many bytes no server that works has."""
    servers = install.manifest().servers
    working, _ = _working(bundle := install.bundle(servers[0].name), servers)
    enough = Layout.is_whole if len(working) == len(servers) else Layout.is_safe
    asyncio.run(await_copies(bundle, peers_of(working), [], progress, enough))
    return _lacking_bytes(bundle, working)


def _lacking_bytes(bundle: Bundle, servers: Sequence[Server]) -> int:
    """No removal takes anything from a bucket."""
    return 0 if bundle.machine().s3 else asyncio.run(lacking_bytes(bundle, servers))


def _follow(install: Install, manifest: Manifest) -> None:
    manifest.save(install.folder)
    for name in manifest.removed:
        shutil.rmtree(install.bundle(name).folder, ignore_errors=True)
    if manifest.local:
        install.apply(manifest)


def _remove_again(
    bundle: Bundle, manifest: Manifest, names: Sequence[str], leaving: Sequence[Server]
) -> Manifest:
    """Up to 0.6.0, they could join again. And their seats are free if no successor was up."""
    working, via = _working(bundle, [server for server in manifest.servers if server not in leaving])
    _forget(bundle, dict.fromkeys(names, ""), via)
    if leaving:  # Their removal deals the seats.
        return manifest
    return manifest.with_servers(manifest.servers, [s.name for s in manifest.servers if s not in working])


def _take_out(
    install: Install,
    manifest: Manifest,
    names: Sequence[str],
    running: bool,
    accept_loss: bool,
    progress: Progress,
) -> Manifest:
    leaving = [server for server in manifest.servers if server.name in names]
    staying = [server for server in manifest.servers if server not in leaving]
    bundle = install.bundle(staying[0].name)
    if running:
        require_ready(bundle.tls(), staying)
    working, via = _working(bundle, staying)
    down = [server.name for server in staying if server not in working]
    # Third copies can take hours, and etcd should not lack the seats of the dead for that long.
    enough, helping = (Layout.is_whole, peers_of(leaving)) if running else (Layout.is_safe, [])
    broken_homes = {region_of(server.zone or "") for server in leaving if not running} - {""}
    asyncio.run(
        await_copies(
            bundle, peers_of(working), helping, progress, enough, broken_homes, scrub=not accept_loss
        )
    )
    if not accept_loss and (lacking := _lacking_bytes(bundle, working)):
        raise InputError(
            f"Without {listed([*names, *down])}, no server has {size(lacking)} that the logs name. So "
            f"{listed(names)} must stay, and no disk may be wiped. Start every server, and remove one at a "
            "time. If that data is gone for good, add --accept-loss."
        )
    if manifest.local:
        install.stop(*names)
    _forget(bundle, {server.name: server.etcd_peer_url for server in leaving}, via)
    return replace(manifest.with_servers(staying, down), removed=(*manifest.removed, *names))


def _working(bundle: Bundle, servers: Sequence[Server]) -> tuple[list[Server], Server]:
    """Those that can hold copies, and one through which etcd commits. It may be choosing a leader.

    While too few zones are left for any write, no server is ready, and all that answer count.
    """
    tls, deadline_s = bundle.tls(), time.monotonic() + ELECTION_S
    while True:
        is_late, down = time.monotonic() > deadline_s, not_working(tls, servers)
        ready = [server for server in servers if server.name not in down]
        alive = [server for server in servers if server in ready or _state(bundle, server)]
        via = committing(tls, alive)
        if via and (ready == alive or is_late):
            return ready if len(ready) > 1 else alive, via
        if is_late:
            advice = "etcd has no quorum among the servers that are to stay. Start them, or try `recover`."
            raise UnavailableError("\n".join([advice, *(f"{name}: {why}" for name, why in down.items())]))
        time.sleep(SURVEY_S)


def _state(bundle: Bundle, server: Server) -> State | None:
    with suppress(UnavailableError):
        return launcher_state(bundle.tls(), server)
    return None


def _forget(bundle: Bundle, leaving: Mapping[str, str], via: Server) -> None:
    """Given the peer URL of each one's seat, by name.

    etcd may pause: the server may have been its leader, and a silent member's removal holds it up.
    """
    for name, peer_url in leaving.items():
        deadline_s = time.monotonic() + _FORGET_S
        while True:
            try:
                asyncio.run(_try_to_forget(bundle, name, peer_url, via))
                break
            except UnavailableError as error:
                if time.monotonic() > deadline_s:
                    raise UnavailableError(
                        f"etcd did not finish removing {name}: {error}. Run this again."
                    ) from error
                time.sleep(SURVEY_S)


async def _try_to_forget(bundle: Bundle, name: str, peer_url: str, via: Server) -> None:
    """Each step can be taken again. The first bars its launcher, and the last the writes of its server."""
    async with HttpClient(bundle.tls()) as http:
        admin = EtcdAdmin(http)
        await admin.mark_removed(via, name)
        for etcd_member in await admin.etcd_members(via):
            if etcd_member.peer_url == peer_url or etcd_member.name == name:
                await admin.call(via, "cluster/member/remove", ID=etcd_member.id)
    meta = EtcdMeta([via.etcd_url], bundle.tls())
    try:
        workers = await meta.transact(read=[f"{SERVERS}{name}/"])
        await meta.transact(put={REMOVED + name: b""}, delete=[SERVERS + name, *workers.entries])
    finally:
        await meta.close()
