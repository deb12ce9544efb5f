"""What a stream needs in order to reach its servers. A simulation passes in its own network and clock."""

from collections.abc import Callable, Mapping, Sequence
from random import Random
from typing import NamedTuple

from switchback.clock import Clock
from switchback.node.link.dialer import Opener


class LinkConfig(NamedTuple):
    cluster: str
    token: str
    addresses: Sequence[str]
    open_connection: Opener
    clock: Clock
    random: Random
    read_token: Callable[[], str] | None = None
    """Asked after a server has denied the token, which may have been replaced. Empty if there is none."""
    place: Callable[[], str] = str
    """For each Hello, since a process cannot tell when it has been cloned."""
    regions: Mapping[str, str] = {}
    """Of the addresses, as far as they are known."""
