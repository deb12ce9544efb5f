"""Microseconds of CPU that Python's middleware adds to a request, beside its floor and its peers.

    pip install -e '.[bench]' && python -m benchmarks.middleware [--experiments 1 100] [--rounds 41]

Each figure is the median over rounds of a wrapped app less the bare one, taken in turn. A round is a thousand
requests, in which a few routes are far busier than the rest, and headers, statuses and lengths vary. ASGI
apps are called from uvicorn's code with its own `receive`, and nothing is written to a socket. The floor is
the least middleware that records the same three values, and sees no length, hang-up or baggage.
"""

import argparse
import asyncio
import importlib.util
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any
from unittest.mock import Mock

from uvicorn.middleware.proxy_headers import ProxyHeadersMiddleware
from uvicorn.protocols.http.h11_impl import RequestResponseCycle

import switchback
from benchmarks.sdk import EXPERIMENT
from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current
from verification.harness.waiting import until

REQUESTS = 1000
ROUTES = [f"/route/{number}" for number in range(20)]
USUAL = "host", "user-agent", "accept", "accept-encoding", "cookie", "x-request-id", "x-forwarded-host", "via"
Round = Callable[[], object]


def draw_requests(baggage: Callable[[], str] | None = None) -> list[dict[str, Any]]:
    """Each serves as a scope and as an environ, and carries its own answer."""
    requests = []
    for path in random.choices(ROUTES, [1 / (1 + rank) for rank in range(len(ROUTES))], k=REQUESTS):
        headers = [(name.encode(), os.urandom(12).hex().encode()) for name in USUAL[: random.randint(3, 8)]]
        body, status = bytes(int(random.lognormvariate(5, 1))), random.choices((200, 404, 503), (97, 2, 1))[0]
        answer = [("content-type", "text/plain"), ("content-length", str(len(body))), ("vary", "accept")]
        request: dict[str, Any] = {"type": "http", "method": "GET", "path": path, "headers": headers}
        request |= {"root_path": "", "query_string": b""}
        request |= {"REQUEST_METHOD": "GET", "SCRIPT_NAME": "", "PATH_INFO": path}
        if baggage:
            headers.append((b"baggage", baggage().encode()))
        encoded = [(name.encode(), value.encode()) for name, value in answer]
        request["start"] = {"type": "http.response.start", "status": status, "headers": encoded}
        request["end"] = {"type": "http.response.body", "body": body}
        requests.append(request | {"answer": (f"{status} Words", answer, body)})
    return requests


async def asgi(scope: Any, receive: Any, send: Any) -> None:
    await send(scope["start"])
    await send(scope["end"])


async def waiting(scope: Any, receive: Any, send: Any) -> None:
    for _ in range(3):
        await asyncio.sleep(0)
    await asgi(scope, receive, send)


async def calling(scope: Any, receive: Any, send: Any) -> None:
    scope["sent"] = current().baggage()
    await send(scope["start"])
    await send(scope["end"])


def wsgi(environ: Any, start_response: Any) -> Any:
    status, headers, body = environ["answer"]
    start_response(status, headers)
    return [body]


def streaming(environ: Any, start_response: Any) -> Any:
    """As Flask and Django do, it returns no list."""
    status, headers, body = environ["answer"]
    start_response(status, headers)
    return (chunk for chunk in [body])


async def least_asgi(node: switchback.Node, scope: Any, receive: Any, send: Any) -> None:
    request, began_ns, status = node.begin(), time.perf_counter_ns(), 0

    def watch(message):  # type: ignore[no-untyped-def]
        nonlocal status
        status = message.get("status", status)
        return send(message)

    await asgi(scope, receive, watch)
    request.record(latency_ms=(time.perf_counter_ns() - began_ns) / 1e6, error=status >= 500, abandoned=False)


def least_wsgi(node: switchback.Node, environ: Any, start_response: Any) -> Any:
    request, began_ns, status = node.begin(), time.perf_counter_ns(), ""

    def watch(line, headers):  # type: ignore[no-untyped-def]
        nonlocal status
        status = line
        return start_response(line, headers)

    body = wsgi(environ, watch)
    request.record(latency_ms=(time.perf_counter_ns() - began_ns) / 1e6, error=status >= "5", abandoned=False)
    return body


def asgi_round(app: Any, requests: list[Any], *, is_uvicorn: bool = True) -> Round:
    """Any other server has a `receive` of its own, which the middleware must read ahead."""

    async def send(_: object) -> None:
        pass

    async def receive() -> Any:
        await asyncio.Future()

    async def serve() -> None:
        unused: Any = Mock(they_are_waiting_for_100_continue=False, resume_reading=int)
        cycle = RequestResponseCycle(*[unused] * 6, False, [], asyncio.Event(), unused)  # type: ignore[call-arg]
        given = cycle.receive if is_uvicorn else receive
        for scope in requests:
            await server(scope, given, send)
        await asyncio.sleep(0)  # What was left on the loop is part of the cost.

    server = ProxyHeadersMiddleware(app, [])
    return lambda: asyncio.run(serve())


