"""Open bugs of the clients and the doors. Each test fails until its bug is fixed."""

import asyncio
import struct

import pytest

import switchback
from switchback.agent.apps.clients import SILENCE_US, Clients
from switchback.agent.middleware import AsgiMiddleware
from switchback.clock import SECOND_US
from switchback.node.integrations.baggage import StampCarrier
from switchback.node.relayed.protocol import PROTOCOL, Hello
from switchback.node.relayed.rows import ClientFile, SlotRecorder
from switchback.node.spool.page import Shape
from switchback.relay.files import Record, ServedFile
from switchback.wire.limits import MAX_METRICS
from switchback.wire.stamp import Arm, Stamp, Status, encode_token
from tests.agent.sample_apps import ListeningNode, as_called_by


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def language():
    return "python"


@is_open("An evaluation does not make a named client known.")
def test_a_named_client_that_crashes_before_its_first_record_call_is_a_death():
    (clients := Clients()).note_alive("job", 0)
    dead = [each for at_us in range(0, 2 * SILENCE_US, SECOND_US) for each in clients.take_dead(at_us)]
    assert [death.node for death in dead] == ["job"]


@is_open("The middleware sees a hang-up only in a turn of the loop.")
def test_a_hang_up_is_not_0_beneath_an_asgi_handler_that_never_waits():
    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 200, "headers": []})
        await send({"type": "http.response.body", "body": b"late"})

    async def receive():
        return {"type": "http.disconnect"}

    async def send(_):
        pass

    node, scope = ListeningNode(), {"type": "http", "method": "GET", "path": "/", "headers": []}
    asyncio.run(as_called_by("uvicorn.protocols.http")(AsgiMiddleware(app, node), scope, receive, send))
    (row,) = node.rows
    assert row.get("abandoned") != 0


@is_open("A relay's client that has had no table signs with a key that nobody knows.")
def test_a_caller_whose_relay_is_away_is_believed_to_have_run_control(machine, monkeypatch):
    def carrier(node):
        keys = node.signing_keys + node.caller_keys
        return StampCarrier("cache-01", node.config.node_token, int, lambda: keys)

    monkeypatch.setenv("SWITCHBACK_RELAY", str(machine.folder))
    with switchback.connect("cache-01") as callee:
        if not callee.wait_ready(90):
            raise TimeoutError
        callee.begin().discard()
        reader = carrier(callee)
    machine.stop_relay()
    with switchback.connect("cache-01") as caller:
        member = carrier(caller).header(encode_token([]))
    assert reader.doubt_in(member, encode_token([Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED)]))


@pytest.mark.parametrize(
    "characters", [8, pytest.param(125, marks=is_open("Its names do not fit in a slot."))]
)
def test_the_widest_row_gets_to_a_relay(tmp_path, characters):
    served = ServedFile.create(tmp_path, Record(Hello(PROTOCOL, "c", "job", 1), "boot", ""))
    (recorder := SlotRecorder(lambda: None)).use(file := ClientFile(tmp_path, served.path.name))
    names = tuple(f"{number:0{characters}}" for number in range(MAX_METRICS))
    recorder.append(Shape((), names), struct.pack(f"<{MAX_METRICS}dq", *[1] * MAX_METRICS, 1))
    file.release()
    served.remove()
    assert not recorder.held
