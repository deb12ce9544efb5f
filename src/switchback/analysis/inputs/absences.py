"""What was really lost, from the streams that seals name as missing.

A seal names a silent stream for as long as the roster waits for it, which says little about loss. A machine
that vanished lost only its last batch, and its traffic moved to the others. A node that was cut off lost all
that it served. They look alike in the roster, so a silence counts as the first until the data shows the
second: rows that came late, a clear dip in the cluster's requests, or nobody left to take the traffic.

A death that a seal reports counts whether or not anything was lost. So does a silence, which may be a death
that nobody was left to report.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from switchback.analysis.inputs.moments import moments_of
from switchback.analysis.inputs.table import Flags, Floats, Integers, ratio
from switchback.ledger.seal import Missing, Seal
from switchback.schedule.plan import KEPT
from switchback.spans import union
from switchback.timing import BATCH_INTERVAL_US, report_window_us

FORMAT_1_INTERVAL_US = 1_000_000
"""Nodes of releases 0.1 and 0.2 reported every second."""
SENDING_US = 500_000
"""A batch takes time to cut and send, so a node can outlive its last report by this more than an interval."""
CLEAR_DIP = 6
"""In median deviations of a block from its neighbours: four standard deviations of normal noise."""
_ALIVE = "dropped", "uncertain"
"""A span with such a reason is loss, but neither a silence nor a death."""


class Absences(NamedTuple):
    """By cluster and block. Counts are of streams."""

    certain: Floats
    """The share of the kept window that is lost whatever the silent streams were doing."""
    present: Floats
    named: Floats
    silent_in_kept: Floats
    silent_at_start: Floats
    silent_at_end: Floats
    fell_silent: Floats
    """Their last sign of life was inside the block, whether they died or only fell silent."""
    fell_silent_near_end: Floats
    """Of those, the ones that may have lived into the next block."""
    fell_silent_at_end: Floats
    """Of those, the ones that probably did."""
    fell_silent_moments: Floats
    vanished: Floats
    """The processes that left a central store."""
    vanished_moments: Floats
    central: Floats
    """Those that read such a store."""

    def lost_share(self, requests: Floats, late_share: Floats) -> Floats:
        """Of each block's kept window, in which `requests` were reported."""
        dips = _dips(requests) * (self.silent_in_kept > 0)
        return np.asarray(np.maximum.reduce([self.certain, dips, late_share, self.switched_off() * 1.0]))

    def deaths(self) -> tuple[Floats, ...]:
        """A node dies between its last report and the next, so it is dated at each, and at its likeliest."""
        at_edge = (self.silent_at_start - _before(self.silent_at_end, np.inf)).clip(min=0)
        earliest = self.fell_silent + at_edge
        moved = (self.fell_silent_at_end, self.fell_silent_near_end)
        return earliest, *(earliest - each + _before(each, 0) for each in moved)

    def death_moments(self) -> Integers:
        """A node that may have lived into a block may have died in its first moment."""
        return self.fell_silent_moments.astype(np.int64) | (_before(self.fell_silent_near_end, 0) > 0)

    def switched_off(self) -> Flags:
        """An empty roster is idle, unless its last streams went without closing."""
        blocks = np.arange(self.present.shape[1])
        latest = np.maximum.accumulate(blocks * ((self.present > 0) | (self.certain == 1)), axis=1)
        return np.asarray(np.take_along_axis(self.certain, latest, axis=1) == 1)


