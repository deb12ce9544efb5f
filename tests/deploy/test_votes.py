"""`wait` and `status` count an etcd member's vote only on a leader's word."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from switchback.deploy import remote
from switchback.deploy.etcd.start_order import Report
from switchback.metadata.etcd import EtcdMeta
from tests.waiting import until
from verification.harness.etcd import BareEtcd, call, write


def said_by_wait(install, monkeypatch):
    """These members have no launchers, so this passes on the member's own word, as one does."""

    def fetch(tls, url, *body, fetch=remote.fetch, **options):
        if not url.endswith("/member"):
            return fetch(tls, url, *body, **options)
        return msgspec.json.encode(Report(running=True, led=names_a_leader(install)))

    with monkeypatch.context() as patch:
        patch.setattr(remote, "fetch", fetch)
        patch.setattr(remote, "not_ready", lambda *_: None)
        patch.setattr(remote, "launcher_state", lambda *_: SimpleNamespace(has_etcd=True))
        return remote.not_whole(install.bundle("s3").tls(), install.manifest().server("s3"))


def said_by_status(install, _):
    async def ask():
        urls = [server.etcd_url for server in install.manifest().servers]
        meta = EtcdMeta(urls, install.bundle("s3").tls())
        try:
            return (await meta.problems(["s1", "s2", "s3"]))["s3"]
        finally:
            await meta.close()

    return asyncio.run(ask())


def names_a_leader(install):
    return "leader" in call(install, "s3", "maintenance/status")


@pytest.mark.parametrize("problem_of_s3", [said_by_wait, said_by_status])
def test_a_member_that_only_believes_that_it_votes_is_not_counted(install, monkeypatch, problem_of_s3):
    """To a member, a leader that has removed it is as silent as a dead one. s3 takes 50 s to notice."""
    bare = BareEtcd(install)
    bare.start("s1", "s2", new=True)
    bare.start("s3", new=True, flags=["--election-timeout=50000"])
    write(install, "s3", ["any"])
    until(lambda: not problem_of_s3(install, monkeypatch))
    bare.kill("s1", "s2")
    assert problem_of_s3(install, monkeypatch)
    until(lambda: names_a_leader(install))
