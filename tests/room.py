"""Lets as many cases run on the wall clock at once as the machine has room for.

1. The first STEADY_WORKERS workers never wait.
2. Any other starts a case only while the cores are less than MOST_BUSY_PERCENT busy. So the heavy cases do
   not all begin together, and a machine that has other work runs few at once.
3. It waits for at most PATIENCE_S, since nobody can take over the next two cases that it holds.

journal/test-phases.md has the measurements.
"""

import math
import random
import time
from collections.abc import Callable, Generator

import psutil
import pytest

from tests.phases import MARK

STEADY_WORKERS = 16
MOST_BUSY_PERCENT = 75
PATIENCE_S = 60
LOOK_S = 2, 8
"""Of random length, so that those who wait do not all see the same room at once."""


class Room:
    def __init__(
        self,
        busy_percent: Callable[[float | None], float] = psutil.cpu_percent,
        now_s: Callable[[], float] = time.monotonic,
    ) -> None:
        """`busy_percent` measures for so many seconds, or else since it was last called."""
        self._busy_percent, self._now_s = busy_percent, now_s
        self._chance, self._looked_s = random.Random(), -math.inf
        busy_percent(None)

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        """Before the case's own timeout begins."""
        if item.get_closest_marker(MARK):
            self.wait()
        return (yield)

    def wait(self) -> None:
        if (began_s := self._now_s()) < self._looked_s + LOOK_S[0]:
            return
        percent = self._busy_percent(None)
        while percent >= MOST_BUSY_PERCENT and self._now_s() < began_s + PATIENCE_S:
            percent = self._busy_percent(self._chance.uniform(*LOOK_S))
        self._looked_s = self._now_s()


def pytest_configure(config: pytest.Config) -> None:
    if int(getattr(config, "workerinput", {}).get("workerid", "gw0").removeprefix("gw")) >= STEADY_WORKERS:
        config.pluginmanager.register(Room())
