"""A door makes a full collection only after hours, so a closed connection must need none."""

import gc
import weakref

from tests.server.test_listener import dial  # noqa: F401
from tests.storage.waiting import until


async def test_a_closed_connection_is_freed_without_the_collector(dial):  # noqa: F811
    _, writer, echo = await dial()
    gc.disable()
    try:
        transport = weakref.ref(echo.transport)
        writer.transport.abort()
        await echo.lost.wait()
        del echo
        await until(lambda: transport() is None)
    finally:
        gc.enable()
