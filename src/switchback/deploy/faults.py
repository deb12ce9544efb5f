"""What keeps an install from sparing a server, its copies apart. `wait` and the chart's hook ask here."""

import asyncio
import ssl
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.etcd.admin import EtcdAdmin, decode_etcd_members
from switchback.deploy.etcd.comparing import contents
from switchback.deploy.remote import fetch, launcher_state, not_working
from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.store import Outcome
from switchback.metadata.transaction import checked
from switchback.segments.replicated.https import ROOT
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.wire.addresses import host_and_port

_TIMEOUT_S = 15.0


def faults(bundle: Bundle, servers: Sequence[Server]) -> dict[str, str]:
    """By the name of a server, or of a seat in etcd. Empty if there are none."""
    tls = bundle.tls()
    if reasons := not_working(tls, servers):
        return reasons
    try:
        return (
            _strangers(bundle, servers) | _wrong_etcd_members(bundle, servers) | _unwritable(bundle, servers)
        )
    except UnavailableError as error:
        return {"an answer": str(error)}


def unlike_members(bundle: Bundle, servers: Sequence[Server]) -> dict[str, str]:
    """Like `faults`, but it reads all of each etcd member's keys. Sound members have the same."""

    async def digests(members: Sequence[Server]) -> list[bytes]:
        async with HttpClient(bundle.tls(), connect_timeout_s=_TIMEOUT_S) as http:
            revision = await (admin := EtcdAdmin(http)).barrier(members[0])
            return [(await contents(admin, member, revision)).digest for member in members]

    try:
        members = [server for server in servers if launcher_state(bundle.tls(), server).has_etcd]
        if not members or len(set(asyncio.run(digests(members)))) == 1:
            return {}
    except UnavailableError as error:
        return {"an answer": str(error)}
    return {"etcd": "its members' keys differ. A damaged member is replaced within five minutes"}


def read_metadata(bundle: Bundle, via: Server, keys: Sequence[str]) -> Outcome:
    asked = msgspec.msgpack.encode(checked(None, None, (), keys))
    return msgspec.msgpack.decode(_call(bundle, via, "metadata", asked), type=Outcome)


def listed_servers(bundle: Bundle, via: Server) -> list[Server]:
    """Those that the servers themselves count as the install, alive or not."""
    entry = read_metadata(bundle, via, [ASSIGNMENT]).entries.get(ASSIGNMENT)
    return [
        Server(name=name, host=host, port=port)
        for name, member in (decode_assignment(entry.value).servers if entry else {}).items()
        for host, port in [host_and_port(member.ingest_address)]
    ]


def unseated(tls: ssl.SSLContext, servers: Sequence[Server]) -> list[Server]:
    """Those that are to run an etcd member, and still run from a bundle that has none."""
    found = []
    for member in (server for server in servers if server.etcd):
        with suppress(UnavailableError):
            found += [] if launcher_state(tls, member).has_etcd else [member]
    return found


def _strangers(bundle: Bundle, servers: Sequence[Server]) -> dict[str, str]:
    """The servers would count their copies, which nobody here looks at."""
    names = {each.name for each in listed_servers(bundle, servers[0])} - {each.name for each in servers}
    why = "the install counts on it, but this folder does not. If it was removed, run `remove` for it again"
    return dict.fromkeys(sorted(names), why)


def _wrong_etcd_members(bundle: Bundle, servers: Sequence[Server]) -> dict[str, str]:
    """Three members can spare one, so more may take their seats in turn, with a wait after each.

    The hook's servers do not say who is to have a seat. It may stop one that has none, to take the free one.
    """
    tls, me = bundle.tls(), bundle.machine().server
    seated = [server for server in servers if launcher_state(tls, server).has_etcd]
    if len(seated) < 3 and (waiting := unseated(tls, servers)):
        return {each.name: "etcd needs it as a member. Restart it from its new bundle" for each in waiting}
    is_needed = len(seated) < 3 and any(server.name == me.name for server in seated)
    if is_needed or 0 < sum(server.etcd for server in servers) < 3:
        return {"etcd": "a seat is free, since a server was down during `remove`. Run that again"}
    if not seated:
        return {}
    names = {server.etcd_peer_url: server.name for server in servers}
    return {
        names.get(etcd_member.peer_url, etcd_member.name or etcd_member.peer_url): (
            "etcd counts on its vote, but it runs no member. Restart it, or if it is gone, `remove` it"
        )
        for etcd_member in decode_etcd_members(fetch(tls, f"{seated[0].etcd_peer_url}/members"))
        if not etcd_member.learner and all(etcd_member.peer_url != server.etcd_peer_url for server in seated)
    }


def _unwritable(bundle: Bundle, servers: Sequence[Server]) -> dict[str, str]:
    reasons = {}
    for server in servers:
        try:
            _call(bundle, server, f"probe?server={server.name}&shelf=raw", b"")
        except UnavailableError as error:
            reasons[server.name] = f"its disk takes no measurements: {error}"
    return reasons


def _call(bundle: Bundle, server: Server, path: str, body: bytes) -> bytes:
    url, token = f"{server.api_url}{ROOT}/{path}", bundle.machine().server_token
    return fetch(bundle.tls(), url, body, token=token, timeout_s=_TIMEOUT_S)
