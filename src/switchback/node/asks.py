"""Which experiments an app has asked for its arm, so that a change which nobody applies shows."""

from collections.abc import Iterable

from switchback.clock import SECOND_US
from switchback.wire.limits import MAX_GROUPS

KEPT_US = 3600 * SECOND_US
"""After an experiment has left the grant, since its last blocks may still be open."""


class Asks:
    def __init__(self) -> None:
        self.names: set[str] = set()
        """Any thread may add to it."""
        self._granted_us: dict[str, int] = {}

    def so_far(self, granted: Iterable[str], now_us: int) -> tuple[str, ...] | None:
        """For `NodeReport.asked`. None, which costs nothing to send, once the app has asked for them all."""
        self._granted_us |= dict.fromkeys(granted, now_us)
        for name in [name for name, at_us in self._granted_us.items() if now_us - at_us > KEPT_US]:
            del self._granted_us[name]
            self.names.discard(name)
        asked = sorted(name for name in self._granted_us if name in self.names)
        return None if len(asked) > MAX_GROUPS or 0 < len(asked) == len(self._granted_us) else tuple(asked)
