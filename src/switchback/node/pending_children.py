"""A parent owes control for the children that it forked on treatment, until they can speak for themselves.

Those that are forked under the same settings share the writing end of a pipe, their tie. A child closes it
once it is on control, or the servers know what it owes. The kernel does so if it ends or runs another
program. So the parent reads the pipe's end when no child is left, and never while one is frozen.

A parent that is ending waits a moment for that, and then leaves their duty on record.
"""

import asyncio
import os
from collections.abc import Callable, Mapping
from typing import NamedTuple

from switchback.node.descriptors import close_own
from switchback.node.stamper import Choice

CHILDREN_WAIT_S = 2


class Tie(NamedTuple):
    descriptor: int
    pipe: os.stat_result


def untie(ties: list[Tie]) -> None:
    while ties:
        close_own(*ties.pop())


class PendingChildren:
    def __init__(self, on_change: Callable[[], None]) -> None:
        self._on_change = on_change
        self.more_ties: Callable[[Mapping[str, Choice]], list[Tie]] = lambda _: []
        """Locks, by which another process can see those children if this one is killed."""
        self._ties: list[Tie] = []
        """The one for the next children, once there has been a fork under these settings."""
        self._controls: dict[int, Mapping[str, Choice]] = {}
        """By the reading end of each pipe."""
        self._pipes: dict[int, os.stat_result] = {}

    def controls(self) -> dict[str, Choice]:
        return {name: control for each in self._controls.values() for name, control in each.items()}

    def expect(self, pending_controls: Mapping[str, Choice]) -> None:
        """Before a fork, while the loop stands still."""
        if pending_controls != next(reversed(self._controls.values()), None):
            untie(self._ties)
        if pending_controls and not self._ties:
            reading, writing = os.pipe()
            self._ties.append(Tie(writing, os.fstat(writing)))
            self._ties += self.more_ties(pending_controls)
            self._controls[reading], self._pipes[reading] = pending_controls, os.fstat(reading)

    def await_all(self) -> None:
        """The parent is moving on from the settings that its children have."""
        untie(self._ties)
        for reading in self._controls:
            asyncio.get_running_loop().add_reader(reading, self._on_end, reading)

    def forget(self) -> None:
        untie(self._ties)
        for reading in list(self._controls):
            self._close(reading)

    def add_ties(self, ties: list[Tie]) -> None:
        """In a new child, which takes them over."""
        self._ties += ties
        ties.clear()

    def disown(self) -> list[Tie]:
        """In a new child, which gets the tie."""
        self._controls.clear()
        while self._pipes:
            close_own(*self._pipes.popitem())
        return self._ties

    def _on_end(self, reading: int) -> None:
        self._close(reading)
        self._on_change()

    def _close(self, reading: int) -> None:
        asyncio.get_running_loop().remove_reader(reading)
        del self._controls[reading], self._pipes[reading]
        os.close(reading)
