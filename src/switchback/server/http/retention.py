"""Routes that show and set how long raw measurements are kept."""

import msgspec
from aiohttp import web

from switchback.api.status import RetentionView
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log.retention import Policy, Retention
from switchback.metadata.audit_trail import Act
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.base import caller
from switchback.server.http.routes import get, post

MIN_KEEP_US = 5 * SECOND_US
MAX_KEEP_US = 3650 * UNITS_US["d"]


class Setting(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    keep_us: int | None


def routes(catalog: Catalog, retention: Retention) -> list[web.RouteDef]:
    def view(policy: Policy) -> RetentionView:
        oldest = policy.periods[0]
        expired_before_us = oldest.began_us if oldest.number else None
        problem = retention.problem if policy.keep_us else ""
        return RetentionView(policy.keep_us, expired_before_us, problem)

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
        act = Act(catalog.known_now().high_us, caller(request).id, "retention", "", detail)
        return view(await retention.keep_for(keep_us, [act]))

    return [get("/v1/retention", show), post("/v1/retention", change)]
