"""Whether a node's clock could be believed when it stamped and dated a batch's measurements. No I/O.

A paused virtual machine's clocks stand still, and a time daemon may slew them by a twelfth. The node can only
find that out afterwards, from its next round trip. So a batch with confirmed stamps keeps the fix that they
rested on, and is sent in one of two ways:

- After a round trip that began after the cut. If that contradicts the fix, the batch goes with its clock in
  doubt, and the ledger excludes it. Its stamps stay as they are.
- At once, with a deadline, if it lies well inside its blocks. A measurement finished before it arrived, so
  one that arrives in time is in the block that it names. This spares nearly every batch the round trip.

Over a slow link even a good clock is known only roughly. Measurements that might then have finished outside
the kept window in which they are dated go in a batch of their own, with its clock in doubt.

Each experiment is judged by the edges of its own blocks, so that one with short blocks costs no other a row.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec

from switchback.clock import DRIFT_PPM, SECOND_US, SLEW_PPM, Interval, TimeBounds, drift_us, observe
from switchback.node.stamper import to_next_edge_us
from switchback.spans import Spans, union
from switchback.wire.batch import Batch
from switchback.wire.limits import MAX_EXPERIMENTS, MAX_GUARD_US, guard_us_of
from switchback.wire.messages import ExperimentGrant
from switchback.wire.rounding import Use
from switchback.wire.stamp import Status

TOLERANCE_US = 20_000
"""A smaller contradiction matters only near a block's edge. A new keeper of fleet time can cause one."""
EDGE_US = MAX_GUARD_US
"""What counts as near an edge."""
VAGUE_US = 100_000
"""An error beyond this matters even in a long block."""
ARRIVES_WITHIN_US = 10 * SECOND_US
STEADY_AFTER_US = 4 * SECOND_US
"""A clock that has kept time for this long is no longer taken to be slewing."""
SET_BACK_US = 100_000
"""A server that puts the time back by more may have been paused, and takes a few seconds to find out."""
EVERY_EXPERIMENT = ""


class Dating(msgspec.Struct, frozen=True, array_like=True, gc=False):
    time_bounds: TimeBounds
    """The oldest that the batch's stamps and times rest on."""
    deadline_us: int
    """Until when it may arrive unchecked. 0 if it is too near an edge for that."""
    margin_us: int = 0
    """How far its times can be off before an included measurement could be another block's."""
    each: tuple[tuple[str, int, int], ...] = ()
    """With several experiments, the name, deadline and margin of each. Those above are the least."""

    def parted(self, fails: Callable[["Dating"], bool]) -> tuple[tuple[str, ...], "Dating | None"]:
        """The experiments that fail a test, and the dating of the rest. With no rest, none is named."""
        if not fails(self):
            return (), self
        failed = tuple(
            name
            for name, until_us, margin_us in self.each
            if fails(Dating(self.time_bounds, until_us, margin_us))
        )
        rest = _joined(self.time_bounds, [terms for terms in self.each if terms[0] not in failed])
        return (failed, rest) if rest and len(failed) <= MAX_EXPERIMENTS else ((), None)

    def contradicted_by(self, later: TimeBounds) -> bool:
        """After a long wait the allowed drift could hide a freeze, so it excuses only the margin."""
        beyond_drift = _gap_us(self.time_bounds, later) > (TOLERANCE_US if self.deadline_us else 0)
        return beyond_drift or _gap_us(self.time_bounds, later, drift_ppm=0) > self.margin_us


def dating_of(
    batch: Batch,
    time_bounds: TimeBounds,
    grants: Iterable[ExperimentGrant],
    uses: Sequence[Use] = (),
    vague_for: Collection[str] = (),
) -> Dating | None:
    """None if it confirms no stamp and vouches for no cache, so that it cannot sway an estimate."""
    by_name = {grant.name: grant for grant in grants}
    claims = [
        (stamp.experiment, group.first_us, group.last_us)
        for group in batch.groups
        for stamp in group.stamps
        if stamp.status is Status.CONFIRMED
    ]
    if batch.cache:
        claims += [(vouch.experiment, vouch.from_us, vouch.to_us) for vouch in batch.cache.vouches]
    latest_us = max((group.last_us for group in batch.groups), default=0)
    each: dict[str, tuple[str, int, int]] = {}
    uses_of: defaultdict[str, list[Use]] = defaultdict(list)
    for use in uses:
        uses_of[use.experiment].append(use)
    for name, first_us, last_us in claims:
        grant, deadline_us, margin_us = by_name.get(name), 0, -1  # Every later fix contradicts that.
        if name not in vague_for and EVERY_EXPERIMENT not in vague_for:
            arrives_us = max(last_us, latest_us) + ARRIVES_WITHIN_US
            deadline_us = min(_inside_until_us(grant, first_us, last_us, time_bounds), arrives_us)
            margin_us = _margin_us(grant, uses_of[name] + uses_of[EVERY_EXPERIMENT], first_us, last_us)
        if known := each.get(name):
            deadline_us, margin_us = min(deadline_us, known[1]), min(margin_us, known[2])
        each[name] = name, deadline_us, margin_us
    return _joined(time_bounds, list(each.values()))


def _joined(time_bounds: TimeBounds, each: Sequence[tuple[str, int, int]]) -> Dating | None:
    if not each:
        return None
    _, deadlines_us, margins_us = zip(*each, strict=True)
    return Dating(time_bounds, min(deadlines_us), min(margins_us), tuple(each) if each[1:] else ())


