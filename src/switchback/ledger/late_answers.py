"""Which of a batch's measurements are late: the answer for its node, and a note for each block."""

from collections import Counter

from switchback.ledger.columns import Run
from switchback.ledger.gaps import lost_stamps
from switchback.ledger.seal import LateNote, Report
from switchback.ledger.state import State
from switchback.spans import Span, union
from switchback.wire.batch import Batch
from switchback.wire.messages import LateAnswer
from switchback.wire.rounding import TICK_US


def answer_to(
    state: State, batch: Batch, runs: list[Run], shift_us: int
) -> tuple[LateAnswer, list[Report]] | None:
    count, by_block = 0, Counter[tuple[str, int]]()
    spans_us: list[Span] = []
    for run in runs:
        late, in_blocks = state.sealed.late_in(run, lost := lost_stamps(state, run))
        spans_us += [(run.first_us, run.last_us + TICK_US)] if lost else state.sealed.spans_in(run)
        count += late
        by_block.update(in_blocks)
    if not count:
        return None
    by_experiment: Counter[str] = Counter()
    node = state.roster.streams[batch.stream].node
    notes: list[Report] = []
    for (experiment, block), late in by_block.items():
        by_experiment[experiment] += late
        notes.append(LateNote(state.cluster, experiment, block, batch.stream, node, late))
    own_us = [(start - shift_us, end - shift_us) for start, end in union(spans_us) if count < batch.count]
    return LateAnswer(batch.seq, count, dict(by_experiment), tuple(own_us)), notes
