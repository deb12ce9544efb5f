"""What has been said about each recent experiment: its last verdict, and the events that it owes.

Each experiment has one key, changed by compare-and-swap. An event enters it in the same write that notes its
cause, so there is one for each cause, whichever servers die. Every `after_` method changes nothing if it
has heard that news before.
"""

import html
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from switchback import formats
from switchback.analysis.report import DO_NOT_SHIP, SHIP, Verdict
from switchback.metadata.store import MetaStore
from switchback.schedule.durations import format_instant
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.server.halting.events import Kind, Value, WebhookEvent
from switchback.wording import events, states
from switchback.wording.verdicts import worth_sentence

ANNOUNCEMENTS = "announcements/"
MAX_UNDELIVERED = 32
"""Past this, the oldest event is dropped that a later one of its kind replaces."""
MAX_CLUSTERS = 100
"""That an event names."""
ITSELF = "switchback"


def verdict_of_halt(record: ExperimentRecord) -> Verdict | None:
    """The verdict that an experiment has for good, if it halted itself."""
    if record.trip:
        return "harmful"
    return record.halting_verdict.given if record.halting_verdict else None


class Delivery(msgspec.Struct, frozen=True):
    """To one address."""

    taken: int = 0
    """The number of the last event that it took."""
    tries: int = 0
    """Of the next one."""
    next_try_us: int = 0


