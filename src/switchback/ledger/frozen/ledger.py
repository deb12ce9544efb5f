"""A ledger of formats 1 to 4: each rule in which that differs from today's."""

from math import inf
from typing import Literal

from msgspec.structs import replace

from switchback.ledger import calls, sealing
from switchback.ledger.columns import Run
from switchback.ledger.frozen import appliers, sources
from switchback.ledger.frozen.state import OldState
from switchback.ledger.ledger import Ledger
from switchback.ledger.old_seals import MAX_GONE_IN_FORMAT_2
from switchback.ledger.records import Deliver, Join, Mark, Split, Upgrade
from switchback.ledger.rewind import clamp_times, rewind
from switchback.ledger.seal import Gone, Missing, UnconfirmedSpan
from switchback.ledger.tally import Tally
from switchback.schedule.plan import BlockPlan
from switchback.spans import Spans, union
from switchback.wire.batch import Batch
from switchback.wire.rounding import TICK_US


class OldLedger(Ledger):
    state: OldState

    def checkpoint(self) -> bytes:
        raise TypeError("only a migrated ledger can be stored")

    def doubts(self, plan: BlockPlan) -> tuple[UnconfirmedSpan, ...]:
        return self.state.targets.doubts(plan, self.driver_doubts(plan), before_format_7=True)

    def driver_doubts(self, plan: BlockPlan) -> Spans:
        state = self.state
        return union(state.restores.in_doubt(plan.start_us, plan.end_us), state.drivers.doubts(plan))

    def _upgrade(self, upgrade: Upgrade) -> None:
        self.state.format, self.state.targets.tick_us = upgrade.format, TICK_US

    def _rewind(self) -> None:
        rewind(self.state) if self.state.format > 3 else clamp_times(self.state)

    def _take_source_or_target(self, record: Deliver, batch: Batch) -> None:
        state, stream = self.state, self.state.roster.streams[batch.stream]
        if stream.role == "source" and stream.ended_us is None:
            sources.claim(state, batch.stream)
        if (cache := batch.cache) is not None and cache.source:
            sources.take(state, batch.stream, cache.source)
        elif cache is not None:
            if record.clock_in_doubt:
                cache = replace(cache, vouches=(), idle=())
            if cache.state and state.format < 4:  # The server that wrote this log knew no such fields.
                cache = replace(cache, state=replace(cache.state, driven=(), agent=0, may_return=False))
            state.targets.take(stream.node, replace(cache, causes=()), state.open_plans(), state.at_us)

    def _take_node_report(self, record: Deliver, batch: Batch, runs: list[Run], shift_us: int) -> None:
        state, stream = self.state, self.state.roster.streams[batch.stream]
        if (cache := batch.cache) is None:
            return
        calls.note(state, cache, batch.stream)
        if cache.node and cache.node.flips and state.format > 2:
            until_us = max(stream.watermark_us, stream.latest_us + 1)
            state.restores.take(batch.stream, cache.node.flips, stream.born_us, until_us, state.at_us)
        if cache.driver and state.format > 3:
            appliers.take_driver(state, batch.stream, cache.driver, record)

    def _welcome(self, join: Join) -> None:
        state, mark = self.state, self.state.progress[join.stream]
        if state.format > 1:
            state.roster.welcome_back(join.stream, mark.gone_us)
            mark.gone_us = None
        if join.role == "agent":
            state.targets.enrol(join.node, state.roster.streams[join.stream].born_us)
        if join.role == "source":
            sources.claim(state, join.stream)
        else:
            sources.take_back(state, join.stream)

    def _release(self, stream_id: str) -> None:
        sources.release(self.state, stream_id)
        self.state.restores.leave(stream_id)
        appliers.end_driver(self.state, stream_id)

    def _mark(self, mark: Mark) -> None:
        state, roster = self.state, self.state.roster
        if (stream := roster.streams.get(mark.stream)) is None:
            return appliers.retire(state, mark.stream)
        stream.marked = True
        if not mark.gone:
            return
        if mark.holds:
            sealing.note_report(state, stream, inf)
        reason: Literal["operator", "silent"] = "silent" if mark.by is None else "operator"
        roster.add_gap(mark.stream, stream.watermark_us, state.at_us, reason)
        stream.ended_us = state.at_us
        sources.release(state, mark.stream)
        appliers.end_driver(state, mark.stream, mark)
        if state.format > 2:
            roster.list_as_gone(mark.stream, state.at_us)
            state.progress[mark.stream].gone_us = state.at_us
        elif state.format == 2:  # It did not count those that it had no room for.
            roster.gone[mark.stream] = Gone(mark.stream, stream.node, state.at_us, stream.role)
            if len(roster.gone) > MAX_GONE_IN_FORMAT_2:
                del roster.gone[next(iter(roster.gone))]
        if state.format > 1 and not state.tallies:
            self._forget()

    def _uncertain_sources(self, plan: BlockPlan) -> list[Missing]:
        return []

    def _applied(self, tally: Tally) -> tuple[str, ...] | None:
        return appliers.applied(self.state, tally)

    def _narrow(self, split: Split) -> None:
        super()._narrow(split)
        self.state.debts.narrow(lambda key: self.state.holds(key, "app"))

    def _forget_block(self, plan: BlockPlan) -> None:
        super()._forget_block(plan)
        self.state.drivers.forget(plan)

    def _forget(self) -> None:
        super()._forget()
        self.state.restores.forget_before(self.state.open_from_us, self.state.roster.streams)
