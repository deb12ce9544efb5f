"""`python -m switchback.server SETTINGS.toml`: the process that the launcher starts.

The server starts its workers with the same command, followed by a role and a number.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import sys
from pathlib import Path

import msgspec
import uvloop

from switchback.errors import SwitchbackError
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.server.placement.workers import slots_for
from switchback.server.settings import ServerSettings
from switchback.server.worker_link import started_early, to_server
from switchback.service.logs import add_fields, start_logging
from switchback.service.processes import usable_cores

READER_NICENESS = 5
"""Ingest goes first, also while the reader imports its code after a restart of all."""


async def _play_role(settings: ServerSettings) -> None:
    """Each imports only what it needs. Some load numpy, which must follow the settings in `main`."""
    match sys.argv[2:]:
        case ["door", _]:
            from switchback.server.door.process import keep_door

            return await keep_door(settings, *await to_server())
        case ["reader", _]:
            os.nice(READER_NICENESS)
            from switchback.server.reader_process import read

            return await read(settings)
        case ["owner", number]:
            from switchback.server.owner_process import own

            return await own(settings, int(number))
    command = [sys.executable, "-m", "switchback.server", sys.argv[1]]
    async with started_early(command, slots_for(usable_cores())) as start_worker:
        from switchback.server.app import serve

        gc.freeze()
        await serve(settings, start_worker)


async def _serve_until_signalled(settings: ServerSettings) -> None:
    serving = asyncio.create_task(_play_role(settings))
    asyncio.get_running_loop().call_soon(gc.freeze)  # After the role's imports.
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await serving


def main() -> None:
    start_logging("server")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # its idle threads spin
    if sys.argv[2:3] not in (["door"], ["reader"]):  # These would keep what a flood or an analysis left.
        keep_freed_buffers()
    gc.set_threshold(20_000)
    try:
        settings = msgspec.toml.decode(Path(sys.argv[1]).read_bytes(), type=ServerSettings)
        add_fields(server=settings.name, worker=" ".join(sys.argv[2:]) or 0)
        uvloop.run(_serve_until_signalled(settings))
    except (SwitchbackError, OSError, msgspec.DecodeError) as error:
        logging.getLogger("switchback").critical("The server cannot run: %s", error)
        sys.exit(1)


if __name__ == "__main__":
    main()
