"""`wait` counts on no server that was meant to go, and on no region that a cluster has left."""

from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from switchback.deploy import readiness, removal
from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.errors import InputError, UnavailableError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log.chain import HEADS, Head
from switchback.metadata.store import Entry, Outcome
from switchback.segments.store import Ref
from switchback.server.placement.assignment import ASSIGNMENT, Assignment
from switchback.server.placement.formats import FORMAT_OF_0_8
from switchback.server.placement.heartbeat import SERVERS, Heartbeat, Member
from switchback.server.placement.homes import HOMES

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


@pytest.mark.parametrize("reads_format", [FORMAT_OF_0_8, LATEST_FORMAT])
def test_wait_awaits_a_log_that_rests_on_a_former_home_unless_old_servers_own_it(
    install, reads_format, monkeypatch
):
    def read(_, keys):
        return Outcome(True, 0, {k: Entry(encode(v), 1) for k, v in stored.items() if k.startswith((*keys,))})

    place = {"api_url": "", "ingest_address": "", "pid": 0, "data_dir": ""}
    zones = {"s1": "eu/a", "s2": "eu/b", "s3": "eu/c", "s4": "us/a"}
    stored = {
        HOMES: {"eu": ["stays"]},
        ASSIGNMENT: Assignment(members={n: Member(name=n, zone=zone, **place) for n, zone in zones.items()}),
        HEADS + "left": Head(tail=Ref(f"raw-{'0' * 32}@eu", 0, 0, b"")),
        SERVERS + "s1": Heartbeat(name="s1", reads_format=reads_format, **place),
    }
    monkeypatch.setattr(readiness, "_read", read)
    monkeypatch.setattr(readiness, "_LEAST_SURVEY_S", 1e-3)
    monkeypatch.setattr(readiness.asyncio, "wait_for", lambda work, _: work)
    if reads_format == FORMAT_OF_0_8:
        assert "left would still stop with a former home" in readiness.wait_whole(install, 0, print).text
    else:
        with pytest.raises(UnavailableError, match="the logs of left to leave their former homes"):
            readiness.wait_whole(install, 0, print)
    stored[HEADS + "left"] = Head(tail=Ref(f"raw-{'0' * 32}", 0, 0, b""))
    assert "left" not in readiness.wait_whole(install, 0, print).text
