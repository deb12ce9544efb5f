"""Keep etcd small and its members alike.

etcd compacts its own history. That frees pages but never shrinks a file, and a member that reaches its
quota raises an alarm which refuses writes until someone clears it. The leader's launcher does both.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.program import QUOTA_BYTES
from switchback.errors import UnavailableError
from switchback.periods import next_period

UPKEEP_S = 5.0
SLOW_CALL_S = 120.0
log = logging.getLogger(__name__)


class EtcdMaintenance:
    def __init__(
        self, admin: EtcdAdmin, me: Server, members: Sequence[Server], quota_bytes: int = QUOTA_BYTES
    ) -> None:
        self._admin, self._me, self._quota_bytes = admin, me, quota_bytes
        self._members = sorted(members, key=lambda member: member == me)  # The leader's turn is last.

    async def run(self) -> None:
        while True:
            await next_period(UPKEEP_S)
            try:
                await self.step()
            except UnavailableError as error:
                log.debug("etcd's upkeep must wait: %s", error)
            except (LookupError, TypeError, ValueError):
                log.exception("an answer from etcd was not as expected")

    async def step(self) -> None:
        mine = await self._admin.status(self._me)
        if mine.get("leader") != mine["header"]["member_id"]:
            return
        full = any("NOSPACE" in error for error in mine.get("errors", ()))
        if full:
            log.warning("etcd has reached its quota, and refuses writes: making room")
            revision = await self._admin.barrier(self._me)
            with suppress(UnavailableError):  # It may be compacted that far already.
                await self._admin.call(
                    self._me, "kv/compaction", SLOW_CALL_S, revision=revision, physical=True
                )
            await self._admin.barrier(self._me)
        statuses = await self._statuses()
        # A member stalls while it defragments, so unless writes have stopped anyway, the rest must be up.
        if full or len(statuses) == len(self._members):
            for member, status in statuses.items():
                if full or self._bloated(status):
                    # One that lags may be sent a snapshot meanwhile, which corrupts etcd before 3.5.23.
                    await self._admin.barrier(member)
                    log.info("defragmenting etcd on %s", member.name)
                    await self._admin.call(member, "maintenance/defragment", SLOW_CALL_S)
                    await self._admin.barrier(member)
        if full:
            await self._clear_alarms()

    def _bloated(self, status: Any) -> bool:
        used_bytes = int(status["dbSizeInUse"])
        return int(status["dbSize"]) > 2 * used_bytes + self._quota_bytes // 8

    async def _statuses(self) -> dict[Server, Any]:
        """Of the voters that answer. A learner is no help to a quorum, and refuses to defragment."""
        statuses = {}
        for member in self._members:
            with suppress(UnavailableError):
                if not (status := await self._admin.status(member)).get("isLearner"):
                    statuses[member] = status
        return statuses

    async def _clear_alarms(self) -> None:
        if any(
            int(status["dbSize"]) > 0.9 * self._quota_bytes for status in (await self._statuses()).values()
        ):
            log.error("etcd's live data nearly fills its quota, so the alarm stays")
            return
        for alarm in (await self._admin.call(self._me, "maintenance/alarm", action="GET")).get("alarms", ()):
            if alarm["alarm"] == "NOSPACE":
                await self._admin.call(self._me, "maintenance/alarm", action="DEACTIVATE", **alarm)
        log.warning("etcd takes writes again")
