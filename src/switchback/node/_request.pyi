import mmap
from array import array
from collections.abc import Callable
from typing import Any, TypeAlias, final

from switchback.wire.stamp import Stamp

_Clock: TypeAlias = int | Callable[[], int]
"""The id of a system clock, or a function that returns nanoseconds."""

def call_after_fork(callback: Callable[[], None], /) -> None:
    """In a forked child, the first `begin` or `record` calls this first, whoever forked."""

def compare_and_swap(memory: mmap.mmap | memoryview, at_bytes: int, expected: int, new: int, /) -> bool:
    """Replace an aligned word if it is `expected`, as one step for every process that shares the memory."""

def slot_checksum(entries: bytes | memoryview, /) -> int:
    """The upper half of the state of a relay's slot that has these entries."""

def long_requests_in(rows: bytes | bytearray, width: int, /) -> tuple[int, int] | None:
    """Of the long ones among rows of `width` words: the earliest start and longest duration, in µs."""

def extend_check(check: int, words: bytes, /) -> int:
    """The check word of some bytes and then these, given that of the first. That of no bytes is 0."""

def take_word(word: array[int], /) -> int:
    """Read it and set it to zero, in one step."""

@final
class Appender:
    """Appends to `memory`, which cannot be closed until this is sealed or gone."""

    def __new__(cls, memory: mmap.mmap | memoryview, owner: int = 0, /) -> Appender:
        """With an `owner`, the memory is a relay's slot that it has just claimed, and each write commits."""

    @property
    def writes(self) -> int: ...
    @property
    def written_bytes(self) -> int: ...
    def write(self, words: bytes, /) -> None:
        """All or nothing. Raises ValueError if the memory is full or sealed."""

    def begin_check(self) -> None:
        """Append a word, and keep it the check word of all that follows."""

    def stop_at(self, offset_bytes: int, /) -> None:
        """Refuse whatever would reach beyond that offset, as if the memory ended there."""

    def seal(self) -> None: ...

class StampSetBase:
    """A subclass gives all that is rare: see `request.StampSet`."""

    def __init__(
        self,
        arms: dict[str, str],
        asked: dict[str, str],
        token: bytes,
        writers: dict[tuple[str, ...], tuple[Appender, bytes]],
        clock: _Clock,
        open_requests: memoryview,
        freed_requests: memoryview,
        on_count: Callable[[], None] | None,
        /,
    ) -> None:
        """Requests count in `open_requests` until they end. `begin`, `peek` and `discard` call `on_count`.

        One that is freed before it ends counts in `freed_requests` as well.
        """

    @property
    def on_count(self) -> Callable[[], None] | None: ...
    @property
    def writers(self) -> dict[tuple[str, ...], tuple[Appender, bytes]]:
        """By metric names: where such a row goes, and its tag."""

    @property
    def clock(self) -> _Clock: ...

@final
class Request:
    """One request, under the stamps that held when it began."""

    def arm(self, experiment: str) -> str:
        """`"treatment"` or a candidate's name if that was confirmed as it began, or else `"control"`.

        A request that has ended also answers `"control"` once the experiment has stopped on this node.
        """

    def settings(self, experiment: str) -> dict[str, Any]:
        """That arm's settings from the experiment file. Empty if the node has not heard of them."""

    @property
    def stamps(self) -> tuple[Stamp, ...]: ...
    @property
    def _pin(self) -> StampSetBase:
        """Looking at this asks for no arm."""

    @property
    def experiments(self) -> tuple[str, ...]:
        """The names of the experiments that the node had heard of, running or waiting."""

    @property
    def ended(self) -> bool:
        """Whether `record` or `discard` has been called."""

    @property
    def token(self) -> bytes:
        """The stamps as bytes, for a cache node to send with its reply."""

    def merge(self, token: bytes | bytearray | memoryview | None) -> None:
        """Take in a cache node's token. Where its stamp is not ours, the request is excluded as mixed."""

    def label(self, /, **labels: str | int | None) -> None:
        """Give the measurement labels, such as its route, before `record`. None removes one."""

    def record(self, /, **values: float) -> None:
        """End the request with its metrics. Only the first call counts."""

    def discard(self) -> None:
        """End the request with no measurement, so that it is not counted as unrecorded."""

class RequestSourceBase:
    _clock: _Clock
    @property
    def _repin(self) -> Callable[[], tuple[int, StampSetBase]]: ...
    def _follow(self, repin: Callable[[], tuple[int, StampSetBase]], /) -> None:
        """Take pins from `repin` from now on. Each comes after the nanosecond before which it holds."""

    def begin(self) -> Request:
        """Start a request, and pin its stamps."""

    def peek(self) -> Request:
        """Like `begin`, but nobody expects it to be recorded."""
