"""The request path. Nothing here does I/O, waits for it, or raises.

Everything that requests under the same stamps have in common is worked out once, in a `StampSet`. `begin`
reads the clock and pins that set if it still holds; `record` reads the clock and appends one row. Those
calls are in _request.c, which comes back here for anything rare.
"""

import contextlib
import copy
import mmap
import sys
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import msgspec

from switchback.clock import MONOTONIC_CLOCK_ID, Clock, SystemClock
from switchback.node._request import Request, RequestSourceBase, StampSetBase
from switchback.node.family import Family
from switchback.node.open_requests import OpenRequests, Words
from switchback.node.spool.page import Shape
from switchback.node.spool.recorder import RowSink
from switchback.node.stamper import Decision, Settings
from switchback.wire.labels import Columns, LabelLimit, is_value
from switchback.wire.stamp import Stamp, decode_token, encode_token, mixed_unless, stamp_for

__all__ = ["Request", "RequestSource", "StampSet", "read_token"]

MAX_CACHED = 1024
"""Writers, and variants, for one pin."""
MAX_CACHED_MERGES = 64
MAX_CACHED_STEPS = 4096
"""Results of `label`, for a pin and all that are derived from it."""
MAX_TOKEN_BYTES = 64 << 10


class StampSet(StampSetBase):
    __slots__ = (
        "arms",
        "asked",
        "labels",
        "limit",
        "merges",
        "nested",
        "open_requests",
        "recorder",
        "relabelled",
        "settings",
        "source",
        "stamps",
        "variants",
    )

    def __init__(
        self,
        stamps: tuple[Stamp, ...],
        settings: dict[str, Settings],
        recorder: RowSink,
        clock: int | Callable[[], int],
        source: "RequestSource | None" = None,
        like: "StampSet | None" = None,
        labels: Columns = (),
        on_count: Callable[[], None] | None = None,
        names: Mapping[str, str] | None = None,
    ) -> None:
        """`like` is the pin that this one is derived from, whose requests have the same arms."""
        self.arms: dict[str, str] = (
            like.arms
            if like
            else {s.experiment: sys.intern(names[s.experiment] if names else s.arm.label) for s in stamps}
        )
        self.asked: dict[str, str] = like.asked if like else {}
        """Requests add each name that they are asked for, with its arm. An unknown one has control."""
        if like:
            self.open_requests: Words = like.open_requests
        else:
            self.open_requests = (source.open_requests if source else OpenRequests()).new_words(stamps)
        token = encode_token(stamps)
        super().__init__(self.arms, self.asked, token, {}, clock, *self.open_requests, on_count)
        self.stamps = stamps
        self.settings = settings
        self.nested = any(
            isinstance(value, dict | list) for each in settings.values() for value in each.values()
        )
        self.recorder = recorder
        self.source = source
        self.merges: dict[bytes, StampSet | None] = {}
        """By token. None stands for this pin."""
        self.labels = labels
        self.limit: LabelLimit = like.limit if like else LabelLimit()
        self.variants: dict[tuple[tuple[Stamp, ...], Columns], StampSet] = like.variants if like else {}
        self.relabelled: dict[tuple[Any, ...], StampSet] = {}

    def under(self, decisions: Mapping[str, Decision]) -> "StampSet":
        """The pin for these decisions, which is this one if nothing has changed."""
        stamps = tuple(decision.stamp for decision in decisions.values() if decision.stamp)
        settings = {name: decision.choice.settings for name, decision in decisions.items()}
        return self.stamped(stamps, settings, {name: each.choice.name for name, each in decisions.items()})

    def stamped(
        self, stamps: tuple[Stamp, ...], settings: dict[str, Settings], names: Mapping[str, str]
    ) -> "StampSet":
        """The arm's settings and its name are by experiment."""
        if stamps == self.stamps and settings == self.settings:
            return self
        return StampSet(
            stamps, settings, self.recorder, self.clock, self.source, on_count=self.on_count, names=names
        )

    @property
    def experiments(self) -> tuple[str, ...]:
        return tuple(self.settings)

    def settings_of(self, experiment: object) -> Settings:
        """A copy that shares nothing with another request's."""
        settings = self.settings.get(experiment, {}) if isinstance(experiment, str) else {}
        return copy.deepcopy(settings) if self.nested else dict(settings)

    def overruling(self, experiment: str) -> Request | None:
        """For a request that has ended: a new one to ask instead, if the experiment has stopped here."""
        if not self.source:
            return None
        request = self.source.peek()
        stamp = stamp_for(experiment, request.stamps)
        return request if not stamp or stamp.status.is_stopped else None

    def note_token(self) -> None:
        if self.source:
            self.source.note_token()

    def note_asked(self) -> None:
        """`asked` has grown."""
        if self.source:
            self.source.note_asked(self.asked.copy().keys() & self.settings.keys())

    def note_non_number(self, metric: str) -> None:
        if len(self.recorder.non_numbers) < MAX_CACHED:
            self.recorder.non_numbers.add(metric)

    def merged(self, token: object) -> "StampSet":
        key = _bytes_of(token)
        try:
            return self.merges[key] or self
        except KeyError:
            stamps = mixed_unless(set(read_token(key)), self.stamps)
        if len(self.merges) >= MAX_CACHED_MERGES:
            self.merges.clear()
        pin = self.merges[key] = None if stamps == self.stamps else self._variant(stamps, self.labels)
        return pin or self

    def labelled(self, given: tuple[Any, ...]) -> "StampSet":
        """`given` is the tuple of the labels' names, and then each value."""
        try:
            return self.relabelled[given]
        except Exception:  # A value may be anything.
            names, *values = given
        labels = self.limit.combine(dict(zip(names, values, strict=True)), self.labels)
        pin = self._variant(self.stamps, labels)
        if self.limit.cached_steps < MAX_CACHED_STEPS and all(
            v is None or is_value(v) or isinstance(v, int) for v in values
        ):
            with contextlib.suppress(Exception):
                self.relabelled[given] = pin
                self.limit.cached_steps += 1
        return pin

    def _variant(self, stamps: tuple[Stamp, ...], labels: Columns) -> "StampSet":
        if (pin := self.variants.get((stamps, labels))) is None:
            if len(self.variants) >= MAX_CACHED:
                self.variants.clear()
            pin = StampSet(
                stamps, self.settings, self.recorder, self.clock, self.source, self, labels, self.on_count
            )
            self.variants[stamps, labels] = pin
        return pin

    def record_slowly(self, names: tuple[str, ...], row: bytes) -> None:
        """For a shape's first row in a page, or a full page. `row` lacks only its tag."""
        if self.source:
            self.source.open_requests.is_measuring = True
        metrics = tuple(name.encode(errors="replace").decode() for name in names)
        labels = self.labels and self.limit.admit(self.labels)
        writer = self.recorder.append(Shape(self.stamps, metrics, labels, has_durations=True), row)
        if writer:
            if len(self.writers) >= MAX_CACHED:
                self.writers.clear()
            self.writers[names] = writer