class Announced(msgspec.Struct, frozen=True, kw_only=True):
    format: formats.Announcements = 1
    verdict: Verdict = "undecided"
    headline: str = ""
    values: tuple[Value, ...] = ()
    judged: str = ""
    """Stands for the history and the seals that the verdict is about."""
    started: bool = False
    halted: bool = False
    resumes: int = 0
    finished: bool = False
    events: int = 0
    undelivered: tuple[WebhookEvent, ...] = ()
    """Those that some address has yet to take."""
    deliveries: dict[str, Delivery] = {}
    """By a hash of the address."""
    suspended_us: int = 0
    """The start of the last suspension that was announced."""
    suspensions: tuple[int, ...] = ()
    """The starts of those that were announced, and whose ends were not."""
    pauses: int = 0
    """How many were announced."""
    open_pauses: tuple[str, ...] = ()
    """The ids of those whose ends were not."""
    stopped_us: int | None = None
    """When a halt or a pause was announced, until its receipts are."""

    @property
    def may_ship(self) -> bool:
        return self.headline.startswith(SHIP) and not self.halted

    def after_changes(
        self, record: ExperimentRecord, now_us: int, names: Mapping[str, str] = {}
    ) -> "Announced":
        """All that the history itself tells of. `names` are the credentials', by id."""
        after = self.after_start(record, now_us, names)
        after = after.after_suspension(record, now_us)
        return after.after_pauses(record, now_us, names).after_halt(record, now_us, names)

    def after_start(
        self, record: ExperimentRecord, now_us: int, names: Mapping[str, str] = {}
    ) -> "Announced":
        if self.started or min(now_us, record.halted_us or now_us) < record.experiment.start_us:
            return self
        after, first = replace(self, started=True), record.version_at(0)
        if self.judged or self.halted or self.suspended_us:
            return after  # An earlier release saw it begin.
        by = names.get(first.author, first.author)
        return after._owing(
            "started", record, now_us, events.started(first.experiment, by), by=by, arms=first.experiment.arms
        )

    def after_suspension(self, record: ExperimentRecord, now_us: int) -> "Announced":
        """One that is too small to stand in the way of a verdict is not worth a message."""
        after, in_force = self, record.suspended(now_us)
        if news := [one for one in in_force if one.suspect and one.from_us > self.suspended_us]:
            after = replace(self, suspended_us=news[-1].from_us)
            after = replace(after, suspensions=(*self.suspensions, news[-1].from_us))._owing(
                "suspended",
                record,
                now_us,
                events.suspended(record, news[-1]),
                trip=news[-1].trip,
                by=ITSELF,
                clusters=news[-1].clusters[:MAX_CLUSTERS],
                page=events.path_of_harm(record, news[-1]),
            )
        left = [one for one in in_force if one.from_us in after.suspensions]
        if not (ended := set(after.suspensions) - {one.from_us for one in left}):
            return after
        after = replace(after, suspensions=tuple(sorted(set(after.suspensions) - ended)))
        if record.state(now_us) != "running":
            return after
        told = [one for one in record.suspensions if one.from_us in ended]
        text, trip = events.unsuspended(record, told, now_us), left[-1].trip if left else None
        clusters = told[-1].clusters[:MAX_CLUSTERS] if told else ()
        return after._owing("resumed", record, now_us, text, trip=trip, by=ITSELF, clusters=clusters)

    def after_pauses(
        self, record: ExperimentRecord, now_us: int, names: Mapping[str, str] = {}
    ) -> "Announced":
        after = self
        for number, pause in enumerate(record.pauses):
            if pause.is_restore:
                continue
            clusters = pause.clusters[:MAX_CLUSTERS]
            if number >= self.pauses:
                after = replace(after, open_pauses=(*after.open_pauses, pause.id), stopped_us=now_us)
                text, by = events.paused(record, pause), pause.by_name or pause.by
                after = after._owing(
                    "paused", record, now_us, text, by=by, reason=pause.reason, clusters=clusters
                )
            if pause.until_us and pause.id in after.open_pauses:
                after = replace(after, open_pauses=tuple(id for id in after.open_pauses if id != pause.id))
                if record.state(pause.until_us) in ("waiting", "running"):
                    by = names.get(pause.lifted_by, pause.lifted_by)
                    text = events.unpaused(record, pause, by, now_us)
                    after = after._owing("resumed", record, now_us, text, by=by, clusters=clusters)
        return replace(after, pauses=max(self.pauses, len(record.pauses)))

    def after_halt(self, record: ExperimentRecord, now_us: int, names: Mapping[str, str] = {}) -> "Announced":
        resumes = [gap for gap in record.gaps if gap.cause == "restore"]
        if len(resumes) > self.resumes:
            after = replace(self, halted=False, resumes=len(resumes))
            if self.halted:
                by = names.get(resumes[-1].author, resumes[-1].author)
                after = after._owing("resumed", record, now_us, events.unrestored(record, by), by=by)
            return after.after_halt(record, now_us, names)
        if self.halted or record.halted_us is None or len(resumes) < self.resumes:
            return self
        after = replace(self, halted=True, stopped_us=now_us, verdict=verdict_of_halt(record) or self.verdict)
        if record.halting_verdict and after.verdict != self.verdict:
            text = f"{record.name}: {DO_NOT_SHIP} {record.halting_verdict.finding}"
            after = after._owing("verdict", record, now_us, text)
        by = ITSELF if record.halted_itself else names.get(record.halted_by, record.halted_by)
        text = events.halted(record, by)
        return after._owing("halted", record, now_us, text, by=by, reason=record.halt_reason)

    def after_receipts(
        self, record: ExperimentRecord, now_us: int, stopped_us: int, all_clear: str
    ) -> "Announced":
        """Of the stop that was announced at `stopped_us`. With no sentence, there will be none."""
        if self.stopped_us != stopped_us:
            return self
        after = replace(self, stopped_us=None)
        return (
            after._owing("on_control", record, now_us, f"{record.name}: {all_clear}") if all_clear else after
        )

    def after_results(
        self,
        record: ExperimentRecord,
        now_us: int,
        judged: str,
        verdict: Verdict,
        headline: str,
        all_sealed: bool,
        values: tuple[Value, ...] = (),
    ) -> "Announced":
        """Call `after_changes` first, so that events keep their order."""
        before = self.after_halt(record, now_us)
        if before.halted and record.halted_us is None:
            return before  # The halt came while these results were worked out.
        finished = all_sealed and record.halted_us is None
        after = replace(before, verdict=verdict, headline=headline, values=values, judged=judged)
        after = replace(after, finished=finished or self.finished)
        phase = states.phase_of(Summary.of(record, now_us), all_sealed)
        said = " ".join(
            [
                states.headline_in(phase, headline),
                *(worth_sentence(each.metric, each.worth) for each in values if each.worth),
            ]
        )
        if finished and not self.finished:
            return after._owing("finished", record, now_us, f"{record.name} has finished. {said}")
        if (verdict, after.may_ship) != (before.verdict, before.may_ship):
            return after._owing("verdict", record, now_us, f"{record.name}: {said}")
        return after

    def _owing(
        self, kind: Kind, record: ExperimentRecord, now_us: int, text: str, **fields: Any
    ) -> "Announced":
        if not record.webhook:
            return replace(self, stopped_us=None)
        about = record.experiment
        event = WebhookEvent(
            id=f"{record.name}/{now_us}/{self.events + 1}",
            event=kind,
            experiment=record.name,
            at=format_instant(now_us),
            verdict=self.verdict,
            may_ship=self.may_ship and kind in ("verdict", "finished"),
            values=self.values,
            description=about.description,
            owner=about.owner,
            link=about.link,
            text=html.escape(text + f" Owner: {about.owner}." * bool(about.owner), quote=False),
            trip=record.trip,
            page=f"experiments/{record.name}",
        )
        owed = [*self.undelivered, replace(event, **fields)]
        if len(owed) > MAX_UNDELIVERED:
            latest = {each.event: each for each in owed}
            owed.remove(next(old for old in owed[1:] if old is not latest[old.event]))
        return replace(self, events=self.events + 1, undelivered=tuple(owed))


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
