"""Who must report before a block can seal, and who did not."""

from itertools import groupby
from operator import attrgetter

import msgspec

from switchback.clock import SECOND_US
from switchback.ledger.seal import Gone, Member, Missing, MissingReason
from switchback.schedule.plan import BlockPlan
from switchback.wire.limits import MAX_METRICS
from switchback.wire.node_report import NodeReport
from switchback.wire.series import SourceState, Uncertain, merged

GONE_LISTED_US = 24 * 3600 * SECOND_US
MAX_GONE = 2048
"""Seals list a stream as gone for that long, if it is among this many of the latest. They count the rest."""
OWNER_KEPT_US = 600 * SECOND_US
"""Before the open blocks. A process that began since then is known to have had no owner, if it has none."""
MAX_SPANS_IN_SEAL = 20_000
"""Past this, each stream's later spans are named as one."""
_MAX_GAPS = 256
"""For one stream. Past this, its last gap is widened to cover the new one."""


class RosterEntry(msgspec.Struct, array_like=True, gc=False):
    node: str
    role: str
    born_us: int
    watermark_us: int
    heard_us: int
    heard_worked_us: int
    latest_us: int = 0
    """The latest time of its measurements."""
    marked: bool = False
    ended_us: int | None = None
    gaps: tuple[Missing, ...] = ()
    report: NodeReport | None = None
    """From its latest batch."""
    source: SourceState | None = None
    uncertain: dict[str, list[Uncertain]] | None = None
    """By metric, when a source may have counted more. Only blocks that have the metric name these spans."""
    cut_off_places: tuple[str, ...] = ()
    """Where its clones may be. While it has any, a gap may end in the future."""
    reports_deaths: bool = False
    counts_requests: bool = False
    place: str = ""
    """Where its batches last came from, so that a new owner can tell if it goes on elsewhere."""
    clients: dict[str, int] | None = None
    """Those of a relay that have not left, and when each joined."""

    @property
    def takes_questions(self) -> bool:
        return self.role == "agent" or bool(self.report and self.report.reads_series)

    @property
    def left_by(self) -> str:
        """The agent that stopped reading this source while it lived, until somebody answers for it again."""
        return self.source.left_by if self.source else ""

    def has_asked(self, experiment: str) -> bool:
        """For its arm. One that sends no report is taken to apply every arm."""
        if self.report is None:
            return self.role in ("app", "cache", "agent")
        return self.report.asked is None or experiment in self.report.asked

    def owes(self, plan: BlockPlan) -> bool:
        return self.ended_us is None and self.watermark_us < plan.end_us

    def lived_in(self, plan: BlockPlan) -> bool:
        return self.born_us < plan.end_us and (self.ended_us is None or self.ended_us >= plan.start_us)


class Owner(msgspec.Struct, array_like=True, gc=False):
    stream: str
    from_us: int
    before: str | None
    """The last owner that reported, until this one has."""
    ended_us: int | None = None


