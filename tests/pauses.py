"""`pytest --pauses 1.5` pauses each case's own processes at random, each time for up to 1.5 s.

It shows a race in a few runs, where plain repeats need hundreds. A failed case lists its pauses. A case that
asserts a time shorter than a pause will rightly fail, so choose the length by what the case promises.
"""

import random
import re
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--pauses", type=float, default=0, metavar="SECONDS", help=__doc__.partition("\n")[0])
    parser.addoption("--runs", type=int, default=1, help="Run each case this many times. Each must pass.")


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if (runs := metafunc.config.getoption("runs")) > 1:
        metafunc.parametrize("_pauses", range(runs), indirect=True, ids="run{}".format)


@pytest.fixture(autouse=True)
def _pauses(request: pytest.FixtureRequest) -> Iterator[None]:
    if not (longest_s := request.config.getoption("pauses")):
        yield
        return
    ended, pauses = threading.Event(), []

    def keep_pausing() -> None:
        chance = random.Random()
        while not ended.wait(chance.uniform(0, 2 * longest_s)):
            with suppress(psutil.Error, OSError, IndexError):
                process = chance.choice(psutil.Process().children(recursive=True))
                length_s, command = chance.uniform(0, longest_s), " ".join(process.cmdline())
                pauses.append(f"{time.strftime('%T')}, {length_s:.2f} s, {process.pid}: {command[:200]}")
                pause(process, length_s, ended)

    (thread := threading.Thread(target=keep_pausing, daemon=True)).start()
    yield
    ended.set()
    thread.join()
    print("Paused:", *pauses, sep="\n")


def pause(process: psutil.Process, length_s: float, ended: threading.Event) -> None:
    """A process that the case has stopped, before or meanwhile, stays stopped."""
    if process.status() != psutil.STATUS_STOPPED:
        process.suspend()
        ended.wait(length_s)
        if process.status() != psutil.STATUS_STOPPED or not _has_pending_stop(process):
            process.resume()


def _has_pending_stop(process: psutil.Process) -> bool:
    pending = re.findall(r"ShdPnd:\s+(\w+)", Path(f"/proc/{process.pid}/status").read_text())[0]
    return bool(int(pending, 16) >> (signal.SIGSTOP - 1) & 1)
