"""`python -m switchback.server SETTINGS.toml`: the process that the launcher starts.

The server starts its workers with the same command, followed by the number of a slot.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import sys
from collections.abc import Coroutine
from pathlib import Path

import msgspec
import uvloop

from switchback.errors import SwitchbackError
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.server.settings import STANDBY_VARIABLE, ServerSettings
from switchback.service.logs import add_fields, start_logging


def _role(settings: ServerSettings) -> Coroutine[None, None, None]:
    """Each imports only what it needs. All load numpy, which must follow the settings in `main`."""
    if STANDBY_VARIABLE in os.environ:
        from switchback.server.standby import stand_by

        return stand_by(settings)
    if sys.argv[2:]:
        from switchback.server.worker import work

        return work(settings, int(sys.argv[2]))
    from switchback.server.app import serve

    return serve(settings, [sys.executable, "-m", "switchback.server", sys.argv[1]])


async def _serve_until_signalled(settings: ServerSettings) -> None:
    serving = asyncio.create_task(_role(settings))
    gc.freeze()
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await serving


def main() -> None:
    start_logging("server")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # its idle threads spin
    keep_freed_buffers()
    gc.set_threshold(20_000)
    try:
        settings = msgspec.toml.decode(Path(sys.argv[1]).read_bytes(), type=ServerSettings)
        add_fields(server=settings.name, worker=int(sys.argv[2]) if sys.argv[2:] else 0)
        uvloop.run(_serve_until_signalled(settings))
    except (SwitchbackError, OSError, msgspec.DecodeError) as error:
        logging.getLogger("switchback").critical("The server cannot run: %s", error)
        sys.exit(1)


if __name__ == "__main__":
    main()
