"""What a shard remembers of each stream for ever: how far it has come, and which of its batches were late.

A spool can turn up at any time, so neither is ever forgotten. But the ledger holds only the recent ones.
The owner moves the rest to `log.archive`, and the ledger keeps pointers to them that it never follows.
"""

import msgspec

from switchback.wire.messages import LateAnswer


class ArchivedAnswers(msgspec.Struct, frozen=True, array_like=True, gc=False):
    page: bytes
    """The newest page that has late answers of the stream."""
    last_seq: int


class DedupeMark(msgspec.Struct, array_like=True, gc=False):
    next_seq: int = 0
    closed: bool = False
    checksum: int | None = None
    """The CRC-32 of the batch before `next_seq`."""
    unbroken_from: int = 0
    """The latest batch that was stored after a gap."""
    archived_answers: ArchivedAnswers | None = None
    gone_us: int | None = None
    """Since when it is gone. If it returns, that says which count of the gone it leaves."""


def answer_bytes(answer: LateAnswer) -> int:
    """At most, when it is encoded."""
    return 25 + 19 * len(answer.spans_us) + sum(len(experiment) + 8 for experiment in answer.by_experiment)
