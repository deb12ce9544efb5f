"""Prometheus's query API, as VictoriaMetrics, Thanos and Mimir also serve it."""

import os
import ssl
from email.utils import mktime_tz, parsedate_tz
from pathlib import Path
from typing import Generic, Self, TypeVar

import aiohttp
import msgspec
from yarl import URL

from switchback.errors import InputError, UnavailableError

TOKEN, TOKEN_FILE, HEADERS, CA, CERT, KEY = (
    f"SWITCHBACK_PROMETHEUS_{each}" for each in ("TOKEN", "TOKEN_FILE", "HEADERS", "CA", "CERT", "KEY")
)
MAX_ANSWER_BYTES = 512 << 20
_TIMEOUT_S = 130
"""Just over Prometheus's own, so that it can give its reason."""
_WHOLE_AND_FRESH = {"deny_partial_response": "1", "nocache": "1", "partial_response": "false"}
"""The first two are VictoriaMetrics', and the last is Thanos's. Prometheus ignores them."""

ANY_PART = {"deny_partial_response": "0", "partial_response": "true"}
"""Fields that undo those."""

_REDIRECTS = (
    "Prometheus's address redirects, which is not followed, since its credentials are for that address "
    "alone. Give the URL that it leads to, or renew the sign-in."
)

Data = TypeVar("Data")


class QueryRefusedError(InputError):
    """By a store that was reached. Thanos and VictoriaMetrics also refuse so when a part of them fails."""


class Answer(msgspec.Struct, Generic[Data]):
    data: Data
    warnings: list[str]
    """With any, the data may be only a part."""
    second: int | None
    """By the store's clock, if it says."""


class _Envelope(msgspec.Struct, rename="camel"):
    status: str
    data: msgspec.Raw = msgspec.Raw(b"null")
    error: str = ""
    warnings: list[str] | None = None
    is_partial: bool = False


class Store:
    """Credentials come from the URL and the environment, and are in no message."""

    def __init__(self, url: str) -> None:
        self._url, self._headers, self._tls = _checked(url), _headers(), _tls()
        if self._url.user and "Authorization" in self._headers | _bearer():
            raise InputError("Give Prometheus either a user in its URL or a token, and not both.")

    async def __aenter__(self) -> Self:
        self._session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_TIMEOUT_S, sock_connect=10))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def ask(self, path: str, fields: dict[str, str], kind: type[Data]) -> Answer[Data]:
        """An `InputError` is a refusal, which asking again will not mend by itself."""
        status, body, second = await self._get(path, fields)
        try:
            envelope = msgspec.json.decode(body, type=_Envelope)
            if envelope.status == "success" and status == 200:
                warnings = (envelope.warnings or []) + ["the answer is partial"] * envelope.is_partial
                return Answer(msgspec.json.decode(envelope.data, type=kind), warnings, second)
            problem = f"Prometheus refused the query: {envelope.error[:200]} ({fields.get('query', path)})"
            if status == 422:
                raise QueryRefusedError(problem)
        except (msgspec.MsgspecError, UnicodeDecodeError):
            remedy = "Give the URL that comes before /api/v1."
            remedy = f"Set ${TOKEN}, or ${HEADERS}." if status in (401, 403) else remedy * (status < 429)
            problem = f"That is not an answer of Prometheus's API (status {status}). {remedy}".strip()
        raise UnavailableError(problem) if status >= 429 else InputError(problem)

    async def _get(self, path: str, fields: dict[str, str]) -> tuple[int, bytearray, int | None]:
        url = (self._url / "api/v1" / path).with_query(self._url.query)
        headers, body = self._headers | _bearer(), bytearray()
        try:
            async with self._session.get(
                url, params=_WHOLE_AND_FRESH | fields, headers=headers, ssl=self._tls, allow_redirects=False
            ) as response:
                if 300 <= response.status < 400:
                    raise InputError(_REDIRECTS)
                async for chunk in response.content.iter_any():
                    body += chunk
                    if len(body) > MAX_ANSWER_BYTES:
                        raise InputError(f"Prometheus's answer is over {MAX_ANSWER_BYTES >> 20} MiB.")
                date = parsedate_tz(response.headers.get("Date"))
                return response.status, body, mktime_tz(date) if date else None
        except aiohttp.ClientConnectorCertificateError as error:
            self._tls = _tls()
            raise InputError(
                f"Prometheus's certificate is not trusted. Check its name, and ${CA}."
            ) from error
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            if os.environ.get(CERT):  # It may have been renewed.
                self._tls = _tls()
            cause = error.strerror if isinstance(error, OSError) else None
            raise UnavailableError(
                f"Prometheus cannot be reached: {cause or type(error).__name__}."
            ) from error


def _checked(text: str) -> URL:
    try:
        if (url := URL(text)).scheme in ("http", "https") and url.host:
            return url
    except ValueError:
        pass
    raise InputError("Write --prometheus as a URL, such as http://prometheus:9090.")


def _headers() -> dict[str, str]:
    lines = [each.partition(":") for each in os.environ.get(HEADERS, "").splitlines() if each.strip()]
    if not all(name.strip() and colon for name, colon, _ in lines):
        raise InputError(f"Write each line of ${HEADERS} as NAME: VALUE, such as X-Scope-OrgID: team-a.")
    return {name.strip().title(): value.strip() for name, _, value in lines}


def _bearer() -> dict[str, str]:
    """A file is read for each request, since Kubernetes replaces its tokens."""
    path = os.environ.get(TOKEN_FILE)
    try:
        token = (Path(path).read_text("utf-8-sig") if path else os.environ.get(TOKEN, "")).strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"${TOKEN_FILE} must name a text file that can be read.") from error
    return {"Authorization": f"Bearer {token}"} if token else {}


def _tls() -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=os.environ.get(CA) or None)
        if certificate := os.environ.get(CERT):
            context.load_cert_chain(certificate, os.environ.get(KEY) or None, password="")
    except OSError as error:
        raise InputError(f"${CA}, ${CERT} and ${KEY} must name PEM files: {error.strerror}.") from error
    return context
