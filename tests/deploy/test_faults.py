"""What `wait` and the chart's hook make of the servers' answers, and seats that no server should have."""

import asyncio
import itertools
import json
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from click.testing import CliRunner

from switchback.cli import maintain
from switchback.deploy import faults, readiness, removal, spare
from switchback.deploy.etcd import guard, recovery
from switchback.deploy.etcd.admin import EtcdMember
from switchback.deploy.etcd.start_order import Report, obstacle
from switchback.deploy.etcd.wal import Disk
from switchback.deploy.install import Install
from switchback.deploy.launcher import Launcher
from switchback.deploy.machines import make_bundles, parse_server
from switchback.errors import InputError, UnavailableError
from switchback.metadata.etcd_pages import Pair
from switchback.metadata.store import Entry, Outcome
from switchback.segments.bucket import Bucket
from switchback.server.catalog.catalog import restoration_puts
from switchback.server.catalog.restore_state import Restoration
from switchback.server.placement.assignment import ASSIGNMENT, Assignment
from switchback.server.placement.heartbeat import Member
from verification.simulation.loop import simulated

BUCKET = Bucket(
    endpoint="http://127.0.0.1:1", name="any", prefix="", region="", access_key_id="", secret_access_key=""
)


class StillWaitingError(Exception):
    pass


class Servers:
    """Stands in for every call to four servers, of which d has no seat."""

    def __init__(self, folder):
        self.install = Install(folder)
        self.all = make_bundles(self.install, [parse_server(f"{n}={n}.invalid") for n in "abcd"]).servers
        self.down, self.full, self.damaged, self.voters = "", "", "", "abc"
        self.token = self.install.manifest().server_token
        self.restoration = Restoration(done=True)

    async def pairs(self, member, *_):
        yield Pair(b"key", 1, b"damaged" if member.name in self.damaged else b"sound")

    def fetch(self, _, url, *__, token="", **___):
        if "/peer/" in url and token != self.token:
            raise UnavailableError("401")
        if url.endswith("/members"):
            return json.dumps(
                [{"id": 1, "peerURLs": [s.etcd_peer_url]} for s in self.all if s.name in self.voters]
            )
        if url.endswith("/metadata"):
            members = {
                s.name: Member(
                    name=s.name, api_url="", ingest_address=f"{s.host}:{s.port}", pid=0, data_dir=""
                )
                for s in self.all
            }
            entry = Entry(msgspec.msgpack.encode(Assignment(members=members)), 1)
            puts = restoration_puts(self.restoration) if self.restoration else {}
            entries = {key: Entry(value, 1) for key, value in puts.items()}
            return msgspec.msgpack.encode(Outcome(True, 1, {ASSIGNMENT: entry} | entries))
        if f"probe?server={self.full}&" in url:
            raise UnavailableError("the disk is full")
        return b""


@pytest.fixture
def servers(tmp_path, monkeypatch):
    def sleep(seconds):
        if seconds == spare._LOOK_EVERY_S:
            raise StillWaitingError

    servers = Servers(tmp_path / "prod")
    monkeypatch.setattr(faults, "fetch", servers.fetch)
    monkeypatch.setattr(
        faults, "not_working", lambda _, some: {s.name: "down" for s in some if s.name in servers.down}
    )
    monkeypatch.setattr(faults, "launcher_state", lambda _, s: SimpleNamespace(has_etcd=s.name != "d"))
    monkeypatch.setattr(faults.EtcdAdmin, "barrier", AsyncMock(return_value=1))
    monkeypatch.setattr(faults.EtcdAdmin, "pairs", servers.pairs)
    monkeypatch.setattr(spare, "not_whole", lambda *_: None)
    monkeypatch.setattr(spare, "time", SimpleNamespace(monotonic=lambda: 0, sleep=sleep))
    return servers


@pytest.mark.parametrize(
    "fault, said",
    [
        ({"down": "d"}, "d: down"),
        ({"full": "c"}, "c: its disk takes no"),
        ({"voters": "abcd"}, "d: etcd counts on"),
    ],
)
def test_wait_and_the_hook_wait_for_the_same_faults(servers, fault, said):
    spare.await_spare(servers.install.bundle("a"))
    vars(servers).update(fault)
    with pytest.raises(UnavailableError, match=said):
        readiness.wait_whole(servers.install, 0, print)
    with pytest.raises(StillWaitingError):
        spare.await_spare(servers.install.bundle("a"))


