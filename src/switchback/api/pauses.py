"""The JSON of `pause` and `resume`."""

import secrets
from typing import Annotated

import msgspec

from switchback.schedule.views import Summary

MAX_PATTERNS = 100
LONGEST_US = 366 * 24 * 3600 * 1_000_000
_Request = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]


class PauseRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    reason: str = ""
    clusters: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_PATTERNS)] = ()
    """Patterns, in which `*` stands for any text. With none, all that the token covers."""
    for_us: Annotated[int, msgspec.Meta(gt=0, le=LONGEST_US)] | None = None
    """With none, until `resume`."""
    request: _Request = msgspec.field(default_factory=lambda: secrets.token_hex(16))
    """The same on every try of one request."""


class Paused(msgspec.Struct, frozen=True):
    pause: str
    """Its id, for `GET /v1/receipts`."""
    experiments: list[Summary]
    """All that it concerns. One that is halted or over needs no pause, but may still owe receipts."""
    costs: dict[str, str] = {}
    """By experiment, a sentence."""
    beyond_token: list[str] = []
    """The experiments that go on in clusters which were asked for, but which the token does not cover."""


class PartialPause(msgspec.Struct, frozen=True):
    """A pause that is not committed. Other answers with status 503 have only `error`."""

    error: str
    pause: str = ""
    experiments: list[str] = []
    """This server stops their nodes that reach it, and commits the pause when it has a quorum."""
    synced: bool = False
    """The pause is on its disk."""
    beyond_token: list[str] = []


class ResumeRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    request: _Request = msgspec.field(default_factory=lambda: secrets.token_hex(16))
    """The same on every try of one request, so that a late one lifts no later pause."""


class Resumed(msgspec.Struct, frozen=True):
    experiments: list[Summary]
    """Those that were paused, and are no longer."""
    notes: list[str] = []
    refused: list[str] = []
    """Why the others stay paused."""
