"""What Go and Java tell the services that they call, when their relay has gone or gives no fingerprints."""

import signal

import pytest

from switchback.wire.stamp import Status
from tests.contracts.clients.kinds import KINDS
from tests.contracts.clients.test_baggage import call
from tests.relay.machine import patched, told
from tests.waiting import until

pytestmark = [pytest.mark.wall_clock, pytest.mark.parametrize("language", ["go", "java"])]
WITHOUT_FINGERPRINTS = patched(
    "import re, switchback.relay.tables as t; t.TRUSTED_US *= 5; t.COVERED_US *= 5; framed = t.framed\n"
    't.framed = lambda body: framed(re.sub(rb\',"fingerprints":"[^"]*"\', b\'\', body))'
)


def test_a_relay_of_the_last_release_gives_the_arm_and_no_baggage(machine, platform, language):
    machine.stop_relay()
    machine.start_relay(program=WITHOUT_FINGERPRINTS)
    port = machine.client().listen(server=KINDS[language].servers[0])
    assert call(port, 0, "user=1") == "user=1"
    assert [each.status for each in until(platform.rows)[0].stamps] == [Status.CONFIRMED]


def test_a_service_that_has_served_nothing_still_signs_once_its_relay_has_gone(machine, platform, language):
    client = machine.driver()
    assert client.connect(cluster="cache-01")
    port = client.listen(server=KINDS[language].servers[0])
    until(lambda: told(platform, "clients"))
    (stream,) = (each for each in platform.streams.values() if not each.close)
    polled_us = platform.now_us() + 1_000_000
    until(lambda: stream.watermark_us > polled_us)
    machine.stop_relay(signal.SIGKILL)
    for file in machine.files():
        with file.open("r+b") as opened:  # As when its table has run out.
            opened.seek(8)
            opened.write(bytes(8))
    assert call(port, 0).startswith("switchback.cache-01=")
