"""What an agent remembers of its target between two looks. No I/O.

A setting that the agent has not touched has no phase. One that it has is in the phase of its last write:

    APPLYING ---- the call returns ----> CONVERGING ---- it reads back ----> SERVING
        |                                    |
        | fails, or is interrupted           | does not, in time
        +------------> UNFINISHED <----------+

A new write is APPLYING. Until it is SERVING, either arm's value is the agent's own doing. Once it is, the
other arm's is somebody else's, and the setting has no phase again. A target that tells what it was asked for
shows that at once, even while CONVERGING. A third value makes it FOREIGN, from any phase (third_values.py).
"""

from collections.abc import Collection
from enum import Enum, auto
from typing import Any, NamedTuple

from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.target import Change, Reading, TargetError
from switchback.node.stamper import Settings


class Phase(Enum):
    APPLYING = auto()
    CONVERGING = auto()
    SERVING = auto()
    UNFINISHED = auto()
    """Any part of the write may have landed, or may yet."""
    INHERITED = auto()
    """An earlier agent may have made a write that has yet to land. Or this one has lost sight of its own."""
    FOREIGN = auto()
    """Somebody else has set a value that is no arm's."""


UNSETTLED = Phase.APPLYING, Phase.CONVERGING, Phase.UNFINISHED


class Write(NamedTuple):
    phase: Phase
    values: Settings
    """Of all the settings that were written together. Empty if that is not known."""
    until_us: int = 0
    """While it is CONVERGING, when it counts as stuck."""
    overtook_control: bool = False
    """An earlier write of control was never read back, so it is nobody's rollback if that lands."""
    reads_as_before: bool = False
    """It undoes a change that never showed, so every reading may still be the old one."""
    restarted: bool = False
    """The target has restarted, and has yet to say what it came back on."""
    restart: str = ""


class Backoff(NamedTuple):
    """A change that went wrong, and is not tried again before `until_us`."""

    change: Change
    tries: int
    until_us: int
    why: str
    stuck: bool = False


class Overwrite(NamedTuple):
    """A deploy tool has undone a write. That is not made again before `until_us`."""

    values: Settings
    times: int
    at_us: int
    until_us: int
    why: str


class State(NamedTuple):
    pending: PendingRestore = PendingRestore()
    writes: dict[str, Write] = {}  # noqa: RUF012
    """By setting. Like every field, it is replaced and never changed."""
    applying: Change | None = None
    backoffs: tuple[Backoff, ...] = ()
    rolled_back: frozenset[str] = frozenset()
    """Experiments whose treatment somebody undid by hand."""
    last: Reading | None = None
    unreadable_from_us: int | None = None
    """When the readings began to fail, if the latest did."""
    overwrite: Overwrite | None = None
    shown: Settings = {}  # noqa: RUF012
    """The last value that was read of each setting, unless the target says what it was asked for."""
    hidden: dict[str, int] = {}  # noqa: RUF012
    """The settings that read as null, though by no write of this agent's, and since when."""
    proven: dict[str, tuple[Any, ...]] = {}  # noqa: RUF012
    """By setting, the treatments that have read back as they were written."""
    untried: frozenset[str] = frozenset()
    """The settings that have been given another treatment, which may read back as any value."""
    broken_off: frozenset[str] = frozenset()
    """The settings whose write has failed since the last reading, perhaps half way."""

    def settings_in(self, *phases: Phase) -> frozenset[str]:
        return frozenset(name for name, write in self.writes.items() if write.phase in phases)

    def backoff_of(self, change: Change) -> Backoff | None:
        return next((each for each in self.backoffs if each.change == change), None)

    def inheriting(self, pending: PendingRestore, unseen: Collection[str]) -> "State":
        """With a restore that another left pending. Its writes of the `unseen` settings may yet land."""
        writes = {
            **dict.fromkeys(unseen, Write(Phase.INHERITED, {})),
            **dict.fromkeys(pending.unsettled, Write(Phase.UNFINISHED, {})),
            **self.writes,
        }
        return self._replace(
            pending=pending, writes={n: w for n, w in writes.items() if n in pending.control}
        )

    def undone_by_another(self, explained: Collection[str]) -> "State":
        """Another agent has applied control, which may have landed, and been taken for these rollbacks."""
        writes = {name: Write(Phase.UNFINISHED, {name: self.pending.control[name]}) for name in self.treated}
        return self._replace(writes=self.writes | writes, rolled_back=self.rolled_back.difference(explained))

    @property
    def touched(self) -> frozenset[str]:
        """The settings whose last write may be an agent's."""
        return frozenset(self.writes) - self.settings_in(Phase.FOREIGN)

    @property
    def unproven(self) -> frozenset[str]:
        """The settings whose value says nothing of what is serving."""
        return frozenset(name for name, write in self.writes.items() if write.reads_as_before)

    def moved(self, reading: Reading) -> frozenset[str]:
        """The settings that may be off control by an agent's doing."""
        unknown = reading.unknown & self.pending.movable & self.touched
        return self.settings_in(*UNSETTLED).union(self.pending.to_restore(reading), unknown)

    def undoes_treatment(self, observed: Reading | TargetError) -> bool:
        """Whether the control that it is applying may replace treatment, and not only repeat control."""
        values = self.applying.values if self.applying else {}
        return bool(values) and not (isinstance(observed, Reading) and observed.holds(values))

    @property
    def treated(self) -> frozenset[str]:
        """The settings whose last write, by this agent, was not of control."""
        control = self.pending.control
        return frozenset(n for n, w in self.writes.items() if w.values.get(n, control[n]) != control[n])
