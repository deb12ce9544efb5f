"""Who is sending to a shard, and what each has sent that no step has taken yet. There are no sockets here."""

from collections import deque
from collections.abc import Iterable

from switchback.server.flow_control import BASE_BYTES, weight_bytes
from switchback.server.ingest.traffic import Meter
from switchback.spans import Span
from switchback.wire.batch import Group
from switchback.wire.messages import Ack, Close, Hello, Send
from switchback.wire.vouch import CacheReport


class Sender:
    """One connection, as its shard sees it. A stream has one of its own, and may have forwarders too."""

    def __init__(self, hello: Hello, born_us: int) -> None:
        self.hello = hello
        self.born_us = born_us
        """The stream's birth, reckoned when its Hello arrived: that may wait seconds for a commit."""
        self.inbox: deque[Hello | Send | Close] = deque([hello])
        self._parked_us: list[int] = []
        """When each of the first messages in the inbox was first passed over, in worked time."""
        self.queued_bytes = self.taken_bytes = 0
        """In its inbox, and in steps that have not been answered."""
        self.welcomed = False
        self.has_waited = False
        """It has lost a server or an owner, and no batch has been answered since."""
        self.wants_grant = False
        """With its next answer."""
        self.last_ack: Ack | None = None
        self.receipts: CacheReport | None = None
        """From its last Renew that had any."""
        self.meter = Meter()
        self.weight = 1.0
        """Of its shares in a step. See `Senders.weigh`."""
        self.groups: tuple[Group, ...] = ()
        """Of its latest batch."""
        self.fell_silent = False
        self.successor_place: str | None = None
        self.unreported_us: Span | None = None
        """From its stream's watermark to its own end. See `clones` for all three."""

    @property
    def lacks_credit(self) -> bool:
        credit_bytes = self.last_ack.credit_bytes if self.last_ack else BASE_BYTES
        return self.queued_bytes + self.taken_bytes >= credit_bytes

    def put(self, message: Send | Close) -> None:
        self.queued_bytes += weight_bytes(message)
        self.inbox.append(message)

    def note_parked(self, worked_us: int) -> None:
        self._parked_us += [worked_us] * (len(self.inbox) - len(self._parked_us))

    def held_back_us(self, worked_us: int) -> int:
        """Of its next message."""
        return max(0, worked_us - self._parked_us[0]) if self._parked_us else 0

    def take(self) -> None:
        del self._parked_us[:1]
        taken_bytes = weight_bytes(self.inbox.popleft())
        self.queued_bytes -= taken_bytes
        self.taken_bytes += taken_bytes


class Senders:
    def __init__(self) -> None:
        self.by_stream: dict[str, Sender] = {}
        """Forwarders are not among them."""
        self.forwarders: dict[Sender, None] = {}
        self._pending: dict[Sender, None] = {}
        """Those with messages, in the order of their turns."""
        self._parked: dict[Sender, None] = {}
        """Their next messages wait for the archive, or for older batches to be taken."""

    @property
    def pending(self) -> int:
        return len(self._pending)

    @property
    def pending_bytes(self) -> int:
        return sum(sender.queued_bytes for sender in self._pending)

    @property
    def parked(self) -> Iterable[Sender]:
        return self._parked

    def waiting(self) -> list[Sender]:
        return [*self._pending, *self._parked]

    def count_waiting(self) -> int:
        return len(self._pending) + len(self._parked)

    def weigh(self) -> float:
        """Give each waiting sender its rate over the mean of those known, at least 1. Return the sum."""
        rates = {each: each.meter.measurements_per_s for each in self.waiting()}
        mean = sum(rates.values()) / max(1, sum(map(bool, rates.values())))
        for sender, rate in rates.items():
            sender.weight = rate / mean if rate > mean else 1
        return sum(each.weight for each in rates)

    def is_parked(self, sender: Sender) -> bool:
        return sender in self._parked

    def agents(self) -> list[Sender]:
        return [each for each in self.by_stream.values() if each.hello.role == "agent"]

    def duplicates_of(self, sender: Sender) -> list[Sender]:
        """The other agents of its name, if it is an agent's own connection."""
        if sender.hello.role != "agent" or sender.hello.is_forwarder:
            return []
        return [each for each in self.agents() if each is not sender and each.hello.node == sender.hello.node]

    def add(self, sender: Sender) -> None:
        if sender.hello.is_forwarder:
            self.forwarders[sender] = None
        else:
            self.by_stream[sender.hello.stream] = sender
        self._pending[sender] = None

    def remove(self, sender: Sender) -> None:
        if sender.hello.is_forwarder:
            del self.forwarders[sender]
        else:
            del self.by_stream[sender.hello.stream]
        self._pending.pop(sender, None)
        self._parked.pop(sender, None)

    def put(self, sender: Sender, message: Send | Close) -> None:
        sender.put(message)
        self._pending[sender] = None

    def unpark(self) -> None:
        self._pending, self._parked = self._parked | self._pending, {}

    def in_turn(self) -> list[Sender]:
        """The pending senders. Each stays so until it is given to `end_turn` or `park`."""
        return list(self._pending)

    def end_turn(self, sender: Sender) -> None:
        """If it has messages left, it goes to the back."""
        del self._pending[sender]
        if sender.inbox:
            self._pending[sender] = None

    def park(self, sender: Sender, worked_us: int) -> None:
        del self._pending[sender]
        if sender.inbox:
            self._parked[sender] = None
            sender.note_parked(worked_us)
