"""The middleware and the OpenFeature provider, over real nodes."""

import asyncio
import time
from contextvars import copy_context
from wsgiref.util import setup_testing_defaults
from wsgiref.validate import validator

import duckdb
import pytest
from openfeature import api
from openfeature.evaluation_context import EvaluationContext
from openfeature.exception import ErrorCode
from openfeature.track import TrackingEventDetails

import switchback
from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current
from switchback.agent.openfeature import SwitchbackProvider
from switchback.errors import InputError
from switchback.wire.stamp import Status
from tests.waiting import until, until_stamped


@pytest.fixture
def node(rig):
    rig.create(
        block="2s", arms="control.size = 1\ntreatment.size = 2", metrics=("case", "error", "latency_ms")
    )
    with switchback.connect("a") as node:
        until(lambda: fresh_block(node))
        yield node
    api.clear_providers()


def fresh_block(node):
    return any(stamp.status is Status.CONFIRMED for stamp in node.begin().stamps)


def stored(rig, node, columns):
    assert node.flush(60)
    rig.sealed_past("e", "a", time.time())
    rig.cli("export", "e", rig.folder / "out")
    query = f'SELECT {columns} FROM read_parquet(?) ORDER BY metrics."case"'
    return duckdb.connect().sql(query, params=[str(rig.folder / "out/raw/*.parquet")]).fetchall()


def test_labels_come_from_the_middleware_and_from_track(rig, node):
    api.set_provider_and_wait(SwitchbackProvider(node))
    client = api.get_client()

    def app(environ, start_response):
        current().label(route="/a")
        client.track("case", None, TrackingEventDetails(0, {"labels": {"tier": 1}, "user": "private"}))
        start_response("200 OK", [])
        return [b""]

    list(WsgiMiddleware(app, node)({}, lambda *_: None))
    context = EvaluationContext(
        attributes={"stamp": client.get_string_details("e", "").flag_metadata["stamp"]}
    )
    client.track("case", context, TrackingEventDetails(1, {"labels": {"route": "/b"}}))
    assert stored(rig, node, "labels") == [('{"route":"/a","tier":"1"}',), ('{"route":"/b"}',)]


def test_each_request_is_recorded_once_with_its_outcome(rig, node):
    async def asgi(scope, receive, send):
        current().metrics["case"] = case = int(scope["path"])
        if case == 2:
            raise RuntimeError
        await send({"type": "http.response.start", "status": 503 if case == 1 else 404})
        await asyncio.sleep(0.02)
        await send({"type": "http.response.body"})
        current().metrics["case"] = -1

    async def discard(message):
        pass

    def wsgi(environ, start_response):
        current().metrics["case"] = case = int(environ["PATH_INFO"][1:])
        start_response("200 OK", [("Content-Type", "text/plain")])
        return [b"whole"] if case == 3 else stream(case)

    def stream(case):
        time.sleep(0.02)
        yield current().arm("e").encode()
        if case == 5:
            raise RuntimeError

    def get(path):
        setup_testing_defaults(environ := {"PATH_INFO": path, "SCRIPT_NAME": "", "QUERY_STRING": ""})
        body = validator(WsgiMiddleware(wsgi, node, skip=["/9"]))(environ, lambda *_: None)
        try:
            return b"".join(body)
        finally:
            body.close()

    def ask(path):
        asyncio.run(AsgiMiddleware(asgi, node)({"type": "http", "path": path, "headers": []}, None, discard))

    ask("0"), ask("1"), get("/3"), get("/4")
    for failing, path in (ask, "2"), (get, "/5"):
        with pytest.raises(RuntimeError):
            failing(path)
    with pytest.raises(InputError, match="No request is being measured"):
        get("/9")
    rows = stored(rig, node, 'metrics."case", metrics.error, metrics.latency_ms')
    assert [row[:2] for row in rows] == [(0, 0), (1, 1), (2, 1), (3, 0), (4, 0), (5, 1)]
    assert rows[0][2] >= 20 and rows[4][2] >= 20


def open_request(node, baggage=""):
    """A request whose response has not ended, and the body that keeps it so."""
    seen = []
    body = WsgiMiddleware(lambda *_: seen.append(current()) or iter(()), node)(
        {"HTTP_BAGGAGE": baggage}, None
    )
    return seen[0], body


