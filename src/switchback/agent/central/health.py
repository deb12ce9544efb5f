"""What an agent that reads a central store says about itself."""

import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Collection

from aiohttp import web

from switchback.agent.central.options import CentralOptions
from switchback.agent.http_errors import answer, application
from switchback.agent.series.source import Source
from switchback.errors import InputError
from switchback.service.exposition import Scrape
from switchback.service.http import Health
from switchback.service.listener import serving
from switchback.service.openapi import Operation, described
from switchback.service.sockets import bind
from switchback.wire.addresses import address_of


@contextlib.asynccontextmanager
async def serve_health(options: CentralOptions, sources: Collection[Source]) -> AsyncIterator[None]:
    async def live(_: web.Request) -> web.Response:
        return answer(200, Health(True))

    async def ready(_: web.Request) -> web.Response:
        is_ready = any(each.ready for each in sources)
        return answer(200 if is_ready else 503, Health(is_ready))

    async def metrics(request: web.Request) -> web.Response:
        scrape = Scrape()
        for each in sources:
            cluster, is_read = each.link.cluster, each.owns and not each.problem
            scrape.gauge(
                "agent_connected",
                "1 while it is connected to a server.",
                each.link.connected,
                cluster=cluster,
            )
            scrape.gauge(
                "agent_store_read",
                "1 while this agent reads the cluster from its store.",
                is_read,
                cluster=cluster,
            )
        scrape.include_process()
        return await scrape.response(request)

    if not options.monitor:
        yield
        return
    routes = [
        described(web.get(path, handler), Operation(handler.__name__, "", {}, public=handler is not metrics))
        for path, handler in (("/health/live", live), ("/health/ready", ready), ("/metrics", metrics))
    ]
    try:
        listener = bind(*options.monitor)
    except OSError as error:
        raise InputError(
            f"Cannot listen on {address_of(*options.monitor)}: {error}. Change --monitor."
        ) from error
    async with serving(application(routes, options.token, Counter()), listener, options.tls):
        yield
