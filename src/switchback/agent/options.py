"""What the command line gave the agent."""

import ssl
from pathlib import Path
from typing import NamedTuple

from switchback.agent.targets.specs import Spec
from switchback.agent.targets.valkey.topology import Deployment
from switchback.clock import SECOND_US
from switchback.config import ClientConfig
from switchback.schedule.selectors import Matcher


class Scraping(NamedTuple):
    urls: tuple[str, ...]
    discoveries: tuple[str, ...]
    matchers: tuple[Matcher, ...]
    """On the labels of discovered targets."""
    every_us: int


class Options(NamedTuple):
    config: ClientConfig
    cluster: str
    name: str
    state_dir: Path | None
    target: Spec | Deployment | None
    poll_us: int
    hit_metric: str | None
    listen: tuple[str, int] | None
    monitor: tuple[str, int] | None
    """A port for health and metrics alone."""
    token: str | None
    scraping: Scraping | None = None
    otlp: tuple[str, int] | None = None
    tls: ssl.SSLContext | None = None

    @property
    def timeout_s(self) -> float:
        target = self.target.seed if isinstance(self.target, Deployment) else self.target
        return target.timeout_s if target else 0.5

    @property
    def max_gap_us(self) -> int:
        """Half the watchdog's patience, so that a span in which it acted is never vouched for."""
        return self.poll_us + int(self.timeout_s * SECOND_US)

    @property
    def silence_s(self) -> float:
        """The watchdog's patience."""
        return 2 * self.max_gap_us / SECOND_US
