"""Caches, and nodes with `on_flip`. Each changes only its own process, so one that has ended owes nothing.

1. A cache that serves other nodes, and sends them no token, must vouch for as long as it lives. Every
   cache is taken for such a one from when it registers, until it says otherwise.
2. A node whose callback says that it is `shared` is of an earlier release, and nothing can confirm what that
   drives. Its grants are expired, so it restores control. The experiments that it was meant for are
   unconfirmed from then on, and control that it did not restore is pending, until an operator answers for it.
3. A node that leaves the roster by silence, or in a restore, may be alive and on treatment. It owes control
   until it reports again, its stream closes, or an operator answers for it. A cache that fell silent may
   also be serving, on control, so its cluster is unconfirmed for as long.
"""

from collections.abc import Callable, Iterable, Sequence

import msgspec

from switchback.ledger.targets import block_key
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, minus, union
from switchback.wire.limits import MAX_GROUPS, MAX_STREAMS
from switchback.wire.vouch import DriverReport, Duty

SHARED = "on_flip"
"""The name by which an operator answers for the experiments that shared callbacks have left."""
MAX_PENDING = 256
OTHERS = "(other nodes)"
"""Past `MAX_PENDING`, further pending restores share this name."""
_MAX_SPANS = 1024
"""In one block. Past this, the rest of the block is unconfirmed."""


class Callback(msgspec.Struct, array_like=True):
    node: str
    until_us: int
    """It has reported up to here."""
    serves_others: bool = False
    ignores: tuple[str, ...] = ()
    duties: tuple[Duty, ...] = ()
    """For the experiments whose treatment it may be on."""
    failure: str = ""
    is_shared: bool = False
    unvouched: dict[str, Spans] = {}
    """By open block. A cache shows that it sends tokens only at its first reply. These then go."""
    has_reported: bool = True


class PendingRestore(msgspec.Struct, array_like=True):
    experiments: list[str]
    ended_us: int


class Silent(msgspec.Struct, array_like=True):
    node: str
    experiments: list[str]
    unvouched_us: int | None = None
    """Since when it may have served others without vouching."""


