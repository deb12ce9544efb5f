"""A request that failed for its caller is an error or abandoned. No other is either, and each counts once."""

import socket
from contextlib import closing
from http.client import HTTPConnection, HTTPException

import pytest

from tests.contracts.clients.kinds import JDK, KINDS, SERVLETS
from tests.relay.machine import PATIENT_S, told
from tests.waiting import until

SOUND = "200", "chunks", "pause", "304", "404", "HEAD", "linger", "cookie", "302"
"""`linger` works on after its whole answer, until its caller has gone. The last two have 6 KB of headers."""
ERRORS = "408", "429", "500", "503", "raise", "break", "short", "long", "drop", "refused", "misled"
"""The last two hand the server an answer and a redirect that it will not send."""
ABANDONED = "endless", "outlast", "stall"
UNSEEN = dict.fromkeys(JDK, ("drop", "outlast", "stall")) | dict.fromkeys(SERVLETS, ("outlast", "stall"))
"""Java's servers tell of a hang-up only when a write fails. The JDK's tells nothing of a dropped request,
which counts as unrecorded."""
PAUSE_MS = 100
SERVERS = [(name, server) for name, kind in KINDS.items() for server in kind.servers]


def succeeds(port, route, n):
    method, path = ("HEAD", "200") if route == "HEAD" else ("GET", route)
    with closing(HTTPConnection("127.0.0.1", port, timeout=PATIENT_S)) as connection:
        try:
            connection.request(method, f"/{path}?{n}", headers={"Connection": "close"})
            body = (response := connection.getresponse()).read()
        except (ConnectionError, HTTPException):
            return False
        is_whole = len(body) == 5 * (route not in ("HEAD", "302", "304", "misled"))
        return is_whole and response.status < 500 and response.status not in (408, 429)


def leave(port, route, n):
    with socket.create_connection(("127.0.0.1", port), PATIENT_S) as connection:
        connection.sendall(f"GET /{route}?{n} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        if route != "outlast":
            connection.recv(1)


@pytest.mark.parametrize(("kind", "server"), SERVERS)
def test_each_row_says_what_its_caller_saw(fleet, platform, server):
    client = fleet.client()
    port = client.listen(server=server)
    routes = [each for each in (*SOUND, *ERRORS, *ABANDONED) if each not in UNSEEN.get(server, ())]
    assert succeeds(port, "health", -1)
    for n, route in enumerate(routes):
        if route in ABANDONED:
            leave(port, route, n)
        else:
            assert succeeds(port, route, n) == (route in SOUND), route
    until(lambda: client.stats()[0] >= len(routes))
    assert client.close() and platform.values() == list(range(len(routes)))
    rows = {routes[int(row.values["n"])]: row.values for row in platform.rows()}
    outcomes = {route: (row["error"], row["abandoned"]) for route, row in rows.items()}
    assert outcomes == {route: (route in ERRORS, route in ABANDONED) for route in routes}
    assert all(row["treated"] for row in rows.values()) and rows["pause"]["latency_ms"] >= PAUSE_MS
    until(lambda: not sum(each.change for each in told(platform, "unrecorded")))
