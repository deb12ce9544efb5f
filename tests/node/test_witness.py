"""The stream that a node leaves open when it closes on an exception, to see how its process ends."""

import contextlib
import signal

import msgspec
import pytest

import switchback
from switchback.clock import SECOND_US, SystemClock
from switchback.config import load_config
from switchback.node.exits import EXIT_TIMEOUT_S
from switchback.node.running import RunningStream
from tests.node.processes import run
from tests.node.test_deaths import deaths
from tests.waiting import until

FAIL = """
import contextlib
with contextlib.suppress(KeyError), switchback.connect("cache-01") as node:
    assert node.wait_ready(90)
    raise KeyError
assert all(each.wait_ready(90) for each in node._neighbours())
"""


@pytest.mark.parametrize(
    ("then", "streams"),
    [("assert switchback.connect('cache-01').wait_ready(90)", 3), (FAIL, 4)],
    ids=["lives", "fails"],
)
def test_a_process_that_connects_again_after_an_exception_dies_once(platform, then, streams):
    run(f"{FAIL}{then}\nsignal.raise_signal(signal.SIGKILL)", -signal.SIGKILL)
    with switchback.connect("cache-01"):
        until(lambda: sum(bool(each.close) for each in list(platform.streams.values())) == streams)
    assert len(deaths(platform)) == 1


def test_a_witness_that_has_called_in_vain_for_as_long_as_an_exit_would_does_not_delay_that(
    platform, monkeypatch
):
    class Clock(SystemClock):
        ahead_us = 0

        def monotonic_us(self):
            return super().monotonic_us() + self.ahead_us

    config, clock = msgspec.structs.replace(load_config(None), ingest=("127.0.0.1:0",)), Clock()
    node = switchback.connect("cache-01", config=config, clock=clock)
    with contextlib.suppress(KeyError):
        try:
            raise KeyError
        finally:
            node.close(0)
    (witness,), close, timeouts_s = node._neighbours(), RunningStream.close, []
    monkeypatch.setattr(
        RunningStream, "close", lambda *call, **how: timeouts_s.append(call[1]) or close(*call, **how)
    )
    clock.ahead_us = EXIT_TIMEOUT_S * SECOND_US
    witness.close(EXIT_TIMEOUT_S)
    assert timeouts_s == [0]
