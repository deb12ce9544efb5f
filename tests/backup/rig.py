"""What the tests of `rebuild` and `give-up` on real servers share."""

from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client


def digests(name="e"):
    return {(seal.cluster, seal.block): seal.digest for seal in sealed_blocks(Client(), name)}
