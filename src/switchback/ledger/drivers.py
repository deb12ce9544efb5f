"""When settings that `on_flip` applies for other nodes were not known to be on their arm.

Those nodes stamp an arm that they cannot see. So, as with an agent's cache, doubt is the default:

1. A driver that lives must vouch. One that is silent may have restored control, so its silence is in doubt.
2. Once an experiment has had shared drivers, one of them must vouch. The same goes for those that are not.
3. A cache's driver that was given a name stands for that cache, until it returns or is marked as gone.

A cache that is not shared needs none of this if it stamps its replies, but that shows only at its first. So
what is held against such a driver stays with it, and is dropped if it turns out to.
"""

from collections.abc import Iterator, Sequence

import msgspec

from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, minus, union
from switchback.wire.vouch import DriverReport

_MAX_SPANS = 1024
"""Of each kind, in one block. Past this, the rest of the block is in doubt."""
_MAX_ABSENT = 1024


class _Record(msgspec.Struct, array_like=True):
    driven: list[tuple[str, bool]] = []
    """Each experiment that has had a driver, and whether that was shared."""
    failed: dict[str, Spans] = {}
    """By open block, when a driver lived and did not vouch."""

    def add(self, plan: BlockPlan, shared: bool, lived: Span, sure: Spans = ()) -> bool:
        """False if it lived outside the block."""
        if not (spans := union([_within(lived, plan)])):
            return False
        if (plan.experiment, shared) not in self.driven:
            self.driven.append((plan.experiment, shared))
        if failed := union(self.failed.get(_key(plan), ()), minus(spans, sure)):
            rest = ((failed[_MAX_SPANS][0], plan.end_us),) if len(failed) > _MAX_SPANS else ()
            self.failed[_key(plan)] = failed[:_MAX_SPANS] + rest
        return True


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


class Drivers(msgspec.Struct, array_like=True):
    live: dict[str, _Driver] = {}
    """By stream."""
    record: _Record = msgspec.field(default_factory=_Record)
    vouched: dict[str, tuple[Spans, Spans]] = {}
    """By open block: by some driver that is not shared, and by some that is."""
    absent: dict[str, _Driver] = {}
    """By name, those that were given one and have ended. One that returns answers for the time between."""

    def take(
        self, stream: str, node: str, is_cache: bool, report: DriverReport, plans: Sequence[BlockPlan]
    ) -> None:
        driver, before = self.live.pop(stream, None), self.absent.pop(node, None)
        if not report.serves_others:
            return
        if driver is None:
            own = None if report.shared else _Record()
            driver = _Driver(node, report.shared, report.named, is_cache, report.from_us, own=own)
        if before:
            driver.until_us, driver.drove = min(driver.until_us, before.until_us), before.drove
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
            if plan.experiment not in report.ignores:
                self._note(driver, plan, report.to_us, sure)
        driver.until_us, driver.ignores, driver.lease_end_us = report.to_us, report.ignores, None
        self.live[stream] = driver

    def end(
        self, stream: str, plans: Sequence[BlockPlan], at_us: int, in_order: bool, lease_end_us: int = 0
    ) -> None:
        """Unless it has said that its last call was over, it may have made one at any time since."""
        if (driver := self.live.pop(stream, None)) is None:
            return
        for plan in plans:
            if not (in_order or plan.experiment in driver.ignores):
                self._note(driver, plan, at_us)
        if own := driver.own:
            self.record.driven += [each for each in own.driven if each not in self.record.driven]
            for key, spans in own.failed.items():
                self.record.failed[key] = union(self.record.failed.get(key, ()), spans)
            driver.own = _Record()
        if lease_end_us > at_us:
            self.live[stream] = msgspec.structs.replace(driver, lease_end_us=lease_end_us)
        if driver.named and not any(each.node == driver.node for each in self._on_roster()):
            self.absent[driver.node] = driver
        if len(self.absent) > _MAX_ABSENT:
            del self.absent[min(self.absent, key=lambda name: self.absent[name].is_cache)]

    def retire(self, node: str, plans: Sequence[BlockPlan], at_us: int) -> None:
        """What it drove serves nothing from now on, or else another name drives that."""
        if driver := self.absent.pop(node, None):
            for plan in plans:
                if driver.is_cache and plan.experiment in driver.drove:
                    self.record.add(plan, driver.shared, (driver.until_us, at_us))

    def missed(self, experiment: str) -> list[_Driver]:
        """The caches' drivers whose absence excludes the experiment."""
        return [each for each in self.absent.values() if each.is_cache and experiment in each.drove]

    def lacks_any(self, experiment: str) -> bool:
        """Whether it has had drivers of a kind of which none is left."""
        kinds = {shared for name, shared in self.record.driven if name == experiment}
        return bool(kinds - {each.shared for each in self._on_roster()})

    def doubts(self, plan: BlockPlan) -> Iterator[Span]:
        """The guard window is there because no node can be sure of its arm in it, so it needs no doubt."""
        if not (self.live or self.record.driven):
            return
        live = [each for each in self.live.values() if plan.experiment not in each.ignores]
        records = [self.record, *(each.own for each in live if each.own)]
        spans = [span for record in records for span in record.failed.get(_key(plan), ())]
        spans += [(each.until_us, each.lease_end_us or plan.end_us) for each in live]
        spans += [(each.until_us, plan.end_us) for each in self.missed(plan.experiment)]
        for shared, vouched in zip((False, True), self.vouched.get(_key(plan), ((), ())), strict=True):
            if any((plan.experiment, shared) in record.driven for record in records):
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

    def _on_roster(self) -> Iterator[_Driver]:
        return (each for each in self.live.values() if each.lease_end_us is None)

    def _note(self, driver: _Driver, plan: BlockPlan, to_us: int, sure: Spans = ()) -> None:
        lived = (driver.own or self.record).add(plan, driver.shared, (driver.until_us, to_us), sure)
        if lived and driver.named and plan.experiment not in driver.drove:
            driver.drove = [*driver.drove, plan.experiment]


def _within(span: Span, plan: BlockPlan) -> Span:
    return max(span[0], plan.start_us), min(span[1], plan.end_us)


def _key(plan: BlockPlan) -> str:
    return f"{plan.experiment}/{plan.block}"
