"""When to ask whether a server is alive, and when to leave it. No socket, timer or clock.

Leaving costs another server a handshake, which is the work of ten batches, so slowness must not cause it.

1. An overdue answer draws a Ping. Those are rarer the longer it has been owed, the slower the server is, and
   the larger the fleet, since a whole fleet asks at once when an owner is lost.
2. A server that answers Pings is never left. If it cannot serve a node, it says so.
3. A write that the server's machine has not even received means a lost machine or network. The node leaves,
   unless its bytes are still arriving. On a crowded link a new call would only make things worse.
4. If it has the Ping, the process is busy or stopped. The node sits out a stall, unless it is in a hurry.

To leave is to call the others. If the server is heard before one of them has connected, the node stays.
"""

from switchback.clock import SECOND_US
from switchback.node.stamper import FOREVER_US
from switchback.timing import COMMIT_TICK_US, OVERDUE_US, PING_TIMEOUT_US, STALL_US

LONGEST_DELIVERY_US = 4 * SECOND_US
SLOWEST_US = 5 * SECOND_US
"""A server that is slower than this earns no more patience."""
LATEST_FIRST_PING_US = 2 * SECOND_US
"""As far as the size of the fleet goes."""
_HEALTHY_US = OVERDUE_US - COMMIT_TICK_US


class Patience:
    def __init__(self, now_us: int) -> None:
        self.slow_us = OVERDUE_US
        """How much slower than a healthy one the server is. A new one may have many hands to shake."""
        self._slow_to_read_us = OVERDUE_US
        """The part of that which is its door's, and not the wait for a commit."""
        self.owed_us = now_us
        """Since when an answer to Hello, Send or Close has been owed. Never, if none is."""
        self.delivered = False
        """The server's machine has received the Ping that is unanswered."""
        self._heard_us = self._quiet_us = now_us
        self._asked_us = FOREVER_US
        self.delivery_due_us: int | None = None
        """When the server's machine must have a write that asked for no prompt answer."""

    @property
    def asking(self) -> bool:
        """Whether nothing has been heard since the last Ping."""
        return self._asked_us != FOREVER_US

    def hear(self, now_us: int) -> None:
        self._heard_us, self._asked_us, self.delivered = now_us, FOREVER_US, False
        self.delivery_due_us = None

    def wrote(self, left_us: int) -> None:
        """Given when the bytes will have left."""
        if self.delivery_due_us:  # The kernel can only say whether all has arrived, this write included.
            self.delivery_due_us = max(self.delivery_due_us, left_us + _HEALTHY_US)
        elif not self.asking:
            self.delivery_due_us = left_us + self._delivery_us

    @property
    def _delivery_us(self) -> int:
        return min(PING_TIMEOUT_US + 2 * self.slow_us, LONGEST_DELIVERY_US)

    def measure(self, behind_us: int, trip_us: int) -> None:
        self.slow_us = min(max(0, max(behind_us, 2 * trip_us) - _HEALTHY_US), SLOWEST_US)
        self._slow_to_read_us = min(max(0, 2 * trip_us - _HEALTHY_US), SLOWEST_US)

    def ask(self, now_us: int, upload_us: int) -> None:
        """A Ping has been sent, behind bytes that may take `upload_us` to leave."""
        self._quiet_us = min(now_us, max(self.owed_us, self._heard_us))
        self._asked_us = now_us + upload_us

    @property
    def answer_within_us(self) -> int:
        return OVERDUE_US + 2 * self.slow_us

    def overdue_us(self, redial_us: int) -> int:
        """The servers' time between calls stands for the size of the fleet."""
        waited_us = self._heard_us - self.owed_us
        first_us = max(self.answer_within_us, min(redial_us, LATEST_FIRST_PING_US))
        wait_us = first_us if waited_us < first_us else max(waited_us, 2 * redial_us)
        return max(max(self.owed_us, self._heard_us) + wait_us, self.delivery_due_us or 0)

    @property
    def read_within_us(self) -> int:
        """How long the door may take to read a message. A slow commit does not delay that."""
        return STALL_US + 4 * self._slow_to_read_us

    def silent_us(self, hurried: bool) -> int:
        """When to leave the server, unless it is heard first."""
        if not self.delivered:
            return self._asked_us + self._delivery_us
        soonest_us = self._asked_us + PING_TIMEOUT_US + 4 * self.slow_us
        return soonest_us if hurried else max(soonest_us, self._quiet_us + STALL_US + 4 * self.slow_us)
