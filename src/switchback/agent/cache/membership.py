"""What the driver of one cache is told about the cache's coming and going."""

import asyncio
from dataclasses import dataclass, field

from switchback.agent.cache.observer import CacheObserver


@dataclass
class Membership:
    absent_us: tuple[int, int] | None = None
    """A span of fleet time, just before it joined its deployment, in which it served nothing."""
    left: bool = False
    """Its deployment has given it up, so it is retired as its driver stops."""
    stop: asyncio.Event = field(default_factory=asyncio.Event)
    observer: CacheObserver | None = None
    """Set by the driver, once the ledger knows of the cache."""