def absences_of(seal: Seal, reported: int) -> tuple[float, ...]:
    """The fields of `Absences` for one seal, in whose kept window `reported` requests were reported."""
    plan = seal.plan
    silences = _silences(seal)
    at_start = sum(span.from_us <= plan.start_us for span in silences)
    fell_silent = [span for span in silences if span.from_us > plan.start_us]
    interval_us = FORMAT_1_INTERVAL_US if seal.format == 1 else BATCH_INTERVAL_US
    # Every node reports again soon after a block's end, so few that fell silent earlier outlived the block.
    outlived_us = interval_us + SENDING_US
    probably_us = min(outlived_us // 2, report_window_us(plan.end_us - plan.start_us))
    unreported, listed = _unreported(seal, fell_silent), seal.deaths.listed if seal.deaths else ()
    # A source is read at a pace of its own, so it may have died at any time until it was next heard of.
    nodes_streams = {each.stream for each in seal.roster if each.role not in ("source", "reader")}
    unseen = [
        (span.from_us, max(outlived_us, (span.to_us - span.from_us) * (span.reason == "unread")))
        for span in unreported
    ]
    for death in listed:
        unseen_us = death.dead_us - death.alive_us
        unseen.append(
            (death.alive_us, min(unseen_us, outlived_us) if death.stream in nodes_streams else unseen_us)
        )
    last_alive_us = [alive_us for alive_us, _ in unseen]
    near_end = sum(plan.end_us - alive_us <= unseen_us for alive_us, unseen_us in unseen)
    at_end = sum(plan.end_us - alive_us <= min(us // 2, probably_us) for alive_us, us in unseen)
    serving = seal.serving()
    reporting = serving - {span.stream for span in silences if span.from_us <= plan.start_us}
    nodes = max(len(reporting) + seal.unlisted_serving, 1)

    edges_us = plan.edges_us()
    kept_from_us, kept_to_us = edges_us[KEPT.start], edges_us[KEPT.stop]

    def kept(from_us: int, to_us: int) -> float:
        return max(min(to_us, kept_to_us) - max(from_us, kept_from_us), 0) / (kept_to_us - kept_from_us)

    def declared(span: Missing) -> float:
        share = kept(span.from_us, span.to_us)
        if not (span.count and share):
            return share / (nodes if span.stream else 1)
        dropped = span.count * share * (kept_to_us - kept_from_us) / (span.to_us - span.from_us)
        return min(dropped / (dropped + reported), share / nodes if span.reason == "uncertain" else 1.0)

    def moments(times_us: Iterable[int]) -> int:
        return moments_of((us - plan.start_us) / (plan.end_us - plan.start_us) for us in times_us)

    vanishings = seal.vanished.listed if seal.vanished else ()
    certain = sum(declared(span) for span in seal.missing if not span.stream or span.reason in _ALIVE)
    for span in fell_silent:  # On average, a node dies halfway to its next report.
        lived_us = min(span.to_us - span.from_us, interval_us) // 2 + SENDING_US
        certain += kept(span.from_us, min(span.to_us, span.from_us + lived_us)) / nodes
    to_the_end = {span.stream: span.from_us for span in silences if span.to_us >= plan.end_us}
    if serving and not seal.unlisted_serving and serving <= to_the_end.keys():
        certain = max(certain, kept(max(to_the_end[stream] for stream in serving), plan.end_us))
    elif serving and not (reporting or seal.unlisted_serving or reported):
        certain = 1.0  # A silence is named only until its stream leaves the roster.
    elif seal.gone and not (seal.roster or seal.unlisted or reported):
        certain = 1.0
    return (
        min(certain, 1.0),
        len(seal.roster) + seal.unlisted + bool(reported),
        len(seal.missing),
        sum(kept(span.from_us, span.to_us) > 0 for span in silences),
        at_start,
        len(to_the_end),
        len(unreported) + (seal.deaths.count if seal.deaths else 0),
        near_end,
        at_end,
        moments(last_alive_us),
        seal.vanished.count if seal.vanished else 0,
        moments(each.last_us for each in vanishings),
        seal.central,
    )


def _silences(seal: Seal) -> list[Missing]:
    """A relay's clients that are lost together cost no more than the whole relay would for that time."""
    names = {member.stream: member.node for member in seal.roster} if seal.missing else {}
    silences, of_clients = [], defaultdict(list)
    for span in (span for span in seal.missing if span.stream and span.reason not in _ALIVE):
        if span.reason == "lost" and names.get(span.stream, span.node) != span.node:
            of_clients[span.stream].append((span.from_us, span.to_us))
        else:
            silences.append(span)
    for stream, spans in of_clients.items():
        silences += (Missing(stream, names[stream], *each, "lost") for each in union(spans))
    return silences


def _unreported(seal: Seal, silences: list[Missing]) -> list[Missing]:
    """Without those of the streams whose own deaths the seal lists."""
    reported = {(death.stream, death.node) for death in seal.deaths.listed} if seal.deaths else ()
    return [span for span in silences if (span.stream, span.node) not in reported]


def _dips(requests: Floats) -> Floats:
    """How far each block falls short of its neighbours, as a share, where that is clearly not noise."""
    dips = np.zeros_like(requests)
    padded = np.pad(requests, ((0, 0), (1, 1)))
    before, after = padded[:, :-2], padded[:, 2:]
    expected = ratio(before + after, (before > 0) * 1.0 + (after > 0))
    short = ratio(expected - requests, expected)
    for row in np.flatnonzero(expected.any(axis=1)):
        noise = np.median(np.abs(short[row, expected[row] > 0]))
        dips[row] = short[row] * (short[row] > CLEAR_DIP * noise)
    return dips


def _before(values: Floats, first: float) -> Floats:
    return np.pad(values, ((0, 0), (1, 0)), constant_values=first)[:, :-1]
