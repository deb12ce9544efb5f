"""Asking the user's command. No shell runs it, and the question travels in its environment."""

import asyncio
import math
import os
import threading
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Annotated, NamedTuple

import msgspec

from switchback.agent.targets.command import run
from switchback.agent.targets.target import TargetError
from switchback.errors import UnavailableError
from switchback.spans import Span

AT_ONCE = 4
_EPOCH = datetime.fromtimestamp(0, UTC)
_EXAMPLE = '{"count": 120, "sum": 7}'


class Answer(NamedTuple):
    rows: int
    total: float


class _Printed(msgspec.Struct, forbid_unknown_fields=True):
    count: Annotated[int, msgspec.Meta(ge=0, lt=1 << 53)]
    sum: float | None
    """SQL's sum of no rows is null."""
    partial: bool = False


class Query:
    def __init__(self, command: Sequence[str], timeout_s: float) -> None:
        self._command, self._timeout_s = command, timeout_s
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def ask(self, metric: str, cluster: str, window: Span) -> Answer:
        """Raises UnavailableError unless the answer is whole."""
        env = os.environ | {
            "SWITCHBACK_METRIC": metric,
            "SWITCHBACK_CLUSTER": cluster,
            "SWITCHBACK_FROM": _instant(window[0]),
            "SWITCHBACK_TO": _instant(window[1]),
        }
        interrupted = threading.Event()
        async with self._turns:
            try:
                output = await asyncio.to_thread(run, self._command, b"", self._timeout_s, interrupted, env)
            except (TargetError, OSError) as error:
                raise UnavailableError(str(error)) from error
            finally:
                interrupted.set()
        return answer_in(output)


def answer_in(output: bytes) -> Answer:
    """Numbers may be in quotes, as some warehouses print them."""
    try:
        printed = msgspec.json.decode(output, type=_Printed, strict=False)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UnavailableError(f"it must print one JSON object, such as {_EXAMPLE}: {error}") from error
    if printed.partial:
        raise UnavailableError("it says that its answer is partial")
    if (printed.sum is None and printed.count) or not math.isfinite(printed.sum or 0):
        raise UnavailableError("it printed a count, and no finite sum")
    return Answer(printed.count, printed.sum or 0.0)


def _instant(time_us: int) -> str:
    return (_EPOCH + timedelta(microseconds=time_us)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
