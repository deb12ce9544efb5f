"""What a stream needs in order to reach its servers. A simulation passes in its own network and clock."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from switchback.clock import Clock
from switchback.node.link.dialer import Dialer, Opener
from switchback.node.link.session import Link, Listener, Sender
from switchback.node.spool.spool import Spool


class Surroundings(NamedTuple):
    cluster: str
    token: str
    addresses: Sequence[str]
    open_connection: Opener
    clock: Clock
    random: Random

    def link(self, spool: Spool, listener: Listener, born_us: int, sender: Sender = Sender.OWNER) -> Link:
        return Link(
            cluster=self.cluster,
            token=self.token,
            born_us=born_us,
            spool=spool,
            dialer=Dialer(self.addresses, self.open_connection, self.random),
            listener=listener,
            clock=self.clock,
            random=self.random,
            sender=sender,
        )
