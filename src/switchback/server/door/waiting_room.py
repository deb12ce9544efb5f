"""The callers that a door has accepted, and the order in which it shakes their hands.

Nodes that are on a roster go in the order in which their oldest batches were cut, which makes the longest
wait as short as it can be. New streams take turns with them, newest first. Under a flood the oldest are those
about to give up, so a door that served them first would finish with almost none. journal/waiting-room.md has
the measurements.
"""

import contextlib
import heapq
import itertools
import select
import socket
from collections import OrderedDict, deque

from switchback.wire.calling import QUEUED, Caller, caller_in

TELL_AFTER_S = 0.02
"""The kernel would soon confirm the ClientHello with a packet of its own."""
_CLIENT_HELLO_BYTES = 4096
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)


class WaitingRoom:
    def __init__(self) -> None:
        self._known: list[tuple[float, int, socket.socket]] = []
        self._new: deque[socket.socket] = deque()
        self._untold: OrderedDict[socket.socket, float] = OrderedDict()
        """New streams, and when each came."""
        self._numbers = itertools.count()
        self._turn_of_new = False
        self._tags: dict[socket.socket, int] = {}
        self._untagged: OrderedDict[socket.socket, float] = OrderedDict()
        """The others, and when each came."""

    def __len__(self) -> int:
        return len(self._known) + len(self._new)

    def tags(self, since_s: float) -> tuple[int, ...] | None:
        """Of the callers' clusters. None if one that has waited since then gave none."""
        if self._untagged and next(iter(self._untagged.values())) <= since_s:
            return None
        return tuple(set(self._tags.values()))

    def add(self, plain: socket.socket, now_s: float) -> None:
        plain.setblocking(False)
        caller = caller_of(plain)
        if caller and caller.tag is not None:
            self._tags[plain] = caller.tag
        else:
            self._untagged[plain] = now_s
        if caller and caller.new:
            self._untold[plain] = now_s
            if self._new and has_hung_up(self._new[0]):  # Its turn might never come.
                self._drop_oldest()
            self._new.append(plain)
        else:
            since_s = now_s - (caller.waited_ms / 1000 if caller else 0)
            heapq.heappush(self._known, (since_s, next(self._numbers), plain))

    def take(self) -> socket.socket:
        self._turn_of_new = bool(self._new) and not (self._turn_of_new and self._known)
        plain = self._new.pop() if self._turn_of_new else heapq.heappop(self._known)[2]
        self._forget(plain)
        return plain

    def make_room(self) -> bool:
        """Turn away the new stream that has waited longest, if there is one."""
        if found := bool(self._new):
            self._drop_oldest()
        return found

    def tell(self, now_s: float) -> None:
        """New streams that have waited a while hear that they are in the queue. The others know the fleet's
        size."""
        while self._untold and now_s - next(iter(self._untold.values())) >= TELL_AFTER_S:
            with contextlib.suppress(OSError):
                self._untold.popitem(last=False)[0].send(QUEUED)

    def clear(self) -> None:
        while self:
            self.take().close()

    def _drop_oldest(self) -> None:
        self._forget(plain := self._new.popleft())
        plain.close()

    def _forget(self, plain: socket.socket) -> None:
        for known in self._untold, self._tags, self._untagged:
            known.pop(plain, None)


def caller_of(plain: socket.socket) -> Caller | None:
    with contextlib.suppress(OSError):
        return caller_in(plain.recv(_CLIENT_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    return None


def has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))
