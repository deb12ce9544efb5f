"""Prometheus's file and HTTP service discovery. Either is a list of groups, each with targets and labels."""

import asyncio
import glob
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, urlencode, urlsplit

import aiohttp
import msgspec
import yaml

from switchback.agent.series.fetch import fetch
from switchback.agent.series.rules import Listings
from switchback.agent.series.source import MAX_SOURCES
from switchback.errors import InputError
from switchback.schedule.selectors import Matcher, matches, plain_name
from switchback.wire.source_names import without_secrets

MAX_LIST_BYTES = 16 << 20
MIN_EVERY_S = 0.1
_FORM = 'Write [{"targets": ["HOST:PORT"], "labels": {}}], or the same in YAML'
_UNITS_S = {"y": 365 * 86_400, "w": 7 * 86_400, "d": 86_400, "h": 3600, "m": 60, "s": 1, "ms": 0.001}
_DURATION = re.compile(r"([0-9]{1,9})(ms|[ywdhms])")


class Target(NamedTuple):
    """How to read a URL."""

    listings: Listings
    every_s: float | None = None
    timeout_s: float | None = None


Targets = dict[str, Target]


class _Group(msgspec.Struct):
    targets: list[str | None] | None = None
    labels: dict[str, str | int | float | bool | None] | None = None


class _Text(yaml.SafeLoader):
    """Prometheus reads `1.10`, `no` and a date as they are written."""


for _kind in "bool", "int", "float", "timestamp", "value":
    _Text.add_constructor(f"tag:yaml.org,2002:{_kind}", lambda _, node: str(node.value))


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


def given(url: str) -> Target:
    return Target(frozenset([frozenset([("instance", urlsplit(url).netloc.rpartition("@")[2])])]))


def merged(listed: Iterable[tuple[str, Target]]) -> Targets:
    """A URL that is listed twice is read once, at the pace of its first listing."""
    targets: Targets = {}
    for url, target in listed:
        first = targets.get(url, target)
        targets[url] = first._replace(listings=first.listings | target.listings)
    return targets


class _List(NamedTuple):
    data: bytes
    targets: Targets
    skipped: str
    """Why one of its targets cannot be read."""
    failure: str = ""
    """Why `data` cannot be read. The targets are then those from before."""


class Discovery:
    def __init__(self, place: str, matchers: tuple[Matcher, ...]) -> None:
        """`place` is a URL, a file, or a pattern of files."""
        self.place = place
        self._matchers = matchers
        self._lists: dict[str, _List] = {}

    @property
    def failure(self) -> str:
        """Why some targets may be unknown."""
        return next((each.failure for each in self._lists.values() if each.failure), "")

    @property
    def skipped(self) -> str:
        return next((each.skipped for each in self._lists.values() if each.skipped), "")

    async def targets(self, session: aiohttp.ClientSession, every_s: float) -> Targets:
        if not is_url(self.place):
            return await asyncio.to_thread(self.from_files)
        headers = {"Accept": "application/json", "X-Prometheus-Refresh-Interval-Seconds": f"{every_s:g}"}
        headers["Connection"] = "close"  # Its name may move, while the old server answers on.
        answer = await fetch(session, self.place, headers, MAX_LIST_BYTES)
        self._lists = {"": self._read("", answer.body)}
        return self._merged()

    def check(self) -> None:
        """Refuse a file that is named exactly, and is absent or is no list."""
        self.from_files()
        if "*" not in self.place and (each := self._lists[self.place]).failure and each.data.strip():
            raise InputError(each.failure)

    def from_files(self) -> Targets:
        """As in Prometheus, a file that cannot be read keeps its targets, and one that is gone has none."""
        lists = {}
        for name in sorted(glob.glob(self.place)) if "*" in self.place else [self.place]:
            try:
                with Path(name).open("rb") as file:
                    lists[name] = self._read(name, file.read(MAX_LIST_BYTES + 1))
            except OSError as error:
                kept = {} if isinstance(error, FileNotFoundError) else self._last(name).targets
                lists[name] = _List(b"?", kept, "", f"{name} cannot be read: {error.strerror}")
        self._lists = lists
        return self._merged()

    def _last(self, name: str) -> _List:
        return self._lists.get(name, _List(b"?", {}, ""))

    def _merged(self) -> Targets:
        targets = merged(pair for each in self._lists.values() for pair in each.targets.items())
        if len(targets) > MAX_SOURCES:
            raise InputError(
                f"it lists {len(targets):,} targets, and an agent reads up to {MAX_SOURCES:,}. "
                "Divide them among agents, with --match"
            )
        return targets

    def _read(self, name: str, data: bytes) -> _List:
        if (last := self._last(name)).data == data and name in self._lists:
            return last
        try:
            groups = _groups(data, is_yaml=bool(name) and not name.lower().endswith(".json"))
        except InputError as error:
            return _List(data, last.targets, "", f"{name or 'its answer'} {error}")
        listed, skipped = [], ""
        for group in groups:
            labels = {
                plain_name(key): text for key, value in (group.labels or {}).items() if (text := _text(value))
            }
            for address in group.targets or ():
                its = {"instance": address or ""} | labels | {"__address__": address or ""}
                try:
                    listed += [_target(its)] if matches(self._matchers, its) else []
                except InputError as error:
                    shown = without_secrets(f"://{address}".replace("://http://", "://"))[3:100]
                    skipped = f"{shown!r} is listed, but {error}"
        return _List(data, merged(listed), skipped)


def _groups(data: bytes, is_yaml: bool) -> list[_Group]:
    if len(data) > MAX_LIST_BYTES:
        raise InputError(f"is over the limit of {MAX_LIST_BYTES >> 20} MiB")
    try:
        text = data.decode("utf-8-sig")
        loaded = yaml.load(text, _Text) if is_yaml else msgspec.json.decode(text)
        return msgspec.convert(loaded, list[_Group] | None) or []
    except (ValueError, msgspec.MsgspecError, yaml.YAMLError, RecursionError) as error:
        # YAML's own message quotes the line, which may hold a token.
        line = getattr(getattr(error, "problem_mark", None), "line", None)
        cause = " ".join(str(error).split())[:120] if line is None else f"line {line + 1} is not YAML"
        raise InputError(f"is not a list of targets: {cause}. {_FORM}") from error


def _target(labels: dict[str, str]) -> tuple[str, Target]:
    if "/" in (address := labels["__address__"]) or "?" in address:
        raise InputError("a listed target must be HOST:PORT")
    query = urlencode(sorted((key[8:], value) for key, value in labels.items() if key.startswith("__param_")))
    path = quote("/" + labels.get("__metrics_path__", "/metrics").removeprefix("/"), safe="/:@!$&'()*+,;=")
    url = scrape_url(f"{labels.get('__scheme__', 'http')}://{address}{path}{query and '?'}{query}")
    kept = frozenset(pair for pair in labels.items() if not pair[0].startswith("__"))
    every_s, timeout_s = (_seconds(labels, key) for key in ("__scrape_interval__", "__scrape_timeout__"))
    return url, Target(frozenset([kept]), every_s, timeout_s)


def _seconds(labels: dict[str, str], key: str) -> float | None:
    if not (text := labels.get(key)):
        return None
    seconds = sum(int(number) * _UNITS_S[unit] for number, unit in _DURATION.findall(text))
    if _DURATION.sub("", text) or not seconds:
        raise InputError(f"its {key} must be a duration such as 30s or 1m30s")
    return max(seconds, MIN_EVERY_S)


def _text(value: object) -> str:
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)
