"""What an agent must know of the others of its name, which set control as they leave. No I/O."""

from collections.abc import Collection

from switchback.clock import SECOND_US
from switchback.wire.vouch import CacheState

UNTOLD_US = 10 * SECOND_US
"""An agent that does not say when it sets control has done so within this time before it leaves."""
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
    """Control in place of treatment is a rollback by hand, until its writer says that it was an agent.

    That agent found treatment, so it excuses no rollback that was seen before its write.
    """

    def __init__(self, first: CacheState | None) -> None:
        """`first` is what the ledger had when this agent started."""
        self._undone_us = (first and first.undone_us) or 0
        self._is_untold = bool(first and first.agent and first.undone_us is None)
        """It is replacing an agent of 0.6.0, which does not say."""
        self._overlaps = False
        self._seen_us: dict[str, int] = {}

    def note(self, rolled_back: Collection[str], now_us: int) -> None:
        self._seen_us |= dict.fromkeys(rolled_back, now_us)

    def note_treatment(self, now_us: int) -> None:
        """It has been applied, or has come to serve. So no earlier write explains a later control."""
        self._undone_us = max(self._undone_us, now_us)

    def may_explain(self, rolled_back: Collection[str]) -> bool:
        return not self._seen_us.keys().isdisjoint(rolled_back)

    def hear(self, latest: CacheState | None, overlaps: bool, now_us: int) -> set[str] | None:
        """The rollbacks that another's control explains, or None unless there is news of one."""
        undone_us = (latest and latest.undone_us) or 0
        if self._is_untold and self._overlaps and not overlaps:
            undone_us = max(now_us - UNTOLD_US, self._undone_us + 1)
        self._overlaps, self._is_untold = overlaps, self._is_untold and overlaps
        if undone_us <= self._undone_us:
            return None
        self._undone_us = undone_us
        return {name for name, seen_us in self._seen_us.items() if seen_us >= undone_us}
