"""Keeps a test's ports until it ends. The kernel alone keeps them for a minute after their server stops.

A port is kept by a socket that is bound to it with SO_REUSEADDR, and does not listen. That stops the plain
bind by which another test would draw it, and not its own server's.
"""

import re
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from switchback.deploy import ports

LOOK_EVERY_S = 15


def keep_those_of_installs(folder: Path, keep: Callable[[int], None]) -> None:
    """A command may have drawn them. A port can be kept only while its server is down."""
    with suppress(OSError):  # The test is changing these folders.
        for manifest in *folder.glob("*/install.toml"), *folder.glob("*/*/install.toml"):
            for port in map(int, re.findall(rb"\bport = (\d+)", manifest.read_bytes())):
                if port in ports._CANDIDATES:
                    with suppress(OSError):
                        keep(port)


@pytest.fixture(autouse=True)
def keep_port() -> Iterator[Callable[[int], None]]:
    """Those that this process draws are kept at once."""
    reserve, keepers = ports._reserve, {}

    def keep(port: int) -> None:
        if port not in keepers:
            with socket.socket() as keeper:
                keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                keeper.bind(("127.0.0.1", port))
                keepers[port] = keeper.dup()

    def reserve_and_keep(first_port: int) -> None:
        reserve(first_port)
        keep(first_port)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ports, "_reserve", reserve_and_keep)
        yield keep
    for keeper in keepers.values():
        keeper.close()


@pytest.fixture
def _keep_ports_of_installs(tmp_path: Path, keep_port: Callable[[int], None]) -> Iterator[None]:
    def look() -> None:
        while not ended.wait(LOOK_EVERY_S):
            keep_those_of_installs(tmp_path, keep_port)

    ended = threading.Event()
    (thread := threading.Thread(target=look, daemon=True)).start()
    yield
    ended.set()
    thread.join()
