"""The route from which the agent of a shared target learns its clusters."""

from collections.abc import Callable, Iterable
from typing import Literal

import msgspec
from aiohttp import web

from switchback.server.catalog.scope import Scope, check_patterns
from switchback.server.http.base import caller, open_to_nodes, open_to_teams
from switchback.server.http.routes import get
from switchback.server.results.owners import Owners
from switchback.server.results.shared_targets import busy_clusters


class _Pattern(msgspec.Struct, frozen=True):
    pattern: str = "*"
    busy: Literal["", "yes"] = ""
    """Only those that send measurements."""


def routes(known: Callable[[], Iterable[str]], owners: Owners) -> list[web.RouteDef]:
    @open_to_nodes
    @open_to_teams
    async def cluster_names(request: web.Request, query: _Pattern) -> list[str]:
        """The clusters that have a node or an experiment, of those that the token covers. `*` is any text."""
        check_patterns([query.pattern])
        names = busy_clusters(await owners.reports(quick=True)) if query.busy else {*known()}
        return sorted(filter(caller(request).scope.covers, filter(Scope((query.pattern,)).covers, names)))

    return [get("/v1/cluster-names", cluster_names)]
