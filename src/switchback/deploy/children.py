"""Run one child of the launcher for as long as its data is where it left it."""

import asyncio
import logging
import os
from collections.abc import AsyncIterator, Coroutine, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

from switchback.durable import make_folder
from switchback.periods import next_period
from switchback.service.processes import end

RESTART_PAUSE_S = 1.0
_TIMER_SLACK = Path("/proc/self/timerslack_ns")
Result = TypeVar("Result")
log = logging.getLogger(__name__)


@asynccontextmanager
async def child(
    command: Sequence[str],
    grace_s: float,
    env: Mapping[str, str] | None = None,
    timer_slack_ns: int = 0,
    stdin: int = asyncio.subprocess.DEVNULL,
) -> AsyncIterator[asyncio.subprocess.Process]:
    """The process has ended by the time that the block is left."""
    with _timer_slack(timer_slack_ns):
        process = await asyncio.create_subprocess_exec(*command, stdin=stdin, env=env)
    try:
        yield process
    finally:
        await end(process, grace_s)


@contextmanager
def _timer_slack(slack_ns: int) -> Iterator[None]:
    """How late Linux may fire a timer, which a child inherits. 0 is the default."""
    with suppress(OSError):
        _TIMER_SLACK.write_text(str(slack_ns))
    try:
        yield
    finally:
        with suppress(OSError):
            _TIMER_SLACK.write_text("0")


async def displaced(folder: Path) -> None:
    """Return once the folder is deleted or swapped: a process would go on syncing files that are gone."""
    make_folder(folder)
    held = os.open(folder, os.O_RDONLY)  # While it is open, no new folder can take its inode.
    try:
        with suppress(FileNotFoundError):
            while os.path.samestat(os.fstat(held), folder.stat()):
                await next_period(1)
    finally:
        os.close(held)
    log.warning("%s was deleted or replaced while in use", folder)


async def first(*racers: Coroutine[Any, Any, Result]) -> Result:
    """The outcome of whichever ends first. The others are cancelled, and have ended on return."""
    tasks = [asyncio.create_task(racer) for racer in racers]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return next(task for task in tasks if task in done).result()
