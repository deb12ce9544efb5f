"""A pending restore: the control that an agent found on its target, until that is back for good. No I/O.

The agent moves a setting only between control and the values that it has listed here. Any other value is
somebody else's, and is left alone while it lasts. It restores nothing, since they may put treatment back.

A target may save its live settings for its next start, and a restart would bring a saved treatment back. So
the restore is pending until a save is seen that can only have been of control.
"""

from collections.abc import Collection, Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from switchback import formats
from switchback.agent.targets.target import Reading, among
from switchback.node.stamper import Settings


class PendingRestore(msgspec.Struct, frozen=True):
    """It can never confirm an arm."""

    format: formats.PendingRestore = 2
    control: Settings = {}
    applied: dict[str, list[Any]] = {}
    """The other values that agents may have set. Format 1 lists none, and then it can be any."""
    saved: bool = False
    """The target may have saved one of them."""
    instance: Any = None
    saves: int | None = None
    """These two are from the last reading."""
    unsettled: tuple[str, ...] = ()
    """Settings with a write that is not serving yet. Any part of it may have landed, or may yet."""
    lagging: tuple[str, ...] = ()
    """Those of them that have read as some value meanwhile, so that a value does not show a change's end."""
    served: dict[str, str] = {}
    """By setting, an experiment whose arm has served since any other last drove it."""
    wandering: tuple[str, ...] = ()
    """Settings that have shown an agent's own write as a third value."""

    def __bool__(self) -> bool:
        return bool(self.control)

    def encode(self) -> bytes:
        return msgspec.json.encode(self) if self else b""

    @staticmethod
    def decode(stored: bytes) -> "PendingRestore":
        return msgspec.json.decode(stored or b"{}", type=PendingRestore)

    def adding(self, control: Settings, others: Iterable[Settings]) -> "PendingRestore":
        applied = {name: list(self.applied.get(name, ())) for name in control}
        for values in others:
            for name in values.keys() & control.keys():
                if values[name] not in (control[name], *applied[name]):
                    applied[name].append(values[name])
        return replace(self, format=2, control=self.control | control, applied=self.applied | applied)

    def keeping(self, names: Collection[str]) -> "PendingRestore":
        control, applied, served = (among(names, each) for each in (self.control, self.applied, self.served))
        wandering = tuple(name for name in self.wandering if name in names)
        kept = replace(self, control=control, applied=applied, served=served, wandering=wandering)
        return kept.with_unsettled(self.unsettled) if kept else PendingRestore()

    def with_unsettled(self, names: Iterable[str]) -> "PendingRestore":
        unsettled = self.control.keys() & names
        lagging = unsettled.intersection(self.lagging)
        return replace(self, unsettled=tuple(sorted(unsettled)), lagging=tuple(sorted(lagging)))

    def with_lagging(self, names: Iterable[str]) -> "PendingRestore":
        return replace(self, lagging=tuple(sorted({*self.lagging, *names})))

    def merged(self, older: "PendingRestore") -> "PendingRestore":
        if not (self and older):
            return self or older
        control, applied = older.control | self.control, older.applied | self.applied
        for name in older.applied.keys() & self.applied.keys():
            applied[name] = applied[name] + [
                value for value in older.applied[name] if value not in applied[name]
            ]
        served = {
            name: experiment
            for name, experiment in (older.served | self.served).items()
            if all(each.served.get(name) == experiment for each in (self, older) if name in each.control)
        }
        both = replace(self, control=control, applied=applied, saved=self.saved or older.saved, served=served)
        both = replace(both, wandering=tuple(sorted({*self.wandering, *older.wandering})))
        return both.with_lagging(older.lagging).with_unsettled(self.unsettled + older.unsettled)

    def covers(self, control: Settings, values: Settings) -> bool:
        return all(
            value == control[name]
            or (self.control.get(name) == control[name] and value in self.applied.get(name, ()))
            for name, value in values.items()
        )

    def values_of(self, name: str) -> tuple[Any, ...] | None:
        """Control, and then the others that agents may have set. None if those can be any."""
        return (self.control[name], *self.applied[name]) if name in self.applied else None

    @property
    def movable(self) -> frozenset[str]:
        """The settings that an agent may have moved from control."""
        return frozenset(name for name in self.control if self.applied.get(name) != [])

    @property
    def with_treatment(self) -> frozenset[str]:
        """The settings of which it takes some value but control for an agent's."""
        return frozenset(n for n in self.movable if self.applied.get(n) != [self.control[n]])

    def not_back(self, reading: Reading) -> Settings:
        """Control, for each setting that an agent may have moved and that is not back, whatever it is on."""
        moved = among(self.movable.intersection(reading.values), self.control)
        return {name: value for name, value in moved.items() if not reading.holds({name: value})}

    def to_restore(self, reading: Reading) -> Settings:
        """Control, for each setting that is on another value of ours."""
        return {
            name: value
            for name, value in self.not_back(reading).items()
            if name not in self.applied or any(reading.holds({name: ours}) for ours in self.applied[name])
        }

    def after(self, last: Reading | None, reading: Reading) -> "PendingRestore":
        """With what `reading` shows of the saved settings. `last` is the reading before it."""
        if not self or (self.instance, self.saves) == (reading.instance, reading.saves):
            return self
        treated = bool(self.to_restore(reading))
        if reading.saves is None:
            saved = False
        elif self.saves is None:
            saved = self.saved or reading.saves > 0
        elif self.instance != reading.instance:
            saved = treated or reading.saves > 0
        elif last and reading.unchanged_since(last) and reading.saves > (last.saves or 0):
            saved = treated
        else:
            saved = self.saved or reading.saves > 0
        return replace(self, saved=saved, instance=reading.instance, saves=reading.saves)
