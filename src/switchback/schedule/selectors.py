"""Series selectors as PromQL writes them, `name{label="value", other=~"5.."}`, and sums of them.

OpenTelemetry puts dots in names where Prometheus puts underscores. Here the two spellings are one name.
"""

import re
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from switchback.errors import InputError

MAX_SELECTOR_CHARACTERS = 512
_QUOTED = r'"(?:[^"\\]|\\.)*"'
_TERM = re.compile(rf'\s*([A-Za-z_:][\w:.]*)\s*(?:\{{((?:[^"}}]|{_QUOTED})*)\}})?\s*(\+|\Z)', re.ASCII)
_MATCHER = re.compile(rf"\s*([A-Za-z_][\w.]*)\s*(=~|!~|!=|=)\s*({_QUOTED})\s*(?:,\s*|\Z)", re.ASCII)
_FORM = 'Write a name and optional labels, such as http_requests_total{route="/search", code=~"5.."}.'


class Matcher(NamedTuple):
    label: str
    pattern: re.Pattern[str]
    negated: bool


class Selector(NamedTuple):
    name: str
    matchers: tuple[Matcher, ...]
    labels: str
    """The matchers as they were written."""

    @property
    def family(self) -> str:
        """The histogram or summary whose count or sum it may name."""
        return re.sub(r"_(count|sum)\Z", "", self.name)


@lru_cache(4096)
def plain_name(name: str) -> str:
    return re.sub(r"[^A-Za-z0-9_:]", "_", name)


def matches(matchers: tuple[Matcher, ...], labels: Mapping[str, str]) -> bool:
    """A label that is absent is empty, and a pattern must match the whole value."""
    return all(bool(each.pattern.fullmatch(labels.get(each.label, ""))) != each.negated for each in matchers)


@lru_cache(1024)
def parse_selectors(text: str) -> tuple[Selector, ...]:
    """The terms of a sum."""
    if len(text) > MAX_SELECTOR_CHARACTERS:
        raise InputError(f"it is over the limit of {MAX_SELECTOR_CHARACTERS} characters.")
    selectors, at, more = [], 0, True
    while more:
        if not (term := _TERM.match(text, at)):
            raise InputError(f"{text[:80]!r} is not a selector. Of PromQL, only + is read. {_FORM}")
        name, labels = plain_name(term[1]), (term[2] or "").strip()
        if name.endswith("_bucket"):
            raise InputError(f"name the whole histogram, {name.removesuffix('_bucket')}, not its buckets.")
        selectors.append(Selector(name, parse_matchers(labels), labels))
        at, more = term.end(), bool(term[3])
    return tuple(selectors)


def parse_matchers(text: str) -> tuple[Matcher, ...]:
    """What stands between a selector's braces."""
    matchers, at = [], 0
    while at < len(text):
        if not (found := _MATCHER.match(text, at)):
            raise InputError(f'{text[at : at + 40]!r} cannot be read. Write labels as a="b", code=~"5..".')
        label, operator, quoted = found.groups()
        try:
            value = msgspec.json.decode(quoted, type=str)
            pattern = re.compile(value if "~" in operator else re.escape(value), re.DOTALL)
        except (msgspec.DecodeError, re.error, OverflowError, RecursionError) as error:
            raise InputError(
                f"the value of {label} cannot be read ({error}). Inside quotes, write a backslash twice."
            ) from error
        matchers.append(Matcher(plain_name(label), pattern, operator.startswith("!")))
        at = found.end()
    return tuple(matchers)