def wsgi_round(app: Any, requests: list[Any]) -> Round:
    def start_response(*_: object) -> None:
        pass

    def serve() -> None:
        for environ in requests:
            for _ in (body := app(environ, start_response)):
                pass
            if hasattr(body, "close"):
                body.close()

    return serve


def added_us(wrapped: Round, bare: Round, rounds: int) -> float:
    def cpu_us(work: Round) -> float:
        began = time.thread_time()
        work()
        return (time.thread_time() - began) / REQUESTS * 1e6

    return statistics.median(cpu_us(wrapped) - cpu_us(bare) for _ in range(rounds))


def ready_node(experiments: int) -> switchback.Node:
    node = switchback.connect(f"of-{experiments}")
    until(lambda: sum(not stamp.status for stamp in node.peek().stamps) == experiments)
    return node


def own(experiments: int, rounds: int) -> dict[str, float]:
    node, requests, found = ready_node(experiments), draw_requests(), {}
    as_asgi = partial(AsgiMiddleware, node=node, skip=["/health"])
    as_wsgi = partial(WsgiMiddleware, node=node, skip=["/health"])
    for name, wrapped, bare, round_of in (
        ("ASGI, the floor", partial(least_asgi, node), asgi, asgi_round),
        ("ASGI", as_asgi(asgi), asgi, asgi_round),
        ("ASGI, a handler that waits", as_asgi(waiting), waiting, asgi_round),
        ("ASGI, reading ahead", as_asgi(asgi), asgi, partial(asgi_round, is_uvicorn=False)),
        ("the same, a handler that waits", as_asgi(waiting), waiting, partial(asgi_round, is_uvicorn=False)),
        ("WSGI, the floor", partial(least_wsgi, node), wsgi, wsgi_round),
        ("WSGI", as_wsgi(wsgi), wsgi, wsgi_round),
        ("WSGI, a body that is no list", as_wsgi(streaming), streaming, wsgi_round),
    ):
        found[name] = added_us(round_of(wrapped, requests), round_of(bare, requests), rounds)
    for name, others in ("ASGI with baggage in and out", str), ("and another's member", _other_member):
        asgi_round(as_asgi(calling), requests)()
        called = draw_requests(lambda: requests[0]["sent"] + others())  # noqa: B023
        found[name] = added_us(asgi_round(as_asgi(calling), called), asgi_round(asgi, called), rounds)
    found["bytes of our member"] = len(requests[0]["sent"])
    assert node.close(60) and node.stats().acknowledged == (10 * rounds + 2) * REQUESTS, node.stats()
    return found


def _other_member() -> str:
    return f",session={os.urandom(8).hex()}"


def peers(experiments: int, rounds: int) -> dict[str, float]:
    """Around a Starlette app, which the exporters need. OpenTelemetry exports nothing, and keeps no span."""
    from opentelemetry.instrumentation.asgi import OpenTelemetryMiddleware
    from opentelemetry.sdk.metrics import MeterProvider
    from opentelemetry.sdk.metrics.export import InMemoryMetricReader
    from starlette.applications import Starlette
    from starlette.routing import Mount

    node, requests = ready_node(experiments), draw_requests()
    app = Starlette(routes=[Mount("", asgi)])
    meters = MeterProvider([InMemoryMetricReader()])
    wrapped: dict[str, Any] = {
        "Starlette under ours": AsgiMiddleware(app, node),
        "under OpenTelemetry's": OpenTelemetryMiddleware(
            app, meter_provider=meters, exclude_spans=["receive", "send"]
        ),
    }
    if importlib.util.find_spec("starlette_exporter"):
        exporter = importlib.import_module("starlette_exporter")
        wrapped["under starlette-exporter"] = exporter.PrometheusMiddleware(
            app, group_paths=False, filter_unhandled_paths=False
        )
    bare = asgi_round(app, requests)
    return {name: added_us(asgi_round(each, requests), bare, rounds) for name, each in wrapped.items()}


def create_experiments(count: int) -> None:
    from switchback.cli.client import Client  # The processes that are timed import only the SDK.
    from switchback.schedule.files import parse_experiment
    from verification.harness.creating import create_soon

    for name in (f"of-{count}-number-{number}" for number in range(count)):
        text = EXPERIMENT.format(name=name, cluster=f"of-{count}", start="2100-01-01T00:00:00Z")
        experiment = parse_experiment(text.encode(), name).experiment
        create_soon(Client(), experiment, lambda: (int(time.time()) + 3) * 1_000_000)


def main() -> None:
    from switchback.deploy.install import Install

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--experiments", type=int, nargs="+", default=[1, 100])
    parser.add_argument("--rounds", type=int, default=41)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        (install := Install(Path(folder, "install"))).up(1)
        os.environ |= {"SWITCHBACK_CONFIG": str(install.config_path), "SWITCHBACK_SPOOL": folder}
        try:
            for count in options.experiments:
                create_experiments(count)
                print(f"With {count} experiments")
                for work in own, peers:
                    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
                        for name, figure in pool.submit(work, count, options.rounds).result().items():
                            print(f"  {name:32}{figure:8.2f}", flush=True)
        finally:
            install.down()


if __name__ == "__main__":
    main()
