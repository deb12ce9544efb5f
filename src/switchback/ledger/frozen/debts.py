"""Which nodes with `on_flip` have yet to put an experiment's settings back on control.

A debt outlives its stream, since a setting may outlive its process. It is paid by the node's own call, or by
a later call of a node that drives the same thing. An operator who marks the node as gone answers for it.
"""

from collections.abc import Callable

import msgspec

from switchback.wire.vouch import DriverReport, Duty

MAX_ENDED = 256
OTHERS = "(other nodes)"
"""Past `MAX_ENDED`, the oldest debts share this name."""


class Debtor(msgspec.Struct, array_like=True):
    node: str
    machine: int
    shared: bool
    duties: tuple[Duty, ...]
    failure: str = ""
    finished: bool = False
    heard_us: int = 0
    """Once it has ended, only a call that began after this pays for it."""
    ended_us: int = 0
    is_cache: bool = False
    named: bool = False
    place: str = ""
    """Set if it may have a cache to itself. Only one that holds this place pays for it."""

    @property
    def owed(self) -> list[Duty]:
        return [duty for duty in self.duties if duty.owed]

    def drives_the_same(self, other: "Debtor") -> bool:
        """Whether `other` can pay for this one."""
        if self.place:
            return self.place == other.place
        if (self.is_cache and self.named) or (other.is_cache and other.named):
            return self.node == other.node
        return (self.shared and other.shared) or self.machine == other.machine or self.node == other.node

    def be_paid_by(self, other: "Debtor") -> None:
        if not self.drives_the_same(other):
            return
        later = [duty for duty in other.duties if duty.called_us > self.heard_us]
        settings, names = (
            {key for each in later for key in each.settings},
            {each.experiment for each in later},
        )
        self.duties = tuple(
            duty
            for duty in self.duties
            if not (settings.issuperset(duty.settings) if duty.settings else duty.experiment in names)
        )


class Debts(msgspec.Struct, array_like=True):
    live: dict[str, Debtor] = {}
    ended: dict[str, Debtor] = {}
    """Both by stream."""
    changes: int = 0
    """Goes up whenever a live node may have a dead one's debt to pay."""

    def take(self, stream: str, node: str, is_cache: bool, report: DriverReport, place: str) -> None:
        self.ended.pop(stream, None)
        self.changes += bool(self.ended) and (stream not in self.live or self.live[stream].place != place)
        debtor = self.live[stream] = Debtor(
            node, report.machine, report.shared, report.duties, report.failure, report.finished, report.to_us
        )
        debtor.is_cache, debtor.named, debtor.place = is_cache, report.named, place
        for each in self.ended.values():
            each.be_paid_by(debtor)
        self.ended = {key: each for key, each in self.ended.items() if each.duties}

    def end(self, stream: str, at_us: int, *, is_dead: bool) -> None:
        """One that is only silent may have made calls until now.

        So may a dead one, until it died. That matters if it is shared, as others were calling meanwhile.
        """
        if (debtor := self.live.pop(stream, None)) is None:
            return
        debtor.duties, debtor.ended_us = tuple(debtor.owed), at_us
        debtor.heard_us = debtor.heard_us if is_dead and not debtor.shared else at_us
        for other in self.live.values() if debtor.duties else ():
            debtor.be_paid_by(other)
        if debtor.duties:
            self.ended[stream] = debtor
            self.changes += 1
        if len(self.ended) > MAX_ENDED:
            self._make_room()

    def hand_on(self, place: str, successor: str) -> None:
        """Those that hold the second place may pay for the first from now on."""
        for each in (*self.live.values(), *self.ended.values()):
            if each.place == place:
                each.place = successor
                self.changes += 1

    def forgive(self, node: str) -> set[str]:
        """Returns the experiments that it owed, and no other that has ended does."""
        owed = {duty.experiment for each in self.ended.values() for duty in each.duties}
        self.ended = {key: each for key, each in self.ended.items() if each.node != node}
        return owed - {duty.experiment for each in self.ended.values() for duty in each.duties}

    def narrow(self, holds: Callable[[str], bool]) -> None:
        self.live = {key: each for key, each in self.live.items() if holds(key)}
        self.ended = {key: each for key, each in self.ended.items() if key == OTHERS or holds(key)}

    def _make_room(self) -> None:
        oldest = self.ended.pop(next(key for key in self.ended if key != OTHERS))
        others = self.ended.setdefault(OTHERS, Debtor(OTHERS, -1, False, ()))
        others.duties = tuple({each.experiment: each for each in (*others.duties, *oldest.duties)}.values())
        others.ended_us = oldest.ended_us
