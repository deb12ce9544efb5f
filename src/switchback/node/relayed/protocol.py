"""What a relay and its client share: a file, and lines of JSON on a socket. clients/README.md defines it."""

import mmap
import time
from typing import Annotated, Any, Literal
from zlib import crc32

import msgspec

from switchback import formats
from switchback.clock import TimeBounds
from switchback.node.guarded_map import GuardedMap
from switchback.node.shared_memory import Word, unframed
from switchback.wire.limits import Count, Label, Name
from switchback.wire.node_report import Names

PROTOCOL = formats.RELAY_PROTOCOL
SOCKET_NAME = "socket"
WAITING_NAME = "waiting"
MAGIC = b"SWRELAY1"

SLOT_BYTES = 32 << 10
MAX_SLOTS = 1024
ASKED_BYTES = 16 << 10
SLOTS_AT = SLOT_BYTES
ASKED_AT = SLOTS_AT - ASKED_BYTES
TABLES_AT = SLOTS_AT + MAX_SLOTS * SLOT_BYTES
TABLE_BYTES = 8 << 20
END_MARK_AT = TABLES_AT + 2 * TABLE_BYTES
"""`MAGIC` again, which any truncation removes."""
FILE_BYTES = END_MARK_AT + len(MAGIC)
"""Most of it is a hole."""

NEW, OPEN, CLOSED, IDLE, LEAVING, STOPPING = range(6)
"""A client's states. One that lets go of its file while it is `OPEN` has died. In the last two it has closed
its node, and its exit status decides. If that cannot be read, only `STOPPING` is in order."""


class Header:
    trusted_until_ns = Word(1)
    lead_ns = Word(2)
    """The relay's clock less the client's. Every time in the file is on the relay's."""
    table_number = Word(3)
    slots = Word(4)
    acknowledged = Word(5)
    late = Word(6)
    dropped = Word(7)

    state = Word(8)
    """The client writes this word and the next six."""
    held_since_ns = Word(9)
    """The time of the oldest row that waits in its memory, or 0."""
    unkept = Word(10)
    """How many rows it has had no room for."""
    has_uncounted = Word(11)
    has_treated_children = Word(12)
    """Some that it has forked may have a callback's treatment, and cannot say so yet."""
    has_left = Word(13)
    """It is on control and records no more, and keeps the file only to show how its process ends."""
    is_idle = Word(14)
    """It is known to serve no request, so it need not ask for an arm."""
    claimed = Word(32)
    """How many slots the client has claimed. Damage can make one look free."""

    def __init__(self, descriptor: int) -> None:
        """Raises OSError, or ValueError for a file that is not a client's."""
        self.memory = GuardedMap(descriptor, FILE_BYTES)
        self.memory.madvise(mmap.MADV_RANDOM)  # Or else each fault would fill the holes around it.
        if self.memory[: len(MAGIC)] != MAGIC:
            raise ValueError(f"it does not begin with {MAGIC.decode()}")
        self.words = memoryview(self.memory)[:SLOTS_AT].cast("q")

    def slot_memory(self, slots: int = MAX_SLOTS) -> memoryview:
        return memoryview(self.memory)[SLOTS_AT : SLOTS_AT + slots * SLOT_BYTES]

    def unframed(self, at: int) -> bytes | None:
        return unframed(self.memory, at, TABLE_BYTES)

    def note_asked(self, experiment: str) -> None:
        for at in asked_at(experiment):
            self.memory[at] = 1

    def was_asked(self, experiment: str) -> bool:
        return all(self.memory[at] for at in asked_at(experiment))


def asked_at(experiment: str) -> tuple[int, int]:
    """Two bytes, so that other names hardly ever cover both."""
    checksum = crc32(experiment.encode())
    return ASKED_AT + checksum % ASKED_BYTES, ASKED_AT + (checksum >> 16) % ASKED_BYTES


def table_at(number: int) -> int:
    return TABLES_AT + number % 2 * TABLE_BYTES


class PostedChoice(msgspec.Struct, frozen=True):
    experiment: str
    arm: int
    name: str
    settings: dict[str, Any]


class PostedSpan(msgspec.Struct):
    until_ns: int
    stamps: list[tuple[str, int, int, int, int]]
    choices: list[int]
    fingerprints: bytes = b""
    """Of those stamps, for baggage."""


class PostedTable(msgspec.Struct):
    choices: list[PostedChoice] = []
    spans: list[PostedSpan] = []
    time_bounds: TimeBounds | None = msgspec.field(default=None, name="fix")
    signing_keys: tuple[bytes, ...] = ()
    caller_keys: tuple[bytes, ...] = ()
    fleet_lead_us: int | None = None
    """Fleet time less the relay's clock, roughly."""
    has_series: bool = False
    """Series measure some experiment, so every fork of a client with a callback must follow."""


class Line(msgspec.Struct, frozen=True, tag=str.lower):
    pass


class Hello(Line, frozen=True):
    protocol: int
    cluster: Name
    name: Label
    born_ns: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    """On its own clock. It has no row from before this."""
    clock: Literal["monotonic", "boottime"] = "monotonic"
    timens_offsets: str = ""
    writers: Annotated[int, msgspec.Meta(ge=1, le=256)] = 1
    applies: bool = False
    file: str = ""
    """The one that it has from an earlier connection."""
    float32: Annotated[tuple[Label, ...], msgspec.Meta(max_length=256)] = ()
    key: Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{32})?\Z")] = ""
    """Random. The relay knows it by this until it has a file."""


class Asked(Line, frozen=True):
    """Only so that the relay can warn of a name that is no experiment's."""

    experiments: Names


class Full(Line, frozen=True):
    pass


class Flush(Line, frozen=True):
    id: Count


class Applied(Line, frozen=True):
    error: str = ""


class Welcome(Line, frozen=True):
    file: str
    now_ns: int


class Refused(Line, frozen=True):
    message: str


class Poll(Line, frozen=True):
    pass


class Flushed(Line, frozen=True):
    id: int


class Apply(Line, frozen=True):
    experiment: str
    arm: str
    settings: dict[str, Any]
    control: dict[str, Any]


FromClient = Hello | Asked | Full | Flush | Applied
FromRelay = Welcome | Refused | Poll | Flushed | Apply


def own_timens_offsets() -> str:
    """How this process's clocks differ from the machine's. Empty on a kernel with no time namespaces."""
    try:
        with open("/proc/self/timens_offsets", "rb") as file:
            return file.read().decode()
    except OSError:
        return ""


def timens_offset_ns(timens_offsets: str, clock: str) -> int:
    """What a time namespace adds to a clock. Raises ValueError unless the text is as the kernel gives it."""
    number = str({"monotonic": time.CLOCK_MONOTONIC, "boottime": time.CLOCK_BOOTTIME}[clock])
    for name, seconds, nanoseconds in map(str.split, timens_offsets.splitlines()):
        if name in (clock, number):  # Linux 5.6 gives the number.
            return int(seconds) * 1_000_000_000 + int(nanoseconds)
    return 0
