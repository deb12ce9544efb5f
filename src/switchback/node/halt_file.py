"""The operator's switch on a machine. While a halt file exists, its nodes take every experiment as halted."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from switchback.node.spool.orphans import spool_root
from switchback.wire.messages import ExperimentGrant

MACHINE_PATH = Path("/etc/switchback/halt")
"""For every user and spool folder, and for services that have a /var/tmp of their own."""
POLL_S = 0.8

_log = logging.getLogger("switchback")


class HaltFile:
    def __init__(self, spool_dir: str | os.PathLike[str] | None) -> None:
        self.path = spool_root(spool_dir) / "switchback-halt"
        self.seen = False
        self._paths = tuple(dict.fromkeys((self.path, spool_root(None) / self.path.name)))
        """The default folder's too. A relay's clients look for none, and the relay has its own folder."""

    def present(self) -> bool:
        """Anyone can write to /var/tmp, so a file there counts only if root or this user made it."""
        for path in self._paths:
            with contextlib.suppress(OSError):
                if os.access(path, os.F_OK) and path.lstat().st_uid in (0, os.geteuid()):
                    return True
        return os.access(MACHINE_PATH, os.F_OK)

    def check(self) -> bool:
        """Like `present`, and says so when the answer changes."""
        seen, self.seen = self.seen, self.present()
        if self.seen and not seen:
            paths = " and ".join(map(str, (*self._paths, MACHINE_PATH)))
            _log.warning("Every experiment is halted here until %s are gone.", paths)
        elif seen and not self.seen:
            _log.warning("The halt file is gone, so experiments resume here.")
        return self.seen

    async def watch(self, on_change: Callable[[bool], None]) -> None:
        """Call `on_change` at once and after each change, until cancelled."""
        last = None
        while True:
            if (present := self.check()) != last:
                on_change(last := present)
            await asyncio.sleep(POLL_S)


def halted(experiments: Iterable[ExperimentGrant]) -> tuple[ExperimentGrant, ...]:
    return tuple(msgspec.structs.replace(experiment, halted=True) for experiment in experiments)
