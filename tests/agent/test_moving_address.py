"""A cache is read where its address leads now, and not where an open connection does."""

import tempfile
import threading
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from switchback.agent.targets.target import Change, TargetError
from switchback.agent.targets.valkey.address import Address
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey, client_of
from tests.agent.rig import LFU, Cache
from tests.agent.test_valkey_rules import failure
from tests.waiting import until


@pytest.fixture
def address():
    """A link to a server's socket. As with a DNS name, moving it closes no connection."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # A socket's path must be short.
        (link := Path(folder, "primary")).symlink_to("old")
        yield link


def test_an_address_that_moves_is_followed_though_the_old_connection_stays_open(rig, address):
    old, new = (Cache(rig, f"unixsocket {address.with_name(name)}") for name in ("old", "new"))
    valkey = Valkey(f"unix://{address}", None, DEFAULT_PARAMETERS, 30)
    first, connections = valkey.read(), old.client.info()["total_connections_received"]
    until(lambda: valkey.read() and old.client.info()["total_connections_received"] > connections + 1)
    assert valkey.read().unchanged_since(first)
    until(lambda: old.client.info()["connected_clients"] == 2)
    address.unlink()
    address.symlink_to("new")
    until(lambda: valkey.read().instance == new.client.info()["run_id"])
    old.client.get("key")
    assert "still serves clients" in failure(valkey) and not failure(valkey)
    old.client.set("key", 1)
    assert "still serves clients" in failure(valkey) and not failure(valkey)
    old.kill()
    assert not failure(valkey)


def test_a_full_server_is_read_and_one_that_has_lost_its_address_can_still_be_set(rig, address):
    cache = Cache(rig, f"unixsocket {address.with_name('old')}")
    (valkey := Valkey(f"unix://{address}", None, DEFAULT_PARAMETERS, 30)).read()
    cache.client.config_set("maxclients", 2)
    until(lambda: valkey.read() and cache.client.info()["rejected_connections"] > 1)
    address.unlink()
    until(lambda: failure(valkey))
    with pytest.raises(TargetError):
        valkey.read()
    valkey.apply(Change({"policy": LFU}), threading.Event())
    assert cache.policy() == LFU


def test_a_server_that_was_left_is_not_forgotten_when_it_stalls(rig):
    old, new = Cache(rig), Cache(rig)
    address, client = Address(lambda: client_of(new.url, None, 30)), client_of(old.url, None, 30)
    address.note(client.info())
    client.connection_pool.release(connection := client.connection_pool.get_connection())
    connection.port = new.port  # Only the open connection leads to the old server now.
    address.follow(client)

    def problem():
        return failure(Mock(read=address.check_those_left))

    assert not problem()
    (process := psutil.Process(old.process.pid)).suspend()
    until(lambda: process.status() == psutil.STATUS_STOPPED)
    connection.socket_timeout = 0.1
    assert "does not answer" in problem() and "does not answer" in problem()
    connection.socket_timeout = 30
    process.resume()
    until(lambda: not problem())
    old.client.get("key")
    assert "still serves clients" in problem()
    old.kill()
    assert not problem()
