"""Wait for a state, never for a time."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from switchback.errors import UnavailableError
from verification.harness import margins
from verification.harness.explaining import explained

T = TypeVar("T")


def until(attempt: Callable[[], T], patience_s: float = 90, every_s: float = 0.02) -> T:
    """The first answer that is true."""
    began_s = time.monotonic()
    while (waited_s := time.monotonic() - began_s) < patience_s:
        with suppress(UnavailableError):
            if result := attempt():
                margins.note(waited_s, patience_s, "s")
                return result
        time.sleep(every_s)
    raise AssertionError(f"Waited {patience_s:g} s in vain for {explained(attempt)}")
