"""The owner's part in excluding doubtful spans: reading the log again while the shard carries on.

The ledger may move on meanwhile, so an answer is used only if the block's doubts, and its count in the slices
that they reach, are still those that it was made for. It then goes into the log with the seal, so a new
owner's replay needs no raw data from before its checkpoint.

If a block's raw data has expired, what was in doubt cannot be told from the rest, and all of it is excluded.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Literal, NamedTuple

from switchback.errors import FormatError, UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.long_requests import lengthened
from switchback.ledger.records import Deliver, Open, Withdraw
from switchback.ledger.refold import Refold, doubt_edges_us, slices_reached
from switchback.ledger.seal import UnconfirmedSpan
from switchback.log.chain import Head, read_since
from switchback.log.expiry import whole_since_us
from switchback.log.retention import RETENTION, policy_in
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentStore
from switchback.server.ingest.errands import Errand, ErrandList, Stores, drop

_BLOCKS_AT_ONCE = 64
Doubted = Withdraw | Literal["everything"] | None
DoubtsOf = Callable[[BlockPlan], tuple[UnconfirmedSpan, ...]]


class _Question(NamedTuple):
    plan: BlockPlan
    doubts: tuple[UnconfirmedSpan, ...]
    confirmed: int


class _Findings(NamedTuple):
    answers: dict[_Question, Withdraw]
    whole_since_us: int = 0
    """A block that began before this has lost raw data."""


class Refolder:
    def __init__(self, errands: ErrandList) -> None:
        self._errands = errands
        self._head = Head()
        """The latest, since what an earlier one leads to may expire."""
        self._whole_since_us = 0
        self._answers: dict[_Question, Withdraw] = {}
        self._reading: Errand[_Findings] | None = None

    def ready(
        self, ledger: Ledger, head: Head, due: Iterable[BlockPlan], doubts_of: DoubtsOf | None = None
    ) -> Iterator[tuple[BlockPlan, Doubted]]:
        """Those of `due` that can seal now, each with what to withdraw first. Work starts on the rest.

        `doubts_of` is for a shard that does not know its cluster's caches itself.
        """
        if self._reading and (found := self._reading.result):
            self._reading = None
            self._answers |= found.answers
            self._whole_since_us = max(self._whole_since_us, found.whole_since_us)
        self._head = head
        stuck: set[str] = set()
        unanswered = []
        for plan in due:
            taken: Doubted = None
            if doubts := (doubts_of or ledger.doubts)(plan):
                tally = ledger.tally(plan.experiment, plan.block)
                doubts = lengthened(doubts, tally)
                question = _Question(plan, doubts, sum(tally.confirmed[: slices_reached(plan, doubts)]))
                if doubt_edges_us(doubts) == [plan.start_us, plan.end_us] or (
                    question.confirmed
                    and plan.start_us < self._whole_since_us
                    and question not in self._answers
                ):
                    taken = "everything"
                elif question.confirmed and (taken := self._answers.get(question)) is None:
                    stuck.add(plan.experiment)
                    unanswered.append(question)
                    if len(unanswered) == _BLOCKS_AT_ONCE:
                        break
            if plan.experiment not in stuck:
                yield plan, taken
        if self._answers:
            self._answers = {q: a for q, a in self._answers.items() if ledger.is_open(q.plan)}
        if unanswered and self._reading is None:
            self._reading = self._errands.add(
                Errand("raw measurements", lambda stores: _answer(self._head, unanswered, stores))
            )

    def stop(self) -> None:
        drop(self._reading)
        self._reading, self._answers = None, {}


async def _answer(head: Head, questions: list[_Question], stores: Stores) -> _Findings:
    try:
        return _Findings(await _read(stores.segments, head, questions))
    except (UnavailableError, FormatError) as error:
        expiry = policy_in(await stores.meta.transact(read=[RETENTION])).expiry
        since_us = min(question.plan.start_us for question in questions)
        with suppress(FormatError):
            if (whole_us := await whole_since_us(stores.segments, head, since_us, expiry)) > since_us:
                return _Findings({}, whole_us)
        raise UnavailableError(str(error)) from error


async def _read(segments: SegmentStore, head: Head, questions: list[_Question]) -> dict[_Question, Withdraw]:
    """A question stays unanswered if some of its measurements are in a step that `head` lacks."""
    unopened = {question.plan: question for question in questions}
    refolds: dict[_Question, Refold] = {}
    answers = {}
    _, steps = await read_since(segments, head, min(plan.start_us for plan in unopened))
    async for step in steps:
        for record in step.records:
            if isinstance(record, Deliver):
                for refold in refolds.values():
                    refold.add(record, step.at_us)
            elif isinstance(record, Open) and (question := unopened.pop(record.plan, None)):
                refolds[question] = Refold(question.plan, question.doubts)
        for question, refold in list(refolds.items()):
            refold.fold()
            if refold.seen == question.confirmed:
                answers[question] = refolds.pop(question).finish()
        if not (refolds or unopened):
            break
        await asyncio.sleep(0)
    return answers
