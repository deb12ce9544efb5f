"""When settings that `on_flip` applies for other nodes were not known to be on their arm.

Those nodes stamp an arm that they cannot see. So, as with an agent's cache, doubt is the default. Once an
experiment has had a driver, an instant counts only if some driver vouched for it, and none that lived then
failed to. A driver that is silent may have restored control at any time, so its silence is in doubt too.
"""

from collections.abc import Iterable, Iterator

import msgspec

from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, minus, union
from switchback.wire.vouch import DriverReport

_MAX_SPANS = 1024
"""Of each kind, in one block. Past this, the rest of the block is in doubt."""
_MAX_DEPARTED = 256


class _Driver(msgspec.Struct, array_like=True, gc=False):
    node: str
    is_cache: bool
    until_us: int
    """It has reported up to here."""


class _Block(msgspec.Struct, array_like=True):
    vouched: tuple[Span, ...] = ()
    """By some driver."""
    failed: tuple[Span, ...] = ()
    """Some driver lived, and did not vouch."""


class Drivers(msgspec.Struct, array_like=True):
    live: dict[str, _Driver] = {}
    """By stream."""
    driven: list[str] = []
    """The experiments that have had one."""
    blocks: dict[str, _Block] = {}
    departed: dict[str, int] = {}
    """When caches' drivers ended, by name. One that is restarted answers for the time between."""

    def take(
        self, stream: str, node: str, is_cache: bool, report: DriverReport, plans: Iterable[BlockPlan]
    ) -> None:
        known = self.live.pop(stream, None)
        from_us = known.until_us if known else report.from_us
        if report.serves_others:
            from_us = min(from_us, self.departed.pop(node, from_us))
            self.live[stream] = _Driver(node, is_cache, report.to_us)
        for plan in plans:
            arm, whole = (plan.experiment, plan.version, plan.arm), (plan.start_us, plan.end_us)
            sure = union(
                _within((vouch.from_us, min(vouch.to_us, report.to_us)), whole)
                for vouch in report.vouches
                if (vouch.experiment, vouch.version, vouch.arm) == arm
            )
            if sure:
                block = self._block(plan)
                block.vouched = union(block.vouched, sure)[:_MAX_SPANS]
            if report.serves_others:
                self._fail(plan, (from_us, report.to_us), sure)

    def end(self, stream: str, plans: Iterable[BlockPlan], at_us: int, in_order: bool) -> None:
        """Unless it has said that its last call was over, it may have made one at any time since."""
        if (driver := self.live.pop(stream, None)) is None:
            return
        for plan in () if in_order else plans:
            self._fail(plan, (driver.until_us, at_us), ())
        if driver.is_cache:
            self.departed = dict([*self.departed.items(), (driver.node, driver.until_us)][-_MAX_DEPARTED:])

    def doubts(self, plan: BlockPlan) -> Iterator[Span]:
        """The guard window is there because no node can be sure of its arm in it, so it needs no doubt."""
        if not (self.live or plan.experiment in self.driven):
            return
        block, whole = self.blocks.get(_key(plan), _Block()), (plan.start_us, plan.end_us)
        silent_us = min((driver.until_us for driver in self.live.values()), default=plan.end_us)
        unvouched = minus((whole,), block.vouched) if plan.experiment in self.driven else ()
        for span in union(unvouched, block.failed, [_within((silent_us, plan.end_us), whole)]):
            if span[0] < plan.end_us - plan.guard_us:
                yield span

    def forget(self, plan: BlockPlan) -> None:
        self.blocks.pop(_key(plan), None)

    def _fail(self, plan: BlockPlan, lived: Span, sure: tuple[Span, ...]) -> None:
        if not (spans := union([_within(lived, (plan.start_us, plan.end_us))])):
            return
        if plan.experiment not in self.driven:
            self.driven.append(plan.experiment)
        block = self._block(plan)
        block.failed = failed = union(block.failed, minus(spans, sure))
        if len(failed) > _MAX_SPANS:
            block.failed = (*failed[: _MAX_SPANS - 1], (failed[_MAX_SPANS - 1][0], plan.end_us))

    def _block(self, plan: BlockPlan) -> _Block:
        return self.blocks.setdefault(_key(plan), _Block())


def _within(span: Span, whole: Span) -> Span:
    return max(span[0], whole[0]), min(span[1], whole[1])


def _key(plan: BlockPlan) -> str:
    return f"{plan.experiment}/{plan.block}"
