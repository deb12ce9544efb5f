"""Routes that show and set how long raw measurements are kept."""

import msgspec
from aiohttp import web

from switchback.api.status import RetentionView
from switchback.errors import InputError
from switchback.log.policy import Policy
from switchback.log.retention import Retention
from switchback.metadata.audit_trail import Act
from switchback.schedule.durations import format_duration
from switchback.schedule.rules import KEEP_RAW_RANGE_US
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.base import caller, open_to_teams
from switchback.server.http.routes import get, post

MIN_KEEP_US, MAX_KEEP_US = KEEP_RAW_RANGE_US


class Setting(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    keep_us: int | None
    limits_keep_raw: bool = False
    """Whether it also cuts short the experiments whose `keep_raw` is longer."""


def routes(catalog: Catalog, retention: Retention) -> list[web.RouteDef]:
    def view(policy: Policy) -> RetentionView:
        before = policy.expiry.before_period
        dates_us = (period.began_us for period in policy.periods if 0 < period.number <= before)
        problem = retention.problem if policy.keep_us or policy.own else ""
        return RetentionView(policy.keep_us, max(dates_us, default=None), problem, policy.limits_own)

    @open_to_teams
    async def show(_: web.Request) -> RetentionView:
        """How long raw measurements are kept."""
        return view(await retention.policy())

    async def change(request: web.Request, body: Setting) -> RetentionView:
        """Delete raw measurements once they are this old. Null keeps them all."""
        keep_us = body.keep_us
        if keep_us is not None and not MIN_KEEP_US <= keep_us <= MAX_KEEP_US:
            raise InputError(
                f"Retention must be from {format_duration(MIN_KEEP_US)} to {format_duration(MAX_KEEP_US)}. "
                "To keep everything, turn it off."
            )
        catalog.check_restored()
        detail = "off" if keep_us is None else f"keep for {format_duration(keep_us)}"
        if limits_own := body.limits_keep_raw and keep_us is not None:
            detail += ", whatever `keep_raw` says"
        act = Act(catalog.known_now().high_us, caller(request).id, "retention", "", detail)
        return view(await retention.keep_for(keep_us, [act], limits_own))

    return [get("/v1/retention", show), post("/v1/retention", change)]
