"""Telling a rollback by hand from the control that another agent of the same name sets. No I/O.

That agent sets control as it starts, and it or its watchdog does so again as it stops.
"""

import math
from collections.abc import Collection

from switchback.clock import SECOND_US

HANDOVER_US = 10 * SECOND_US
"""The servers say within this time that such an agent has come or gone."""
NOTICE_US = 2 * SECOND_US
"""For a watchdog to see that it is done, and tell the servers."""


class LastWatchdog:
    """The last agent's. From another folder it cannot know of this one, and undoes any treatment.

    It ends once it has watched for one call's time, and has read control.
    """

    def __init__(self, watches_until_us: int) -> None:
        self._until_us = watches_until_us

    def may_be_at_work(self, is_on_control: bool, now_us: int) -> bool:
        if not is_on_control:
            self._until_us = max(self._until_us, now_us)
        return now_us < self._until_us + NOTICE_US


class Handovers:
    def __init__(self, late_us: int) -> None:
        """A write that is begun shows in a reading within `late_us`."""
        self._late_us = late_us
        self._overlaps, self._changed_us = False, -math.inf
        self._until_us = -math.inf
        self._rolled_back_us: dict[str, int] = {}

    def explain(self, new: Collection[str], overlaps: bool, now_us: int) -> set[str]:
        """The rollbacks, `new` or recent, that came just as such an agent did, or as it left."""
        if overlaps != self._overlaps:
            self._overlaps, self._changed_us = overlaps, now_us
            self._until_us = now_us + self._late_us
        recent = {name: us for name, us in self._rolled_back_us.items() if now_us - us <= HANDOVER_US}
        self._rolled_back_us = recent | dict.fromkeys(new, now_us)
        if new and now_us <= self._until_us:  # A watchdog writes again if its write is undone.
            self._until_us = now_us + self._late_us
        from_us = self._changed_us - HANDOVER_US
        return {name for name, us in self._rolled_back_us.items() if from_us <= us <= self._until_us}
