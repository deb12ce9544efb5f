"""The owner's part in keeping a ledger small: moving old marks and late answers out, and bringing them back.

Both happen beside the shard's steps, which never wait for a read. What has been stored leaves the ledger by
a record, and a mark that comes back rides in a Join, so a replay needs no archive. A message whose answer
needs the archive stays in its inbox until `recall` has it.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable
from copy import copy
from functools import partial
from itertools import islice
from typing import NamedTuple, TypeVar

from switchback.errors import UnavailableError
from switchback.ledger.dedupe import ArchivedAnswers, DedupeMark, answer_bytes
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import AnswersArchived, MarksArchived
from switchback.log import archive
from switchback.segments.store import SegmentStore
from switchback.server.ingest import limits
from switchback.wire.messages import LateAnswer

T = TypeVar("T")
_RETRY_S = 1.0

log = logging.getLogger(__name__)


class OldAnswers(NamedTuple):
    answers: tuple[LateAnswer, ...]
    """In order."""
    complete: bool
    """If not, there are more than one Ack can carry, and these are the first."""


NO_ANSWERS = OldAnswers((), True)


class _FoundMark(NamedTuple):
    root: bytes
    mark: DedupeMark


class _Search(NamedTuple):
    newest: ArchivedAnswers
    from_seq: int


class Archiver:
    def __init__(self, cluster: str, segments: SegmentStore, wake: Callable[[], None]) -> None:
        self._wake = wake
        self._cluster = cluster
        self._segments = segments
        self._storing: asyncio.Task[Callable[[], MarksArchived | AnswersArchived]] | None = None
        self._finding_marks: asyncio.Task[None] | None = None
        self._marks: dict[str, _FoundMark | None] = {}
        """By connected stream. None while it is wanted."""
        self._answers: dict[object, tuple[_Search, asyncio.Task[OldAnswers]]] = {}
        """By connection."""
        self._searches = asyncio.Semaphore(limits.ANSWER_SEARCHES)

    def stop(self) -> None:
        for task in self._storing, self._finding_marks, *(task for _, task in self._answers.values()):
            if task:
                task.cancel()
        self._storing = self._finding_marks = None
        self._marks, self._answers = {}, {}

    def forget(self, stream: str, asker: object) -> None:
        self._marks.pop(stream, None)
        if search := self._answers.pop(asker, None):
            search[1].cancel()

    def stored(self, ledger: Ledger) -> MarksArchived | AnswersArchived | None:
        """The record of what has been stored since the last call. It must be applied before the next."""
        if (task := self._storing) is None:
            state = ledger.state
            if len(state.progress) - len(state.roster.streams) - len(state.late) >= limits.ARCHIVE_MARKS:
                self._storing = asyncio.create_task(self._store_marks(ledger))
            elif ledger.late_bytes >= limits.ARCHIVE_ANSWERS_BYTES or len(state.late) >= limits.ARCHIVE_MARKS:
                self._storing = asyncio.create_task(self._store_answers(ledger))
        elif task.done():
            self._storing = None
            return task.result()()
        return None

    def recall_mark(self, ledger: Ledger, stream: str) -> DedupeMark | None:
        """None until it is known. A stream that has never joined is at its start."""
        state = ledger.state
        if mark := state.progress.get(stream):
            return mark
        if state.archived_marks is None:
            return DedupeMark()
        if (found := self._marks.get(stream)) and found.root == state.archived_marks:
            return found.mark
        if self._finding_marks and self._finding_marks.done():  # Only one that failed is still there.
            self._finding_marks.result()
        self.want_mark(ledger, stream)
        return None

    def want_mark(self, ledger: Ledger, stream: str) -> None:
        if ledger.state.archived_marks is not None and stream not in ledger.state.progress:
            self._marks[stream] = None
            if self._finding_marks is None:
                self._finding_marks = asyncio.create_task(self._find_marks(ledger))

    def recall_answers(
        self, asker: object, stream: str, mark: DedupeMark, from_seq: int
    ) -> OldAnswers | None:
        """The archived late answers from `from_seq` on, or from earlier. None until they are known."""
        newest = mark.archived_answers
        if newest is None or newest.last_seq < from_seq:
            return NO_ANSWERS
        if asker in self._answers:
            search, task = self._answers[asker]
            if not task.done():
                return None
            found = task.result()
            covers = search.from_seq == from_seq or (search.from_seq < from_seq and found.complete)
            if search.newest == newest and covers:
                return found
        search = _Search(newest, from_seq)
        task = asyncio.create_task(self._insist(partial(self._find_answers, stream, search)))
        self._answers[asker] = search, task
        return None

    async def _store_answers(self, ledger: Ledger) -> Callable[[], AnswersArchived]:
        state, room_bytes = ledger.state, limits.ANSWER_PAGE_BYTES
        streams: dict[str, archive.StreamAnswers] = {}
        for stream, answers in state.late.items():
            if room_bytes <= 0:
                break
            entry = streams[stream] = archive.StreamAnswers(state.progress[stream].archived_answers, [])
            for answer in answers:
                entry.answers.append(answer)
                if (room_bytes := room_bytes - answer_bytes(answer)) <= 0:
                    break
        page = await self._insist(
            partial(archive.add_answers, self._segments, state.archived_answers, streams)
        )
        return lambda: AnswersArchived(
            page, {stream: len(entry.answers) for stream, entry in streams.items()}
        )

    async def _store_marks(self, ledger: Ledger) -> Callable[[], MarksArchived]:
        state = ledger.state

        def unused(stream: str) -> bool:
            return stream not in state.roster.streams and stream not in state.late

        streams = islice(filter(unused, state.progress), limits.MOST_MARKS_AT_ONCE)
        marks = {stream: copy(state.progress[stream]) for stream in streams}
        root = await self._insist(partial(archive.add_marks, self._segments, state.archived_marks, marks))
        return lambda: MarksArchived(root, [s for s in marks if unused(s) and state.progress[s] == marks[s]])

    async def _find_marks(self, ledger: Ledger) -> None:
        while wanted := [stream for stream, found in self._marks.items() if found is None]:
            root = ledger.state.archived_marks
            assert root is not None
            marks = await self._insist(partial(archive.find_marks, self._segments, root, wanted))
            for stream in self._marks.keys() & wanted:
                self._marks[stream] = _FoundMark(root, marks.get(stream) or DedupeMark())
        self._finding_marks = None

    async def _find_answers(self, stream: str, search: _Search) -> OldAnswers:
        answers: deque[LateAnswer] = deque()
        size_bytes, complete = 0, True
        async with self._searches:
            async for answer in archive.find_answers(self._segments, stream, *search):
                answers.appendleft(answer)
                size_bytes += answer_bytes(answer)
                while size_bytes > limits.ACK_ANSWERS_BYTES and len(answers) > 1:
                    size_bytes -= answer_bytes(answers.pop())
                    complete = False
        return OldAnswers(tuple(answers), complete)

    async def _insist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                result = await attempt()
            except UnavailableError as error:
                about = {"cluster": self._cluster}
                log.warning("the shard of %s waits for its archive: %s", self._cluster, error, extra=about)
                await asyncio.sleep(_RETRY_S)
            else:
                self._wake()
                return result
