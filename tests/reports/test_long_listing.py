"""A long list of seals comes from all the servers at once, and is still whole and in order."""

from types import SimpleNamespace

import pytest

from switchback.cli.blocks import all_sealed_blocks, sealed_blocks
from switchback.errors import UnavailableError


class Servers:
    """A client, whose pages have 50 seals."""

    def __init__(self, places, failing=None):
        self.places, self.failing, self.server, self.asked = sorted(places), failing, 0, set()

    def turn(self):
        self.server = (self.server + 1) % 3

    def get(self, path, cluster, after=None, **_):
        self.asked.add(self.server)
        if self.failing in cluster:
            raise UnavailableError("no server could answer")
        places = [place for place in self.places if not cluster or place[0] in cluster]
        if path.endswith("/clusters"):
            return sorted({name for name, _ in places})
        places = [place for place in places if not after or place > after]
        blocks = [SimpleNamespace(cluster=name, block=block) for name, block in places[:50]]
        return SimpleNamespace(blocks=blocks, next=places[49] if places[50:] else None)


def uneven(blocks):
    return [(f"c{n}", block) for n in range(70) for block in range(blocks + n % 3)]


@pytest.mark.parametrize(("blocks", "servers"), [(0, 1), (1, 1), (7, 3), (50, 3), (120, 3)])
def test_it_has_each_seal_once_and_in_order(blocks, servers):
    client = Servers(uneven(blocks))
    assert all_sealed_blocks(client, "e", (), 0, None) == list(sealed_blocks(client, "e"))
    assert len(client.asked) == servers


def test_it_is_not_given_in_part():
    with pytest.raises(UnavailableError):
        all_sealed_blocks(Servers(uneven(50), failing="c69"), "e", (), 0, None)
