"""When settings that `on_flip` applies for other nodes were not known to be on their arm.

Those nodes stamp an arm that they cannot see. So, as with an agent's cache, doubt is the default:

1. A driver that lives must vouch. One that is silent may have restored control, so its silence is in doubt.
2. Once an experiment has had shared drivers, one of them must vouch, unless an edit drops their setting.
3. A cache's driver that was given a name stands for that cache, until it returns or is marked as gone.
4. One with no name may stand for a cache too. It is missed until its place is filled (`places`), or marked.

A cache that is not shared needs none of this if it stamps its replies, but that shows only at its first. So
what is held against such a driver stays with it, and is dropped if it turns out to.
"""

from collections.abc import Callable, Container, Iterator, Sequence

import msgspec

from switchback.ledger.frozen.places import OVERLAP_US, Place
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, minus, union
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.vouch import DriverReport, Launch

_MAX_SPANS = 1024
"""Of each kind, in one block. Past this, the rest of the block is in doubt."""
_MAX_ABSENT = 1024

HandOn = Callable[[str, str], None]
"""Told of a place that is no more, and of the one that answers for it, if that needs one."""


class _Record(msgspec.Struct, array_like=True):
    driven: list[tuple[str, bool]] = []
    """Each experiment that has had a driver, and whether that was shared."""
    failed: dict[str, Spans] = {}
    """By open block, when a driver lived and did not vouch."""

    def add(self, plan: BlockPlan, lived: Span, sure: Spans = ()) -> None:
        if unsure := minus(union([_within(lived, plan)]), sure):
            failed = union(self.failed.get(_key(plan), ()), unsure)
            rest = ((failed[_MAX_SPANS][0], plan.end_us),) if len(failed) > _MAX_SPANS else ()
            self.failed[_key(plan)] = failed[:_MAX_SPANS] + rest


class _Driver(msgspec.Struct, array_like=True):
    node: str
    shared: bool
    named: bool
    is_cache: bool
    until_us: int
    """It has reported up to here."""
    drove: list[str] = []
    ignores: tuple[str, ...] = ()
    own: _Record | None = None
    """If it is not shared."""
    lease_end_us: int | None = None
    """Set once it is marked as gone. If it is only cut off, it may go on making calls until then."""
    place: str = ""
    """If it stands alone. Its key in `places`."""


