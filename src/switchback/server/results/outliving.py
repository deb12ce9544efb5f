"""Work that goes on if its caller gives up, so that a retry finds it done."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from switchback.errors import UnavailableError
from switchback.http_client import CATCHING_UP

T = TypeVar("T")


class CatchingUpError(UnavailableError):
    """The work was not done in time, and goes on."""


def headers_of(error: Exception) -> dict[str, str]:
    return {CATCHING_UP: "1"} if isinstance(error, CatchingUpError) else {}


def outliving(work: Coroutine[Any, Any, T]) -> "asyncio.Future[T]":
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return asyncio.shield(task)
