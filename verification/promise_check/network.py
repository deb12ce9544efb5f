"""Partitions, inside a network namespace of the run's own. Processes are told apart by group id."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count

from .plan import CLUSTERS

SERVER_GROUPS = {"s1": 61001, "s2": 61002, "s3": 61003}
CLUSTER_GROUPS = {cluster: 62000 + i for i, cluster in enumerate(CLUSTERS)}
LONE_GROUP = 62100  # Of a node that is cut off without its cluster.
_OUTER = "PROMISE_CHECK_OUTER_NAMESPACE"
_tables = count()


def enter_namespace() -> None:
    """Starts this program again in namespaces of its own, so that no rule or mount touches the machine."""
    here = os.readlink("/proc/self/ns/net")
    if os.environ.get(_OUTER, here) == here:
        os.environ[_OUTER] = here
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                sys.executable,
                "-m",
                "verification.promise_check",
                *sys.argv[1:],
            ],
        )
    if any(name.startswith(("e", "w")) for _, name in socket.if_nameindex()):
        sys.exit(f"This is not an empty network namespace. Unset {_OUTER}.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    groups = [*SERVER_GROUPS.values(), *CLUSTER_GROUPS.values(), LONE_GROUP]
    _add_table("marks", "output", [f"ct state new meta skgid {g} ct mark set {g}" for g in groups])


def _add_table(name: str, hook: str, rules: list[str]) -> None:
    lines = [f"table ip {name} {{", "chain c {", f"type filter hook {hook} priority 0", *rules, "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


@contextmanager
def _dropping(*matches: str) -> Iterator[None]:
    name = f"cut{next(_tables)}"
    _add_table(name, "input", [f"{match} drop" for match in matches])
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", name], check=True)


@contextmanager
def cluster_cut_off(cluster: str) -> Iterator[None]:
    with _dropping(f"ct mark {CLUSTER_GROUPS[cluster]}"):
        yield


@contextmanager
def lone_node_cut_off() -> Iterator[None]:
    with _dropping(f"ct mark {LONE_GROUP}"):
        yield


@contextmanager
def server_cut_off(name: str, first_port: int) -> Iterator[None]:
    """It loses the other servers, while nodes and readers still reach it."""
    ports = f"{first_port}-{first_port + 4}"
    others = [f"ct mark {g} tcp dport {ports}" for n, g in SERVER_GROUPS.items() if n != name]
    with _dropping(f"ct mark {SERVER_GROUPS[name]} tcp dport != {ports} tcp sport != {ports}", *others):
        yield
