"""What the command line gave an agent that reads a central store."""

import ssl
from pathlib import Path
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.config import ClientConfig


class CentralOptions(NamedTuple):
    config: ClientConfig
    name: str
    state_dir: Path | None
    url: str
    by: str
    """The label that names a series' cluster, in its plain form."""
    cluster: str | None
    """The only one to read."""
    wait_us: int
    """The store has a series' next sample within this time of its last."""
    replica_label: str | None
    """Series that differ only in this are copies of one."""
    monitor: tuple[str, int] | None = None
    token: str | None = None
    tls: ssl.SSLContext | None = None

    @property
    def every_us(self) -> int:
        """Between two readings."""
        return min(self.wait_us // 8, 15 * SECOND_US)