def vague_spans_us(
    time_bounds: TimeBounds, uses: Iterable[Use] | None, from_us: int, to_us: int
) -> dict[str, Spans]:
    """By experiment, the ends of kept windows that `time_bounds` cannot tell from what lies outside, near
    that time.

    With no `uses`, the windows are unknown.
    """
    error_us = (time_bounds.then.high_us - time_bounds.then.low_us) // 2
    if uses is None and error_us > VAGUE_US:
        return {EVERY_EXPERIMENT: ((from_us, to_us + 1),)}
    found: dict[str, list[tuple[int, int]]] = {}
    for use in uses or ():
        block_us, guard_us = use.block_us, guard_us_of(use.block_us)
        if error_us > min(VAGUE_US, guard_us + TOLERANCE_US):
            first_us = max(use.from_us, from_us - (from_us - use.from_us) % block_us)
            for start_us in range(first_us, min(use.to_us, to_us + 1), block_us):
                kept_us, until_us = start_us + use.washout_us, start_us + block_us - guard_us
                its = found.setdefault(use.experiment, [])
                its.append((kept_us, min(kept_us + error_us, until_us)))
                its.append((max(until_us - error_us, kept_us), until_us))
    return {name: union(its) for name, its in found.items()}


def is_exact(trip_us: int, time_bounds: TimeBounds) -> bool:
    """Whether the round trip that made `time_bounds` can check a clock. A slow one agrees with any error."""
    return trip_us <= time_bounds.then.high_us - time_bounds.then.low_us + TOLERANCE_US


def _margin_us(grant: ExperimentGrant | None, own: Sequence[Use], first_us: int, last_us: int) -> int:
    """A washout absorbs an error at a block's start, as far as the guard does at its end."""
    if grant is None:
        return 0
    left_us = to_next_edge_us(grant, first_us)
    from_start_us, to_end_us = grant.block_us - left_us, first_us + left_us - last_us
    guard_us = guard_us_of(grant.block_us)
    washout_us = min((use.washout_us for use in own if use.from_us <= first_us < use.to_us), default=0)
    return min(max(from_start_us, TOLERANCE_US, min(washout_us, guard_us)), max(to_end_us, guard_us))


def _inside_until_us(
    grant: ExperimentGrant | None, first_us: int, last_us: int, time_bounds: TimeBounds
) -> int:
    if grant is None or not time_bounds.steady:
        return 0
    earliest_us = first_us - drift_us(last_us - time_bounds.then.low_us, SLEW_PPM) - EDGE_US
    end_us = min(earliest_us + to_next_edge_us(grant, earliest_us), grant.expires_us) - EDGE_US
    return end_us if last_us < end_us else 0


class TimeBoundsKeeper:
    """Makes a fix from round trips. A clock that has just been caught out is allowed the widest slew."""

    def __init__(self) -> None:
        self.time_bounds: TimeBounds | None = None
        self._anchor: TimeBounds | None = None
        """An older fix, since a slew hardly shows between two round trips that are close together."""
        self.settled_us = 0
        """An earlier round trip bears out no batch, since the time has just been put back."""
        self._before_set_back: TimeBounds | None = None

    @property
    def may_lag_us(self) -> int:
        """How much later than `time_bounds` it is, if the server that has just put the time back is wrong."""
        time_bounds, before = self.time_bounds, self._before_set_back
        if time_bounds is None or before is None or time_bounds.monotonic_us >= self.settled_us:
            return 0
        return max(0, before.at(time_bounds.monotonic_us).high_us - time_bounds.then.high_us)

    def observe(self, sent_us: int, answer: Interval, received_us: int) -> TimeBounds:
        old, anchor = self.time_bounds, self._anchor or self.time_bounds
        time_bounds = observe(old and old._replace(drift_ppm=DRIFT_PPM), sent_us, answer, received_us)
        if old and is_set_back(old, time_bounds):
            self.settled_us, self._before_set_back = received_us + STEADY_AFTER_US, old
        if old is None or anchor is None:
            anchor = time_bounds
        elif max(_gap_us(old, time_bounds), _gap_us(anchor, time_bounds)) > TOLERANCE_US:
            anchor = time_bounds = time_bounds._replace(drift_ppm=SLEW_PPM)
        elif received_us - anchor.monotonic_us < STEADY_AFTER_US:
            time_bounds = time_bounds._replace(drift_ppm=old.drift_ppm)
        else:
            anchor = time_bounds
        self.time_bounds, self._anchor = time_bounds, anchor
        return time_bounds


def is_set_back(earlier: TimeBounds, later: TimeBounds) -> bool:
    """A Ping that waited out the pause has a long round trip, which hides most of the gap."""
    low_us = earlier.at(later.monotonic_us).low_us
    return later.then.high_us < low_us and low_us - later.then.low_us > SET_BACK_US


def _gap_us(earlier: TimeBounds, later: TimeBounds, drift_ppm: int = DRIFT_PPM) -> int:
    """How far apart they are, if the clock ran steadily between them. 0 if they agree."""
    low_us, high_us = earlier._replace(drift_ppm=drift_ppm).at(later.monotonic_us)
    return max(0, low_us - later.then.high_us, later.then.low_us - high_us)
