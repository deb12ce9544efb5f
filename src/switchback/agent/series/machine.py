"""Addresses that mean another process on each machine, and what tells this machine from the others."""

import hashlib
import ipaddress
import os
import socket
from collections.abc import Iterable
from functools import cache

from switchback.clock import boot_id
from switchback.wire.source_names import on_machine


def is_local(host: str, addresses: Iterable[str] = ()) -> bool:
    """`addresses` are what it resolves to. A machine's own name means that machine to the others too."""
    own = socket.gethostname().lower().partition(".")[0]
    if host == "localhost" or host.endswith(".localhost") or _is_local_address(host):
        return True
    return host.partition(".")[0] != own and any(map(_is_local_address, addresses))


def _is_local_address(text: str) -> bool:
    try:
        address = ipaddress.ip_address(text)
    except ValueError:
        return False
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_link_local or address.is_unspecified


def here(name: str) -> str:
    return on_machine(name, socket.gethostname(), _network())


@cache
def _network() -> str:
    """The same for all that share a loopback. Clones may share a host name, and containers a boot."""
    try:
        namespace = os.readlink("/proc/self/ns/net")
    except OSError:
        namespace = ""
    return hashlib.sha256(f"{boot_id() or socket.gethostname()} {namespace}".encode()).hexdigest()[:12]
