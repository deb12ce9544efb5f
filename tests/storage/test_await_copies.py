"""The wait behind `wait` and `remove`, on simulated disks."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from switchback.deploy import copies
from switchback.errors import UnavailableError
from switchback.log.policy import Policy
from switchback.log.retention import RETENTION
from switchback.metadata.store import Entry, Outcome
from switchback.segments.layout import Layout
from switchback.segments.replicated import repair
from switchback.segments.store import PackGroup, Peer
from tests.storage.simulated import Install
from verification.simulation.loop import simulated


def reach(install, policy, monkeypatch):
    """Return a bundle for it. It has no logs, so none of them names anything that is lost."""

    async def call(*_):
        return msgspec.msgpack.encode(
            Outcome(True, 1, {RETENTION: Entry(msgspec.msgpack.encode(policy()), 1)})
        )

    transport = SimpleNamespace(to=install.servers["a"].to, call=call, close=lambda: asyncio.sleep(0))
    monkeypatch.setattr(copies, "HttpsTransport", lambda *_: transport)
    for name in install.servers:
        monkeypatch.setattr(install[name].local, "_lost_bytes", lambda: 0)
    return SimpleNamespace(tls=lambda: None, machine=lambda: SimpleNamespace(s3=None, server_token=""))


def test_it_ends_when_a_pack_expires_before_it_is_repaired(monkeypatch):
    @simulated
    async def run():
        install, policy = Install("abc"), Policy()
        install.disks["c"].syncs_fail = True
        await install.put("a")

        bundle = reach(install, lambda: policy, monkeypatch)
        waiting = asyncio.create_task(copies.await_copies(bundle, install.peers(), [], print))
        await asyncio.sleep(20)
        assert not waiting.done()
        policy = Policy(before_period=1)
        for name in "abc":
            await install[name].expire(policy.expiry)
        await asyncio.wait_for(waiting, 10)

    run()


def test_it_ends_only_once_damage_that_no_server_knew_of_is_mended(monkeypatch):
    @simulated
    async def run():
        install = Install("abc")
        (ref,) = await install.put("a", 1)
        await asyncio.sleep(10)
        for name in "ab":
            install.disks[name].corrupt(ref.pack, ref.offset)
        assert install.holders(ref) == "c"
        await copies.await_copies(reach(install, Policy, monkeypatch), install.peers(), [], print)
        assert install.holders(ref) == "abc"

    run()


def test_it_waits_for_the_copies_of_a_pack_that_was_put_back(monkeypatch):
    @simulated
    async def run():
        source, install = Install("a"), Install("abc", seed=1)
        refs = [
            ref for group in range(4) for ref in await source["a"].put("raw", [bytes(2000)], PackGroup(group))
        ]
        install.kill("a")
        install.disks["a"].restore({ref.pack: source.disks["a"].durable[ref.pack] for ref in refs})
        install.start("a")
        await copies.await_copies(reach(install, Policy, monkeypatch), install.peers(), [], print)
        assert {install.holders(ref) for ref in refs} == {"abc"}

    monkeypatch.setattr(repair, "REFILL_BYTES_PER_S", 100)  # As if they were large.
    run()


@pytest.mark.parametrize("fault, cause", [("dead", "Waiting for c"), ("failing", "full or failing on c")])
def test_it_gives_up_and_names_the_cause(monkeypatch, fault, cause):
    @simulated
    async def run():
        install = Install("abc")
        install.disks["c"].syncs_fail = True
        await install.put("a")
        bundle = reach(install, Policy, monkeypatch)
        if fault == "dead":
            install.kill("c")
        with pytest.raises(UnavailableError, match=cause):
            await asyncio.wait_for(copies.await_copies(bundle, install.peers(), [], print), 1000)

    run()


def test_it_ends_though_starved_servers_never_all_know_at_once(monkeypatch):
    @simulated
    async def run():
        install = Install("abc")
        await install.put("a")
        bundle, rounds = reach(install, lambda: rounds.append(None) or Policy(), monkeypatch), []
        for turn, name in enumerate("abc"):
            install[name].local._lost_bytes = lambda turn=turn: None if len(rounds) % 3 == turn else 0
        await asyncio.wait_for(copies.await_copies(bundle, install.peers(), [], print), 200)

    run()


def test_no_answer_from_before_a_fault_counts(monkeypatch):
    @simulated
    async def run():
        install = Install("abc")
        await install.put("a")
        bundle = reach(install, Policy, monkeypatch)
        install["b"].local._lost_bytes = lambda: None
        waiting = asyncio.create_task(copies.await_copies(bundle, install.peers(), [], print))
        await asyncio.sleep(30)
        install["a"].local._lost_bytes = lambda: None
        install.kill("c")
        await asyncio.sleep(10)
        install.start("c")
        for name in "bc":
            install[name].local._lost_bytes = lambda: 0
        await asyncio.sleep(60)
        assert not waiting.done()
        install["a"].local._lost_bytes = lambda: 0
        assert await asyncio.wait_for(waiting, 10) == 0

    run()


@simulated
async def test_the_removal_of_most_of_a_home_waits_for_no_copy_that_only_it_allows(monkeypatch):
    install = Install("abcde", zones=["eu/a", "eu/b", "eu/c", "us/a", "ap/a"])
    install.homes = {"eu"}
    (ref,) = await install["a"].put("raw", [b"rows"], PackGroup(home="eu"))
    for name in "bc":
        install.isolate(name), install.not_live.add(name)
    bundle, staying = reach(install, Policy, monkeypatch), [Peer(name, name, True) for name in "ade"]
    await asyncio.wait_for(copies.await_copies(bundle, staying, [], print, Layout.is_safe, {"eu"}), 30)
    install.remove("b"), install.remove("c")
    await asyncio.wait_for(copies.await_copies(bundle, staying, [], print), 60)
    assert install.holders(ref) == "ade"
