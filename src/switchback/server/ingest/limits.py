"""The bounds on a shard's steps, memory and answers, and how they relate to the hard limits below them.

A step fits in one segment, but for a large withdrawal or recall. That, a checkpoint or reports may take more.
"""

from switchback.ledger.roster import MAX_GONE, MAX_SPANS_IN_SEAL
from switchback.log.archive import PAGE_MARKS
from switchback.segments.pack import MAX_SEGMENT_BYTES
from switchback.server.flow_control import MOST_BYTES
from switchback.wire.limits import (
    MAX_EXPERIMENTS,
    MAX_FRAME_BYTES,
    MAX_LABEL_CHARACTERS,
    MAX_METRICS,
    MAX_STREAMS,
)

BUDGET_BYTES = 32 << 20
"""The most work in one cycle, shared fairly among the shards. The rest waits in credit, and so in spools."""
STEP_OPENS = 128
STEP_SEALS = 64
STEP_SEAL_BYTES = 1 << 20
"""A step makes no more seals once those that it has, with their withdrawals, come to this."""
OPEN_SUMMARIES = 8192
"""Blocks times metrics, of the overdue blocks that are in memory. The rest move to the archive."""
MOST_PACKED_BYTES = 4 << 20
"""With more than this on its way there, a shard takes no batches until the archive has it."""

SPLIT_STREAMS = 4096
SPLIT_VALUES_PER_S = 20_000_000
"""A shard with more of either is split. A measurement has a value for each metric, and one for its time."""
PARTS_AHEAD = 8
"""Of one experiment's blocks, how many a split cluster may have closed and not yet sealed."""

ARCHIVE_MARKS = 1024
"""The marks of streams that have left the roster move to the archive once there are this many."""
MOST_MARKS_AT_ONCE = 16_384
ARCHIVE_ANSWERS_BYTES = 256 << 10
"""Late answers move to the archive once they come to this."""
ANSWER_PAGE_BYTES = 2 << 20
MOST_ANSWERS_BYTES = 4 << 20
"""With more late answers than this in its ledger, a shard takes no batches until the archive has some."""
TURN_ANSWERS_BYTES = 512 << 10
"""A sender whose batches have made this many late answers in a step waits for the next."""
ACK_ANSWERS_BYTES = 2 << 20
"""Of late answers in one Ack. A sender that lacks more gets the rest when it calls again."""
ANSWER_SEARCHES = 8

_LABEL_BYTES = 4 * MAX_LABEL_CHARACTERS + 3
_STREAM_ID_BYTES = 34
_ROSTER_ENTRY_BYTES = _STREAM_ID_BYTES + _LABEL_BYTES + 48
_MARK_BYTES = _STREAM_ID_BYTES + 192
_OPEN_BYTES = (MAX_METRICS + 1) * _LABEL_BYTES
_ANSWER_BYTES = (MAX_EXPERIMENTS + 1) * (MAX_LABEL_CHARACTERS + 8)

# The largest step: its opens, its messages and one more, an end for every stream, an archive's record, seals.
assert (
    STEP_OPENS * _OPEN_BYTES
    + BUDGET_BYTES
    + MAX_FRAME_BYTES
    + MAX_STREAMS * 2 * (_STREAM_ID_BYTES + 64)
    + MOST_MARKS_AT_ONCE * _STREAM_ID_BYTES
    + STEP_SEAL_BYTES
    < MAX_SEGMENT_BYTES
)
# One shard's lists of nodes in a seal leave half a segment for its metrics.
assert (MAX_STREAMS + MAX_SPANS_IN_SEAL + MAX_GONE) * _ROSTER_ENTRY_BYTES < MAX_SEGMENT_BYTES // 2
assert MAX_STREAMS <= MAX_SPANS_IN_SEAL
# A shard splits long before it must refuse a stream.
assert 4 * SPLIT_STREAMS <= MAX_STREAMS
# An archive's pages fit, and a shard that is held up by late answers is archiving them.
assert PAGE_MARKS * _MARK_BYTES < MAX_SEGMENT_BYTES
assert ANSWER_PAGE_BYTES * (1 + _MARK_BYTES // 24) + _ANSWER_BYTES < MAX_SEGMENT_BYTES
assert ARCHIVE_ANSWERS_BYTES <= ANSWER_PAGE_BYTES <= MOST_ANSWERS_BYTES
assert ARCHIVE_MARKS <= MOST_MARKS_AT_ONCE
# An Ack fits in a frame, and a step can take all that one sender has in flight.
assert TURN_ANSWERS_BYTES + _ANSWER_BYTES < ACK_ANSWERS_BYTES < MAX_FRAME_BYTES - _ANSWER_BYTES
assert MOST_BYTES <= BUDGET_BYTES