class Drivers(msgspec.Struct, array_like=True):
    live: dict[str, _Driver] = {}
    """By stream."""
    record: _Record = msgspec.field(default_factory=_Record)
    vouched: dict[str, tuple[Spans, Spans]] = {}
    """By open block: by some driver that is not shared, and by some that is."""
    absent: dict[str, _Driver] = {}
    """By name or place, those that have ended and may be missed. A successor answers for the time between."""
    undriven: dict[str, dict[int, bool]] = {}
    """By experiment and version: whether an earlier version's driver ignores it, and no other has vouched."""
    presumed: list[str] = []
    """Experiments that count as driven only since a driver died before it could tell."""
    places: dict[str, Place] = {}
    tokens_us: dict[int, int] = {}
    """By command, when a cache with no name last said that it sends tokens."""

    def take(
        self,
        stream: str,
        node: str,
        is_cache: bool,
        report: DriverReport,
        plans: Sequence[BlockPlan],
        hand_on: HandOn,
        born_us: int = 0,
    ) -> None:
        driver, before = self.live.pop(stream, None), self.absent.pop(node, None)
        if driver is None:
            own = None if report.shared else _Record()
            driver = _Driver(node, report.shared, report.named, is_cache, report.from_us, own=own)
        if report.stands_alone:
            before = self._hold_place(stream, driver, report, plans, hand_on, born_us) or before
        elif report.launch:
            self._note_tokens(stream, driver, report.launch, report.to_us, hand_on)
        else:
            driver.place = ""
        if not report.serves_others:
            return
        if before:
            driver.until_us, driver.drove = min(driver.until_us, before.until_us), before.drove
        called = {duty.experiment for duty in report.duties if duty.called_us or report.failure}
        for experiment in {*self.presumed} & {*report.ignores}:
            self._presume_no_more(experiment)
        for plan in plans:
            arm = plan.experiment, plan.version, plan.arm
            sure = union(
                _within((vouch.from_us, min(vouch.to_us, report.to_us)), plan)
                for vouch in report.vouches
                if (vouch.experiment, vouch.version, vouch.arm) == arm
            )
            if sure:
                both = list(self.vouched.get(_key(plan), ((), ())))
                both[driver.shared] = union(both[driver.shared], sure)[:_MAX_SPANS]
                self.vouched[_key(plan)] = both[0], both[1]
                if plan.experiment in self.undriven:  # An edit may only have moved it to another's setting.
                    self.undriven[plan.experiment][plan.version] = False
            if plan.experiment not in report.ignores:
                (driver.own or self.record).add(plan, (driver.until_us, report.to_us), sure)
                if sure or plan.experiment in called:
                    self.presumed = [each for each in self.presumed if each != plan.experiment]
                    self._note_driven(driver, plan.experiment)
            elif plan.start_us <= report.to_us < plan.end_us and (
                plan.experiment in self.undriven or plan.experiment in driver.drove
            ):
                is_vouched = any(self.vouched.get(_key(plan), ()))
                self.undriven.setdefault(plan.experiment, {}).setdefault(plan.version, not is_vouched)
        driver.until_us, driver.ignores, driver.lease_end_us = report.to_us, report.ignores, None
        self.live[stream] = driver

    def end(
        self,
        stream: str,
        plans: Sequence[BlockPlan],
        at_us: int,
        in_order: bool,
        lease_end_us: int = 0,
        owed: Container[str] = (),
        hand_on: HandOn = lambda *_: None,
    ) -> None:
        """Unless it has said that its last call was over, it may have made one at any time since."""
        if (driver := self.live.pop(stream, None)) is None:
            return
        for plan in plans:
            if not (in_order or plan.experiment in driver.ignores):
                (driver.own or self.record).add(plan, (driver.until_us, at_us))
                if plan.experiment in owed and plan.start_us < at_us and plan.experiment not in driver.drove:
                    if (plan.experiment, True) not in self.record.driven:
                        self.presumed.append(plan.experiment)
                    self._note_driven(driver, plan.experiment)
        if own := driver.own:
            for key, spans in own.failed.items():
                self.record.failed[key] = union(self.record.failed.get(key, ()), spans)
            driver.own = _Record()
        if lease_end_us > at_us:
            self.live[stream] = msgspec.structs.replace(driver, lease_end_us=lease_end_us)
        if driver.named and not any(each.node == driver.node for each in self._on_roster()):
            self.absent[driver.node] = driver
        self._leave_place(stream, driver, plans, hand_on)
        if len(self.absent) > _MAX_ABSENT:
            self._drop_absent(min(self.absent, key=lambda key: self.absent[key].is_cache))

    def place_of(self, stream: str) -> str:
        return driver.place if (driver := self.live.get(stream)) else ""

    def retire(self, node: str, plans: Sequence[BlockPlan], at_us: int, forgiven: set[str]) -> None:
        """What it drove serves nothing from now on, or else another name drives that.

        If it was the last to owe an experiment that no driver has called for, that needs none from now on.
        """
        presumed = forgiven.intersection(self.presumed)
        for plan in plans:
            if plan.experiment in presumed and (plan.experiment, True) in self.record.driven:
                self.record.add(plan, (plan.start_us, at_us))
        for key in [key for key, each in self.absent.items() if each.node == node]:
            driver = self._drop_absent(key)
            for plan in plans:
                if self._is_missed(driver, plan.experiment):
                    self.record.add(plan, (driver.until_us, at_us))
        self.presumed = [each for each in self.presumed if each not in presumed]
        self.record.driven = [each for each in self.record.driven if each[0] not in presumed]

    def missed(self, experiment: str) -> list[_Driver]:
        """The caches' drivers whose absence excludes the experiment."""
        return [each for each in self.absent.values() if self._is_missed(each, experiment)]

    def doubts(self, plan: BlockPlan) -> Iterator[Span]:
        """The guard window is there because no node can be sure of its arm in it, so it needs no doubt."""
        if not (self.live or self.absent or self.record.driven or self.record.failed):
            return
        live = [each for each in self.live.values() if plan.experiment not in each.ignores]
        records = [self.record, *(each.own for each in live if each.own)]
        spans = [span for record in records for span in record.failed.get(_key(plan), ())]
        spans += [(each.until_us, each.lease_end_us or plan.end_us) for each in live]
        spans += [(each.until_us, plan.end_us) for each in self.missed(plan.experiment)]
        for shared, vouched in zip((False, True), self.vouched.get(_key(plan), ((), ())), strict=True):
            is_dropped = self.undriven.get(plan.experiment, {}).get(plan.version)
            if not is_dropped and any((plan.experiment, shared) in record.driven for record in records):
                spans += minus(((plan.start_us, plan.end_us),), vouched)
        for span in union(_within(span, plan) for span in spans):
            if span[0] < plan.end_us - plan.guard_us:
                yield span

    def forget(self, plan: BlockPlan) -> None:
        self.vouched.pop(_key(plan), None)
        for record in self.record, *(each.own for each in self.live.values() if each.own):
            record.failed.pop(_key(plan), None)

    def forget_before(self, time_us: int) -> None:
        self.live = {
            key: each for key, each in self.live.items() if (each.lease_end_us or time_us) >= time_us
        }
        self.tokens_us = {key: at_us for key, at_us in self.tokens_us.items() if at_us > time_us - OVERLAP_US}

    def _is_missed(self, driver: _Driver, experiment: str) -> bool:
        """It may have ended before the experiment, and so never have said that it ignores it."""
        if not driver.is_cache or experiment in driver.ignores:
            return False
        if experiment in driver.drove or (driver.named and driver.drove):
            return True
        records = self.record, *(each.own for each in self.live.values() if each.own)
        return any((experiment, driver.shared) in each.driven for each in records)

    def _hold_place(
        self,
        stream: str,
        driver: _Driver,
        report: DriverReport,
        plans: Sequence[BlockPlan],
        hand_on: HandOn,
        born_us: int,
    ) -> _Driver | None:
        """Returns the one that has ended, if this one answers for it from now on."""
        launch = report.launch or Launch(0, 0)
        key = driver.place = _place_key(stream, launch)
        if place := self.places.get(key):
            place.holders += [] if stream in place.holders else [stream]
            place.free_from_us = None
            return self.absent.pop(key, None)
        is_early = not any(plan.start_us < report.from_us for plan in plans)
        place = self.places[key] = Place(
            launch.command, launch.host, report.machine, born_us, report.from_us, is_early, [stream]
        )
        free = [each for each in self.absent if each in self.places and place.is_one_with(self.places[each])]
        if not free:
            return None
        filled = max(free, key=lambda each: self.absent[each].until_us)
        place.absorb(self.places[filled])
        hand_on(filled, key)
        return self._drop_absent(filled)

    def _leave_place(self, stream: str, driver: _Driver, plans: Sequence[BlockPlan], hand_on: HandOn) -> None:
        if (place := self.places.get(key := driver.place)) is None or stream not in place.holders:
            return
        place.holders.remove(stream)
        if place.holders:
            return self._pass_on(driver, key)
        self.absent[key], place.free_from_us = driver, driver.until_us
        if place.sends_tokens or self._awaited_a_request(key):
            self._drop_absent(key)
            return hand_on(key, "")
        others = {name: each for name, each in self.places.items() if name != key and place.is_one_with(each)}
        if not others:
            return
        # The very next to have come, since a later one may be needed for that one in turn.
        successor = min(others, key=lambda name: (others[name].from_us < place.from_us, others[name].from_us))
        if successor in self.absent and self.absent[successor].until_us < driver.until_us:
            key, successor = successor, key
        self.places[successor].absorb(self._fill(key, successor, plans))
        hand_on(key, successor)

    def _fill(self, key: str, successor: str, plans: Sequence[BlockPlan]) -> Place:
        place, driver = self.places[key], self._drop_absent(key)
        for plan in plans:
            if self._is_missed(driver, plan.experiment):
                self.record.add(plan, (driver.until_us, self.places[successor].from_us))
        self._pass_on(driver, successor)
        return place

    def _pass_on(self, driver: _Driver, key: str) -> None:
        for successor in filter(None, [self.absent.get(key), *map(self.live.get, self.places[key].holders)]):
            successor.drove = list(dict.fromkeys([*driver.drove, *successor.drove]))[-MAX_GROUPS:]

    def _note_tokens(self, stream: str, driver: _Driver, launch: Launch, at_us: int, hand_on: HandOn) -> None:
        self.tokens_us[launch.command], driver.place = at_us, ""
        if place := self.places.get(key := _place_key(stream, launch)):
            place.holders, place.sends_tokens = [each for each in place.holders if each != stream], True
            if not place.holders:
                del self.places[key]
                self.absent.pop(key, None)
                hand_on(key, "")
        for key in [each for each in self.absent if each in self.places and self._awaited_a_request(each)]:
            self._drop_absent(key)
            hand_on(key, "")

    def _awaited_a_request(self, key: str) -> bool:
        """Whether one that has ended was new or unused, and of a command that sends tokens."""
        place, driver = self.places[key], self.absent[key]
        lately_us = driver.until_us - OVERLAP_US
        is_new = not place.came_before_start and place.from_us > lately_us
        return self.tokens_us.get(place.command, lately_us) > lately_us and (is_new or not driver.drove)

    def _drop_absent(self, key: str) -> _Driver:
        self.places.pop(key, None)
        return self.absent.pop(key)

    def _presume_no_more(self, experiment: str) -> None:
        """The only driver that has tried it is not meant for it. A cache's own is missed all the same."""
        self.presumed = [each for each in self.presumed if each != experiment]
        self.record.driven = [each for each in self.record.driven if each[0] != experiment]

    def _on_roster(self) -> Iterator[_Driver]:
        return (each for each in self.live.values() if each.lease_end_us is None)

    def _note_driven(self, driver: _Driver, experiment: str) -> None:
        """Only a call shows that. A driver that has yet to hear of an experiment may not be meant for it."""
        if (experiment, driver.shared) not in (driven := (driver.own or self.record).driven):
            driven.append((experiment, driver.shared))
        if experiment not in driver.drove:
            driver.drove = [*driver.drove[-MAX_GROUPS:], experiment]


def _place_key(stream: str, launch: Launch) -> str:
    """The space keeps it apart from the names in `absent`."""
    return f" {launch.forked_from or stream}"


def _within(span: Span, plan: BlockPlan) -> Span:
    return max(span[0], plan.start_us), min(span[1], plan.end_us)


def _key(plan: BlockPlan) -> str:
    return f"{plan.experiment}/{plan.block}"
