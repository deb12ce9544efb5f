"""Callers that stall or never leave, against a real server and a real agent."""

import contextlib
import resource
import socket

import psutil
import pytest

from switchback.config import TLS_NAME, load_config
from switchback.service.listener import MAX_CONNECTIONS
from switchback.wire.addresses import host_and_port
from tests.agent.conftest import bare_rig, rig  # noqa: F401
from tests.agent.rig import Agent, call
from tests.waiting import until

UPLOAD = b"POST /v1/record HTTP/1.1\r\nHost: a\r\nContent-Length: 4000000\r\n\r\n"


@pytest.fixture
def connect():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], 4096), limits[1]))
    with contextlib.ExitStack() as opened:

        def connect(url, tls=None):
            caller = socket.create_connection(host_and_port(url.partition("//")[2]), timeout=60)
            return opened.enter_context(tls.wrap_socket(caller, server_hostname=TLS_NAME) if tls else caller)

        yield connect
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def read_to_the_end(caller):
    """Raises TimeoutError if the other side never hangs up."""
    heard = b""
    with contextlib.suppress(ConnectionError):
        while data := caller.recv(1 << 16):
            heard += data
    return heard


def test_idle_callers_neither_pile_up_at_a_server_nor_shut_others_out(rig, one_server, connect):  # noqa: F811
    config = load_config()
    (url,), tls = config.api, config.tls()
    port = host_and_port(url)[1]
    (server,) = [
        process
        for process in map(psutil.Process, rig.json("status")["servers"][0]["pids"])
        if any(each.laddr.port == port for each in process.net_connections())
    ]
    before = server.num_fds()
    callers = [connect(url, tls if number % 2 else None) for number in range(2 * MAX_CONNECTIONS)]
    assert rig.json("status")["servers"][0]["up"]
    assert server.num_fds() < before + MAX_CONNECTIONS + 50
    callers[-1].sendall(b"GET /v1/sta")
    callers[-3].sendall(b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n")
    assert [read_to_the_end(caller)[:12] for caller in callers[-3:]] == [b"HTTP/1.1 401", b"", b""]
    until(lambda: server.num_fds() < before + 50)
    assert "stacktrace" not in (one_server.folder / "servers/s1/log").read_text()


def test_stalled_uploads_hold_little_of_an_agents_memory_and_not_for_long(rig, connect):  # noqa: F811
    agent = Agent(rig, "--cluster", "a", "--listen", 0)
    process = psutil.Process(agent.process.pid)
    before = process.memory_info().rss
    callers = [connect(agent.url) for _ in range(150)]
    for caller in callers:
        caller.sendall(UPLOAD + bytes(3_900_000))
    assert process.memory_info().rss < before + (200 << 20)
    assert call(f"{agent.url}/ofrep/v1/evaluate/flags", {})[0] == 200
    callers.pop(1).close()
    assert {caller.recv(12) for caller in callers} == {b"HTTP/1.1 408", b"HTTP/1.1 503"}
    assert call(f"{agent.url}/ofrep/v1/evaluate/flags", b"{}" + b" " * 3_900_000)[0] == 200
    assert "stacktrace" not in agent.said()


def test_an_agent_on_ipv6_logs_an_address_that_works(rig):  # noqa: F811
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("This machine has no IPv6 loopback.")
    agent = Agent(rig, "--cluster", "a", "--listen", "[::1]:0")
    assert agent.url.startswith("http://[::1]:") and call(f"{agent.url}/health/live")[0] == 200
