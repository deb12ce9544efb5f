"""Which notifications of Alertmanager pause an experiment.

1. An alert is its labels and its start. A pause remembers those that it was made for, even once it has ended.
2. A notification pauses an experiment if any alert that fires is new to it, in whatever order they came.
3. One may leave alerts out, and only count them. Such a pause stands for so many that began before it. Where
   the count cannot explain what fires now, something is new.
4. A pause that 0.8.0 stored has only an id, made from the newest alert. While that one fires, the pause
   stands for it and for those that began no later.
"""

from collections.abc import Callable, Iterable
from datetime import datetime
from typing import Literal

import msgspec
from blake3 import blake3

from switchback.clock import SECOND_US
from switchback.schedule.pauses import Alerts, Pause

ALERTED = "Alertmanager:"
"""How the reason of such a pause begins."""
MAX_NAMED = 200
"""In one pause. It only counts the rest."""
_HASH_BYTES = 5


class Alert(msgspec.Struct, frozen=True, rename="camel"):
    status: Literal["firing", "resolved"]
    labels: dict[str, str] = {}
    annotations: dict[str, str] = {}
    starts_at: str = ""

    def began_by(self, at_us: int) -> bool:
        try:
            return datetime.fromisoformat(self.starts_at).timestamp() * SECOND_US <= at_us
        except (ValueError, OverflowError):
            return False


class Notification(msgspec.Struct, frozen=True, rename="camel"):
    """What Alertmanager posts to a webhook, in version 4."""

    alerts: list[Alert]
    group_key: str = ""
    truncated_alerts: int = 0


class Firing:
    def __init__(self, notification: Notification, receiver: object, old_id: Callable[[Alert], str]) -> None:
        """`receiver` is what it asks to pause. The same alert is another for another receiver."""
        self.alerts = {
            _hashed(receiver, each.labels, each.starts_at): each
            for each in notification.alerts
            if each.status == "firing"
        }
        self._old_ids = {old_id(each): each.starts_at for each in self.alerts.values()}
        self._group = _hashed(receiver, notification.group_key)
        self._left_out = max(notification.truncated_alerts, 0)

    @property
    def request(self) -> str:
        """The same on every server that it is sent to."""
        return blake3(f"{self._group} {sorted(self.alerts)} {self._left_out}".encode()).hexdigest()

    def news(self, earlier: Iterable[Pause]) -> Alerts | None:
        """What to remember with a new pause of an experiment that has had those. None if it needs none."""
        pauses = list(earlier)
        alerted = [(each.from_us, each.alerts) for each in pauses if each.alerts]
        new = sorted(self.alerts.keys() - {name for _, its in alerted for name in its.named})
        if starts := [self._old_ids[each.id] for each in pauses if each.id in self._old_ids]:
            new = [each for each in new if self.alerts[each].starts_at > max(starts)]
        counts = ((from_us, its.unnamed) for from_us, its in alerted if its.group == self._group)
        last_us, unnamed = max(counts, default=(0, 0))
        if len(new) + self._left_out <= unnamed and all(self.alerts[each].began_by(last_us) for each in new):
            return None
        return Alerts(self._group, tuple(new[:MAX_NAMED]), self._left_out + len(new[MAX_NAMED:]))


def _hashed(*parts: object) -> str:
    return blake3(msgspec.json.encode(parts, order="sorted")).hexdigest(_HASH_BYTES)
