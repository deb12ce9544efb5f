"""A server's copy of the experiments and credentials, and the only code that writes them.

Every write under `experiments/` or `credentials/` also writes the key `catalog`. So one small read tells
whether the copy is current, and one compare tells whether a decision made from the copy still stands,
however many keys it looked at. Reads and writes may overlap freely: an answer is taken only if it is at
least as new as the copy.
"""

import asyncio
import contextlib
import copy
import itertools
import logging
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from switchback.clock import Interval
from switchback.errors import FormatError, InputError, NotFoundError, UnavailableError, WentBackError
from switchback.metadata import audit_trail
from switchback.metadata.checksums import DAMAGED
from switchback.metadata.store import MAX_OPERATIONS, Expected, MetaStore, Outcome
from switchback.schedule import changes, rules
from switchback.schedule.changes import MAX_RECORD_BYTES, Change, SetAsideChange
from switchback.schedule.experiment import Experiment
from switchback.schedule.grant_size import fitted, fitted_rounding
from switchback.schedule.grants import Schedule, frozen, opens_no_more, rounding
from switchback.schedule.implied import with_implied, without_implied
from switchback.schedule.pauses import Pause
from switchback.schedule.plan import BlockPlan
from switchback.schedule.screen import Step
from switchback.schedule.suspensions import GraveLevels
from switchback.schedule.versions import (
    ExperimentRecord,
    HaltingVerdict,
    SetAside,
    Suspension,
    Trip,
    decode_record,
)
from switchback.server.catalog.change_list import RecentWrites
from switchback.server.catalog.credentials import (
    TEAM_FORMAT,
    Access,
    Credential,
    decode_credential,
    describe,
    first_credentials,
)
from switchback.server.catalog.edition import Edit, Edition
from switchback.server.catalog.endings import lost_endings
from switchback.server.catalog.new_history import Evidence, beginning
from switchback.server.catalog.restore_state import (
    CATALOG,
    RESTORE,
    ROLLBACK,
    Restoration,
    Rollback,
    ranked,
    restoration_in,
    rollback_in,
)
from switchback.server.catalog.resumes import EDITS, asked_before, first_seen
from switchback.server.catalog.scope import Scope
from switchback.server.placement.formats import FORMAT_OF_0_8, formats_needed, holding_back
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.wire.limits import MAX_EXPERIMENTS_BEFORE
from switchback.wire.messages import ExperimentGrant
from switchback.wire.rounding import Rounding
from switchback.wire.stops import pause_name, paused

EXPERIMENTS = "experiments/"
CREDENTIALS = "credentials/"
MAX_MOVES = MAX_OPERATIONS // 2 - 1
"""In one transaction, which writes and reads each of them and `catalog`."""
MAX_PARTIAL_READS = 2
MAX_CONFLICTS = 50
CONFLICTS_OF_A_STOP = 2
"""After so many, a halt, a pause or a suspension is written whatever has become of other experiments."""
MAX_TIMEOUTS = 2
ROLLED_BACK = "the servers came back from older disks"
_LIVE = "waiting", "running"

log = logging.getLogger(__name__)
T = TypeVar("T")


class CatalogRead(NamedTuple):
    """A linearizable read of the key `catalog`, which a heartbeat made."""

    catalog_revision: int
    store_revision: int
    asked_us: int | None
    """It began no earlier than this fleet time."""


class Seen(NamedTuple):
    """By the first try of a request: see `resumes`."""

    last_edit: str
    began_us: int


class SuspensionChange(NamedTuple):
    read: Sequence[Suspension]
    new: Sequence[Suspension]