class Roster(msgspec.Struct, array_like=True):
    streams: dict[str, RosterEntry] = {}
    """An ended stream stays until every block that it touched is sealed."""
    gone: dict[str, Gone] = {}
    """Oldest first."""
    owners: dict[str, Owner] = {}
    """By the name of a source; see `ledger.sources`."""
    unlisted_gone: dict[int, int] = {}
    """How many streams `gone` had no room for, by when they went. One that returns after a split is taken
    off in its new shard, so only the sum over a cluster's shards means anything."""

    def active(self, stream_id: str) -> bool:
        return stream_id in self.streams and self.streams[stream_id].ended_us is None

    def add_gap(
        self,
        stream_id: str,
        from_us: int,
        to_us: int,
        reason: MissingReason,
        count: int | None = None,
        node: str = "",
    ) -> None:
        """`node` names a client of the stream."""
        stream = self.streams[stream_id]
        if from_us >= to_us:
            return
        gaps = stream.gaps
        if len(gaps) >= _MAX_GAPS:
            last, gaps = gaps[-1], gaps[:-1]
            from_us, to_us, count = min(from_us, last.from_us), max(to_us, last.to_us), None
            node = node if node == last.node else ""
        stream.gaps = (*gaps, Missing(stream_id, node or stream.node, from_us, to_us, reason, count))

    def name_clone(self, stream_id: str, place: str, from_us: int, until_us: int) -> None:
        stream = self.streams[stream_id]
        if place not in stream.cut_off_places and len(stream.cut_off_places) < _MAX_GAPS:
            stream.cut_off_places += (place,)
        self.add_gap(stream_id, from_us, until_us, "lost")

    def hear_clone(self, stream_id: str, place: str, at_us: int) -> None:
        stream = self.streams[stream_id]
        stream.cut_off_places = tuple(each for each in stream.cut_off_places if each != place)
        if not stream.cut_off_places:
            stream.gaps = tuple(msgspec.structs.replace(g, to_us=min(g.to_us, at_us)) for g in stream.gaps)

    def add_uncertain(self, stream_id: str, span: Uncertain) -> None:
        stream = self.streams[stream_id]
        by_metric = stream.uncertain = stream.uncertain or {}
        if span.metric in by_metric or len(by_metric) < MAX_METRICS:
            spans = by_metric[span.metric] = merged([*by_metric.get(span.metric, ()), span])
            if len(spans) > _MAX_GAPS:
                spans[-2:] = [spans[-2].joined(spans[-1])]

    def roll_call(self, plan: BlockPlan) -> tuple[list[Member], list[Missing]]:
        """In no order. A roster can be long, so `lived_in` and `owes` are spelled out where all are asked."""
        start_us, end_us, streams, missing = plan.start_us, plan.end_us, self.streams.items(), []
        members = [
            Member(key, each.node, each.role)
            for key, each in streams
            if each.born_us < end_us and (each.ended_us is None or each.ended_us >= start_us)
        ]
        for stream_id, stream in [
            (key, each) for key, each in streams if each.gaps or each.uncertain or each.watermark_us < end_us
        ]:
            gaps = list(stream.gaps)
            if stream.owes(plan):
                reason: MissingReason = "operator" if stream.marked else "silent"
                gaps.append(Missing(stream_id, stream.node, stream.watermark_us, plan.end_us, reason))
            if stream.uncertain:
                # Metrics that are made of the same series have the same spans, which count once.
                named = (span for metric in plan.metrics for span in stream.uncertain.get(metric, ()))
                spans = merged({(s.from_us, s.to_us, s.most): s for s in named}.values())
                gaps += (
                    Missing(stream_id, stream.node, s.from_us, s.to_us, "uncertain", s.most) for s in spans
                )
            for gap in gaps:
                from_us, to_us = max(gap.from_us, plan.start_us), min(gap.to_us, plan.end_us)
                if from_us < to_us:
                    missing.append(msgspec.structs.replace(gap, from_us=from_us, to_us=to_us))
        return members, missing

    def silent_since(self, worked_us: float) -> list[str]:
        return [
            stream_id
            for stream_id, stream in self.streams.items()
            if stream.ended_us is None and stream.heard_worked_us <= worked_us
        ]

    def list_as_gone(self, stream_id: str, at_us: int) -> None:
        stream = self.streams[stream_id]
        self.gone[stream_id] = Gone(stream_id, stream.node, at_us, stream.role)
        if len(self.gone) > MAX_GONE:
            oldest = self.gone.pop(next(iter(self.gone)))
            self._count_gone(oldest.since_us, 1)

    def gone_before(self, plan: BlockPlan) -> tuple[list[Gone], int]:
        """Those that it can name, and how many more there are."""
        window_us = range(plan.start_us - GONE_LISTED_US + 1, plan.start_us + 1)
        return (
            [gone for gone in self.gone.values() if gone.since_us in window_us],
            sum(count for since_us, count in self.unlisted_gone.items() if since_us in window_us),
        )

    def welcome_back(self, stream_id: str, gone_us: int | None) -> None:
        """It owes its unsealed blocks again, so they need not name what it may yet deliver."""
        stream = self.streams[stream_id]
        stream.gaps = tuple(gap for gap in stream.gaps if gap.reason not in ("silent", "operator"))
        if not self.gone.pop(stream_id, None) and gone_us is not None:
            self._count_gone(gone_us, -1)

    def _count_gone(self, since_us: int, change: int) -> None:
        self.unlisted_gone[since_us] = self.unlisted_gone.get(since_us, 0) + change

    def closed_in_order(self) -> list[str]:
        return [
            key
            for key, stream in self.streams.items()
            if stream.ended_us is not None and not (stream.gaps or stream.uncertain)
        ]

    def forget_before(self, time_us: int) -> None:
        """No unsealed block starts before `time_us`."""
        streams = self.streams.items()
        for stream_id, stream in [
            (key, each) for key, each in streams if each.gaps or each.uncertain or each.ended_us is not None
        ]:
            if stream.gaps:
                stream.gaps = tuple(gap for gap in stream.gaps if gap.to_us > time_us)
            if stream.uncertain:
                stream.uncertain = {
                    metric: later
                    for metric, spans in stream.uncertain.items()
                    if (later := [span for span in spans if span.to_us > time_us])
                }
            if (
                stream.ended_us is not None
                and stream.ended_us < time_us
                and not (stream.gaps or stream.left_by)
            ):
                del self.streams[stream_id]
        for name, owner in list(self.owners.items()):
            if owner.ended_us is not None and owner.ended_us < time_us - OWNER_KEPT_US:
                del self.owners[name]
        while self.unlisted_gone and (first_us := next(iter(self.unlisted_gone))) <= time_us - GONE_LISTED_US:
            del self.unlisted_gone[first_us]


def condensed(missing: list[Missing]) -> list[Missing]:
    """`missing` is by stream. The result covers it, with no more than a seal has room for."""
    if len(missing) <= MAX_SPANS_IN_SEAL:
        return missing
    by_stream = [list(spans) for _, spans in groupby(missing, attrgetter("stream"))]
    kept = max(0, MAX_SPANS_IN_SEAL // len(by_stream) - 1)
    fewer = []
    for spans in by_stream:
        fewer += spans[:kept]
        if rest := spans[kept:]:
            counts = [span.count for span in rest if span.count is not None]
            fewer.append(
                msgspec.structs.replace(
                    rest[-1],
                    from_us=min(span.from_us for span in rest),
                    to_us=max(span.to_us for span in rest),
                    count=sum(counts) if len(counts) == len(rest) else None,
                )
            )
    return fewer
