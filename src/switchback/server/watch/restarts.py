"""For how long no watch over an experiment has lasted long enough to find harm.

Each owner counts that too, but forgets it when its own server restarts. So each watch leaves the count to the
next, and to each new owner: as it begins, and as it reaches each age. Each experiment has a key of its
own, since different servers watch them.
"""

from collections.abc import Mapping

import msgspec

from switchback.clock import SECOND_US
from switchback.metadata.store import MetaStore

WATCH_RESTARTS = "watch-restarts/"
UNSETTLED_AFTER_S = {45: 180, 130: 480}
"""A watch must be so old to find quick harm, or slow harm. There may be none of that age for so long."""
_LONGEST_TURN_S = 90
"""From a watch's last write to the next one's first. Any more was an outage, which the owners judge."""


class _Stored(msgspec.Struct, frozen=True):
    at_us: int
    unsettled_s: dict[int, int]
    """By each age that its writer had yet to reach."""


class Restarts:
    """One for each watch over an experiment."""

    def __init__(self, meta: MetaStore, experiment: str) -> None:
        self._meta, self._experiment = meta, experiment
        self._since_us: dict[int, int] | None = None
        self._stored_ages: set[int] | None = None
        self._last_died_young = True  # Until it is known.

    def may_die_young(self, age_s: float) -> bool:
        """As the last one did, before it could have found even quick harm."""
        return self._last_died_young and age_s < min(UNSETTLED_AFTER_S)

    def unsettled_s(self, age_s: float, now_us: int) -> dict[int, int]:
        since_us = self._since_us or {}
        return {age: (now_us - at_us) // SECOND_US for age, at_us in since_us.items() if age > age_s}

    async def keep(self, age_s: float, now_us: int) -> None:
        if self._since_us is None:
            before_s = (await read_unsettled_s(self._meta, now_us, self._experiment)).get(
                self._experiment, {}
            )
            self._last_died_young = min(UNSETTLED_AFTER_S) in before_s
            self._since_us = {age: now_us - before_s.get(age, 0) * SECOND_US for age in UNSETTLED_AFTER_S}
        stored = _Stored(now_us, self.unsettled_s(age_s, now_us))
        if set(stored.unsettled_s) != self._stored_ages:
            await self._meta.transact(put={WATCH_RESTARTS + self._experiment: msgspec.msgpack.encode(stored)})
            self._stored_ages = set(stored.unsettled_s)


async def read_unsettled_s(meta: MetaStore, now_us: int | None, only: str = "") -> dict[str, dict[int, int]]:
    """By experiment. It is the most that it can be, if the time is not known."""
    entries = (await meta.transact(read=[WATCH_RESTARTS + only])).entries
    return {key.removeprefix(WATCH_RESTARTS): _as_of(entry.value, now_us) for key, entry in entries.items()}


async def forget_restarts(meta: MetaStore, experiment: str) -> None:
    await meta.transact(delete=[WATCH_RESTARTS + experiment])


def _as_of(value: bytes, now_us: int | None) -> dict[int, int]:
    try:
        stored = msgspec.msgpack.decode(value, type=_Stored)
    except msgspec.DecodeError:  # It is damaged, and the next watch writes it afresh.
        return {}
    passed_s = _LONGEST_TURN_S if now_us is None else (now_us - stored.at_us) // SECOND_US
    if abs(passed_s) > max(UNSETTLED_AFTER_S.values()):
        return {}
    return {age: s + min(passed_s, _LONGEST_TURN_S) for age, s in stored.unsettled_s.items()}


def are_too_long(unsettled_s: Mapping[int, int]) -> bool:
    return any(s >= UNSETTLED_AFTER_S[age_s] for age_s, s in unsettled_s.items())
