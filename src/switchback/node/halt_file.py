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
        self._names = bytes(self.path), bytes(MACHINE_PATH)

    def present(self) -> bool:
        """Anyone can write to /var/tmp, so a file there counts only if root or this user made it."""
        if os.access(self._names[0], os.F_OK):
            with contextlib.suppress(OSError):
                if self.path.lstat().st_uid in (0, os.geteuid()):
                    return True
        return os.access(self._names[1], os.F_OK)

    def check(self) -> bool:
        """Like `present`, and says so when the answer changes."""
        seen, self.seen = self.seen, self.present()
        if self.seen and not seen:
            _log.warning("Every experiment is halted here until %s and %s are gone.", self.path, MACHINE_PATH)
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
