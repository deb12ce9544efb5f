"""Pods that crash when they are told to stop. No I/O.

1. A container has crashed if a fault's signal ended it. A signal to stop is no crash, nor is the kill after
   the grace period.
2. Any other failure is a crash once a container of its name has been seen to stop with 0. Some programs
   always exit with 1, and an arm must not lose for having more of their pods.
3. It is a death of the settings that the pod served. Pods are replaced at the start of the next block, when
   their own may be sealed. So the death is told when those settings serve again, under the same arm.
"""

from collections.abc import Iterable, Mapping

from switchback.node.stamper import Settings

_BY_SIGNAL = 128
_FAULTS = frozenset({4, 5, 6, 7, 8, 11, 31})
"""SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV and SIGSYS on Linux, whatever the agent runs on."""


class Stops:
    def __init__(self) -> None:
        self._served: dict[str, Settings] = {}
        """By the uid of a pod that has not crashed."""
        self._stop_cleanly: set[str] = set()
        self._untold: list[tuple[Settings, str]] = []

    def see(self, uid: str, name: str, exit_codes: Mapping[str, int]) -> None:
        """`exit_codes` are by container. A pod of a change that never served is no arm's."""
        self._stop_cleanly.update(container for container, code in exit_codes.items() if code == 0)
        if uid in self._served and any(self._is_crash(*each) for each in exit_codes.items()):
            self._untold.append((self._served.pop(uid), name))

    def forget(self, uid: str) -> None:
        self._served.pop(uid, None)

    def take(self, serving: Settings, uids: Iterable[str]) -> list[str]:
        """The names of the pods that crashed after they had served what those of `uids` serve now."""
        self._served |= dict.fromkeys(uids, serving)
        due = [name for served, name in self._untold if served == serving]
        self._untold = [each for each in self._untold if each[0] != serving]
        return due

    def _is_crash(self, container: str, code: int) -> bool:
        if code > _BY_SIGNAL:
            return code - _BY_SIGNAL in _FAULTS
        return code != 0 and container in self._stop_cleanly
