"""Folders in which no other user can have put anything.

1. A folder must be this user's own. One that every user may write is refused.
2. One that a group of this process may write is made private again, if all that is in it is this user's.
   Kubernetes opens every folder of a volume to the pod's `fsGroup`, each time that it mounts it.
"""

import contextlib
import os
import stat
from pathlib import Path


def make_private(path: Path) -> None:
    """Make the folder if need be. Raises OSError if it will not do."""
    with contextlib.suppress(FileExistsError):
        path.mkdir(0o700, parents=True)
    found, groups = path.lstat(), {os.getegid(), *os.getgroups()}
    may_write = stat.S_IWOTH | (0 if found.st_gid in groups else stat.S_IWGRP)
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & may_write:
        raise PermissionError(f"{path} is not a folder that only this user can write")
    if found.st_mode & stat.S_IWGRP:
        _check_contents(path)  # First, or the next process would find the folder private, and trust it.
        path.chmod(0o700)
        _check_contents(path)


def _check_contents(path: Path) -> None:
    for folder, folders, files in os.walk(path):
        for name in *folders, *files:
            with contextlib.suppress(FileNotFoundError):
                if (entry := Path(folder, name)).lstat().st_uid != os.geteuid():
                    raise PermissionError(f"{entry} is another user's")
