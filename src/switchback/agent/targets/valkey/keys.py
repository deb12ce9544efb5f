"""A server's keys, as INFO counts them. No I/O."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

from switchback.agent.targets.target import FULL, Contents


class Keys(NamedTuple):
    """Of all its databases."""

    held: int
    expiring: int
    left_us: int = 0
    """The mean time to live of those that expire."""

    @staticmethod
    def of(info: Mapping[str, Any]) -> "Keys":
        databases = [its for name, its in info.items() if re.fullmatch(r"db[0-9]+", name)]
        held, expiring = (sum(each[name] for each in databases) for name in ("keys", "expires"))
        left_ms = sum(each["expires"] * each["avg_ttl"] for each in databases)
        return Keys(held, expiring, 1000 * left_ms // max(expiring, 1))

    def as_contents(self, info: Mapping[str, Any], shaped_by: tuple[str, ...]) -> Contents:
        held = self.expiring if info["maxmemory_policy"].startswith("volatile") else self.held
        counts, is_full = (
            (info["evicted_keys"], info["expired_keys"]),
            0 < FULL * info["maxmemory"] <= info["used_memory"],
        )
        return Contents(shaped_by, held, self.expiring, self.left_us, *counts, is_full)
