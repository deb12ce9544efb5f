"""An operator is told the truth about a mark: it took effect, or the stream was not on the roster."""

from collections.abc import Iterator

from switchback.ledger.records import Join, Leave, Mark
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Log, Stored
from verification.simulation.story import seconds


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for cluster, asked_us, answered_us, answer in evidence.marks:
        log, when = stored.logs[cluster], seconds(answered_us)
        meanwhile = [
            (record.stream, record.gone, record.by)
            for record, _, at_us in log.records
            if isinstance(record, Mark) and asked_us <= at_us <= answered_us
        ]
        for node in answer.marked:
            if (node.stream, answer.gone, "operator") not in meanwhile:
                yield f"{node.node} was answered as marked at {when}, and no such mark was committed"
        for stream in answer.absent:
            if _on_roster_throughout(log, stream, asked_us, answered_us):
                yield f"stream {stream[:8]} was answered as absent at {when}, and was on the roster"


def _on_roster_throughout(log: Log, stream: str, from_us: int, to_us: int) -> bool:
    """An owner's view may run one commit ahead, so a stream may be absent just before its end is logged."""
    joined_us = None
    for record, at_us, committed_us in log.records:
        if isinstance(record, Join) and record.stream == stream and not record.is_forwarder:
            joined_us = committed_us if joined_us is None else joined_us
        elif isinstance(record, Leave | Mark) and record.stream == stream and getattr(record, "gone", True):
            if min(at_us, committed_us) > to_us + _STEP_US:
                break
            joined_us = None
    return joined_us is not None and joined_us < from_us


_STEP_US = 50_000
