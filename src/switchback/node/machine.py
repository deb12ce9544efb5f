"""One shipper for all the processes of a machine, so that they take one stream between them.

The first process to take a lock is the shipper. The others treat it as a forked child treats its parent: they
read its grant from a board, and write their rows to its slots. If it dies, each starts a stream of its own.
"""

import fcntl
import mmap
import os
from pathlib import Path

from switchback.node.parent import BOARD_BYTES, Board
from switchback.node.spool.folder import make_private
from switchback.node.spool.slots import SLOTS_NAME, Slots

VARIABLE = "SWITCHBACK_ONE_SHIPPER"


class Machine:
    def __init__(self, spools: Path) -> None:
        """Raises OSError if the folder cannot be used."""
        for each in spools.parent, spools:
            make_private(each)
        self._link = spools.parent / f".shipper-{spools.name}"
        self._descriptor = os.open(spools.parent / f".board-{spools.name}", os.O_RDWR | os.O_CREAT, 0o600)
        os.ftruncate(self._descriptor, BOARD_BYTES)

    def elect(self) -> Board | None:
        """A fresh board if this process is now the shipper, for as long as it lives."""
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return None
        self._link.unlink(missing_ok=True)
        return Board(mmap.mmap(self._descriptor, BOARD_BYTES))

    def announce(self, folder: Path) -> None:
        self._link.symlink_to(folder / SLOTS_NAME)

    def attach(self) -> tuple[Slots, Board] | None:
        """None until the shipper has announced its slots."""
        try:
            with self._link.open("r+b") as file:
                slots = Slots(mmap.mmap(file.fileno(), 0))
        except FileNotFoundError:
            return None
        return slots, Board(mmap.mmap(self._descriptor, BOARD_BYTES), fresh=False)
