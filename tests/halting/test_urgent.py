"""A halt does not wait for a server that says nothing."""

import contextlib
import threading
from types import SimpleNamespace

import pytest

from switchback.cli.client import Client, NoServerError
from switchback.errors import UnavailableError


def client_of(answers):
    config = SimpleNamespace(api=list(answers), admin_token="token", tls=lambda: None)
    client = Client(config, patience_s=0)

    @contextlib.contextmanager
    def request(server, *_):
        yield SimpleNamespace(status=answers[server](), read=lambda: b'{"error": "%s"}' % server.encode())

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
