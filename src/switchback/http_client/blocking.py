"""One request on a connection of its own."""

import http.client
import socket
import ssl
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from urllib.parse import urlsplit

from switchback.config import TLS_NAME
from switchback.errors import UnavailableError
from switchback.http_client import NotSentError, authorization


@contextmanager
def request(
    tls: ssl.SSLContext,
    method: str,
    url: str,
    body: bytes | None = None,
    *,
    token: str = "",
    headers: Mapping[str, str] = {},
    connect_timeout_s: float,
    timeout_s: float,
) -> Iterator[http.client.HTTPResponse]:
    """The connect timeout covers the handshake: a paused server's kernel accepts, but cannot finish one."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.hostname or "", parts.port or 443)
    try:
        with socket.create_connection((connection.host, connection.port), connect_timeout_s) as plain:
            connection.sock = tls.wrap_socket(plain, server_hostname=TLS_NAME)
    except OSError as error:
        raise NotSentError(str(error)) from error
    try:
        with closing(connection):
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock.settimeout(timeout_s)
            target = parts._replace(scheme="", netloc="").geturl()
            connection.request(
                method, target, body, {"Content-Type": "application/json", **authorization(token), **headers}
            )
            yield connection.getresponse()
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(str(error)) from error
