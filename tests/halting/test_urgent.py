"""A halt does not wait for a server that says nothing."""

import contextlib
import threading
from types import SimpleNamespace

import pytest

from switchback.cli import client as client_module
from switchback.cli.client import Client, NoServerError
from switchback.errors import UnavailableError
from switchback.http_client import CATCHING_UP, RefusedError


def client_of(answers, headers=(), patience_s=0):
    config = SimpleNamespace(api=list(answers), admin_token="token", tls=lambda: None)
    client = Client(config, patience_s=patience_s)

    @contextlib.contextmanager
    def request(server, *_):
        yield SimpleNamespace(
            status=answers[server](),
            read=lambda: b'{"error": "%s"}' % server.encode(),
            getheader=dict(headers).get,
        )

    client._request = request
    return client


def refuse():
    raise UnavailableError("refused")


def test_the_next_server_is_asked_while_the_first_hangs():
    released = threading.Event()
    client = client_of({"hung": lambda: released.wait() and 200, "down": refuse, "up": lambda: 200})
    assert client.call("POST", "/halt", urgent=True) == {"error": "up"}
    released.set()


def test_every_server_s_answer_is_kept_when_none_succeeds():
    client = client_of(
        {"slow": lambda: threading.Event().wait(0.2) or 503, "down": refuse, "quick": lambda: 503}
    )
    with pytest.raises(NoServerError) as raised:
        client.call("POST", "/halt", urgent=True)
    assert raised.value.answers.keys() == {"slow", "quick"}


def test_only_servers_that_take_no_call_are_said_to_need_starting():
    def closed():
        raise RefusedError("nobody listens")

    for other, advice in (closed, "Start them"), (lambda: 503, "Try again"), (refuse, "Try again"):
        with pytest.raises(NoServerError, match=advice):
            client_of({"down": closed, "other": other}).get("/results")


@pytest.mark.parametrize(("headers", "tries"), [({}, 1), ({CATCHING_UP: "1"}, 7)])
def test_a_server_that_is_catching_up_is_asked_for_longer(monkeypatch, headers, tries):
    def after_ten_seconds():
        asked.append(None)
        return 503

    asked = []
    monkeypatch.setattr(
        client_module, "time", SimpleNamespace(monotonic=lambda: 10 * len(asked), sleep=lambda _: None)
    )
    with pytest.raises(NoServerError):
        client_of({"busy": after_ten_seconds}, headers, patience_s=8).get("/results")
    assert len(asked) == tries
