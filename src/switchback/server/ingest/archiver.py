"""The owner's part in keeping a ledger small: moving old marks and late answers out, and bringing them back.

Both are errands. What has been stored leaves the ledger by
a record, and a mark that comes back rides in a Join, so a replay needs no archive. A message whose answer
needs the archive stays in its inbox until `recall` has it.
"""

from collections import deque
from collections.abc import Callable
from copy import copy
from functools import partial
from itertools import islice
from typing import NamedTuple

from switchback.ledger.dedupe import ArchivedAnswers, DedupeMark, answer_bytes
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import AnswersArchived, MarksArchived
from switchback.ledger.state import State
from switchback.log import archive
from switchback.server.ingest import limits
from switchback.server.ingest.errands import Errand, ErrandList, Stores, drop
from switchback.wire.messages import LateAnswer

_ARCHIVE = "its archive"


class OldAnswers(NamedTuple):
    answers: tuple[LateAnswer, ...]
    """In order."""
    complete: bool
    """If not, there are more than one Ack can carry, and these are the first."""


NO_ANSWERS = OldAnswers((), True)


class _FoundMarks(NamedTuple):
    root: bytes
    marks: dict[str, DedupeMark]


class _Search(NamedTuple):
    newest: ArchivedAnswers
    from_seq: int


MakeRecord = Callable[[], MarksArchived | AnswersArchived]
"""Of what has been stored. It is made only as it is applied, since the ledger may have moved on."""


class Archiver:
    def __init__(self, errands: ErrandList) -> None:
        self._errands = errands
        self._storing: Errand[MakeRecord] | None = None
        self._finding_marks: Errand[_FoundMarks] | None = None
        self._wanted_marks: dict[str, None] = {}
        """The connected streams that no search has found yet."""
        self._marks: dict[str, tuple[bytes, DedupeMark]] = {}
        """By connected stream, with the root under which each was found."""
        self._answers: dict[object, tuple[_Search, Errand[OldAnswers]]] = {}
        """By connection."""
        self._searching: list[Errand[OldAnswers]] = []

    def stop(self) -> None:
        drop(self._storing, self._finding_marks, *self._searching)
        self._storing = self._finding_marks = None
        self._wanted_marks, self._marks, self._answers, self._searching = {}, {}, {}, []

    def forget(self, stream: str, asker: object) -> None:
        self._wanted_marks.pop(stream, None)
        self._marks.pop(stream, None)
        if search := self._answers.pop(asker, None):
            drop(search[1])

    def stored(self, ledger: Ledger) -> MarksArchived | AnswersArchived | None:
        """The record of what has been stored since the last call. It must be applied before the next."""
        if self._storing is None:
            state = ledger.state
            if len(state.progress) - len(state.roster.streams) - len(state.late) >= limits.ARCHIVE_MARKS:
                self._storing = self._errands.add(_store_marks(state))
            elif ledger.late_bytes >= limits.ARCHIVE_ANSWERS_BYTES or len(state.late) >= limits.ARCHIVE_MARKS:
                self._storing = self._errands.add(_store_answers(state))
        elif make_record := self._storing.result:
            self._storing = None
            return make_record()
        return None

    def recall_mark(self, ledger: Ledger, stream: str) -> DedupeMark | None:
        """None until it is known. A stream that has never joined is at its start."""
        state = ledger.state
        if mark := state.progress.get(stream):
            return mark
        if (root := state.archived_marks) is None:
            return DedupeMark()
        if self._finding_marks and (found := self._finding_marks.result):
            self._finding_marks = None
            for each in self._wanted_marks.keys() & found.marks.keys():
                del self._wanted_marks[each]
                self._marks[each] = found.root, found.marks[each]
        if stream in self._marks and self._marks[stream][0] == root:
            return self._marks[stream][1]
        self._wanted_marks[stream] = None
        if self._finding_marks is None:
            self._finding_marks = self._errands.add(Errand(_ARCHIVE, partial(self._find_marks, root)))
        return None

    def recall_answers(
        self, asker: object, stream: str, mark: DedupeMark, from_seq: int
    ) -> OldAnswers | None:
        """The archived late answers from `from_seq` on, or from earlier. None until they are known."""
        newest = mark.archived_answers
        if newest is None or newest.last_seq < from_seq:
            return NO_ANSWERS
        if asker in self._answers:
            search, errand = self._answers[asker]
            if (found := errand.result) is None:
                return None
            covers = search.from_seq == from_seq or (search.from_seq < from_seq and found.complete)
            if search.newest == newest and covers:
                return found
        self._searching = [each for each in self._searching if each.wanted and each.result is None]
        if len(self._searching) < limits.ANSWER_SEARCHES:
            search = _Search(newest, from_seq)
            errand = self._errands.add(Errand(_ARCHIVE, partial(_find_answers, stream, search)))
            self._answers[asker] = search, errand
            self._searching.append(errand)
        return None

    async def _find_marks(self, root: bytes, stores: Stores) -> _FoundMarks:
        """Of all that are wanted by the time it begins."""
        wanted = list(self._wanted_marks)
        marks = await archive.find_marks(stores.segments, root, wanted)
        return _FoundMarks(root, {stream: marks.get(stream) or DedupeMark() for stream in wanted})


def _store_answers(state: State) -> Errand[MakeRecord]:
    newest, room_bytes = state.archived_answers, limits.ANSWER_PAGE_BYTES
    streams: dict[str, archive.StreamAnswers] = {}
    for stream, answers in state.late.items():
        if room_bytes <= 0:
            break
        entry = streams[stream] = archive.StreamAnswers(state.progress[stream].archived_answers, [])
        for answer in answers:
            entry.answers.append(answer)
            if (room_bytes := room_bytes - answer_bytes(answer)) <= 0:
                break

    async def store(stores: Stores) -> MakeRecord:
        page = await archive.add_answers(stores.segments, newest, streams)
        return lambda: AnswersArchived(
            page, {stream: len(entry.answers) for stream, entry in streams.items()}
        )

    return Errand(_ARCHIVE, store)


def _store_marks(state: State) -> Errand[MakeRecord]:
    def unused(stream: str) -> bool:
        return stream not in state.roster.streams and stream not in state.late

    old_root, streams = (
        state.archived_marks,
        islice(filter(unused, state.progress), limits.MOST_MARKS_AT_ONCE),
    )
    marks = {stream: copy(state.progress[stream]) for stream in streams}

    async def store(stores: Stores) -> MakeRecord:
        root = await archive.add_marks(stores.segments, old_root, marks)
        return lambda: MarksArchived(root, [s for s in marks if unused(s) and state.progress[s] == marks[s]])

    return Errand(_ARCHIVE, store)


async def _find_answers(stream: str, search: _Search, stores: Stores) -> OldAnswers:
    answers: deque[LateAnswer] = deque()
    size_bytes, complete = 0, True
    async for answer in archive.find_answers(stores.segments, stream, *search):
        answers.appendleft(answer)
        size_bytes += answer_bytes(answer)
        while size_bytes > limits.ACK_ANSWERS_BYTES and len(answers) > 1:
            size_bytes -= answer_bytes(answers.pop())
            complete = False
    return OldAnswers(tuple(answers), complete)
