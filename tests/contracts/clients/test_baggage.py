"""Every middleware reads and writes the same baggage, so a mix of arms is seen from any language to any."""

import time
from contextlib import closing
from http.client import HTTPConnection

import pytest
from msgspec.structs import replace

from switchback.config import load_config
from switchback.node.integrations.baggage import FRESH_S, MAX_BYTES, MAX_MEMBERS, StampCarrier
from switchback.wire.stamp import Arm, Stamp, Status, decode_token, encode_token
from tests.contracts.clients.kinds import KINDS
from tests.relay.machine import PATIENT_S
from tests.waiting import until

SERVERS = [
    (name, server) for name, kind in KINDS.items() for server in {*kind.servers[:2], *kind.servers[-1:]}
]
LONG_AGO_S = 256
"""A member carries only the last byte of its second."""


def carrier(age_s=0, key=bytes(32), cluster="cache-01"):
    return StampCarrier(cluster, "another", lambda: int(time.time()) - age_s, lambda: [key])


def call(port, n, *baggage):
    """Returns the header that the service would send on."""
    with closing(HTTPConnection("127.0.0.1", port, timeout=PATIENT_S)) as connection:
        connection.putrequest("GET", f"/baggage?{n}")
        for header in baggage:
            connection.putheader("baggage", header)
        connection.endheaders()
        (response := connection.getresponse()).read()
        return response.headers["baggage"]


@pytest.fixture
def service(fleet, platform, server):
    """Its client and port, and the stamps of its first request. Its block does not end."""
    platform.start_us, platform.block_us = platform.now_us() - 10**9, 10**10
    port = (client := fleet.client()).listen(server=server)
    call(port, 0)
    return client, port, until(platform.rows)[0].stamps


@pytest.mark.parametrize(("kind", "server"), sorted(SERVERS))
def test_baggage_excludes_exactly_what_a_caller_did_not_share(service, platform):
    def member(*stamps, **how):
        return lambda: carrier(**how).header(encode_token(stamps))

    client, port, (first, other) = service
    flipped, halted = replace(first, arm=Arm.CONTROL), replace(other, arm=Arm.CONTROL, status=Status.HALTED)
    many = [replace(first, experiment=f"only-the-caller-s-{number}") for number in range(98)]
    cases = [
        ([member(first, other)], []),
        ([member(other, *many, first)], []),
        ([member(flipped, other)], [first]),
        ([member(flipped, other, *many)], [first]),
        ([member(replace(first, block=1), replace(other, version=2))], [first, other]),
        ([lambda: "a=1", lambda: f"b=2, {member(first, halted)()} ,c=3"], [other]),
        ([member(first)], [other]),
        ([member()], [first, other]),
        *(
            ([member(**how)], [])
            for how in ({"age_s": FRESH_S + 2}, {"age_s": LONG_AGO_S}, {"key": b"other"})
        ),
        ([member(cluster="cache-02")], []),
        *(
            ([lambda value=value: f"switchback.cache-01={value}"], [])
            for value in ("", "kA;signed=1.0a", "A" * 41)
        ),
    ]
    for n, (baggage, _) in enumerate(cases, 1):
        sent = call(port, n, *(each() for each in baggage))
        assert carrier().doubt_in(sent, encode_token([first, other])) is None, n
    assert decode_token(carrier().doubt_in(sent, encode_token([flipped, other]))) == (other,)

    others = call(
        port, -1, "user = a%20b;p=1;q, name=é,=,switchback.cache-01=old", "user=again,switchback.us=QQ"
    )
    assert others.split(",")[1:] == ["user = a%20b;p=1;q", "switchback.us=QQ"]
    assert call(port, -1, ",".join(f"k{n}=1" for n in range(500))).count(",") == MAX_MEMBERS - 1
    full = call(port, -1, ",".join(f"k{n}={'x' * 195}" for n in range(36)))
    assert MAX_BYTES - 200 < len(full) <= MAX_BYTES
    assert call(port, -1, deep := "a=1" + ";p" * 3000).endswith(deep)

    until(lambda: client.stats()[0] >= len(cases) + 5)
    assert client.close()
    rows = {row.values["n"]: row for row in platform.rows()}
    for n, (_, mixed) in enumerate(cases, 1):
        wanted = tuple(
            replace(each, status=Status.MIXED) if each in mixed else each for each in (first, other)
        )
        assert rows[n].stamps == wanted and rows[n].values["treated"], n


@pytest.mark.parametrize(("kind", "server"), sorted(dict(sorted(SERVERS, reverse=True)).items()))
def test_a_caller_that_has_reached_no_server_says_that_it_confirms_nothing(fleet, platform, server):
    platform.refuses = True
    client = fleet.driver()
    assert client.connect(cluster="cache-01")
    port, token = (
        client.listen(server=server),
        encode_token([Stamp("e", 1, 0, Arm.CONTROL, Status.CONFIRMED)]),
    )
    callee = StampCarrier("cache-01", load_config().node_token, lambda: int(time.time()))
    assert decode_token(until(lambda: callee.doubt_in(call(port, 0) or "", token))) == ()
