"""The middleware under real app servers: the same answers as without it, and one measurement for each."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
from itertools import product
from pathlib import Path

import pytest

from tests.agent.rig import BIN, free_port
from tests.agent.sample_apps import PAUSE_S
from tests.waiting import until

SERVERS = {
    "uvicorn": "uvicorn sample_apps:app --port {port} --root-path /api",
    "hypercorn": "hypercorn sample_apps:app --bind 127.0.0.1:{port}",
    "granian-asgi": "granian sample_apps:app --interface asginl --port {port}",
    "granian-wsgi": "granian sample_apps:app --interface wsgi --port {port} --blocking-threads 2",
    "gunicorn": "gunicorn sample_apps:app --bind 127.0.0.1:{port} --no-control-socket",
    "uwsgi": "uwsgi --module sample_apps:app --http-socket 127.0.0.1:{port}",
}
PAIRS = [
    *product(("uvicorn", "hypercorn", "granian-asgi"), ("plain-asgi", "starlette", "django-asgi")),
    *product(("granian-wsgi", "gunicorn", "uwsgi"), ("plain", "flask", "django-wsgi")),
]
ROUTES = ("health", "whole", "stream", "file", "crash")


def get(port, route):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        try:
            connection.request("GET", f"/{route}")
            response = connection.getresponse()
        except ConnectionError:
            return None
        framing = [response.getheader(name) for name in ("Content-Length", "Transfer-Encoding")]
        return response.status, framing, response.read()


@contextlib.contextmanager
def serving(server, **variables):
    port = free_port()
    program, *arguments = SERVERS[server].format(port=port).split()
    process = subprocess.Popen(
        [BIN / program, *arguments],
        cwd=Path(__file__).parent,
        env=os.environ | variables,
        start_new_session=True,
    )
    try:
        until(lambda: get(port, "health"))
        yield port
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize(("server", "framework"), PAIRS)
def test_answers_are_unchanged_and_each_request_is_measured_once(server, framework, tmp_path):
    with serving(server, FRAMEWORK=framework) as port:
        expected = [get(port, route) for route in ROUTES]
    (file := tmp_path / "measurements").touch()

    def measured(count):
        rows = [json.loads(line) for line in file.read_text().splitlines()]
        return len(rows) >= count and rows

    with serving(server, FRAMEWORK=framework, MEASUREMENTS=str(file)) as port:
        assert [get(port, route) for route in ROUTES] == expected
        until(lambda: measured(4))
        with socket.create_connection(("127.0.0.1", port)) as client:
            unsent = b"Content-Length: 10\r\n" if framework == "starlette" else b""
            client.sendall(b"GET /leave HTTP/1.1\r\nHost: a\r\n" + unsent + b"\r\n")
            until((tmp_path / "leave").exists)  # A server may drop a request whose client has already left.
            client.settimeout(PAUSE_S * 3 if unsent else None)
            with contextlib.suppress(TimeoutError):
                client.recv(1)
        with socket.create_connection(("127.0.0.1", port)) as client:
            client.sendall(b"GET /impatient HTTP/1.1\r\nHost: a\r\n\r\n")
            until((tmp_path / "impatient").exists)
            client.settimeout(PAUSE_S / 2)
            with contextlib.suppress(TimeoutError):
                client.recv(1)
        rows = until(lambda: measured(6))
    by_route = {list(row)[-1]: row for row in rows}
    errors = {route: row["error"] for route, row in by_route.items()}
    assert errors == {route: route == "crash" for route in (*ROUTES[1:], "leave", "impatient")}
    assert len(rows) == 6 and not any(by_route[route]["abandoned"] for route in ROUTES[1:])
    assert by_route["impatient"]["abandoned"] or server == "granian-wsgi"  # That shows no socket.
    assert by_route["stream"]["latency_ms"] >= PAUSE_S * 1000
