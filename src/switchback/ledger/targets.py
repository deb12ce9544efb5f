"""One record for each target: its holder, the spans that were vouched for, and its pending restore.

A target is whatever an agent sets that outlives a process, such as a cache. Its replies carry no stamp, so
the agent vouches for spans of time instead, and the rest of a block is unconfirmed. So an agent that is dead,
cut off or stopped need say nothing, nor need one whose target is converging. For the same reason a target is
known by its name, outlives its agents' streams, and leaves only when retired.

Old logs are replayed through these rules too. So a new one may only follow from a new field of a report.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import groupby
from operator import attrgetter

import msgspec

from switchback.ledger.holders import ADVICE, Clash, Holder, clash_in, duplicate_of
from switchback.ledger.seal import Explained, UnconfirmedSpan
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans, union
from switchback.wire.rounding import TICK_US
from switchback.wire.vouch import CacheReport, CacheState, Trouble

MAX_TARGETS = 2048
"""In one cluster. Past this, retired targets are forgotten, and then the longest silent share one name."""
OTHERS = "(other caches)"
CALLBACKS = "(the setting of on_flip)"
"""What stands for a target's name, in the spans that nodes with `on_flip` left unconfirmed."""
_MAX_SPANS = 256
"""For one target in one block. Later vouches are ignored, which can only exclude more."""
_MAX_UNAFFECTED = 4096
_MAX_CAUSES = 8
UNREACHED = "unreached"


class Target(msgspec.Struct, array_like=True):
    since_us: int
    retired_us: int | None = None
    unaffected: list[tuple[str, int]] = []
    state: CacheState | None = None
    """The latest. It has the pending restore."""
    driven: list[tuple[str, int]] = []
    """Those that any of its agents has driven. They are never `unaffected` again."""
    holders: list[Holder] = []
    """The one that reported last comes last."""
    vouched: dict[str, Spans] = {}
    """By open block."""
    causes: dict[str, dict[str, Spans]] = {}
    """By open block, then by what its agent gave as the cause for not vouching."""

    @property
    def heard_us(self) -> int:
        return self.state.at_us if self.state else self.since_us

    @property
    def left_on_treatment(self) -> bool:
        return self.state is not None and (self.state.trouble == "left_on_treatment" or self.state.may_return)

    def take_state(self, state: CacheState, at_us: int) -> None:
        last = self.state or state
        undone_us = max((one.undone_us for one in (last, state) if one.undone_us is not None), default=None)
        if state.at_us >= last.at_us:
            last = msgspec.structs.replace(state, at_us=min(state.at_us, at_us))
        self.state = msgspec.structs.replace(last, undone_us=undone_us)


class CacheTrouble(msgspec.Struct, frozen=True):
    cluster: str
    cache: str
    trouble: Trouble
    has_agent: bool
    detail: str
    """In the words of its agent."""


