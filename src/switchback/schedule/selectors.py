"""Series selectors as PromQL writes them, `name{label="value", other=~"5.."}`, and sums of them.

OpenTelemetry puts dots in names where Prometheus puts underscores. Here the two spellings are one name.
"""

import ast
import re
import warnings
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from switchback.errors import InputError
from switchback.wire.series import MAX_SELECTOR_CHARACTERS

NAME_LABEL = "__name__"
_QUOTED = r""""(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|`[^`]*`"""
_TERM = re.compile(rf"""\s*([A-Za-z_:][\w:.]*)?\s*(?:\{{((?:[^"'`}}]|{_QUOTED})*)\}})?\s*(\+|\Z)""", re.ASCII)
_MATCHER = re.compile(
    rf"\s*(?:([A-Za-z_][\w.]*|{_QUOTED})\s*(=~|!~|!=|=)\s*)?({_QUOTED})\s*(?:,\s*|\Z)", re.ASCII
)
_FORM = 'Write a name and optional labels, such as http_requests_total{route="/search", code=~"5.."}.'
_FROM_RE2 = {
    "[:alnum:]": "0-9A-Za-z",
    "[:alpha:]": "A-Za-z",
    "[:digit:]": "0-9",
    "[:lower:]": "a-z",
    "[:space:]": r"\s",
    "[:upper:]": "A-Z",
    "[:word:]": r"\w",
    "[:xdigit:]": "0-9A-Fa-f",
    r"\z": r"\Z",
}
"""Where Prometheus's patterns are spelt differently from Python's."""


class Matcher(NamedTuple):
    label: str
    operator: str
    value: str
    pattern: re.Pattern[str]

    def accepts(self, value: str) -> bool:
        """A pattern must match the whole value."""
        return bool(self.pattern.fullmatch(value)) != self.operator.startswith("!")

    def __str__(self) -> str:
        return f"{self.label}{self.operator}{msgspec.json.encode(self.value).decode()}"


class Selector(NamedTuple):
    name: str
    matchers: tuple[Matcher, ...]

    @property
    def family(self) -> str:
        """The histogram or summary whose count or sum it may name."""
        return re.sub(r"_(count|sum)\Z", "", self.name)

    def __str__(self) -> str:
        return f"{self.name}{{{','.join(map(str, self.matchers))}}}" if self.matchers else self.name


@lru_cache(4096)
def plain_name(name: str) -> str:
    return re.sub(r"[^A-Za-z0-9_:]", "_", name)


def matches(matchers: tuple[Matcher, ...], labels: Mapping[str, str]) -> bool:
    """A label that is absent is empty."""
    return all(each.accepts(labels.get(each.label, "")) for each in matchers)


@lru_cache(1024)
def parse_selectors(text: str) -> tuple[Selector, ...]:
    """The terms of a sum."""
    if len(text) > MAX_SELECTOR_CHARACTERS:
        raise InputError(f"it is over the limit of {MAX_SELECTOR_CHARACTERS} characters.")
    selectors, at, more = [], 0, True
    while more:
        if not (term := _TERM.match(text, at)) or not (term[1] or term[2]):
            raise InputError(f"{text[:80]!r} is not a selector. Of PromQL, only + is read. {_FORM}")
        matchers = parse_matchers((term[2] or "").strip())
        naming = [each for each in matchers if each.label == NAME_LABEL]
        names = [*filter(None, [term[1]]), *(each.value for each in naming)]
        if len(names) != 1 or not names[0] or any(each.operator != "=" for each in naming):
            raise InputError(f"each selector must name one metric exactly. Join several with +. {_FORM}")
        if (name := plain_name(names[0])).endswith("_bucket"):
            raise InputError(f"name the whole histogram, {name.removesuffix('_bucket')}, not its buckets.")
        selectors.append(Selector(name, tuple(each for each in matchers if each not in naming)))
        at, more = term.end(), bool(term[3])
    return tuple(selectors)


def parse_matchers(text: str) -> tuple[Matcher, ...]:
    """What stands between a selector's braces. Quoted text by itself is the metric's name."""
    matchers, at = [], 0
    while at < len(text):
        if not (found := _MATCHER.match(text, at)):
            raise InputError(f'{text[at : at + 40]!r} cannot be read. Write labels as a="b", code=~"5..".')
        label, operator = found[1] or NAME_LABEL, found[2] or "="
        try:
            with warnings.catch_warnings(action="error"):
                label, value = _unquoted(label), _unquoted(found[3])
                pattern = _from_re2(value) if "~" in operator else re.escape(value)
                compiled = re.compile(pattern, re.DOTALL | re.ASCII)
        except (SyntaxError, ValueError, Warning, re.error, OverflowError, RecursionError) as error:
            raise InputError(
                f"the value of {label} cannot be read ({getattr(error, 'msg', error)}). "
                "Inside quotes, write a backslash twice."
            ) from error
        matchers.append(Matcher(plain_name(label), operator, value, compiled))
        at = found.end()
    return tuple(matchers)


def _unquoted(text: str) -> str:
    """PromQL has Go's escapes, which are Python's too. Stored selectors may have JSON's `\\/` as well."""
    text = (
        re.sub(r"\\.", lambda found: "/" if found[0] == r"\/" else found[0], text) if text[0] == '"' else text
    )
    return str(ast.literal_eval(text)) if text[0] in "\"'" else text.strip("`")


def _from_re2(pattern: str) -> str:
    return re.sub(r"\\.|\[:\w+:\]", lambda found: _FROM_RE2.get(found[0], found[0]), pattern)
