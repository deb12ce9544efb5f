"""Addresses that mean another process on each machine, and what tells this machine from the others."""

import errno
import hashlib
import ipaddress
import os
import socket
from collections.abc import Collection, Iterable
from functools import cache

from switchback.clock import boot_id
from switchback.wire.source_names import on_machine

_OWN_NAMES = "127.0.1.1"
"""To which Debian maps a machine's own names."""


def is_local(host: str, addresses: Iterable[str] = ()) -> bool:
    """`addresses` are what it resolves to. A machine's own name means that machine to the others too."""
    own = socket.gethostname().lower().partition(".")[0]
    if host == "localhost" or host.endswith(".localhost") or _is_local_address(host):
        return True
    return host.partition(".")[0] != own and any(map(_is_local_address, {*addresses} - {_OWN_NAMES}))


def _is_local_address(text: str) -> bool:
    try:
        address = ipaddress.ip_address(text)
    except ValueError:
        return False
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_link_local or address.is_unspecified


def here(name: str, addresses: Collection[str] = ()) -> str:
    """Those are its target's. One across a link is the same for a machine's containers, which come and go."""
    is_across_link = bool(addresses) and not any(map(_is_own, addresses))
    return on_machine(name, socket.gethostname(), _network(is_across_link))


def _is_own(address: str) -> bool:
    try:
        with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as probe:
            probe.bind((address, 0))
    except OSError as error:
        return error.errno != errno.EADDRNOTAVAIL or not ipaddress.ip_address(address).is_link_local
    return True


@cache
def _network(is_across_link: bool) -> str:
    """The same for all that share a loopback. Clones may share a host name, and containers a boot."""
    try:
        namespace = "" if is_across_link else os.readlink("/proc/self/ns/net")
    except OSError:
        namespace = ""
    return hashlib.sha256(f"{boot_id() or socket.gethostname()} {namespace}".encode()).hexdigest()[:12]