def test_wait_lasts_until_a_member_that_lost_its_vote_meanwhile_has_it_back(servers, monkeypatch):
    async def await_copies(*_, **__):
        servers.down = "c"

    def say(text):
        said.append(text)
        servers.down = ""

    said = []
    monkeypatch.setattr(readiness, "await_copies", await_copies)
    answer_for_launchers(servers, monkeypatch, "aaaa")
    readiness.wait_whole(servers.install, 600, say)
    assert said == ["Waiting for c: down"]


def test_wait_promises_to_bear_a_region_s_loss_only_while_every_bundle_is_current(servers, monkeypatch):
    monkeypatch.setattr(readiness, "await_copies", AsyncMock(return_value=0))
    states = answer_for_launchers(servers, monkeypatch, ["eu/a", "us/a", "ap/a", "eu/b"])
    assert readiness.wait_whole(servers.install, 600, print).loss == "region"
    states["b"].fingerprint = "older"
    assert readiness.wait_whole(servers.install, 600, print).loss == "server"


def answer_for_launchers(servers, monkeypatch, zones):
    states = {
        s.name: SimpleNamespace(
            zone=zone, has_etcd=s.etcd, fingerprint=servers.install.bundle(s.name).fingerprint()
        )
        for s, zone in zip(servers.all, zones, strict=True)
    }
    monkeypatch.setattr(readiness, "launcher_state", lambda _, server: states[server.name])
    monkeypatch.setattr(readiness, "running_peers", lambda *_: [])
    return states


def test_the_hook_lets_a_server_stop_whose_own_disk_is_full(servers):
    servers.full = "a"
    assert spare.await_spare(servers.install.bundle("a")) is None


def test_the_hook_lets_a_server_stop_whose_bundle_has_a_new_token(servers, tmp_path):
    bundle = servers.install.bundle("a")
    bundle.settings_file.write_bytes(msgspec.toml.encode(bundle.settings(tmp_path, "")))
    msgspec.structs.replace(servers.install.manifest(), server_token="new").save(servers.install.folder)
    assert spare.await_spare(bundle) is None


def test_an_etcd_member_that_a_removal_left_free_fails_wait_and_is_dealt_by_a_repeat(servers, monkeypatch):
    install, staying = servers.install, [server for server in servers.all if server.name != "c"]
    left = msgspec.structs.replace(install.manifest().with_servers(staying, down=["d"]), removed=("c",))
    left.save(install.folder)
    servers.all, servers.voters = left.servers, "ab"
    with pytest.raises(UnavailableError, match="a seat is free"):
        readiness.wait_whole(install, 0, print)
    monkeypatch.setattr(removal, "_working", lambda _, some: (some, some[0]))
    monkeypatch.setattr(removal, "_forget", lambda *_: None)
    assert [member.name for member in removal.remove(install, ["c"], print).members] == ["a", "b", "d"]


def test_while_an_etcd_member_is_free_the_hook_holds_the_voters_and_no_other(servers):
    servers.all, servers.voters = [server for server in servers.all if server.name != "c"], "ab"
    with pytest.raises(StillWaitingError):
        spare.await_spare(servers.install.bundle("a"))
    assert spare.await_spare(servers.install.bundle("d")) is None


def test_a_server_with_no_etcd_member_gives_up_any_that_is_made_for_it_and_deletes_only_its_own_folders(
    servers, tmp_path
):
    @simulated
    async def run():
        admin = AsyncMock(
            **{
                "etcd_members.return_value": etcd_members,
                "call.side_effect": lambda *_, **__: etcd_members.clear(),
            }
        )
        leaving = asyncio.create_task(Launcher(servers.install.bundle("d"), tmp_path, "")._leave_etcd(admin))
        await asyncio.sleep(60)
        etcd_members.append(EtcdMember(4, servers.all[3].etcd_peer_url, used=False, marker="unix://vacant:0"))
        await asyncio.sleep(10)
        leaving.cancel()

    etcd_members = []
    for name in "etcd.old", "etcd-backup":
        (tmp_path / name).mkdir()
    run()
    assert not etcd_members and [folder.name for folder in tmp_path.glob("etcd*")] == ["etcd-backup"]


def test_recover_refuses_to_leave_out_the_only_fresh_log(servers, monkeypatch):
    seen = {"a": Report(), "b": Report(damaged=True, disk=Disk(2, (3, 9))), "c": Report(disk=Disk(3, (2, 5)))}
    monkeypatch.setattr(recovery, "_reports", lambda *_: seen)
    monkeypatch.setattr(recovery, "fetch", lambda _, url, *__: pytest.fail(f"it called {url}"))
    with pytest.raises(InputError, match="b, whose log is fresher"):
        recovery.recover(servers.install.bundle("a"))