class Targets(msgspec.Struct, array_like=True):
    known: dict[str, Target] = {}
    longest_interval_us: dict[str, int] = {}
    """By open block. A source's measurements are timed at the end of the interval in which they finished, so
    a doubt lasts this much longer, and takes in every interval that touched it. But one that begins in the
    washout is timed there, or is not confirmed, so a doubt that ends in the washout stays in it."""
    longest_reach_us: dict[str, int] = {}
    """By open block. A gauge's sample fills the ticks on both sides of it, so a doubt in the kept window
    begins this much sooner and ends this much later. Kept ticks are filled from the kept window's samples."""
    tick_us: int = TICK_US
    """Times may have been floored to this. So is the start of a doubt, or a measurement could slip out."""

    def note_interval(self, plan: BlockPlan, interval_us: int) -> None:
        if interval_us > self.longest_interval_us.get(block_key(plan), 0):
            self.longest_interval_us[block_key(plan)] = interval_us

    def note_reach(self, plan: BlockPlan, reach_us: int) -> None:
        self.longest_reach_us[block_key(plan)] = max(reach_us, self.longest_reach_us.get(block_key(plan), 0))

    def enrol(self, name: str, born_us: int) -> None:
        while name not in self.known and len(self.known) >= MAX_TARGETS:
            self._make_room()
        target = self.known.setdefault(name, Target(born_us))
        if target.retired_us is not None and born_us > target.retired_us:
            target.retired_us = None

    def take(self, name: str, report: CacheReport, plans: Iterable[BlockPlan], at_us: int) -> None:
        plans, state = list(plans), report.state
        if state and state.trouble != "down" and report.retired_us is None:
            self.enrol(name, min(state.at_us, at_us))
        if (target := self.known.get(name)) is None:
            return
        if report.serving_since_us is not None:
            target.since_us = min(target.since_us, report.serving_since_us)
        if report.retired_us is not None and target.retired_us is None:
            target.retired_us = min(report.retired_us, at_us)
        if state:
            before = target.state
            target.take_state(state, at_us)
            self._retire_renamed(before, state, at_us)
            unsealed = {(plan.experiment, plan.version) for plan in plans}
            target.unaffected = [each for each in target.unaffected if each in unsealed]
        if report.unaffected:
            target.unaffected = list(dict.fromkeys([*target.unaffected, *report.unaffected]))[
                -_MAX_UNAFFECTED:
            ]
        if state and (state.driven or target.driven):
            kept = (each for each in target.driven if each in unsealed)
            target.driven = list(dict.fromkeys([*kept, *state.driven]))[-_MAX_UNAFFECTED:]
            target.unaffected = [each for each in target.unaffected if each not in target.driven]
        if state and state.agent and (clash := clash_in(target.holders, state, at_us)):
            self._note_duplicate(duplicate_of(name), clash)
        if target.retired_us is not None and any(v.to_us > target.retired_us for v in report.vouches):
            target.retired_us = None
        for plan in plans:
            arm = plan.experiment, plan.version, plan.arm
            sure = [(v.from_us, v.to_us) for v in report.vouches if (v.experiment, v.version, v.arm) == arm]
            until_us = min(plan.end_us, at_us)
            if spans := union((max(a, plan.start_us), min(b, until_us)) for a, b in (*sure, *report.idle)):
                target.vouched[block_key(plan)] = union(target.vouched.get(block_key(plan), ()), spans)[
                    :_MAX_SPANS
                ]
            for each in report.causes:
                if span := union([(max(each.from_us, plan.start_us), min(each.to_us, until_us))]):
                    by_cause = target.causes.setdefault(block_key(plan), {})
                    if each.cause in by_cause or len(by_cause) < _MAX_CAUSES:
                        by_cause[each.cause] = union(by_cause.get(each.cause, ()), span)[:_MAX_SPANS]
        if state and report.retired_us is not None:
            self._forget_retired(min((plan.start_us for plan in plans), default=at_us))

    def _retire_renamed(self, before: CacheState | None, state: CacheState, at_us: int) -> None:
        """A retired cache that came back, and has an agent under another name, needs none under the old."""
        instance = state.returned_as or state.instance
        if not instance or (before and instance == (before.returned_as or before.instance)):
            return
        states = [(one, one.state) for one in self.known.values() if one.state and one.retired_us is None]
        if any(its.instance == instance for _, its in states):
            for target, its in states:
                if its.returned_as == instance and not its.pending_restore:
                    target.retired_us = at_us

    def state_of(self, name: str) -> CacheState | None:
        """None if no target has the name."""
        target = self.known.get(name)
        return None if target is None else target.state or CacheState(0)

    def troubles(
        self, cluster: str, agents: Collection[str], plans: Sequence[BlockPlan], at_us: int
    ) -> list[CacheTrouble]:
        """`agents` names the targets whose agents are connected, and `plans` are the open blocks."""
        running = [(plan.experiment, plan.version) for plan in plans if plan.end_us > at_us]
        found = []
        trouble: Trouble | None
        for name, target in sorted(self.known.items()):
            state, has_agent = target.state or CacheState(0), name in agents
            advice = ADVICE if state.detail == ADVICE else ""
            if state.may_return and state.trouble == "down":
                if any(each in running for each in state.driven) or not state.pending_restore:
                    continue  # If it returns, it is driven again, or else it never had treatment.
                trouble, detail = "left_on_treatment", state.detail
            elif target.left_on_treatment or has_agent:
                trouble, detail = state.trouble, state.detail
            elif target.retired_us is not None:
                continue
            elif state.pending_restore:
                trouble, detail = "left_on_treatment", advice
            else:
                needed = any(each not in target.unaffected for each in running)
                trouble, detail = "unconfirmed" if needed else "no_agent", advice
            if trouble:
                found.append(CacheTrouble(cluster, name, trouble, has_agent, detail))
        return found

    def doubts(
        self, plan: BlockPlan, of_callbacks: Spans = (), before_format_7: bool = False
    ) -> tuple[UnconfirmedSpan, ...]:
        """By target, then in order of time. Before format 7, those outside the kept window reached in."""
        doubts = tuple(self._doubts(plan)) if self.known else ()
        doubts += tuple(
            UnconfirmedSpan(CALLBACKS, max(plan.start_us, from_us - from_us % self.tick_us), to_us)
            for from_us, to_us in of_callbacks
        )
        if not (self.longest_interval_us.get(block_key(plan)) or self.longest_reach_us.get(block_key(plan))):
            return doubts
        return tuple(
            UnconfirmedSpan(name, *span)
            for name, own in groupby(doubts, attrgetter("cache"))
            for span in union(self._widened(each, plan, before_format_7) for each in own)
        )

    def causes_in(self, plan: BlockPlan) -> tuple[Explained, ...]:
        return tuple(each for name in sorted(self.known) for each in self._causes(name, plan))

    def _causes(self, name: str, plan: BlockPlan) -> Iterator[Explained]:
        """A server that was cut off as it left cannot be told from a dead one, so it stays named."""
        target = self.known[name]
        for cause, spans in sorted(target.causes.get(block_key(plan), {}).items()):
            yield from (Explained(name, *span, cause) for span in spans)
        left_us = target.retired_us if target.state and target.state.may_return else None
        if left_us is not None and left_us < plan.end_us:
            yield Explained(name, max(left_us, plan.start_us), plan.end_us, UNREACHED)

    def _widened(self, doubt: UnconfirmedSpan, plan: BlockPlan, before_format_7: bool) -> Span:
        """Every flip has a doubt on both sides, which must cost the kept window nothing."""
        kept_from_us = plan.start_us + plan.washout_us
        kept_end_us = plan.end_us if before_format_7 else plan.end_us - plan.guard_us
        latest_us = plan.end_us if before_format_7 or doubt.to_us > kept_from_us else kept_from_us
        is_kept = doubt.to_us > kept_from_us and doubt.from_us < kept_end_us
        reach_us = self.longest_reach_us.get(block_key(plan), 0) * is_kept
        longer_us = max(reach_us, self.longest_interval_us.get(block_key(plan), 0))
        from_us = doubt.from_us - reach_us
        from_us -= from_us % self.tick_us if reach_us else 0
        return max(from_us, plan.start_us), min(doubt.to_us + longer_us, latest_us)

    def forget(self, plan: BlockPlan) -> None:
        for target in self.known.values():
            target.vouched.pop(block_key(plan), None)
            target.causes.pop(block_key(plan), None)
        self.longest_interval_us.pop(block_key(plan), None)
        self.longest_reach_us.pop(block_key(plan), None)

    def _note_duplicate(self, name: str, clash: Clash) -> None:
        if (known := self.known.get(name)) and clash.to_us <= (known.retired_us or 0):
            return
        stands = known is not None and known.retired_us is None
        self.enrol(name, clash.from_us)
        target = self.known[name]
        if clash.lasts or stands:
            pending = clash.pending_restore or (target.state.pending_restore if target.state else b"")
            target.retired_us, target.state = None, CacheState(clash.to_us, "unconfirmed", ADVICE, pending)
        else:
            target.retired_us, target.state = clash.to_us, CacheState(clash.to_us)

    def _forget_retired(self, before_us: int) -> None:
        for name, target in list(self.known.items()):
            over = target.retired_us is not None and target.retired_us <= before_us
            if over and target.state and not target.left_on_treatment:
                del self.known[name]

    def _make_room(self) -> None:
        """A target that may still serve passes its doubt on to `OTHERS`, which nobody vouches for."""
        name = min(
            self.known.keys() - {OTHERS},
            key=lambda each: (self.known[each].retired_us is None, self.known[each].heard_us, each),
        )
        target = self.known.pop(name)
        if target.retired_us is None:
            others = self.known.setdefault(OTHERS, Target(target.since_us))
            others.since_us, others.retired_us = min(others.since_us, target.since_us), None

    def _doubts(self, plan: BlockPlan) -> Iterator[UnconfirmedSpan]:
        for name, target in sorted(self.known.items()):
            if (plan.experiment, plan.version) in target.unaffected:
                continue
            from_us = max(plan.start_us, target.since_us)
            end_us = plan.end_us if target.retired_us is None else min(plan.end_us, target.retired_us)
            for sure_from_us, sure_to_us in [*target.vouched.get(block_key(plan), ()), (end_us, end_us)]:
                if from_us < (to_us := min(sure_from_us, end_us)):
                    yield UnconfirmedSpan(name, max(plan.start_us, from_us - from_us % self.tick_us), to_us)
                from_us = max(from_us, sure_to_us)


def block_key(plan: BlockPlan) -> str:
    return f"{plan.experiment}/{plan.block}"
