"""A node believes the baggage of one that has reached no server, whichever credential that has."""

import asyncio

from switchback.api.credentials import token_hash
from switchback.node.integrations.baggage import StampCarrier
from switchback.server.catalog.credentials import Credential
from switchback.wire.stamp import Arm, Stamp, Status, encode_token
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated


@simulated
async def test_a_caller_with_no_grant_is_believed_only_if_its_token_works_for_the_cluster():
    world = await started()
    catalog = world.install.machines["s1"].server.core.catalog
    credentials = {
        "front": {"role": "node", "clusters": (CLUSTER,)},
        "revoked": {"role": "node", "clusters": (CLUSTER,), "revoked": True},
        "expired": {"role": "node", "clusters": (CLUSTER,), "expires_us": 1},
        "elsewhere": {"role": "node", "clusters": ("another",)},
        "reader": {"role": "reader"},
    }
    issued = [Credential(sha256=token_hash(token), **rest) for token, rest in credentials.items()]
    await catalog.change_credentials(lambda _: issued)
    back = world.node(CLUSTER)._source
    await asyncio.sleep(5)
    carrier = StampCarrier(CLUSTER, "back", int, lambda: back.signing_keys + back.caller_keys)
    members = {
        token: StampCarrier(CLUSTER, token, int).header(b"\x90") for token in (*credentials, "stranger")
    }
    ours = encode_token([Stamp("e", 1, 0, Arm.CONTROL, Status.CONFIRMED)])
    assert [token for token, member in members.items() if carrier.doubt_in(member, ours)] == ["front"]
