"""Listening sockets."""

import socket

_BACKLOG = 4096


def every_address() -> str:
    return "::" if socket.has_dualstack_ipv6() else "0.0.0.0"


def bind(host: str, port: int, backlog: int = _BACKLOG, *, reuse_port: bool = False) -> socket.socket:
    """`::` is every address of the machine, in IPv4 as well as IPv6."""
    host = every_address() if host == "::" else host
    family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    return socket.create_server(
        address, family=family, backlog=backlog, reuse_port=reuse_port, dualstack_ipv6=host == "::"
    )
