"""Prints how much of their limits and deadlines the passing cases used, the worst first.

It counts each `until` and `Limit`, and each case's own timeout. On the wall clock, it also counts the
timeouts that tests give to a process, a node or `asyncio.timeout`. A wait that ran out is left out, since a
case that then passes meant it to.
"""

import asyncio
import functools
import inspect
import subprocess
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

import pytest

from switchback.node.sdk import Node
from tests.phases import MARK
from verification.harness import margins
from verification.harness.margins import Margin

HALF, FEWEST_ROWS, MOST_ROWS = 0.5, 10, 40
WAITS = {subprocess.Popen: ("wait", "communicate"), Node: ("wait_ready", "flush", "close")}
_OURS = "tests/", "verification/", "examples/", "benchmarks/"


def _noting(wait: Callable[..., Any]) -> Callable[..., Any]:
    signature = inspect.signature(wait)

    @functools.wraps(wait)
    def timed(*arguments: object, **options: object) -> Any:
        began_s = time.monotonic()
        answer = wait(*arguments, **options)
        given = signature.bind(*arguments, **options).arguments
        timeout_s = given.get("timeout", signature.parameters["timeout"].default)
        if timeout_s and answer is not False and margins.caller().startswith(_OURS):
            margins.note(time.monotonic() - began_s, timeout_s, "s")
        return answer

    return timed


class _NotingTimeout(asyncio.Timeout):
    def __init__(self, delay_s: float, place: str) -> None:
        super().__init__(asyncio.get_running_loop().time() + delay_s)
        self._delay_s, self._place = delay_s, place

    async def __aexit__(self, kind: Any, *error: Any) -> bool | None:
        if kind is None and (when_s := self.when()):
            left_s = when_s - asyncio.get_running_loop().time()
            margins.note(self._delay_s - left_s, self._delay_s, "s", self._place)
        return await super().__aexit__(kind, *error)


def _timeout(delay: float | None) -> asyncio.Timeout:
    if delay and (place := margins.caller()).startswith(_OURS):
        return _NotingTimeout(delay, place)
    return asyncio.timeouts.timeout(delay)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    margins.take()
    if not (item.config.getoption("margins") and item.get_closest_marker(MARK)):
        return (yield)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(asyncio, "timeout", _timeout)
        for owner, names in WAITS.items():
            for name in names:
                patch.setattr(owner, name, _noting(getattr(owner, name)))
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.when == "call" and report.passed:
        own = item.get_closest_marker("timeout")
        allowed_s = float(own.args[0] if own else item.config.getini("timeout") or 0)
        margins.note(report.duration, allowed_s, "s", f"the timeout of {item.location[0]}")
        report.margins = [tuple(each) for each in margins.take()]
    return report


class Table:
    def __init__(self, file: Path) -> None:
        self._file = file
        self._worst: dict[str, tuple[Margin, str]] = {}

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        for margin in map(Margin._make, getattr(report, "margins", ())):
            row = margin, report.nodeid
            self._worst[margin.place] = max(row, self._worst.get(margin.place, row))

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        if not (rows := sorted(self._worst.values(), reverse=True)):
            return
        lines = [
            f"{margin.share:4.0%}  {margin.text:<18} {margin.place}  {case.rpartition('::')[2][:100]}"
            for margin, case in rows
        ]
        self._file.parent.mkdir(parents=True, exist_ok=True)
        self._file.write_text("\n".join([*lines, ""]))
        over = sum(margin.share > HALF for margin, _ in rows)
        terminalreporter.section(f"{over} of {len(rows)} limits were over half used. {self._file} has all")
        terminalreporter.line("\n".join(lines[: min(max(over, FEWEST_ROWS), MOST_ROWS)]))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--margins", type=Path, metavar="FILE", help="Print the tightest margins, and list all here."
    )


def pytest_configure(config: pytest.Config) -> None:
    if (file := config.getoption("margins")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Table(file))
