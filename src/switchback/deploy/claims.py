"""Tell a bundle that runs from a copy of it.

A copy has the original's addresses and certificates, so the original's servers pass for its own. But a
launcher locks its bundle's folder, and a lock follows a move and not a copy.
"""

import fcntl
import os
import time
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from switchback.deploy.bundle import Bundle
from switchback.deploy.remote import launcher_state
from switchback.errors import InputError, UnavailableError

_CLAIM_S = 1.0
"""`is_claimed` holds the lock for an instant."""


def claim(bundle: Bundle) -> None:
    """The descriptor stays open, and so locked, for the life of this process."""
    held, deadline_s = os.open(bundle.folder, os.O_RDONLY), time.monotonic() + _CLAIM_S
    while not _lock(held, fcntl.LOCK_EX):
        if time.monotonic() > deadline_s:
            raise InputError(f"A server is already running from {bundle.folder}.")
        time.sleep(0.02)


def is_claimed(bundle: Bundle) -> bool:
    with suppress(FileNotFoundError):
        held = os.open(bundle.folder, os.O_RDONLY)
        try:
            return not _lock(held, fcntl.LOCK_SH)
        finally:
            os.close(held)
    return False


def check_not_copies(bundles: Iterable[Bundle]) -> None:
    for bundle in bundles:
        if not is_claimed(bundle):
            with suppress(UnavailableError):
                state = launcher_state(bundle.tls(), bundle.machine().server)
                if not is_claimed(bundle):
                    other = Path(state.bundle).parent.parent if state.bundle else "another folder"
                    raise InputError(
                        f"{bundle.folder.parent.parent} and {other} are copies of one install, with the same "
                        f"addresses, and the servers of {other} are running. Use that one, or stop it with "
                        "`switchback down`. For a second install, restore a backup into a new folder."
                    )


def check_config_is_no_copy(config_path: Path) -> None:
    """Refuse the `client.toml` in a copy of a whole local install. A copy of that file alone is fine."""
    folder = config_path.resolve().parent
    with suppress(OSError, tomllib.TOMLDecodeError):
        if tomllib.loads((folder / "install.toml").read_text("utf-8-sig")).get("local"):
            bundles = [Bundle(file.parent) for file in sorted(folder.glob("servers/*/machine.toml"))]
            if not any(map(is_claimed, bundles)):
                check_not_copies(bundles)


def _lock(descriptor: int, mode: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
        return True
    return False
