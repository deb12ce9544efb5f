"""The operator's blocking calls to servers and their launchers."""

import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import msgspec

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.keys import BARRIER
from switchback.deploy.state import State
from switchback.errors import UnavailableError
from switchback.http_client.blocking import request
from switchback.segments.store import Peer

MEMBER_TIMEOUT_S = 6
"""Longer than a launcher waits for its etcd."""
ELECTION_S = 10.0
"""No member votes during an election. One look can take as long, so only a look begun after this is final."""
_LOOK_EVERY_S = 0.5


def fetch(
    tls: ssl.SSLContext, url: str, body: object = None, *, token: str = "", timeout_s: float = 3
) -> bytes:
    """GET, or POST `body`: as it is if it is bytes, and otherwise as JSON."""
    method = "GET" if body is None else "POST"
    encoded = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
    try:
        with request(
            tls, method, url, encoded, token=token, connect_timeout_s=timeout_s, timeout_s=timeout_s
        ) as response:
            answer = response.read()
    except UnavailableError as error:
        raise UnavailableError(f"{url} does not answer ({error})") from error
    if response.status != 200:
        raise UnavailableError(f"{url} answered {response.status} {answer.decode(errors='replace')}")
    return answer


def launcher_state(tls: ssl.SSLContext, server: Server, timeout_s: float = 3) -> State:
    return msgspec.json.decode(fetch(tls, f"{server.launcher_url}/state", timeout_s=timeout_s), type=State)


def running_peers(tls: ssl.SSLContext, servers: Iterable[Server]) -> list[Peer]:
    """Each with the zone that it runs with, which its bundle here may not have. Or that, if it is silent."""
    peers = []
    for server in servers:
        zone = server.zone or ""
        with suppress(UnavailableError):
            zone = launcher_state(tls, server).zone
        peers.append(Peer(server.name, server.api_url, True, zone))
    return peers


def require_ready(tls: ssl.SSLContext, servers: Sequence[Server]) -> None:
    """A server that is down is named at once, and first, since the others may only be missing it."""
    deadline_s = time.monotonic() + ELECTION_S
    while True:
        is_late, down = time.monotonic() > deadline_s, _reasons(partial(_not_running, tls), servers)
        if not (reasons := down or not_working(tls, servers)):
            return
        if down or is_late:
            each = " ".join(f"{name} is not ready: {reason}." for name, reason in reasons.items())
            whom = "it" if len(reasons) == 1 else "them"
            raise UnavailableError(f"{each} Bring {whom} up, then run this again.")
        time.sleep(_LOOK_EVERY_S)


def not_working(tls: ssl.SSLContext, servers: Sequence[Server]) -> dict[str, str]:
    """Why not, by name."""
    return _reasons(partial(not_whole, tls), servers)


def _reasons(why_not: Callable[[Server], str | None], servers: Sequence[Server]) -> dict[str, str]:
    """A dead server takes seconds to find, so all are asked at once."""
    with ThreadPoolExecutor(len(servers)) as pool:
        reasons = pool.map(why_not, servers)
    return {server.name: reason for server, reason in zip(servers, reasons, strict=True) if reason}


def _not_running(tls: ssl.SSLContext, server: Server) -> str | None:
    try:
        launcher_state(tls, server)
    except UnavailableError as error:
        return str(error)
    return None


def not_ready(tls: ssl.SSLContext, server: Server) -> str | None:
    """Why the server is not ready, or None if it is."""
    try:
        if waiting := launcher_state(tls, server).etcd_waiting:
            return waiting
        fetch(tls, f"{server.api_url}/health")
    except UnavailableError as error:
        return str(error)
    return None


def not_whole(tls: ssl.SSLContext, server: Server) -> str | None:
    """A server is ready once it has any etcd member to work with. To be whole, its own must vote now.

    That goes by the bundle that it runs from, since servers get new ones in turn.
    """
    if reason := not_ready(tls, server):
        return reason
    try:
        if not launcher_state(tls, server).has_etcd:
            return None
        answer = fetch(tls, f"{server.launcher_url}/member", timeout_s=MEMBER_TIMEOUT_S)
    except UnavailableError as error:
        return str(error)
    if not msgspec.json.decode(answer)["led"]:  # Its type, `Report`, is slow to import.
        return "its etcd member does not answer, or has no leader"
    return None if votes(tls, server, MEMBER_TIMEOUT_S) else "no leader confirms its etcd member's vote"


def votes(tls: ssl.SSLContext, member: Server, timeout_s: float = 3) -> bool:
    """By the leader's word, since a member that lost its seat in a cut seems well for some seconds more.

    The leader commits nothing for a member that it has removed, and a learner refuses the barrier.
    """
    try:
        fetch(tls, f"{member.etcd_url}/v3/kv/deleterange", BARRIER, timeout_s=timeout_s)
    except UnavailableError:
        return False
    return True
