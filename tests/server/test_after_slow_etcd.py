"""The verdict on a server whose heartbeat is still on its way when etcd turns quick again."""

import asyncio
import ssl
from types import SimpleNamespace

import pytest

from switchback.clock import SECOND_US
from switchback.metadata.etcd import EtcdMeta
from switchback.server.placement.health import Health, HealthMonitor
from verification.simulation.loop import simulated


@pytest.mark.parametrize("last_revision", [2, 3])
def test_a_server_that_answers_is_not_taken_for_dead_just_after_etcd_was_slow(last_revision):
    clock = SimpleNamespace(monotonic_us=lambda: now_us)
    health, now_us = HealthMonitor(clock, 2), SECOND_US
    for took_us, revision in [(3 * SECOND_US, n) for n in range(3)] + [(1000, last_revision)] * 3:
        sent_us, now_us = now_us, now_us + took_us
        health.heartbeat_written(sent_us)
        health.called("peer", answered=True)
        health.saw({"peer": (SimpleNamespace(at_us=None, stopped=False, able=True), revision)}, None)
        now_us += SECOND_US
    assert health.of_server("peer") is not Health.DOWN


@simulated
async def test_writes_leave_a_member_that_is_slow_though_it_answers_in_time():
    takes_s = {"https://a.invalid:1": 0.9, "https://b.invalid:1": 0.01}
    meta = EtcdMeta(list(takes_s), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    meta._post = lambda endpoint, *_: asyncio.sleep(takes_s[endpoint], b"")
    assert [(await meta._send_once("", b""))[0] for _ in range(3)] == [0, 1, 1]
