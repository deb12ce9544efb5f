"""Asks one server at a time, by plain HTTP, so that no retry of the product's client hides an answer."""

import http.client
import json
import socket
import ssl
import threading
from collections.abc import Callable
from functools import cached_property
from itertools import count
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

from switchback.config import TLS_NAME, ClientConfig
from switchback.errors import SwitchbackError, UnavailableError

POLL_S = 0.5


class Api:
    def __init__(self, config: ClientConfig, timeout_s: float) -> None:
        self.config, self._timeout_s = config, timeout_s

    @cached_property
    def _tls(self) -> ssl.SSLContext:
        return self.config.tls()

    def connect(self, url: str) -> ssl.SSLSocket:
        parts = urlsplit(url)
        plain = socket.create_connection((parts.hostname, parts.port or 0), self._timeout_s)
        return self._tls.wrap_socket(plain, server_hostname=TLS_NAME)

    def request(self, url: str, path: str, token: str | None, body: bytes | None = None) -> tuple[int, bytes]:
        """The status is 0 if there was no answer."""
        link = http.client.HTTPConnection(TLS_NAME)
        try:
            link.sock = self.connect(url)
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            link.request("GET" if body is None else "POST", path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def get(self, url: str, path: str) -> Any:
        status, body = self.request(url, f"/v1/{path}", self.config.reader_token or self.config.admin_token)
        if status != 200:
            error = UnavailableError if status in (0, 503) else SwitchbackError
            raise error(f"{url} answered {path} with {status} {body[:300]!r}")
        return json.loads(body)

    def seals(self, url: str, name: str, first_block: int = 0) -> list[dict[str, Any]]:
        seals, query = [], {"first_block": first_block}
        while True:
            page = self.get(url, f"experiments/{quote(name, safe='')}/blocks?{urlencode(query)}")
            seals += page["blocks"]
            if page["next"] is None:
                return seals
            query["after"] = page["next"]

    def poll(self, read: Callable[[str, int], object], on_error: Callable[[str], object]) -> threading.Event:
        """Call `read(url, turn)` for each server, on a thread of its own, until the returned event is set.

        A server may be unavailable. Any other error is a fault.
        """
        stop = threading.Event()

        def keep_reading(place: int, url: str) -> None:
            stop.wait(POLL_S * place / len(self.config.api))
            for turn in count():
                if stop.wait(POLL_S):
                    return
                try:
                    read(url, turn)
                except UnavailableError:
                    pass
                except Exception as error:
                    on_error(repr(error))

        for each in enumerate(self.config.api):
            threading.Thread(target=keep_reading, args=each, daemon=True).start()
        return stop
