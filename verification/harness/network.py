"""Hosts on one machine: a network namespace each, around a router that can drop their packets.

The router is the sandbox's own namespace, so the operator's calls are never cut. A dropped packet draws no
error, as on a real network. Nothing here can reach the machine's other interfaces.
"""

import ctypes
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import product
from pathlib import Path

import psutil

SERVERS = ("s1", "s2", "s3")
NODES, FAR = "nodes", "far"
"""Two hosts for nodes, so that some can be cut off alone."""
RACKS = ("rack0", "rack1", "rack2", "rack3")
"""And more, to give each of a few clusters its own."""
MORE_SERVERS = ("s4", "s5", "s6", "s7", "s8", "s9")
"""For an install with zones."""
_HOSTS = [*SERVERS, NODES, FAR, *RACKS, *MORE_SERVERS]
_LISTENING_PORTS = "10000-32005"
"""Servers listen within these, and calls leave from higher ones."""


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


def build() -> None:
    run("mount", "-t", "tmpfs", "tmpfs", "/run")
    run("ip", "link", "set", "lo", "up")
    settings = {"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"}
    for name, value in settings.items():
        Path("/proc/sys/net/ipv4", name).write_text(value)
    for host in _HOSTS:
        _plug_in(host)


def add(host: str) -> None:
    """One more host, whose address only this process knows."""
    _HOSTS.append(host)
    _plug_in(host)


def _plug_in(host: str) -> None:
    run("ip", "netns", "add", host)
    run("ip", "link", "add", "name", host, "up", "type", "veth", "peer", "name", "eth0", "netns", host)
    run("ip", "address", "add", f"{gateway(host)}/24", "dev", host)
    run(*prefix(host), "ip", "address", "add", f"{address(host)}/24", "dev", "eth0")
    for device in "lo", "eth0":
        run(*prefix(host), "ip", "link", "set", device, "up")
    run(*prefix(host), "ip", "route", "add", "default", "via", gateway(host))


def others(server: str) -> list[str]:
    return [other for other in SERVERS if other != server]


def address(host: str) -> str:
    return f"10.9.{_HOSTS.index(host)}.2"


def gateway(host: str) -> str:
    """Where the host reaches the router."""
    return address(host).removesuffix("2") + "1"


def prefix(host: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{host}"]


def enter(host: str) -> None:
    """Move this thread to the host, with the threads and processes that it starts from now on."""
    with open(f"/run/netns/{host}") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def packets(senders: Sequence[str], receivers: Sequence[str]) -> list[str]:
    """Rules for `dropping`: everything that goes one way."""
    return [f"from {address(a)} to {address(b)}" for a, b in product(senders, receivers)]


def between(some: Sequence[str], others: Sequence[str]) -> list[str]:
    return packets(some, others) + packets(others, some)


def calls(callers: Sequence[str], called: Sequence[str]) -> list[str]:
    """Only the connections that the callers open, as a firewall would. The other way works in full."""
    return [f"{rule} ipproto tcp dport {_LISTENING_PORTS}" for rule in packets(callers, called)]


@contextmanager
def dropping(rules: Sequence[str]) -> Iterator[None]:
    def change(verb: str) -> None:
        lines = "".join(f"rule {verb} {rule} blackhole\n" for rule in rules)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    change("add")
    try:
        yield
    finally:
        change("del")


def reset_connections(host: str) -> int:
    """Reset every connection from the host to a server, and return how many there were."""
    command = [
        *prefix(host),
        "ss",
        "--kill",
        "--no-header",
        "-tn",
        "state",
        "established",
        "dst",
        "10.9.0.0/16",
    ]
    return len(subprocess.run(command, check=True, capture_output=True).stdout.splitlines())


def packets_sent(host: str) -> int:
    return psutil.net_io_counters(pernic=True)[host].packets_recv
