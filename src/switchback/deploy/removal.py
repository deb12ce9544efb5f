"""Take a server out of an install for good, without ever resting on it for a copy."""

import asyncio
import shutil
from contextlib import suppress

from msgspec.structs import replace

from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.deploy.readiness import SURVEY_S, Progress, await_copies
from switchback.deploy.remote import launcher_state, require_ready
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd import EtcdMeta
from switchback.server.placement.heartbeat import SERVERS


def remove(install: Install, name: str, progress: Progress) -> Manifest:
    """Safe to interrupt, and to run again. The server's data folder is left alone."""
    with install.locked():
        manifest = install.manifest()
        if name not in manifest.removed:
            manifest = _take_out(install, manifest, name, progress)
        manifest.save(install.folder)
        shutil.rmtree(install.bundle(name).folder, ignore_errors=True)
        if manifest.local:
            install.apply(manifest)
        asyncio.run(await_copies(install.bundle(manifest.servers[0].name), manifest.servers, [], progress))
        return manifest


def unseated(install: Install) -> list[Server]:
    """Those that are to run an etcd member, and still run from a bundle that has none."""
    manifest = install.manifest()
    tls, found = install.bundle(manifest.servers[0].name).tls(), []
    for member in manifest.members:
        with suppress(UnavailableError):
            found += [] if launcher_state(tls, member).has_etcd else [member]
    return found


def _take_out(install: Install, manifest: Manifest, name: str, progress: Progress) -> Manifest:
    leaving = manifest.server(name)
    staying = [server for server in manifest.servers if server != leaving]
    if len(staying) < 3:
        raise InputError(f"Without {name} there would be fewer than three servers. Add one first.")
    bundle = install.bundle(staying[0].name)
    require_ready(bundle.tls(), staying)
    if not manifest.local:
        with suppress(UnavailableError):
            launcher_state(bundle.tls(), leaving)
            raise InputError(f"{name} is running. Stop and disable its service, then run this again.")

    asyncio.run(await_copies(bundle, staying, [leaving], progress))
    if manifest.local:
        install.stop(name)
    asyncio.run(_forget(bundle, leaving, next(server for server in staying if server.etcd)))
    return replace(manifest.with_servers(staying), removed=(*manifest.removed, name))


async def _forget(bundle: Bundle, leaving: Server, via: Server) -> None:
    async with HttpClient(bundle.tls()) as http:
        admin = EtcdAdmin(http)
        while True:  # The server that has just stopped may have been etcd's leader.
            with suppress(UnavailableError):
                await admin.mark_removed(via, leaving.name)
                break
            await asyncio.sleep(SURVEY_S)
        for seat in await admin.seats(via):
            if seat.peer_url == leaving.etcd_peer_url:
                await admin.call(via, "cluster/member/remove", ID=seat.id)
    meta = EtcdMeta([via.etcd_url], bundle.tls())
    try:
        workers = await meta.transact(read=[f"{SERVERS}{leaving.name}/"])
        await meta.transact(delete=[SERVERS + leaving.name, *workers.entries])
    finally:
        await meta.close()
