"""Apps that apply a setting in their own process, while series measure them.

A series has no stamp, and does not say which stream its process has. So:

1. Once any app says that it applies such an experiment, a span counts only if every app of the cluster
   vouches for the arm, or had no process to answer for. One that says nothing has not vouched.
2. That does not hold if agents drive all the experiment's settings, since they vouch for those. Nor does
   it in a block in which nothing reads series.
3. An app that fell silent may be serving control, until it returns or an operator answers for it.
4. A split cluster's first shard cannot hear all its apps, so nothing counts there.
5. A process vouches only for what it applies. One that has not asked for the arm serves control, if others
   of its role do ask. If only caches ask, they apply it for the apps, and the other way round.
"""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from switchback.ledger.roster import RosterEntry
from switchback.ledger.targets import block_key
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, minus, union
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.limits import MAX_STREAMS
from switchback.wire.vouch import Serving

_ROLES, _READERS = ("app", "cache"), ("source", "reader")
_MAX_SPANS = 256
"""For one stream in one block. Later vouches are ignored, which can only exclude more."""
_OVERDUE_US = 3 * BATCH_INTERVAL_US


class Silent(msgspec.Struct, array_like=True):
    node: str
    since_us: int


class MeasuredApps(msgspec.Struct, array_like=True):
    settings: dict[str, tuple[str, ...]] = {}
    """Of each experiment that an app applies."""
    vouched: dict[str, dict[str, Spans]] = {}
    """By open block, and then by stream."""
    unvouched: dict[str, Spans] = {}
    """By open block, of the streams that the roster and `silent` no longer have."""
    silent: dict[str, Silent] = {}
    """By stream."""
    asking_roles: dict[str, list[str]] = {}
    """By experiment."""
    unasked: dict[str, dict[str, Spans]] = {}
    """Like `vouched`, for the spans in which a stream had the arm, and had not asked for it."""

    def take(
        self, key: str, stream: RosterEntry, report: Serving, plans: Sequence[BlockPlan], format: int
    ) -> None:
        """A vouch is repeated while its arm lasts, so one that asks late makes up for its idle start."""
        known = {plan.experiment for plan in plans}
        self.settings = {name: each for name, each in self.settings.items() if name in known}
        self.settings |= report.applies
        self.asking_roles = {name: each for name, each in self.asking_roles.items() if name in known}
        for plan in plans:
            arm = plan.experiment, plan.version, plan.arm
            sure = [(v.from_us, v.to_us) for v in report.vouches if (v.experiment, v.version, v.arm) == arm]
            if format > 7 and not stream.has_asked(plan.experiment):
                _add(self.unasked, plan, key, sure)
                sure = []
            elif format > 7 and plan.experiment in dict(report.applies):
                self.asking_roles[plan.experiment] = sorted(
                    {*self.asking_roles.get(plan.experiment, ()), stream.role}
                )
            _add(self.vouched, plan, key, [*sure, *report.idle])

    def needed_in(self, plans: Iterable[BlockPlan], streams: Mapping[str, RosterEntry]) -> list[BlockPlan]:
        return [
            plan
            for plan in plans
            if plan.experiment in self.settings
            and any(each.role in _READERS and each.lived_in(plan) for each in streams.values())
            and not _are_driven(self.settings[plan.experiment], plan, streams)
        ]

    def note_silent(
        self, stream: str, streams: Mapping[str, RosterEntry], plans: Sequence[BlockPlan], at_us: int
    ) -> None:
        if (
            streams[stream].role in _ROLES
            and self.needed_in(plans, streams)
            and len(self.silent) < MAX_STREAMS
        ):
            self.silent[stream] = Silent(streams[stream].node, at_us)

    def can_retire(self, node: str) -> bool:
        return any(each.node == node for each in self.silent.values())

    def retire(self, name: str, plans: Sequence[BlockPlan], at_us: int) -> None:
        """A stream, or the node with this name, is back or has ended. It may have served until now."""
        for stream in [key for key, each in self.silent.items() if name in (key, each.node)]:
            since_us = self.silent.pop(stream).since_us
            for plan in plans:
                self._keep(plan, [(since_us, at_us)])

    def unlist(self, key: str, stream: RosterEntry, plans: Iterable[BlockPlan]) -> None:
        for plan in (each for each in plans if each.experiment in self.settings):
            self._keep(plan, self._unvouched_by(key, stream, plan))
            self.vouched.get(block_key(plan), {}).pop(key, None)
            self.unasked.get(block_key(plan), {}).pop(key, None)

    def unconfirmed(self, plan: BlockPlan, streams: Mapping[str, RosterEntry], *, is_split: bool) -> Spans:
        """No node can be sure of its arm in the guard window, so a span that begins there is left out."""
        if not self.needed_in([plan], streams):
            return ()
        spans = [*self.unvouched.get(block_key(plan), ()), *[(plan.start_us, plan.end_us)] * is_split]
        spans += [(each.since_us, plan.end_us) for each in self.silent.values()]
        spans += [span for key, each in streams.items() for span in self._unvouched_by(key, each, plan)]
        return tuple(span for span in _within(spans, plan) if span[0] < plan.end_us - plan.guard_us)

    def behind(self, plans: Iterable[BlockPlan], streams: Mapping[str, RosterEntry], at_us: int) -> set[str]:
        """The live apps that have vouched for none of these blocks' recent time."""
        recent = at_us - _OVERDUE_US, at_us
        return {
            each.node
            for plan in plans
            for key, each in streams.items()
            if not minus((recent,), self._unvouched_by(key, each, plan))
        }

    def forget(self, plan: BlockPlan) -> None:
        self.vouched.pop(block_key(plan), None)
        self.unvouched.pop(block_key(plan), None)
        self.unasked.pop(block_key(plan), None)

    def _unvouched_by(self, key: str, stream: RosterEntry, plan: BlockPlan) -> Spans:
        life = [(stream.born_us, stream.ended_us or plan.end_us)] if stream.role in _ROLES else []
        left = minus(_within(life, plan), self.vouched.get(block_key(plan), {}).get(key, ()))
        if stream.role in self.asking_roles.get(plan.experiment, ()):
            return left
        return minus(left, self.unasked.get(block_key(plan), {}).get(key, ()))

    def _keep(self, plan: BlockPlan, spans: Iterable[Span]) -> None:
        if inside := _within(spans, plan):
            self.unvouched[block_key(plan)] = union(self.unvouched.get(block_key(plan), ()), inside)


def _add(by_block: dict[str, dict[str, Spans]], plan: BlockPlan, key: str, spans: Iterable[Span]) -> None:
    if inside := _within(spans, plan):
        by_stream = by_block.setdefault(block_key(plan), {})
        by_stream[key] = union(by_stream.get(key, ()), inside)[:_MAX_SPANS]


def _are_driven(settings: Iterable[str], plan: BlockPlan, streams: Mapping[str, RosterEntry]) -> bool:
    agents = (each for each in streams.values() if each.role == "agent" and each.lived_in(plan))
    return {name for each in agents if each.report for name in each.report.drives}.issuperset(settings)


def _within(spans: Iterable[Span], plan: BlockPlan) -> Spans:
    return union((max(from_us, plan.start_us), min(to_us, plan.end_us)) for from_us, to_us in spans)