def status(visit):
    return visit.request.stamps[0].status


def test_baggage_detects_a_mix_and_never_changes_the_arm(node):
    def confirmed():
        return status((found := open_request(node))[0]) is Status.CONFIRMED and found

    first, _body = until(confirmed)

    def mixed_in_the_other_arm():
        visit, body = open_request(node, first.baggage())
        return visit.arm("e") != first.arm("e") and status(visit) is Status.MIXED and (visit, body)

    other, _other_body = until(mixed_in_the_other_arm)
    assert other.settings("e") != first.settings("e")
    assert until(
        lambda: (v := confirmed()) and status(open_request(node, v[0].baggage())[0]) is Status.CONFIRMED
    )
    foreign = first.baggage().replace("switchback.a", "switchback.b")
    assert all(status(open_request(node, foreign)[0]) is not Status.MIXED for _ in range(3))


@pytest.mark.parametrize("value", ["junk", "kA", "", "kA;signed=1.0123456789abcdef01234567"])
def test_an_outside_caller_cannot_get_a_request_excluded(node, value):
    statuses = {status(open_request(node, f"switchback.a={value}")[0]) for _ in range(20)}
    assert Status.MIXED not in statuses
    assert until(lambda: status(open_request(node, f"switchback.a={value}")[0]) is Status.CONFIRMED)


def test_a_request_that_has_ended_holds_no_arm_after_a_halt(rig, node):
    api.set_provider_and_wait(SwitchbackProvider(node))
    contexts = []

    async def app(scope, receive, send):
        if scope["path"] == "/health":
            with pytest.raises(InputError):
                current()
        elif current().arm("e") == "treatment":
            contexts.append(copy_context())  # As a task that the handler starts would.
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body"})

    def ask(path):
        scope = {"type": "http", "path": path, "headers": []}
        asyncio.run(AsgiMiddleware(app, node, skip=["/health"])(scope, None, lambda _: asyncio.sleep(0)))
        return contexts

    (context,) = until(lambda: ask("/"))
    rig.cli("halt", "e")
    until_stamped([node], Status.HALTED)
    assert context.run(api.get_client().get_string_value, "e", "control") == "control"
    assert context.run(current).arm("e") == "control"
    context.run(ask, "/health")


def test_reading_a_setting_as_a_flag_warns_of_nothing(node, caplog):
    assert SwitchbackProvider(node).resolve_integer_details("e.size", -1).value in (1, 2)
    node.close()
    assert "no running or waiting experiment" not in caplog.text


def test_track_records_under_the_stamp_of_the_evaluation(rig, node):
    api.set_provider_and_wait(provider := SwitchbackProvider(node))
    client = api.get_client()
    flag = until(lambda: (found := client.get_string_details("e", "control")).reason == "SPLIT" and found)
    context = EvaluationContext(attributes={"stamp": flag.flag_metadata["stamp"]})
    until(lambda: client.get_string_value("e", "control") != flag.value)
    assert client.get_float_value("e.size", 0.0, context) == {"control": 1, "treatment": 2}[flag.value]
    assert client.get_boolean_details("e", False).error_code == ErrorCode.TYPE_MISMATCH
    assert client.get_string_details("absent", "").error_code == ErrorCode.FLAG_NOT_FOUND
    for _ in range(2):
        client.track("case", context, TrackingEventDetails(1, {"error": True, "note": "text"}))
    assert provider.untracked == 1

    def app(environ, start_response):
        client.track("case", None, TrackingEventDetails(2))
        start_response("200 OK", [])
        return [client.get_string_value("e", "").encode()]

    (arm,) = WsgiMiddleware(app, node)({}, lambda *_: None)
    rows = stored(rig, node, "stamp_arm, metrics.error, stamp_block")
    assert rows[0] == (flag.value, 1, flag.flag_metadata["block"]) and [row[:2] for row in rows[1:]] == [
        (arm.decode(), 0)
    ]


def test_changing_a_flags_value_changes_no_other_requests(rig, node):
    rig.create("tiers", arms="control.sizes = [1]\ntreatment.sizes = [1]")
    provider = SwitchbackProvider(node)
    until(lambda: provider.resolve_object_details("tiers.sizes", []).value).append(2)
    assert provider.resolve_object_details("tiers.sizes", []).value == [1]