def _bytes_of(token: object) -> bytes:
    try:
        return bytes(token[:MAX_TOKEN_BYTES]) if isinstance(token, bytes | bytearray | memoryview) else b""
    except (ValueError, TypeError):  # A view that is released, or has no dimension.
        return b""


def read_token(token: bytes) -> tuple[Stamp, ...]:
    """One that cannot be read has no stamps."""
    try:
        return decode_token(token)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError):
        return ()


class RequestSource(RequestSourceBase):
    """Where requests begin."""

    has_middleware = False
    """That reads every token, whether or not a reply carries it."""
    signing_keys: tuple[bytes, ...] = ()
    """From its latest grants, for what the cluster's nodes tell each other. The newest is first."""
    caller_keys: tuple[bytes, ...] = ()
    """From its latest grant, for what nodes tell it that have none."""

    def __init__(self, clock: Clock, *, is_cache: bool = False) -> None:
        self.open_requests = OpenRequests()
        self.family = Family()
        self._has_read_token = mmap.mmap(-1, 1) if is_cache else bytearray(1)
        """A cache shares this with its forks, since a parent or a spare worker never replies."""
        is_system = getattr(type(clock), "monotonic_us", None) is SystemClock.monotonic_us
        self._clock = MONOTONIC_CLOCK_ID if is_system else lambda: clock.monotonic_us() * 1000

    def note_token(self) -> None:
        if not self.has_middleware:
            self._has_read_token[0] = 1

    def note_asked(self, experiments: Iterable[str]) -> None:
        """A stream finds these in its pin, but a forked child may end before it looks again."""

    def is_known_idle(self) -> bool:
        """For a node that has begun no request: whether that shows that it serves none."""
        return self.has_middleware

    def sends_tokens(self) -> bool:
        return bool(self._has_read_token[0]) and not self.has_middleware