class Callbacks(msgspec.Struct, array_like=True):
    live: dict[str, Callback] = {}
    """By stream."""
    unvouched: dict[str, Spans] = {}
    """By open block, of those that have ended."""
    undriven: dict[str, int] = {}
    """By experiment, since when a shared callback has not been allowed to apply it."""
    pending: dict[str, PendingRestore] = {}
    """By the name of the node that ended without restoring control."""
    silent: dict[str, Silent] = {}
    """By stream."""

    def expect(self, stream: str, node: str, born_us: int) -> None:
        """A Hello that was held up on its way gives too late a birth."""
        own = self.live.setdefault(stream, Callback(node, born_us, serves_others=True, has_reported=False))
        own.until_us = min(own.until_us, born_us)

    def stop_expecting(self, stream: str) -> None:
        """Its first report says from when it served. A cache of 0.6.0 with no `on_flip` makes none."""
        if stream in self.live and not self.live[stream].has_reported:
            del self.live[stream]
            self.silent.pop(stream, None)

    def take(self, stream: str, node: str, report: DriverReport, plans: Sequence[BlockPlan]) -> None:
        self.stop_expecting(stream)
        unvouched_us = self.silent.pop(stream).unvouched_us if stream in self.silent else None
        own = self.live.setdefault(stream, Callback(node, unvouched_us or report.from_us))
        own.serves_others, own.ignores, own.is_shared = report.serves_others, report.ignores, report.shared
        own.duties, own.failure = tuple(duty for duty in report.duties if duty.owed), report.failure
        if not own.serves_others:
            own.unvouched = {}
        for plan in _vouched_by(own, plans):
            arm = plan.experiment, plan.version, plan.arm
            sure = union(
                (v.from_us, v.to_us) for v in report.vouches if (v.experiment, v.version, v.arm) == arm
            )
            _add(own.unvouched, plan, minus(union([(own.until_us, report.to_us)]), sure))
            if own.is_shared and own.until_us < plan.end_us:
                self.undriven.setdefault(plan.experiment, own.until_us)
        own.until_us = report.to_us

    def end(self, stream: str, plans: Sequence[BlockPlan], at_us: int, *, in_order: bool = False) -> None:
        """Unless it has said that it serves no more, it may have served unvouched until now."""
        if (own := self.live.pop(stream, None)) is None:
            return
        for plan in _vouched_by(own, plans) if not in_order else ():
            _add(own.unvouched, plan, [(own.until_us, at_us)])
        for plan in plans:
            _add(self.unvouched, plan, own.unvouched.get(block_key(plan), ()))
        if own.is_shared or in_order:  # A duty in a last report is that of children which live on.
            self.note_pending(own.node, [duty.experiment for duty in own.duties], at_us)
        if own.is_shared:
            for duty in own.duties:
                self.undriven.setdefault(duty.experiment, own.until_us)

    def note_silent(self, stream: str, *, may_serve: bool) -> None:
        """Call it before `end`, if nobody knows that the process has ended."""
        own = self.live.get(stream)
        if own and not own.is_shared and (own.duties or (may_serve and own.serves_others)):
            key, node = (stream, own.node) if len(self.silent) < MAX_STREAMS else (OTHERS, SHARED)
            silent = self.silent.setdefault(key, Silent(node, []))
            names = dict.fromkeys([*silent.experiments, *(duty.experiment for duty in own.duties)])
            silent.experiments = [*names][-MAX_GROUPS:]
            if may_serve and own.serves_others:
                silent.unvouched_us = min(own.until_us, silent.unvouched_us or own.until_us)

    def note_ended(self, stream: str, plans: Sequence[BlockPlan], at_us: int) -> None:
        """Somebody answers for it, if it was silent. It may have served until now."""
        if (silent := self.silent.pop(stream, None)) and silent.unvouched_us:
            for plan in plans:
                _add(self.unvouched, plan, [(silent.unvouched_us, at_us)])

    def note_pending(self, node: str, experiments: Sequence[str], ended_us: int) -> None:
        if experiments:
            name = node if node in self.pending or len(self.pending) < MAX_PENDING else OTHERS
            earlier = self.pending[name].experiments if name in self.pending else []
            self.pending[name] = PendingRestore(
                [*dict.fromkeys([*earlier, *experiments])][-MAX_GROUPS:], ended_us
            )

    def can_retire(self, name: str) -> bool:
        if any(name in (each.node, SHARED) for each in self.silent.values()):
            return True
        return name in self.pending or (name == SHARED and bool(self.undriven or self.pending))

    def retire(self, name: str, plans: Sequence[BlockPlan], at_us: int) -> None:
        """An operator says that what the node drove is on control. For `SHARED`, that all is in order."""
        self.pending.pop(name, None)
        for stream in [key for key, each in self.silent.items() if name in (each.node, SHARED)]:
            self.note_ended(stream, plans, at_us)
        if name == SHARED:
            for plan in plans:
                _add(self.unvouched, plan, [(self.undriven.get(plan.experiment, at_us), at_us)])
            self.undriven, self.pending = {}, {}

    def is_shared(self, stream: str) -> bool:
        return stream in self.live and self.live[stream].is_shared

    def unconfirmed(self, plan: BlockPlan) -> Spans:
        """No node can be sure of its arm in the guard window, so a span that begins there is left out."""
        spans = list(self.unvouched.get(block_key(plan), ()))
        for own in self.live.values():
            spans += own.unvouched.get(block_key(plan), ())
            spans += [(own.until_us, plan.end_us) for _ in _vouched_by(own, [plan])]
        spans += [(each.unvouched_us, plan.end_us) for each in self.silent.values() if each.unvouched_us]
        spans.append((self.undriven.get(plan.experiment, plan.end_us), plan.end_us))
        return tuple(span for span in _within(spans, plan) if span[0] < plan.end_us - plan.guard_us)

    def forget(self, plan: BlockPlan) -> None:
        for unvouched in self.unvouched, *(each.unvouched for each in self.live.values()):
            unvouched.pop(block_key(plan), None)

    def narrow(self, holds: Callable[[str], bool]) -> None:
        self.live = {stream: each for stream, each in self.live.items() if holds(stream)}
        self.silent = {key: each for key, each in self.silent.items() if key == OTHERS or holds(key)}


def _vouched_by(own: Callback, plans: Sequence[BlockPlan]) -> list[BlockPlan]:
    """Those that it must vouch for."""
    return [plan for plan in plans if plan.experiment not in own.ignores] if own.serves_others else []


def _add(unvouched: dict[str, Spans], plan: BlockPlan, spans: Iterable[Span]) -> None:
    if inside := _within(spans, plan):
        joined = union(unvouched.get(block_key(plan), ()), inside)
        rest = ((joined[_MAX_SPANS][0], plan.end_us),) if len(joined) > _MAX_SPANS else ()
        unvouched[block_key(plan)] = joined[:_MAX_SPANS] + rest


def _within(spans: Iterable[Span], plan: BlockPlan) -> Spans:
    return union((max(from_us, plan.start_us), min(to_us, plan.end_us)) for from_us, to_us in spans)
