"""The owner's part in excluding doubtful spans: reading the log again while the shard carries on.

The ledger may move on meanwhile, so an answer is used only if the block's doubts, and its count in the slices
that they reach, are still those that it was made for. It then goes into the log with the seal, so a new
owner's replay needs no raw data from before its checkpoint.

If a block's raw data has expired, what was in doubt cannot be told from the rest, and all of it is excluded.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

from switchback.errors import FormatError, UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Open, Withdraw
from switchback.ledger.refold import Refold, doubt_edges_us, everything, slices_reached
from switchback.ledger.seal import Doubt
from switchback.log.chain import Head, read_since
from switchback.log.expiry import whole_since_us
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.store import MetaStore
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentStore

_BLOCKS_AT_ONCE = 64
_RETRY_S = 1.0
DoubtsOf = Callable[[BlockPlan], tuple[Doubt, ...]]

log = logging.getLogger(__name__)


class _Question(NamedTuple):
    plan: BlockPlan
    doubts: tuple[Doubt, ...]
    confirmed: int


class Refolder:
    def __init__(
        self, cluster: str, meta: MetaStore, segments: SegmentStore, wake: Callable[[], None] = lambda: None
    ) -> None:
        self._wake = wake
        self._cluster = cluster
        self._meta = meta
        self._whole_since_us = 0
        """A block that began before this has lost raw data."""
        self._segments = segments
        self._answers: dict[_Question, Withdraw] = {}
        self._task: asyncio.Task[None] | None = None

    def ready(
        self, ledger: Ledger, head: Head, due: Iterable[BlockPlan], doubts_of: DoubtsOf | None = None
    ) -> Iterator[tuple[BlockPlan, Withdraw | None]]:
        """Those of `due` that can seal now, each with the record to apply first. Work starts on the rest.

        `doubts_of` is for a shard that does not know its cluster's caches itself.
        """
        if self._task and self._task.done():
            task, self._task = self._task, None
            task.result()
        stuck: set[str] = set()
        unanswered = []
        for plan in due:
            taken = None
            if doubts := (doubts_of or ledger.state.caches.doubts)(plan):
                tally = ledger.tally(plan.experiment, plan.block)
                question = _Question(plan, doubts, sum(tally.confirmed[: slices_reached(plan, doubts)]))
                if doubt_edges_us(doubts) == [plan.start_us, plan.end_us] or (
                    question.confirmed
                    and plan.start_us < self._whole_since_us
                    and question not in self._answers
                ):
                    taken = everything(tally)
                elif question.confirmed and (taken := self._answers.get(question)) is None:
                    stuck.add(plan.experiment)
                    unanswered.append(question)
                    if len(unanswered) == _BLOCKS_AT_ONCE:
                        break
            if plan.experiment not in stuck:
                yield plan, taken
        if self._answers:
            self._answers = {q: a for q, a in self._answers.items() if ledger.is_open(q.plan)}
        if unanswered and self._task is None:
            self._task = asyncio.create_task(self._answer(head, unanswered))

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
        self._task, self._answers = None, {}

    async def _answer(self, head: Head, questions: list[_Question]) -> None:
        try:
            await self._read(head, questions)
            self._wake()
        except (UnavailableError, FormatError) as error:
            log.warning(
                "a block of %s waits for its raw measurements: %s",
                self._cluster,
                error,
                extra={"cluster": self._cluster},
            )
            with suppress(UnavailableError, FormatError):
                expiry = policy_in(await self._meta.transact(read=[RETENTION])).expiry
                since_us = min(question.plan.start_us for question in questions)
                if (whole_us := await whole_since_us(self._segments, head, since_us, expiry)) > since_us:
                    self._whole_since_us = whole_us
            await asyncio.sleep(_RETRY_S)

    async def _read(self, head: Head, questions: list[_Question]) -> None:
        """A question stays unanswered if some of its measurements are in a step that `head` lacks."""
        unopened = {question.plan: question for question in questions}
        refolds: dict[_Question, Refold] = {}
        _, steps = await read_since(self._segments, head, min(plan.start_us for plan in unopened))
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
                    self._answers[question] = refolds.pop(question).finish()
            if not (refolds or unopened):
                return
            await asyncio.sleep(0)
