"""Calls the HTTP API on whichever server answers.

Every request may be sent more than once, so every route must be safe to repeat.
"""

import os
import queue
import re
import ssl
import threading
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager, suppress
from http.client import HTTPResponse
from pathlib import Path
from typing import Any, TypeVar, overload
from urllib.parse import urlencode, urlsplit

import msgspec

from switchback.config import CONFIG_VARIABLE, ClientConfig, load_config
from switchback.deploy.claims import check_config_is_no_copy
from switchback.errors import FormatError, InputError, NotFoundError, SwitchbackError, UnavailableError
from switchback.http_client import CATCHING_UP, WAITED, NotSentError
from switchback.http_client.blocking import request
from switchback.wire.limits import NAME_PATTERN

FIRST_CONNECT_TIMEOUT_S = 0.5
"""Doubles with each round of the servers, for far or busy ones."""
MAX_CONNECT_TIMEOUT_S = 4.0
RETRY_PAUSE_S = 0.25
URGENT_GAP_S = 0.02
CATCHING_UP_PATIENCE = 8
"""A server that says it is still at work on the answer is given so many times the patience."""
_START_THEM = "Start them; on one machine, run `switchback up DIR`."
_TRY_AGAIN = "Try again, or see `switchback status` for what is wrong."

T = TypeVar("T")
_Reply = tuple[str, tuple[int, bytes] | Exception]
"""A server, and its status and body, or why it gave none."""


class _Problem(msgspec.Struct):
    error: str


_NO_SUCH_ROUTE = "404: Not Found"


class NoServerError(UnavailableError):
    """No server could do what was asked."""

    def __init__(self, message: str, answers: dict[str, bytes]) -> None:
        super().__init__(message)
        self.answers = answers
        """By server, the bodies that came with status 503, the latest of each."""


def segment(name: str) -> str:
    """A name or an id that the user typed, as one segment of a path."""
    if not re.match(NAME_PATTERN, name):
        raise InputError(f"{name[:160]!r} is not a valid name: names have only letters, digits and _ . : -")
    return name


def own_config() -> ClientConfig:
    """The one that the environment names, unless its addresses lead to another folder's servers."""
    config = load_config()
    check_config_is_no_copy(Path(os.environ[CONFIG_VARIABLE]))
    return config


