"""When a relay served clients that have not asked for an arm. It does not vouch for that time.

One that asks later was idle until then. One that says that it is idle, or has never been used, serves nobody.
"""

from collections.abc import Collection

from switchback.node.relayed import protocol
from switchback.node.serving import START_US, measured_in
from switchback.node.stamper import FOREVER_US, GrantState
from switchback.relay.client import Client
from switchback.spans import Spans, union

_MAX_SPANS = 8
"""Of ended clients, for one experiment. Older ones are joined."""


class Unasked:
    def __init__(self) -> None:
        self.spans: dict[str, Spans] = {}
        """By experiment, as of the last review."""
        self._of_closed: dict[str, Spans] = {}
        self._closed: set[Client] = set()

    def review(self, clients: Collection[Client], grant_state: GrantState, now_us: int) -> None:
        """At each cut, since an ended client is forgotten after one."""
        if not (names := [grant.name for grant in measured_in(grant_state)]):
            return
        used = [each for each in clients if not (each.file.state == protocol.IDLE or each.file.is_idle)]
        closed = {each for each in used if not is_open(each)}
        used = [each for each in used if each not in self._closed]
        self.spans, of_closed = {}, {}
        for name in names:
            others = [each for each in used if not each.has_asked(name)]
            lives = ((due_us(each), each.gone_us or now_us) for each in others if each in closed)
            spans = union(self._of_closed.get(name, ()), lives)
            if len(spans) > _MAX_SPANS:
                spans = ((0, spans[-_MAX_SPANS][1]), *spans[1 - _MAX_SPANS :])
            of_closed[name] = spans
            self.spans[name] = union(
                spans, ((due_us(each), FOREVER_US) for each in others if each not in closed)
            )
        self._of_closed, self._closed = of_closed, closed


def is_open(client: Client) -> bool:
    return client.is_serving and client.file.state in (protocol.NEW, protocol.OPEN, protocol.IDLE)


def due_us(client: Client) -> int:
    """From when it must have the arm."""
    has_failed = client.flipper and client.flipper.failure
    return 0 if has_failed else (client.hello.born_ns + client.file.lead_ns) // 1000 + START_US
