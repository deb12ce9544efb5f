"""After a removal that did not finish, `wait` counts no copy on the servers that were meant to go."""

from types import SimpleNamespace

import pytest

from switchback.deploy import readiness, removal
from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.errors import InputError, UnavailableError

RACK = ["s4", "s5", "s6"]


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Six sound servers, of which only the rack has some pack. `remove` cannot reach the rack."""

    async def nothing(*_, **__):
        return 0

    async def lacking_bytes(_, servers):
        return 0 if {server.name for server in servers} & {*RACK} else 1000

    servers = [Server(name=f"s{n}", host="127.0.0.1", port=7000 + 10 * n) for n in range(1, 7)]
    Manifest.new(local=False).with_servers(servers).save(tmp_path)
    bundle = SimpleNamespace(
        tls=lambda: None, machine=lambda: SimpleNamespace(s3=None), fingerprint=str, folder=tmp_path / "none"
    )
    monkeypatch.setattr(Install, "bundle", lambda *_: bundle)
    for name, stand_in in {
        "_state": lambda *_: None,
        "_working": lambda _, servers: (servers, servers[0]),
        "_forget": lambda *_: None,
        "await_copies": nothing,
        "lacking_bytes": lacking_bytes,
    }.items():
        monkeypatch.setattr(removal, name, stand_in)
    for name, stand_in in {
        "faults": lambda *_: {},
        "unlike_members": lambda *_: {},
        "running_peers": lambda *_: [],
        "await_copies": nothing,
        "_read": lambda *_: SimpleNamespace(entries={}),
        "launcher_state": lambda *_: SimpleNamespace(fingerprint="", zone="", has_etcd=True),
    }.items():
        monkeypatch.setattr(readiness, name, stand_in)
    return Install(tmp_path)


@pytest.mark.parametrize("way_on", ["one at a time", "they stay"])
def test_wait_fails_while_they_have_the_only_copies(install, way_on):
    assert readiness.wait_whole(install, 0, print).loss == "server"
    with pytest.raises(InputError, match="must stay"):
        removal.remove(install, RACK, print)
    with pytest.raises(UnavailableError, match=r"s4, s5, s6 has not finished.* delete .*unfinished-removal"):
        readiness.wait_whole(install, 0, print)
    if way_on == "they stay":
        (install.folder / "unfinished-removal").unlink()
    else:
        removal.remove(install, RACK[:1], print)
    assert readiness.wait_whole(install, 0, print).loss == "server"
