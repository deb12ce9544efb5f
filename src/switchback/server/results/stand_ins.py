"""An experiment's last results, for a reader who would rather not wait while new seals are analyzed.

The rules:
1. Current results are given if they are ready in time. Otherwise the work goes on.
2. The last results then stand in, with their age: the time since they were known to be current.
3. No launch rests on old results, so a verdict that allows one never stands in.
4. Nor do the results of an experiment that has been changed in any way since, or of a screen of candidates.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Hashable
from typing import NamedTuple

from msgspec.structs import replace

from switchback.analysis.report import Results
from switchback.clock import SECOND_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.outliving import outliving
from switchback.wording.format import span

MOST_KEPT = 256
SPARE_AGE_US = 300 * SECOND_US
"""Results may be older than a pair of blocks by this much."""

Find = Callable[[], Awaitable[Results]]
_Key = tuple[str, Hashable]
"""An experiment, and what its readers may not see."""


class _Last(NamedTuple):
    record: ExperimentRecord
    results: Results
    current_at_us: int


class StandIns:
    def __init__(self, monotonic_us: Callable[[], int]) -> None:
        self._monotonic_us = monotonic_us
        self._last: dict[_Key, _Last] = {}
        """The least recently renewed is first."""
        self._renewals: dict[_Key, asyncio.Future[Results]] = {}
        """Callers of `within` share one, so that their questions cannot pile up behind a slow analysis."""

    async def current(self, record: ExperimentRecord, hidden: Hashable, find: Find) -> Results:
        """What `find` gives, which is kept even if the caller gives up."""

        async def found() -> Results:
            key, began_us = (record.name, hidden), self._monotonic_us()
            new = _Last(_settled(record), await find(), began_us)
            self._last[key] = max(new, self._last.pop(key, new), key=lambda each: each.current_at_us)
            if len(self._last) > MOST_KEPT:
                del self._last[next(iter(self._last))]
            return new.results

        return await outliving(found())

    async def within(
        self, patience_us: int, record: ExperimentRecord, hidden: Hashable, find: Find
    ) -> Results:
        """For an experiment that is running. It waits longer if nothing may stand in."""
        key, asked_us = (record.name, hidden), self._monotonic_us()
        if self._usable(key, record):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_us / SECOND_US):
                    while renewal := self._renewals.get(key):
                        await asyncio.wait([renewal])
                    renewal = self._renewals[key] = outliving(self.current(record, hidden, find))
                    renewal.add_done_callback(lambda _: self._renewals.pop(key))
                    renewal.add_done_callback(lambda done: done.cancelled() or done.exception())
                    return await asyncio.shield(renewal)
        if not (last := self._usable(key, record)):
            return await self.current(record, hidden, find)
        if last.current_at_us > asked_us:
            return last.results
        age_us = self._monotonic_us() - last.current_at_us
        note = f"These results are {span(age_us)} old. Newer ones are being worked out, so ask again soon."
        return replace(last.results, age_us=age_us, notes=(note, *last.results.notes))

    def _usable(self, key: _Key, record: ExperimentRecord) -> _Last | None:
        last, experiment = self._last.get(key), record.experiment
        if not last or last.results.verdict in ("better", "no_difference") or experiment.screen:
            return None
        is_recent = self._monotonic_us() - last.current_at_us <= 2 * experiment.block_us + SPARE_AGE_US
        return last if is_recent and last.record == _settled(record) else None


def _settled(record: ExperimentRecord) -> ExperimentRecord:
    """With a horizon that does not move."""
    return replace(record.public(), horizon=record.blocks)
