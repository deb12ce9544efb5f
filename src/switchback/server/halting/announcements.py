"""What has been said about each recent experiment: its last verdict, and the events that its webhook is owed.

Each experiment has one key, changed by compare-and-swap. An event enters it in the same write that notes its
cause, so there is one for each cause, whichever servers die.
"""

import html
from collections.abc import Callable
from typing import Literal

import msgspec

from switchback import formats
from switchback.analysis.report import DO_NOT_SHIP, SHIP, Verdict
from switchback.metadata.store import MetaStore
from switchback.schedule.durations import format_instant
from switchback.schedule.versions import ExperimentRecord, Trip
from switchback.schedule.views import Summary
from switchback.wording.states import given_reason, headline_in, phase_of

ANNOUNCEMENTS = "announcements/"
MAX_UNDELIVERED = 32
"""Past this, the oldest suspension or change of verdict is dropped, if a later one replaces it."""

Kind = Literal["suspended", "halted", "verdict", "finished"]


class WebhookEvent(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    """The same on every try."""
    event: Kind
    experiment: str
    at: str
    verdict: Verdict
    may_ship: bool = False
    trip: Trip | None
    text: str
    """For a chat channel, so `&`, `<` and `>` are escaped."""


def verdict_of_halt(record: ExperimentRecord) -> Verdict | None:
    """The verdict that an experiment has for good, if it halted itself."""
    if record.trip:
        return "harmful"
    return record.halting_verdict.given if record.halting_verdict else None


class Announced(msgspec.Struct, frozen=True, kw_only=True):
    format: formats.Announcements = 1
    verdict: Verdict = "undecided"
    headline: str = ""
    judged: str = ""
    """Stands for the history and the seals that the verdict is about."""
    halted: bool = False
    resumes: int = 0
    finished: bool = False
    events: int = 0
    undelivered: tuple[WebhookEvent, ...] = ()
    tries: int = 0
    """Of the first undelivered event."""
    next_try_us: int = 0
    suspended_us: int = 0
    """The start of the last suspension that was announced."""

    @property
    def may_ship(self) -> bool:
        return self.headline.startswith(SHIP) and not self.halted

    def after_suspension(self, record: ExperimentRecord, now_us: int) -> "Announced":
        """One that is too small to stand in the way of a verdict is not worth a message."""
        news = [one for one in record.suspended(now_us) if one.suspect and one.from_us > self.suspended_us]
        if not news:
            return self
        text = f"{record.name} is suspended, because {news[-1].why}. {news[-1].trip.outlook}"
        if candidate := news[-1].candidate:
            text = f"{record.name} has suspended {candidate}, because {news[-1].why}. The others go on."
        after = msgspec.structs.replace(self, suspended_us=news[-1].from_us)
        return after._owing("suspended", record, now_us, text, news[-1].trip)

    def after_halt(self, record: ExperimentRecord, now_us: int) -> "Announced":
        resumes = sum(gap.cause == "restore" for gap in record.gaps)
        if resumes > self.resumes:
            return msgspec.structs.replace(self, halted=False, resumes=resumes).after_halt(record, now_us)
        if self.halted or record.halted_us is None or resumes < self.resumes:
            return self
        after = msgspec.structs.replace(self, halted=True, verdict=verdict_of_halt(record) or self.verdict)
        if record.halting_verdict and after.verdict != self.verdict:
            text = f"{record.name}: {DO_NOT_SHIP} {record.halting_verdict.finding}"
            after = after._owing("verdict", record, now_us, text)
        how = (
            "was paused by a restore"
            if record.can_resume
            else "was halted" + given_reason(record.halt_reason)
        )
        how = f"halted itself, because {record.halted_itself}" if record.halted_itself else how
        return after._owing(
            "halted", record, now_us, f"{record.name} {how}. Its nodes are told to run control."
        )

    def after_results(
        self,
        record: ExperimentRecord,
        now_us: int,
        judged: str,
        verdict: Verdict,
        headline: str,
        all_sealed: bool,
    ) -> "Announced":
        before = self.after_halt(record, now_us)
        if before.halted and record.halted_us is None:
            return before  # The halt came while these results were worked out.
        finished = all_sealed and record.halted_us is None
        after = msgspec.structs.replace(
            before, verdict=verdict, headline=headline, judged=judged, finished=finished or self.finished
        )
        said = headline_in(phase_of(Summary.of(record, now_us), all_sealed), headline)
        if finished and not self.finished:
            return after._owing("finished", record, now_us, f"{record.name} has finished. {said}")
        if (verdict, after.may_ship) != (before.verdict, before.may_ship):
            return after._owing("verdict", record, now_us, f"{record.name}: {said}")
        return after

    def _owing(
        self, kind: Kind, record: ExperimentRecord, now_us: int, text: str, trip: Trip | None = None
    ) -> "Announced":
        if not record.webhook:
            return self
        event = WebhookEvent(
            id=f"{record.name}/{now_us}/{self.events + 1}",
            event=kind,
            experiment=record.name,
            at=format_instant(now_us),
            verdict=self.verdict,
            may_ship=self.may_ship and kind != "suspended",
            trip=trip or record.trip,
            text=html.escape(text, quote=False),
        )
        owed = [*self.undelivered, event]
        if len(owed) > MAX_UNDELIVERED:
            latest = {each.event: each for each in owed}
            owed.remove(next(old for old in owed[1:] if old is not latest[old.event]))
        return msgspec.structs.replace(self, events=self.events + 1, undelivered=tuple(owed))


class Announcements:
    def __init__(self, meta: MetaStore) -> None:
        self._meta = meta
        self.by_name: dict[str, Announced] = {}
        """As last read."""

    def of(self, name: str) -> Announced:
        return self.by_name.get(name, Announced())

    async def read(self) -> None:
        entries = (await self._meta.transact(read=[ANNOUNCEMENTS])).entries
        self.by_name = {
            key.removeprefix(ANNOUNCEMENTS): msgspec.json.decode(entry.value, type=Announced)
            for key, entry in entries.items()
        }

    async def change(self, name: str, decide: Callable[[Announced], Announced]) -> Announced | None:
        """Return what was written, or None if `decide` changed nothing. It may be asked more than once."""
        key = ANNOUNCEMENTS + name
        outcome = await self._meta.transact(read=[key])
        while True:
            entry = outcome.entries.get(key)
            old = self.by_name[name] = (
                msgspec.json.decode(entry.value, type=Announced) if entry else Announced()
            )
            if (new := decide(old)) == old:
                return None
            expect, put = {key: outcome.revision_of(key)}, {key: msgspec.json.encode(new)}
            if (outcome := await self._meta.transact(expect=expect, put=put, read=[key])).succeeded:
                self.by_name[name] = new
                return new

    async def forget(self, name: str) -> None:
        await self._meta.transact(delete=[ANNOUNCEMENTS + name])
        self.by_name.pop(name, None)
