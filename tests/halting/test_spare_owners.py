"""The watch asks an owner with no shard only when that might have to withhold treatment from a new one."""

from types import SimpleNamespace

import msgspec
import pytest

from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.watch.growth import TotalsSource, Watching


def member(name, **fields):
    return Member(name=name, api_url=name, ingest_address="", pid=0, data_dir="", **fields)


@pytest.mark.parametrize(
    ("watching", "overflows", "owners"),
    [
        (Watching(), False, ["s1/1"]),
        (Watching(), True, ["s1/1", "s1/2"]),
        (Watching(failing=frozenset("e")), False, ["s1/1", "s1/2"]),
        (Watching(unstored={"e": ()}), False, ["s1/1", "s1/2"]),
    ],
)
async def test_who_is_asked(watching, overflows, owners):
    async def ask(peer, *_):
        asked.append(peer.name)
        return msgspec.msgpack.encode([])

    asked, membership = [], Membership(member("s1"))
    members = {name: member(name, worker_of="s1") for name in ("s1/1", "s1/2")}
    membership.follow(Assignment(members=members, owners={"a": "s1/1"}, overflows=overflows))
    await TotalsSource(SimpleNamespace(membership=membership), SimpleNamespace(ask=ask))._of_server(watching)
    assert sorted(asked) == owners
