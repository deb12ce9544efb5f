"""How the adopter of a killed parent's spool learns of children that may still be on its treatment.

They inherit a lock of an empty file for each such experiment, and hold it for as long as their tie.
"""

import asyncio
import contextlib
import fcntl
import os
from collections.abc import Iterable

from switchback.node.pending_children import CHILDREN_WAIT_S, Tie
from switchback.node.spool.folder import DiskFolder, Folder

_PREFIX = "treated-"
_LOOK_S = 0.1


def lock_for_children(folder: Folder, experiments: Iterable[str]) -> list[Tie]:
    ties = []
    if isinstance(folder, DiskFolder):
        with contextlib.suppress(OSError):
            for name in experiments:
                descriptor = folder.open(_PREFIX + name, os.O_RDONLY | os.O_CREAT)
                ties.append(Tie(descriptor, os.fstat(descriptor)))
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    return ties


async def left_on_treatment(folder: Folder) -> list[str]:
    """Their experiments, once they have had time to follow."""
    for _ in range(round(CHILDREN_WAIT_S / _LOOK_S)):
        if not _locked(folder):
            return []
        await asyncio.sleep(_LOOK_S)
    return _locked(folder)


def _locked(folder: Folder) -> list[str]:
    found = []
    if isinstance(folder, DiskFolder):
        for name in sorted(each for each in folder.names() if each.startswith(_PREFIX)):
            with open(name, "rb", opener=folder.open) as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    found.append(name.removeprefix(_PREFIX))
    return found
