"""What an agent must know of the others of its name, which set control as they leave. No I/O."""

from collections.abc import Collection

from switchback.clock import SECOND_US
from switchback.wire.vouch import CacheState

NOTICE_US = 2 * SECOND_US
"""For a watchdog to see that it is done, and tell the servers."""
TWIN_PATIENCE_US = 10 * SECOND_US
"""Beyond two readings, for a twin's word. Its connection may have outlived it."""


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


class Twin:
    """The agent that was running when this one started. Only it can tell a rollback by hand from a flip that
    is yet to be made, and it may not have read that rollback yet. So a newcomer waits for its word.

    A state is dated after its reading. Only the second since the newcomer's own is surely of a later one.
    """

    def __init__(self, agent: int, read_us: int, poll_us: int) -> None:
        """`agent` is the newcomer, and `read_us` is after its first reading."""
        self._agent, self._heard_us, self._states_due = agent, read_us, 2
        self._until_us = read_us + 2 * poll_us + TWIN_PATIENCE_US

    def has_spoken(self, latest: CacheState | None, now_us: int) -> bool:
        """Or has had its chance."""
        if latest and latest.agent not in (0, self._agent) and latest.at_us > self._heard_us:
            self._heard_us, self._states_due = latest.at_us, self._states_due - 1
        return self._states_due <= 0 or now_us >= self._until_us


class Handovers:
    """Control in place of treatment is a rollback by hand, until its writer says that it was an agent.

    That agent found treatment, so it excuses no rollback that was seen before its write.
    """

    def __init__(self, first: CacheState | None) -> None:
        """`first` is what the ledger had when this agent started."""
        self._undone_us = (first and first.undone_us) or 0
        self._overlaps = False
        self._seen_us: dict[str, int] = {}
        if first:
            self.inherit(first)

    def inherit(self, state: CacheState) -> frozenset[str]:
        """Another's rollbacks that are news. They are explained by what would have explained them to it."""
        news = frozenset(state.rolled_back).difference(self._seen_us)
        if news and state.rollback_us and not self._seen_us:
            self._undone_us, seen_us = state.rollback_us
            self.note(news, seen_us)
        return news

    def span_of(self, rolled_back: Collection[str]) -> tuple[int, int] | None:
        """For the next agent: when another's control would have to be from, to explain them all."""
        seen_us = min((self._seen_us.get(name, 0) for name in rolled_back), default=0)
        return (self._undone_us, seen_us) if self._undone_us < seen_us else None

    def note(self, rolled_back: Collection[str], now_us: int) -> None:
        self._seen_us |= dict.fromkeys(rolled_back, now_us)

    def note_treatment(self, now_us: int) -> None:
        """It has been applied, or has come to serve. So no earlier write explains a later control."""
        self._undone_us = max(self._undone_us, now_us)

    def may_explain(self, rolled_back: Collection[str]) -> bool:
        return not self._seen_us.keys().isdisjoint(rolled_back)

    def hear(self, latest: CacheState | None, overlaps: bool) -> set[str] | None:
        """The rollbacks that another's control explains, or None unless there is news of one."""
        undone_us = (latest and latest.undone_us) or 0
        self._overlaps = overlaps
        if undone_us <= self._undone_us:
            return None
        self._undone_us = undone_us
        return {name for name, seen_us in self._seen_us.items() if seen_us >= undone_us}