class Client:
    def __init__(
        self, config: ClientConfig | None = None, timeout_s: float = 15, patience_s: float = 8
    ) -> None:
        """Wait `timeout_s` for a connected server to answer. Start new rounds for `patience_s`."""
        self.config = config or own_config()
        self._timeout_s = timeout_s
        self.patience_s = patience_s
        self._tls = self.config.tls()
        self._servers = list(self.config.api)

    @overload
    def get(self, path: str, /, *, type: type[T], **query: object) -> T: ...
    @overload
    def get(self, path: str, /, *, type: Any = ..., **query: object) -> Any: ...
    def get(self, path: str, /, *, type: Any = Any, **query: object) -> Any:
        """Query values of None are left out, and a list or tuple repeats its name."""
        given = urlencode({k: v for k, v in query.items() if v is not None}, doseq=True, errors="replace")
        return self.call("GET", f"{path}?{given}" if given else path, type=type)

    @overload
    def post(self, path: str, body: object = None, *, type: type[T]) -> T: ...
    @overload
    def post(self, path: str, body: object = None, *, type: Any = ...) -> Any: ...
    def post(self, path: str, body: object = None, *, type: Any = Any) -> Any:
        return self.call("POST", path, body, type=type)

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        type: Any = Any,
        token: str = "",
        urgent: bool = False,
    ) -> Any:
        """Without `token`, use the admin's, or for a GET the reader's or else the halt token.

        An `urgent` request does not wait for a silent server before it goes to the next one too.
        """
        token = token or self.config.admin_token or (self._looking_token if method == "GET" else "")
        if not token:
            needed = "`reader_token` or `admin_token`" if method == "GET" else "`admin_token`"
            raise InputError(f"This command needs {needed} in the client configuration.")
        if not (token.isascii() and token.isprintable()):
            raise InputError("A token in the client configuration holds a stray character. Paste it again.")
        status, answer = self.ask_any(
            method, path, None if body is None else msgspec.json.encode(body), token, urgent
        )
        if status >= 300:
            kind = NotFoundError if status == 404 else InputError if 400 <= status < 500 else SwitchbackError
            raise kind(_message(status, answer))
        return decode_answer(answer, type)

    @property
    def _looking_token(self) -> str:
        return self.config.reader_token or self.config.halt_token or ""

    def turn(self) -> None:
        """Ask another server first from now on."""
        self._servers = [*self._servers[1:], *self._servers[:1]]

    def lines(self, server: str, path: str) -> Generator[bytes, None, None]:
        """The whole lines of one server's answer to a GET, as they arrive. It is asked only once."""
        token = self.config.admin_token or self.config.reader_token
        with self._request(server, "GET", path, None, token, MAX_CONNECT_TIMEOUT_S) as response:
            if response.status != 200:
                kind = UnavailableError if response.status == 503 else SwitchbackError
                raise kind(_message(response.status, response.read()))
            while (line := response.readline()).endswith(b"\n"):
                yield line

    def ask_any(
        self, method: str, path: str, body: bytes | None, token: str, urgent: bool = False
    ) -> tuple[int, bytes]:
        if not self._servers:
            raise InputError("`api` in the client configuration is empty. List the servers' addresses.")
        deadline = time.monotonic() + self.patience_s
        connect_timeout_s, sent = FIRST_CONNECT_TIMEOUT_S, False
        answers: dict[str, bytes] = {}
        at_work: set[str] = set()
        tries_s: list[float] = []

        def ask(server: str) -> _Reply:
            tries_s.append(now_s := time.monotonic())
            waited_s = now_s - tries_s[0]
            try:
                with self._request(
                    server, method, path, body, token, connect_timeout_s, waited_s
                ) as response:
                    if response.getheader(CATCHING_UP):
                        at_work.add(server)
                    return server, (response.status, response.read())
            except Exception as error:  # It may be in a thread, so the caller raises it.
                return server, error

        while True:
            problems: dict[str, object] = {}
            unreached: set[str] = set()
            began_s = time.monotonic()
            at_work.clear()
            for server, reply in (_overlapping if urgent else map)(ask, self._servers):
                if isinstance(reply, Exception):
                    if not isinstance(reply, UnavailableError):
                        raise reply
                    problems[server] = reply.__cause__
                    if isinstance(reply, NotSentError):
                        unreached.add(server)
                    else:
                        sent = True
                    continue
                status, answer = reply
                if (
                    urgent and status == 404 and _message(status, answer) == _NO_SUCH_ROUTE
                ):  # Another server may hold the stop.
                    problems[server] = "its release cannot do this. Finish the upgrade, or use `halt`."
                    continue
                if status != 503:
                    self._servers = [server, *(other for other in self._servers if other != server)]
                    return status, answer
                problems[server], answers[server], sent = _message(status, answer), answer, True
            if all(isinstance(problem, ssl.SSLCertVerificationError) for problem in problems.values()):
                raise InputError(
                    "No server's certificate is signed by `authority` in the client configuration. "
                    f"Is it the client.toml of another install?{_listed(problems)}"
                )
            if not sent:
                # Beyond its timeouts for connecting and shaking hands, it was this machine that stood still.
                deadline += max(0, time.monotonic() - began_s - 2 * connect_timeout_s * len(self._servers))
            if time.monotonic() >= deadline + bool(at_work) * (CATCHING_UP_PATIENCE - 1) * self.patience_s:
                doubt = "\nThe change may have been made. Check before you rely on either outcome."
                are_down = unreached == problems.keys()
                raise NoServerError(
                    "No server could answer. "
                    + (_START_THEM if are_down else _TRY_AGAIN)
                    + _listed(problems)
                    + (doubt if sent and method != "GET" else ""),
                    answers,
                )
            time.sleep(RETRY_PAUSE_S)
            connect_timeout_s = min(2 * connect_timeout_s, MAX_CONNECT_TIMEOUT_S)

    def _request(
        self,
        server: str,
        method: str,
        path: str,
        body: bytes | None,
        token: str,
        connect_timeout_s: float,
        waited_s: float = 0,
    ) -> AbstractContextManager[HTTPResponse]:
        return request(
            self._tls,
            method,
            _origin(server) + path,
            body,
            token=token,
            headers={WAITED: f"{waited_s * 1000:.0f}"} if waited_s > 0 else {},
            connect_timeout_s=connect_timeout_s,
            timeout_s=self._timeout_s,
        )


def _overlapping(ask: Callable[[str], _Reply], servers: list[str]) -> Iterator[_Reply]:
    """The replies as they come. A request that still hangs at the end does not keep the process alive."""
    replies, owed = queue.SimpleQueue[_Reply](), len(servers)
    for server in servers:
        threading.Thread(target=lambda its: replies.put(ask(its)), args=[server], daemon=True).start()
        with suppress(queue.Empty):
            yield replies.get(timeout=URGENT_GAP_S)
            owed -= 1
    for _ in range(owed):
        yield replies.get()


def _origin(server: str) -> str:
    try:
        url = urlsplit(server)
        if url.scheme != "https" or not re.fullmatch(r"[!-~]+", url.hostname or "") or url.port == 0:
            raise ValueError
    except ValueError as error:
        raise InputError(
            f"`api` in the client configuration has {server!r}. Use https://HOST:PORT."
        ) from error
    return f"https://{url.netloc}"


def decode_answer(answer: bytes, shape: Any) -> Any:
    try:
        return msgspec.json.decode(answer, type=shape)
    except msgspec.DecodeError as error:
        raise FormatError(f"Cannot read the server's answer. Is it another release? {error}") from error


def _message(status: int, answer: bytes) -> str:
    try:
        return msgspec.json.decode(answer, type=_Problem).error
    except msgspec.DecodeError:
        return f"The server answered with HTTP status {status}."


def _listed(problems: dict[str, object]) -> str:
    return "".join(f"\n  {server}: {problem}" for server, problem in problems.items())
