"""Prometheus's file and HTTP service discovery. Either is a list of groups, each with targets and labels."""

import asyncio
import glob
import re
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import aiohttp
import msgspec
import yaml

from switchback.agent.series.fetch import fetch
from switchback.agent.series.source import MAX_SOURCES
from switchback.errors import InputError
from switchback.schedule.selectors import Matcher, matches

MAX_LIST_BYTES = 16 << 20
_FORM = 'Write [{"targets": ["HOST:PORT"], "labels": {}}], or the same in YAML'


class _Group(msgspec.Struct):
    targets: list[str] | None = None
    labels: dict[str, str | int | float | bool] | None = None


def is_url(place: str) -> bool:
    return place.startswith(("http://", "https://"))


def scrape_url(text: str) -> str:
    """In one spelling, since a target's URL is its name."""
    try:
        parts = urlsplit(text if "://" in text else f"http://{text}")
        port = parts.port or {"http": 80, "https": 443}[parts.scheme]
        if not (parts.hostname and is_url(parts.geturl()) and text.isprintable()) or " " in text:
            raise ValueError(text)
    except (ValueError, KeyError):
        raise InputError("a target must be HOST:PORT, or a URL such as http://HOST:PORT/metrics") from None
    user = "".join(parts.netloc.rpartition("@")[:2])
    host = f"[{parts.hostname}]" if ":" in parts.hostname else parts.hostname
    return parts._replace(netloc=f"{user}{host}:{port}", path=parts.path or "/metrics", fragment="").geturl()


def without_password(url: str) -> str:
    return re.sub(r"(?<=://)[^/]*@", "", url, count=1)


class Discovery:
    def __init__(self, place: str, matchers: tuple[Matcher, ...]) -> None:
        """`place` is a URL, a file, or a pattern of files."""
        self.place = place
        self._matchers = matchers
        self._parsed: dict[bytes, frozenset[str]] = {}

    async def targets(self, session: aiohttp.ClientSession, every_s: float) -> frozenset[str]:
        if not is_url(self.place):
            return await asyncio.to_thread(self.from_files)
        headers = {"Accept": "application/json", "X-Prometheus-Refresh-Interval-Seconds": f"{every_s:g}"}
        body, _ = await fetch(session, self.place, headers, MAX_LIST_BYTES)
        return self._merged([(body, False)])

    def from_files(self) -> frozenset[str]:
        """A pattern may match no file, but a name must be there."""
        contents = []
        for name in sorted(glob.glob(self.place)) if "*" in self.place else [self.place]:
            try:
                with Path(name).open("rb") as file:
                    contents.append((file.read(MAX_LIST_BYTES + 1), not name.lower().endswith(".json")))
            except OSError as error:
                raise InputError(f"{name} cannot be read: {error.strerror}") from error
        return self._merged(contents)

    def _merged(self, contents: list[tuple[bytes, bool]]) -> frozenset[str]:
        self._parsed = {
            data: self._parsed[data] if data in self._parsed else frozenset(self._parse(data, is_yaml))
            for data, is_yaml in contents
        }
        if len(targets := frozenset[str]().union(*self._parsed.values())) > MAX_SOURCES:
            raise InputError(
                f"it lists {len(targets):,} targets, and an agent reads up to {MAX_SOURCES:,}. "
                "Divide them among agents, with --match"
            )
        return targets

    def _parse(self, data: bytes, is_yaml: bool) -> Iterable[str]:
        if len(data) > MAX_LIST_BYTES:
            raise InputError(f"the list is over the limit of {MAX_LIST_BYTES >> 20} MiB")
        try:
            text = data.decode("utf-8-sig")
            loaded = yaml.safe_load(text) if is_yaml else msgspec.json.decode(text)
            groups = msgspec.convert(loaded, list[_Group])
        except (ValueError, msgspec.MsgspecError, yaml.YAMLError, RecursionError) as error:
            cause = " ".join(str(error).split())[:200]
            raise InputError(f"it is not a list of targets: {cause}. {_FORM}") from error
        for group in groups:
            labels = {name: _text(value) for name, value in (group.labels or {}).items()}
            parameters = sorted((n[8:], value) for n, value in labels.items() if n.startswith("__param_"))
            path = "/" + labels.get("__metrics_path__", "/metrics").removeprefix("/")
            for address in group.targets or ():
                if not matches(self._matchers, labels | {"__address__": address}):
                    continue
                try:
                    if "/" in address:
                        raise InputError("a listed target must be HOST:PORT")
                    query = f"?{urlencode(parameters)}" if parameters else ""
                    yield scrape_url(f"{labels.get('__scheme__', 'http')}://{address}{path}{query}")
                except InputError as error:
                    raise InputError(f"{without_password(address)[:100]!r} is listed, but {error}") from error


def _text(value: object) -> str:
    """YAML reads `port: 80` as a number, and Prometheus as text."""
    return str(value).lower() if isinstance(value, bool) else str(value)
