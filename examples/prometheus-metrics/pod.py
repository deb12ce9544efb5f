"""A service that knows nothing of Switchback. Usage: pod.py PORT SETTINGS_FILE."""

import asyncio
import json
import random
import sys
import time
from pathlib import Path

from aiohttp import web
from prometheus_client import Histogram, generate_latest

DURATION = Histogram("http_request_duration_seconds", "Of requests.", ["code"])
scraped = asyncio.Event()


async def search(_: web.Request) -> web.Response:
    """It waits for its batch to leave, and then for a backend."""
    began_s, window_ms = time.monotonic(), json.loads(Path(sys.argv[2]).read_text())["batch_window_ms"]
    await asyncio.sleep((window_ms + random.expovariate(1 / 20)) / 1000)
    DURATION.labels("200").observe(time.monotonic() - began_s)
    return web.Response()


async def metrics(_: web.Request) -> web.Response:
    scraped.set()
    return web.Response(body=generate_latest(), headers={"Content-Type": "text/plain; version=0.0.4"})


async def ready(_: web.Request) -> web.Response:
    """Prometheus takes seconds to find a pod, which is long beside this example's blocks."""
    await scraped.wait()
    return web.Response()


app = web.Application()
app.add_routes(web.get(f"/{handler.__name__}", handler) for handler in (search, metrics, ready))
web.run_app(app, host="127.0.0.1", port=int(sys.argv[1]), print=None)
