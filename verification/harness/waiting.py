"""Wait for a state, never for a time."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from switchback.errors import UnavailableError

T = TypeVar("T")


def until(attempt: Callable[[], T], patience_s: float = 90) -> T:
    """The first answer that is true."""
    deadline_s = time.monotonic() + patience_s
    while time.monotonic() < deadline_s:
        with suppress(UnavailableError):
            if result := attempt():
                return result
        time.sleep(0.02)
    raise AssertionError(f"still {attempt()!r}")
