"""What commands print. Users' text is never read as markup, and cannot reach the terminal as an escape."""

import re
from collections.abc import Iterable, Sequence
from typing import Any

import click
import msgspec

from switchback.wording.format import UNSAFE_IN_JSON
from switchback.wording.format import clean as clean

_MOST_LINES = 40
json_option = click.option("--json", "as_json", is_flag=True, help="Print only JSON.")


def say(text: str = "") -> None:
    """To standard output. Newlines are kept, so pass any users' text that may hold one through `clean`."""
    click.echo("\n".join(map(clean, text.split("\n"))))


def note(text: str) -> None:
    """To standard error, so it may be used with --json."""
    click.echo("\n".join(map(clean, text.split("\n"))), err=True)


def itemized(first: str, lines: Sequence[str]) -> str:
    more = [f"and {len(lines) - _MOST_LINES} more"] * (len(lines) > _MOST_LINES)
    return "\n  ".join([first, *map(clean, lines[:_MOST_LINES]), *more])


def print_json(value: Any) -> None:
    text = msgspec.json.format(msgspec.json.encode(value)).decode()
    if not text.isascii() or "\x7f" in text:
        text = re.sub(f"[{UNSAFE_IN_JSON}]", lambda match: f"\\u{ord(match[0]):04x}", text)
    click.echo(text.encode())


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Aligned columns, never cut or wrapped, so that they survive a pipe. Numbers go to the right."""
    columns = map(_aligned, zip(headers, *rows, strict=True))
    click.echo("\n".join(map(str.rstrip, map("  ".join, zip(*columns, strict=True)))))


def _aligned(column: Sequence[object]) -> list[str]:
    texts = [f"{cell:,}" if type(cell) is int else str(cell) for cell in column]
    if not "".join(texts).isprintable():
        texts = list(map(clean, texts))
    pad = str.rjust if {int, float} & set(map(type, column)) else str.ljust
    width = max(map(len, texts))
    return [pad(text, width) for text in texts]