class Catalog:
    def __init__(
        self,
        meta: MetaStore,
        now: Callable[[], Interval | None],
        first_tokens: Mapping[str, str] | None = None,
        changed: Callable[[], None] = lambda: None,
        wall_us: Callable[[], int] = int,
    ) -> None:
        """`changed` is called as the copy takes in a write. It must only schedule its work."""
        self._meta = meta
        self._changed, self._wall_us = changed, wall_us
        self.now = now
        self._first_tokens = first_tokens or {}
        self.access = Access(now)
        self.revision = 0
        """Of the store, at the last read. It rises across a restore and a rollback too."""
        self.closes_empty_store = False
        """Then only `initialize` or a restore opens it."""
        self.restoration = Restoration(done=True)
        self.rollback = Rollback()
        self.records: Mapping[str, ExperimentRecord] = {}
        self.uncopied = asyncio.Event()
        """Set by each change, for `copies`."""
        self.with_gaps: Sequence[ExperimentRecord] = ()
        self.broken: Mapping[str, str] = {}
        """Keys that cannot be used, and why. They are left out of everything else."""
        self.lacks_experiment = False
        """Some experiment is among those, so no measurement is known to be outside every block."""
        self._catalog_revision = -1
        self._seen = CatalogRead(0, 0, None)
        self._recent = RecentWrites()
        self._items: dict[str, Schedule | Credential | str] = {}
        self._revisions: dict[str, int] = {}
        """Of those items."""
        self._by_cluster: dict[str, dict[str, Schedule]] = {}
        self._grants: dict[str, tuple[ExperimentGrant, ...]] = {}
        self._roundings: dict[str, Rounding] = {}
        self._halting: Mapping[str, Callable[[], bool]] = {}
        self._pausing: dict[tuple[str, Pause], float] = {}
        """With their experiments. Each holds until the copy is from after this time."""
        self._tickets = itertools.count(1)
        self._read_ticket = 0
        self._read_us: int | None = None
        """The copy holds every write made before this time."""

    @property
    def guard(self) -> dict[str, int]:
        """Expect this in a transaction that is right only while the copy is current."""
        return {CATALOG: max(self._catalog_revision, 0)}

    @property
    def plans_guard(self) -> Expected:
        """Expect this in a transaction that is right unless `plans` would now give more blocks."""
        return {CATALOG: prefix} if (prefix := self._recent.beginning) else self.guard

    def known_now(self) -> Interval:
        if (now := self.now()) is None:
            raise UnavailableError("This server does not know fleet time: it cannot reach a majority.")
        return now

    def record_of(self, name: str) -> ExperimentRecord:
        self._check_usable(name)
        if name not in self.records:
            hint = rules.suggestion(name, self.records) or " `switchback list` shows those that exist."
            raise NotFoundError(f"There is no experiment named {name[:160]!r}.{hint}")
        return self.records[name]

    def clusters(self) -> set[str]:
        return set(self._by_cluster)

    def within(self, scope: Scope, shared: bool = False) -> "Catalog":
        """As a team sees it now, to read from: the experiments that never named a cluster of another's.

        With `shared`, all those that have named one of its own.
        """
        if scope.is_whole:
            return self
        seen, covers = copy.copy(self), scope.covers_any if shared else scope.covers_all
        seen.records = {name: each for name, each in self.records.items() if covers(each.named_clusters())}
        seen._by_cluster = {name: each for name, each in self._by_cluster.items() if scope.covers(name)}
        seen.broken = {}
        return seen

    def edition(self, cluster: str) -> Edition:
        """It changes when the cluster's nodes need a new grant at once.

        A horizon's move is no such change, and nor is the commit of a halt that they have been told of.
        """
        schedules = self._by_cluster.get(cluster, {})
        return {
            name: _edit(one.record, cluster, self._is_halting(name), self.pauses_on(name, cluster))
            for name, one in schedules.items()
            if not one.record.stays_finished
        }

    def pauses_on(self, name: str, cluster: str) -> tuple[str, ...]:
        """The names of the experiment's pauses that are in force there, whether stored or not."""
        if (schedule := self._by_cluster.get(cluster, {}).get(name)) is None:
            return ()
        waiting = (pause_name(name, one.id) for one in self.unstored_pauses(name) if one.covers(cluster))
        return tuple(sorted({*schedule.pauses(cluster), *waiting}))

    def unstored_pauses(self, name: str) -> list[Pause]:
        return [
            pause
            for (its, pause), until_us in self._pausing.items()
            if its == name and (self._read_us or 0) <= until_us
            if name in self.records and not self.records[name].has_pause(pause.id)
        ]

    def treat_as_paused(self, pauses: Collection[tuple[str, Pause]]) -> None:
        """In grants, whatever is stored. One that is no longer given holds until the next read."""
        now_us = now.high_us if (now := self.now()) else self._read_us or 0
        earlier = {key: min(us, now_us) for key, us in self._pausing.items() if (self._read_us or 0) <= us}
        self._pausing, self._grants = earlier | dict.fromkeys(pauses, math.inf), {}

    def grants(self, cluster: str) -> tuple[ExperimentGrant, ...] | None:
        """None until there has been a read with fleet time."""
        if self._read_us is None:
            return None
        if cluster not in self._by_cluster:
            return ()
        if cluster not in self._grants:
            read_us = self._read_us
            live = (
                one
                for one in self._by_cluster[cluster].values()
                if read_us < one.granted_until_us and not one.record.stays_finished
            )
            grants = filter(None, (schedule.grant(cluster, read_us) for schedule in live))
            self._grants[cluster] = tuple(self._as_asked(each, cluster) for each in fitted(grants, read_us))
        return self._grants[cluster]

    def _as_asked(self, grant: ExperimentGrant, cluster: str) -> ExperimentGrant:
        """With the halt and the pauses that are not stored yet."""
        if self._is_halting(grant.name):
            return msgspec.structs.replace(grant, halted=True)
        return paused(grant, self.pauses_on(grant.name, cluster)) if self._pausing else grant

    def rounding(self, cluster: str) -> Rounding:
        """What nodes may round. It changes only with the copy, so a grant and the check of a batch agree."""
        if (known := self._roundings.get(cluster)) is None:
            records = (schedule.record for schedule in self._by_cluster.get(cluster, {}).values())
            known = self._roundings[cluster] = fitted_rounding(rounding(records, cluster, self._read_us or 0))
        return known

    def treat_as_halted(self, names: Mapping[str, Callable[[], bool]]) -> None:
        """In grants, whatever is stored. This replaces the last call's names, but a halt is final.

        Each comes with a test of whether its halt was meant for the experiment that has the name now.

        An owner hears that a halt waits no longer before it has read the commit. Undoing it meanwhile would
        send every node a grant, and then the halt again.
        """
        earlier = {name: test for name, test in self._halting.items() if name in self.records}
        self._halting, self._grants = {**earlier, **names}, {}

    def _is_halting(self, name: str) -> bool:
        return name in self._halting and self._halting[name]()

    def plans(
        self, cluster: str, opened: Mapping[str, int], now_us: int, limit: int | None = None
    ) -> list[BlockPlan] | None:
        """The first `limit` blocks after `opened` that have begun. None if one is not frozen yet."""
        if self._catalog_revision < 0 or not self.restoration.done:
            return None
        plans: list[BlockPlan] = []
        for name, schedule in self._by_cluster.get(cluster, {}).items():
            if (first_block := opened.get(name, -1) + 1) < schedule.blocks:
                due = schedule.plans(cluster, first_block, now_us, limit)
                if due is None:
                    return None
                plans += due
        return sorted(plans, key=lambda plan: (plan.start_us, plan.experiment))[:limit]

    async def refresh(self) -> None:
        """A copy is mostly out of date because a horizon has moved, so those that are due are read too."""
        await self.read(self._horizon_moves(now.high_us) if (now := self.now()) else ())
        await self.move_horizons()

    async def move_horizons(self) -> None:
        """Those that need it. Of servers that race to do so, any one may win."""
        for _ in range(MAX_CONFLICTS):
            if not ((now := self.now()) and (put := self._horizon_moves(now.high_us))):
                return
            await self._transact(put)

    def check_not_behind(self, read: CatalogRead) -> None:
        """Call it between heartbeats. All that a server holds in memory rests on rising revisions."""
        if (
            read.catalog_revision < self._seen.catalog_revision
            or read.store_revision < self._seen.store_revision
        ):
            raise WentBackError("the metadata store has gone back, so this server starts afresh")
        self._seen = read._replace(catalog_revision=max(read.catalog_revision, self._catalog_revision))

    async def follow(self, read: CatalogRead) -> None:
        """Costs no transaction while the copy is current."""
        if read.catalog_revision > self._catalog_revision or self._lacks_first_tokens():
            return await self.read()
        self.revision = max(self.revision, ranked(read.store_revision, self.restoration, self.rollback))
        if read.asked_us is not None:
            self._read_ticket, self._read_us, self._grants = next(self._tickets), read.asked_us, {}

    async def read(self, likely: Collection[str] = ()) -> None:
        """Afterwards the copy holds every write that finished before this call.

        That takes one round trip if no keys but the `likely` ones were written.
        """
        ticket, asked = next(self._tickets), self.now()
        await self._catch_up(await self._meta.transact(read=[CATALOG, *likely]), set(likely))
        if asked and ticket > self._read_ticket:
            self._read_ticket, self._read_us, self._grants = ticket, asked.low_us, {}
        if self._catalog_revision == 0 and self.closes_empty_store:
            await self._write_restoration(Restoration())
        while self._lacks_first_tokens():
            first = first_credentials(self._first_tokens, asked.middle_us if asked else 0)
            await self._transact(_credential_puts(first))

    async def initialize(self, revisions_before: int, credentials: Sequence[Credential] = ()) -> None:
        """Open an empty install, at an operator's word. Nodes may still hold grants of an earlier one."""
        await self.read()
        while self.restoration == Restoration():
            opening = restoration_puts(Restoration(done=True, revisions_before=revisions_before))
            await self._write_whole(opening | _credential_puts(credentials))
        self.check_restored()

    async def create(
        self,
        experiment: Experiment,
        author: str = "",
        request: str = "",
        webhook: str = "",
    ) -> Change:
        rules.check(experiment)
        await self._check_readable_by_all(experiment)
        experiment = await self._completed(experiment)

        def decide(now_us: int) -> tuple[dict[str, bytes], Change]:
            self._check_usable(experiment.name)
            record, change = changes.create(self.records, experiment, now_us, author, request)
            if experiment.name not in self.records:
                record = msgspec.structs.replace(record, webhook=webhook)
            elif webhook != record.webhook and not change.changed:
                raise rules.refuse("webhook", f"{record.name} exists with another. Use `switchback edit`.")
            return self._record_put(record), change

        return await self._write(decide)

    async def edit_seen(self, name: str, author: str, request: str, began_us: int) -> Seen:
        """For a request that may edit that experiment, even if it turns out to change nothing."""
        self.check_restored()
        mark = changes.last_edit(self.records.get(name))
        (first,) = await first_seen(self._meta, (name, author, request), [mark], EDITS)
        return Seen(first, began_us)

    async def edit(
        self,
        experiment: Experiment,
        author: str = "",
        request: str = "",
        webhook: str | None = None,
        seen: Seen | None = None,
    ) -> Change:
        """A `webhook` takes effect at once. With None, it stays as it is."""
        rules.check(experiment)
        await self._check_readable_by_all(experiment)
        experiment = await self._completed(experiment)

        def decide(now_us: int) -> tuple[dict[str, bytes], Change]:
            record = self.record_of(experiment.name)
            is_retry = changes.first_answer(record, experiment, request) is not None
            if (
                seen
                and not is_retry
                and (same := changes.unchanged_then(record, seen.last_edit, experiment, webhook))
            ):
                return {}, same
            moves_webhook = webhook is not None and webhook != record.webhook and not is_retry
            if moves_webhook and record.experiment.canonical() == experiment.canonical():
                change = Change.of(record.versions[-1], changed=False)  # Even after a halt.
                record = changes.with_webhook_request(record, request)
            else:
                record, change = changes.edit(self.records, experiment, now_us, author, request)
            if moves_webhook:
                record = msgspec.structs.replace(record, webhook=webhook)
                change = msgspec.structs.replace(change, webhook_changed=True)
            if seen and record is not (stored := self.records[record.name]):
                changes.check_no_later_edit(stored, *seen, now_us)
            return self._record_put(record), change

        return await self._write(decide)

    async def halt(
        self,
        name: str,
        author: str = "",
        trip: Trip | None = None,
        asked_us: int | None = None,
        verdict: HaltingVerdict | None = None,
        reason: str = "",
    ) -> ExperimentRecord:
        def decide(now_us: int) -> tuple[dict[str, bytes], ExperimentRecord]:
            record = changes.halt(self.record_of(name), now_us, author, trip, asked_us, verdict, reason)
            return self._record_put(record), record

        return await self._write(decide, is_stop=True)

    async def pause(self, name: str, pause: Pause) -> ExperimentRecord:
        await self.pause_all([(name, pause)])
        return self.record_of(name)

    async def pause_all(self, pauses: Collection[tuple[str, Pause]]) -> None:
        """Each with its experiment. Many share one write."""

        def decide(now_us: int) -> tuple[dict[str, bytes], list[str]]:
            records: dict[str, ExperimentRecord] = {}
            for name, pause in left:
                records[name] = changes.pause(records.get(name) or self.record_of(name), pause, now_us)
            put = self._first_puts(records.values())
            return put, [key.removeprefix(EXPERIMENTS) for key in put]

        if earlier := await self._of_earlier_releases():
            raise UnavailableError(f"An earlier release cannot pause, and {', '.join(earlier)} runs one.")
        left = list(pauses)
        while left and (written := await self._write(decide, is_stop=True)):
            left = [each for each in left if each[0] not in written]

    async def pauses_meant(self, name: str, author: str, request: str, began_us: int) -> frozenset[str]:
        """The ids of those that a resume of that experiment may lift. With no name, a resume of all."""
        await self.read()
        self.check_restored()
        records = [self.record_of(name)] if name else self.records.values()
        pauses = (
            one
            for each in records
            for one in (*each.open_pauses, *each.dormant_pauses, *self.unstored_pauses(each.name))
            if one.until_us is None
        )
        ids = asked_before(pauses, began_us, self.known_now().high_us)
        return await first_seen(self._meta, (name, author, request), ids)

    async def resume(
        self, name: str, author: str = "", request: str = "", meant: Collection[str] | None = None
    ) -> ExperimentRecord:
        def decide(now_us: int) -> tuple[dict[str, bytes], ExperimentRecord]:
            record = changes.resume(self.records, self.record_of(name), now_us, author, request, meant)
            return self._record_put(record), record

        if earlier := await self._of_earlier_releases():
            raise InputError(
                f"An earlier release cannot resume. Finish upgrading {', '.join(earlier)} first."
            )
        return await self._write(decide)

    async def note_rollback(
        self, known: Rollback, witness: str, answered_us: int, granted: int = 0, sketch: int | None = None
    ) -> None:
        """Halt every experiment, and then write the key `rollback`, unless it has changed from `known`.

        `granted` is the revision of the witness's last grant, and `sketch` is from its last Ack.
        """
        await self.refresh()  # So each halt finds its horizon where the lost history may have had it.
        while self.rollback.revisions_before == known.revisions_before:
            now_us = self.known_now().high_us
            live = (
                name for name, each in self.records.items() if each.state(now_us) in _LIVE or each.can_resume
            )
            if name := next(live, None):
                with contextlib.suppress(InputError):  # It has just finished.
                    await self.halt(name, "switchback", reason=ROLLED_BACK)
                continue
            evidence = Evidence(now_us, self.restoration, self.rollback, list(self.records.values()))
            store_revision = self.revision - ranked(0, self.restoration, self.rollback)
            evidence = evidence._replace(
                store_revision=store_revision,
                witness_revision=granted,
                witness_us=answered_us,
                wall_us=self._wall_us(),
            )
            act = audit_trail.Act(now_us, "switchback", "rollback", "", f"{ROLLED_BACK}, as {witness} showed")
            put = rollback_puts(beginning("rollback", evidence).rollback)
            ended = (
                [] if sketch is None else lost_endings(self.access.credentials.values(), sketch, answered_us)
            )
            acts = [
                act,
                *(
                    audit_trail.Act(now_us, "switchback", "credentials", each.id, f"ended {each.name} again")
                    for each in ended
                ),
            ]
            await self._write_whole(put | _credential_puts(ended) | audit_trail.puts("install", acts))

    async def lose_to_rollback(self, name: str, first_blocks: Mapping[str, int], until_us: int) -> None:
        """Until the note of the rollback means as far as the lost history may have reached."""

        def decide(_: int) -> tuple[dict[str, bytes], None]:
            record = self.record_of(name)
            reached_us = self.rollback.end_us if until_us >= self.rollback.at_us else 0
            return self._record_put(changes.with_rollback(record, first_blocks, until_us, reached_us)), None

        await self._write(decide)

    async def settle_rollback(self, known: Rollback) -> None:
        """The blocks that were sealed again have been named."""
        while self.rollback == known:
            await self._write_whole(rollback_puts(msgspec.structs.replace(known, answered_us=0)))

    async def suspend(self, name: str, read: Sequence[Suspension], new: Sequence[Suspension]) -> None:
        await self.suspend_all({name: SuspensionChange(read, new)})

    async def suspend_all(self, changed: Mapping[str, SuspensionChange]) -> None:
        """By experiment. Many share one write."""
        left = dict(changed)

        def decide(_: int) -> tuple[dict[str, bytes], list[str]]:
            put = self._first_puts(changes.suspend(self.record_of(name), *its) for name, its in left.items())
            return put, [key.removeprefix(EXPERIMENTS) for key in put]

        while left:
            for name in await self._write(decide, is_stop=True) or list(left):
                del left[name]

    async def take_step(self, name: str, taken: int, step: Step) -> None:
        def decide(now_us: int) -> tuple[dict[str, bytes], None]:
            return self._record_put(changes.take_step(self.record_of(name), taken, step, now_us)), None

        await self._write(decide)

    async def set_grave_levels(self, name: str, levels: tuple[GraveLevels, ...]) -> None:
        def decide(_: int) -> tuple[dict[str, bytes], None]:
            return self._record_put(msgspec.structs.replace(self.record_of(name), grave_levels=levels)), None

        await self._write(decide)

    async def set_aside(
        self, name: str, from_us: int, to_us: int, reason: str, author: str = ""
    ) -> SetAsideChange:
        def decide(now_us: int) -> tuple[dict[str, bytes], SetAsideChange]:
            new = SetAside(from_us=from_us, to_us=to_us, reason=reason, created_us=now_us, author=author)
            record, change = changes.set_aside(self.record_of(name), new)
            return self._record_put(record), change

        return await self._write(decide)

    async def note_jump_ahead(self, from_us: int, to_us: int) -> None:
        """Before fleet time jumps."""

        def mark(name: str, _: int) -> tuple[dict[str, bytes], None]:
            return self._record_put(changes.jump_ahead(self.record_of(name), from_us, to_us)), None

        for name, record in list(self.records.items()):
            if changes.jump_ahead(record, from_us, to_us) is not record:
                await self._write(partial(mark, name))

    async def note_set_back(self, names: Sequence[str], from_us: int, to_us: int) -> None:
        """Before fleet time goes back. Those experiments stay over, and no token's grace grows."""

        def mark(name: str, _: int) -> tuple[dict[str, bytes], None]:
            record = self.record_of(name)
            first_us = min(to_us, record.repeated_from_us or to_us)
            return self._record_put(msgspec.structs.replace(record, repeated_from_us=first_us)), None

        def expire(id: str, at_us: int, _: int) -> tuple[dict[str, bytes], None]:
            credential = msgspec.structs.replace(self.access.credentials[id], expires_us=at_us)
            return _credential_puts([credential]), None

        for name in names:
            await self._write(partial(mark, name))
        for each in list(self.access.credentials.values()):
            if each.expires_us is not None and each.expires_us > to_us:
                await self._write(partial(expire, each.id, each.expires_us - from_us + to_us))

    async def change_credentials(
        self, decide: Callable[[int], Sequence[Credential]], author: str = ""
    ) -> None:
        """Store what `decide` makes of fleet time and `self.access`. It may be asked more than once."""

        def recorded(now_us: int) -> tuple[dict[str, bytes], None]:
            changed = decide(now_us)
            if earlier and any(each.format == TEAM_FORMAT for each in changed):
                raise _upgrade_first("clusters", "an earlier release knows no teams", earlier)
            done = [
                audit_trail.Act(now_us, author, "credentials", last.id, describe(changed))
                for last in changed[-1:]
            ]
            return _credential_puts(changed) | audit_trail.puts("install", done), None

        earlier = await self._of_earlier_releases()
        await self._write(recorded)

    def check_restored(self) -> None:
        if not self.restoration.done:
            raise InputError(self.restoration.why_closed)

    async def _write(self, decide: Callable[[int], tuple[dict[str, bytes], T]], is_stop: bool = False) -> T:
        """Decide from the current copy, and store the result if the copy was still current.

        A refusal, and a decision to write nothing, write `catalog` too. An earlier try that timed out, here
        or on another server, can then no longer land and make the answer untrue.

        But a stop is repeated by every server that hears of it. It finds nothing to write only once the
        record has moved on for good, and so all but the first of them write nothing.
        """
        await self.read()
        timeouts = 0
        for conflicts in range(MAX_CONFLICTS):
            answer: T | InputError
            self.check_restored()
            try:
                put, answer = decide(self.known_now().high_us)
                if is_stop and not put:
                    return answer
            except InputError as refusal:
                put, answer = {}, refusal
            try:
                jumps_queue = is_stop and put and conflicts >= CONFLICTS_OF_A_STOP
                if not await (self._transact_unlisted if jumps_queue else self._transact)(put):
                    continue
            except UnavailableError:
                if (timeouts := timeouts + 1) == MAX_TIMEOUTS:
                    raise
                await self.read()
                continue
            if isinstance(answer, InputError):
                raise answer
            return answer
        raise UnavailableError("Too many changes are being made at once. Try again.")

    async def _write_restoration(self, restoration: Restoration) -> None:
        await self._write_whole(restoration_puts(restoration))

    async def _write_whole(self, put: Mapping[str, bytes]) -> None:
        """If the copy is current. `put` lists no keys in `catalog`, so every server then reads all of it."""
        await self._catch_up(await self._meta.transact(expect=self.guard, put=put, read=[CATALOG]), set())

    async def _transact(self, put: Mapping[str, bytes]) -> bool:
        """Write, if the copy is current. It is brought up to date either way."""
        guard = self.guard
        keys = [key for key in put if not key.startswith(audit_trail.ACTS)]
        keeps_plans = all(self._keeps_plans(key, put[key]) for key in keys if key.startswith(EXPERIMENTS))
        put_all = {**put, CATALOG: self._recent.encode_with(guard[CATALOG], keys, keeps_plans)}
        outcome = await self._meta.transact(expect=guard, put=put_all, read=[*keys, CATALOG])
        await self._catch_up(outcome, set(keys))
        return outcome.succeeded

    async def _transact_unlisted(self, put: Mapping[str, bytes]) -> bool:
        """Write, if the copy has the latest of these keys and of the plans. A far server could lose any race.

        What else has been written is unknown, so `catalog` lists no keys, and every server reads all of it.
        """
        if not all(self._keeps_plans(key, value) for key, value in put.items()):
            return await self._transact(put)
        expect = {**self.plans_guard, **{key: self._revisions[key] for key in put}}
        put_all = {**put, CATALOG: msgspec.json.encode(RecentWrites(self._recent.plans))}
        outcome = await self._meta.transact(expect=expect, put=put_all, read=[CATALOG])
        await self._catch_up(outcome, set())
        return outcome.succeeded

    def _keeps_plans(self, key: str, value: bytes) -> bool:
        old = self.records.get(key.removeprefix(EXPERIMENTS))
        return old is not None and opens_no_more(old, decode_record(value))

    async def _catch_up(self, outcome: Outcome, keys: set[str]) -> None:
        """Make the copy at least as new as `outcome`, which read `catalog` and `keys`."""
        for attempt in itertools.count():
            if outcome.revision_of(CATALOG) <= self._catalog_revision:
                break
            changed = RecentWrites.of(outcome.entries.get(CATALOG)).keys_since(self._catalog_revision)
            if changed is not None and changed <= keys:
                self._load(outcome, changed)
            elif changed is not None and attempt < MAX_PARTIAL_READS:
                outcome, keys = await self._meta.transact(read=[CATALOG, *sorted(changed)]), changed
            else:
                outcome = await self._meta.transact(
                    read=[CATALOG, RESTORE, ROLLBACK, EXPERIMENTS, CREDENTIALS]
                )
                if outcome.revision_of(CATALOG) > self._catalog_revision:
                    self._load_all(outcome)
        self.revision = max(self.revision, ranked(outcome.revision, self.restoration, self.rollback))

    def _load_all(self, outcome: Outcome) -> None:
        """A restore lists no keys in `catalog`, so every server comes here when it begins and ends."""
        is_empty = self.closes_empty_store and CATALOG not in outcome.entries
        self.restoration = Restoration() if is_empty else restoration_in(outcome)
        self.rollback = rollback_in(outcome)
        self.access.admits_nodes = self.restoration.done
        shown = (CREDENTIALS, EXPERIMENTS) if self.restoration.done else CREDENTIALS
        self._load(outcome, {key for key in (*outcome.entries, *self._items) if key.startswith(shown)})

    def _lacks_first_tokens(self) -> bool:
        return bool(self._first_tokens) and not any(key.startswith(CREDENTIALS) for key in self._items)

    async def _check_readable_by_all(self, experiment: Experiment) -> None:
        await self._check_room_in_all(experiment)
        for field, format in formats_needed(experiment).items():
            await self._check_upgraded(field, "an earlier release cannot read it", format)

    async def _check_upgraded(self, field: str, why: str, format: int = FORMAT_OF_0_8) -> None:
        if earlier := await self._of_earlier_releases(format):
            raise _upgrade_first(field, why, earlier)

    async def _check_room_in_all(self, experiment: Experiment) -> None:
        if len(self.records) < MAX_EXPERIMENTS_BEFORE:
            return
        now_us, others = self.known_now().low_us, Counter[str]()
        for each in self.records.values():
            if each.name != experiment.name and each.end_us > now_us:
                others.update(each.clusters() & experiment.weights.keys())
        if max(others.values(), default=0) >= MAX_EXPERIMENTS_BEFORE:
            limit = f"an earlier release takes {MAX_EXPERIMENTS_BEFORE} experiments on a cluster"
            await self._check_upgraded("clusters", limit)

    async def _completed(self, experiment: Experiment) -> Experiment:
        """With what the servers choose, as far as every server can read that."""
        stored = self.records[experiment.name].experiment if experiment.name in self.records else None
        is_upgraded = not await self._of_earlier_releases()
        experiment = with_implied(experiment, stored) if is_upgraded else without_implied(experiment)
        return _laid_out(experiment, stored, is_upgraded)

    async def _of_earlier_releases(self, format: int = FORMAT_OF_0_8) -> Sequence[str]:
        entries = (await self._meta.transact(read=[SERVERS])).entries.values()
        return holding_back([decode_heartbeat(each.value) for each in entries], format)

    def _check_usable(self, name: str) -> None:
        if problem := self.broken.get(EXPERIMENTS + name):
            raise InputError(f"The experiment {name} cannot be used, and its nodes run control: {problem}.")

    def _record_put(self, record: ExperimentRecord) -> dict[str, bytes]:
        return {} if record is self.records.get(record.name) else {EXPERIMENTS + record.name: record.stored()}

    def _horizon_moves(self, now_us: int) -> dict[str, bytes]:
        """Pauses whose time is up end in the same writes."""
        records = self.records.values()
        return self._first_puts(frozen(changes.without_spent_pauses(one, now_us), now_us) for one in records)

    def _first_puts(self, records: Iterable[ExperimentRecord]) -> dict[str, bytes]:
        """Of those that have changed, as many as one transaction takes."""
        put: dict[str, bytes] = {}
        for record in records:
            if record is not self.records[record.name]:
                value = record.stored()
                size_bytes = len(value) + sum(map(len, put.values()))
                if put and (size_bytes > MAX_RECORD_BYTES // 2 or len(put) == MAX_MOVES):
                    break
                put[EXPERIMENTS + record.name] = value
        return put

    def _load(self, outcome: Outcome, keys: set[str]) -> None:
        """`keys` include all that differ between the copy and `outcome`."""
        for key in sorted(keys):
            if (
                key in self._items
                and self._revisions[key] == outcome.revision_of(key)
                and key not in self.broken
            ):
                continue
            self._revisions[key] = outcome.revision_of(key)
            if isinstance(old := self._items.pop(key, None), Schedule):
                for cluster in old.end_blocks:
                    del self._by_cluster[cluster][old.name]
            if key in outcome.entries:
                self._items[key] = new = _decode(key, outcome.entries[key].value)
                if isinstance(new, Schedule):
                    for cluster in new.end_blocks:
                        self._by_cluster.setdefault(cluster, {})[new.name] = new
        self._by_cluster = {cluster: held for cluster, held in self._by_cluster.items() if held}
        self._catalog_revision = outcome.revision_of(CATALOG)
        self._recent = RecentWrites.of(outcome.entries.get(CATALOG))
        self._grants, self._roundings = {}, {}

        items = dict(sorted(self._items.items()))
        self.broken = {key: item for key, item in items.items() if isinstance(item, str)}
        self.lacks_experiment = any(key.startswith(EXPERIMENTS) for key in self.broken)
        self.access.load(item for item in items.values() if isinstance(item, Credential))
        self.records = {item.name: item.record for item in items.values() if isinstance(item, Schedule)}
        self.with_gaps = [record for record in self.records.values() if record.gaps]
        self.uncopied.set()
        self._changed()


def restoration_puts(restoration: Restoration) -> dict[str, bytes]:
    return {RESTORE: msgspec.msgpack.encode(restoration), CATALOG: msgspec.json.encode(RecentWrites())}


def rollback_puts(rollback: Rollback) -> dict[str, bytes]:
    stored = msgspec.msgpack.encode(rollback, order="deterministic")
    return {ROLLBACK: stored, CATALOG: msgspec.json.encode(RecentWrites())}


def _laid_out(experiment: Experiment, stored: Experiment | None, is_upgraded: bool) -> Experiment:
    """One that has holds keeps their layout. Any other gets the newest that every server can read."""
    if stored and stored.coin == experiment.coin:
        kept = msgspec.structs.replace(experiment, layout=stored.layout, ramp_block=stored.ramp_block)
        if stored.design.hold_blocks or kept.design == stored.design:
            return kept
    return experiment.newly_laid_out() if is_upgraded else msgspec.structs.replace(experiment, layout=1)


def _upgrade_first(field: str, why: str, earlier: Sequence[str]) -> InputError:
    return rules.refuse(field, f"{why}. Finish upgrading {', '.join(earlier)}, and try again.")


def _edit(record: ExperimentRecord, cluster: str, halting: bool, pauses: tuple[str, ...]) -> Edit:
    suspended = any(each.until_us is None and each.stops(cluster) for each in record.suspensions)
    content = " ".join([record.versions[-1].digest, *sorted(record.withdrawn(cluster))])
    return Edit(content, halting or record.is_halted_for_good, suspended, pauses)


def _credential_puts(credentials: Sequence[Credential]) -> dict[str, bytes]:
    return {CREDENTIALS + credential.id: msgspec.json.encode(credential) for credential in credentials}


def _decode(key: str, value: bytes) -> Schedule | Credential | str:
    """What the key holds, or else why it cannot be used."""
    try:
        if value == DAMAGED:
            raise FormatError("its record fails its checksum")
        if key.startswith(CREDENTIALS):
            return decode_credential(value)
        record = decode_record(value)
        if key != EXPERIMENTS + record.name:
            raise FormatError(f"it holds the history of {record.name}")
        for version in record.versions:
            rules.check_stored(version.experiment)
        return Schedule(record)
    except (FormatError, InputError) as error:
        log.error("Leaving out %s: %s", key, error)
        return str(error)
