"""Servers cannot tell a new install from one whose disks are missing, so an empty one waits for `init`.

Only `up` can tell, as it runs the servers from their own folder. It opens the install that it has made. A
note in the folder says that this is still to do.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from switchback.config import ClientConfig
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError

UNINITIALIZED = "uninitialized"
INIT_PATH = "/v1/init"


def initialize_if_new(folder: Path, config: ClientConfig, timeout_s: float) -> None:
    """Every server is told, so that each admits nodes at once."""
    if not (config.admin_token and (folder / UNINITIALIZED).exists()):
        return

    def ask(url: str) -> bool:
        with suppress(UnavailableError):
            fetch(config.tls(), url + INIT_PATH, {}, token=config.admin_token, timeout_s=timeout_s)
            return True
        return False

    with ThreadPoolExecutor() as pool:
        if not any(pool.map(ask, config.api)):
            raise UnavailableError("The servers could not be initialized. Run this again.")
    (folder / UNINITIALIZED).unlink(missing_ok=True)