def said_by_wait(servers, monkeypatch, outdated=""):
    def state(_, server):
        fingerprint = "old" if server.name in outdated else servers.install.bundle(server.name).fingerprint()
        return SimpleNamespace(has_etcd=server.etcd, zone=server.name, fingerprint=fingerprint)

    monkeypatch.setattr(readiness, "launcher_state", state)
    monkeypatch.setattr(readiness, "running_peers", lambda *_: [])
    monkeypatch.setattr(readiness, "await_copies", AsyncMock(return_value=0))
    monkeypatch.setattr(maintain, "Client", Mock(side_effect=InputError("The token is unknown.")))
    done = CliRunner().invoke(maintain.wait, [str(servers.install.folder)], catch_exceptions=False)
    return " ".join(done.stdout.split())


@pytest.mark.parametrize(
    "restoration, said",
    [
        (None, "This install is empty"),
        (Restoration(), "This install is empty"),
        (Restoration(backup="any"), "`switchback restore` or `switchback rebuild` to finish"),
    ],
)
def test_wait_needs_no_admin_token_to_see_that_an_install_is_closed(servers, monkeypatch, restoration, said):
    assert "The install is whole" in said_by_wait(servers, monkeypatch)
    servers.restoration = restoration
    text = said_by_wait(servers, monkeypatch)
    assert said in text and "whole" not in text


def test_wait_promises_no_zone_while_a_server_runs_from_an_older_bundle(servers, monkeypatch):
    assert "any one zone" in said_by_wait(servers, monkeypatch)
    text = said_by_wait(servers, monkeypatch, outdated="bc")
    assert "any one zone" not in text and "older bundle is still in use on b, c," in text


def test_wait_calls_no_install_whole_beside_a_damaged_etcd_member(servers, monkeypatch):
    assert "The install is whole" in said_by_wait(servers, monkeypatch)
    servers.damaged = "b"
    monkeypatch.setattr(readiness, "time", SimpleNamespace(monotonic=partial(next, itertools.count(0, 60))))
    with pytest.raises(UnavailableError, match="its members' keys differ"):
        readiness.wait_whole(servers.install, 0, print)
    readiness.wait_whole(servers.install, 0, print, quick=True)


@pytest.mark.parametrize("answer", ["507 no room", "404 Not Found"])
def test_a_server_with_a_bucket_needs_room_too(servers, monkeypatch, answer):
    def fetch(tls, url, *more, **named):
        if "probe?server=c&" in url:
            raise UnavailableError(f"{url} answered {answer}")
        return servers.fetch(tls, url, *more, **named)

    monkeypatch.setattr(faults, "fetch", fetch)
    msgspec.structs.replace(servers.install.manifest(), s3=BUCKET).save(servers.install.folder)
    assert list(faults.faults(servers.install.bundle("a"), servers.all)) == ["c"]


@pytest.mark.parametrize("call", ["iterdir", "open"])
def test_recover_refuses_to_leave_out_a_log_that_its_server_cannot_read(servers, monkeypatch, tmp_path, call):
    def refused(path, *more, **named):
        if "wal" in path.parts:
            raise PermissionError(13, "Permission denied")
        return allowed(path, *more, **named)

    (wal := tmp_path / "etcd/member/wal").mkdir(parents=True)
    (wal / "0.wal").touch()
    allowed = getattr(Path, call)
    monkeypatch.setattr(Path, call, refused)
    closed = asyncio.run(guard.Guard(servers.install.bundle("b"), tmp_path / "etcd", "", None).report())
    monkeypatch.setattr(recovery, "fetch", lambda _, url, *__: pytest.fail(f"it called {url}"))
    for third in Report(disk=Disk(3, (2, 5))), Report():
        seen = {"a": Report(), "b": closed, "c": third}
        monkeypatch.setattr(recovery, "_reports", lambda *_, seen=seen: seen)
        with pytest.raises(InputError, match=r"b cannot read its etcd log .*Permission denied"):
            recovery.recover(servers.install.bundle("a"))
        assert all(obstacle(name, seen, "abc", None, excused=()) for name in "abc")


@pytest.mark.parametrize("absent", [None, [], ["b"]])
def test_recover_says_what_may_be_lost_unless_it_changed_nothing(servers, monkeypatch, absent):
    monkeypatch.setattr(recovery, "recover", lambda _: absent)
    done = CliRunner().invoke(maintain.recover, [str(servers.install.folder)], catch_exceptions=False)
    assert ("revocations" in done.stdout) is (absent is not None)
