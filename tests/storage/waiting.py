"""Wait for a state, never for a time."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from switchback.errors import UnavailableError
from verification.harness.explaining import explained

T = TypeVar("T")


async def until(condition: Callable[[], object], timeout_s: float = 120) -> None:
    try:
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(0.1)
    except TimeoutError as error:
        error.add_note(f"Waited {timeout_s:g} s in vain for {explained(condition)}")
        raise


async def once_available(call: Callable[[], Awaitable[T]], timeout_s: float = 120) -> T:
    async with asyncio.timeout(timeout_s):
        while True:
            try:
                return await call()
            except UnavailableError:
                await asyncio.sleep(0.1)
