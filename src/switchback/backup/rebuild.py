"""Making an install's metadata anew from its packs, when etcd is lost and they are not.

If every acknowledged step still has a copy, the logs go on from their ends and experiments keep running.
Otherwise a seal may have been published that no pack has, so the rebuild goes on as a restore does. It does
that only at the operator's word. Without that, any of these doubts makes it refuse:

1. Disks are empty that could have had an acknowledged step's only copies.
2. A log cannot be replayed to its end.
3. A seal or a receipt lies past a log's end. Seals that are known to have been published are kept.
4. A pack has lost bytes, and no server has copied all the metadata since it knew of that.
5. A log rests on a version of an experiment that no copy has.

`server.catalog.new_history` has the rules for where the install then begins.
"""

import asyncio
import contextlib
import re
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from switchback.api.backup import Snapshot
from switchback.backup.all_packs import AllPacks, packs_of
from switchback.backup.epoch import Ended, new_epoch
from switchback.backup.found_copies import histories_in
from switchback.backup.histories import History, chosen
from switchback.backup.log_ends import LogEnds, refs_in
from switchback.backup.open_install import OWNER, Servers, begin, check_releases, finish, keep_removed
from switchback.backup.segments import LOGS_AT_ONCE, each
from switchback.backup.snapshots import heads_of, histories_of, under
from switchback.backup.target import Target, insist
from switchback.deploy.copies import Progress
from switchback.deploy.initializing import UNINITIALIZED
from switchback.deploy.install import Install
from switchback.deploy.rebuilding import AWAIT_REBUILD, kept_packs
from switchback.deploy.remote import launcher_state, require_ready
from switchback.durable import make_folder, write_secret
from switchback.errors import InputError, UnavailableError
from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import Seal
from switchback.ledger.shards import END, FIRST, cluster_of, shard_name
from switchback.log.chain import HEADS, Head, LogWriter, read_reports, read_segment
from switchback.log.reach import LostLinkError
from switchback.schedule.durations import format_second
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.layout import Layout, possible_homes
from switchback.segments.pack import kind_of
from switchback.segments.store import Ref
from switchback.server.catalog.catalog import EXPERIMENTS, rollback_puts
from switchback.server.catalog.copies import HAD_WEBHOOK
from switchback.server.catalog.new_history import Evidence, beginning
from switchback.server.catalog.restore_state import (
    REBUILD,
    RESTORE,
    RESTORED_FOLDER,
    ROLLBACK,
    history_begins,
    restoration_in,
    rollback_in,
)
from switchback.server.placement.homes import HOMES
from switchback.server.settings import AWAIT_RESTORE
from switchback.spans import end_of
from switchback.wording.format import listed

_FOLDER = f"({RESTORED_FOLDER}[0-9]+)?"
_HAS_METADATA = "This install has its metadata, so there is nothing to rebuild. Nothing was changed."


class Rebuilt(msgspec.Struct, frozen=True):
    logs_end_us: int
    rebuilt_us: int
    experiments: int
    shards: int
    ended: list[Ended]
    """Only if segments may be lost."""
    outdated: list[str]
    """Experiments whose logs rest on an unconfirmed `create` or `edit` that reached no pack. None runs on."""
    had_webhooks: list[str]
    """No copy has one, so these experiments now lack theirs."""
    may_lack_changes: bool = False
    """A damaged pack may have had the last copy of one."""


def rebuild(
    install: Install, accept_loss: bool, by: str, progress: Progress, history: int | None = None
) -> Rebuilt:
    _start(install)
    with install.locked():
        servers = install.manifest().servers
        tls = install.bundle(servers[0].name).tls()
        install.wait_ready([server.name for server in servers])
        kept = {server.name: launcher_state(tls, server).kept_packs for server in servers}
        if unprepared := [name for name, has in kept.items() if has is None]:
            raise InputError(
                f"No rebuild is awaited by {listed(unprepared)}. If `switchback wait` passes, none is "
                "needed. Otherwise stop every server, put an empty file named "
                f"{AWAIT_REBUILD} in the data folder of each, and start them. Nothing was changed."
            )
        require_ready(tls, servers)
        (install.folder / UNINITIALIZED).unlink(missing_ok=True)

        async def run() -> Rebuilt:
            async with contextlib.AsyncExitStack() as cleanup:
                target = Target(install, cleanup)
                await check_releases(target, install)
                empty = [name for name, has in kept.items() if not (has or target.bucket)]
                doubt = f"{listed(empty)} lost the packs too" if target.layout.is_safe(empty) else ""
                progress("Reading the packs.")
                await keep_removed(target, install)
                folder_us = await _enter_folder(target, history)
                if_homes = lost_at_home(target.layout.zones, empty)
                return await from_packs(
                    target, packs_of(target), doubt, accept_loss, by, if_homes, folder_us, progress, history
                )

        try:
            rebuilt = asyncio.run(run())
        except UnavailableError as error:
            raise UnavailableError(
                f"The rebuild did not finish: {error}\nThe install stays closed. Run this again to carry on."
            ) from error
        for server in servers:
            (install.data(server.name) / AWAIT_RESTORE).unlink(missing_ok=True)
        return rebuilt


def _start(install: Install) -> None:
    """Start a local install with its packs and no metadata."""
    manifest = install.manifest()
    if not manifest.local:
        return
    folders = [install.data(server.name) for server in manifest.servers]
    if any(kept_packs(folder) is None for folder in folders):
        if any(server.pids for server in install.servers()):
            raise InputError(
                "Some servers still run. If they have their metadata, there is nothing to rebuild. Otherwise "
                f"run `switchback down {install.folder}`, and then this again."
            )
        if not (manifest.s3 or any(install.folder.glob("data/*/server/segments/kept-*"))):
            raise InputError(f"{install.folder} has no packs. Mount its disk, or restore a backup.")
        for folder in folders:
            make_folder(folder)
            write_secret(folder / AWAIT_REBUILD, b"")
    (install.folder / UNINITIALIZED).unlink(missing_ok=True)
    with install.locked():
        install.apply(manifest)


async def _enter_folder(target: Target, history: int | None) -> int:
    """Each restore into a bucket has its own. Return its time for that of the chosen history, or else 0."""
    if not (bucket := target.bucket):
        return 0
    if (begun := restoration_in(await target.transact(read=[RESTORE]))).backup:
        return begun.folder_us
    folders = [name for name in await insist(bucket.folders) if re.fullmatch(_FOLDER, name)]
    found: list[tuple[History, str]] = []
    for folder in folders if len(folders) > 1 else ():
        target.bucket = bucket.in_folder(folder)
        found += ((its, folder) for its in await histories_in(packs_of(target)))
    latest = {its.id: (its, folder) for its, folder in sorted(found, key=lambda one: one[0].last_copy_us)}
    folder = latest[chosen([its for its, _ in latest.values()], history).id][1] if latest else ""
    target.bucket = bucket.in_folder(folder)
    await target.put_back_recent(folder)
    return int(folder.removeprefix(RESTORED_FOLDER) or 0)


def lost_at_home(zones: Mapping[str, str], empty: Sequence[str]) -> str:
    """Why an acknowledged step may have no copy left, had any region been a home."""
    for home in Layout(zones, homes=possible_homes(zones.values())).homes.values():
        if home.is_safe(its := [name for name in empty if name in home.zones]):
            return f"{listed(its)} lost the packs too"
    return ""


async def from_packs(
    target: Servers,
    packs: AllPacks,
    doubt: str,
    accept_loss: bool,
    by: str,
    if_homes: str = "",
    folder_us: int = 0,
    progress: Progress = lambda _: None,
    history: int | None = None,
) -> Rebuilt:
    """`doubt` says why an acknowledged step may have no copy left, if one may.

    So does `if_homes`, once the install has ever set homes: repair may not have spread a former one's packs.
    """
    if (present := restoration_in(await target.transact(read=[RESTORE]))).done:
        raise InputError(_HAS_METADATA)
    with LogEnds(packs) as ends:
        await ends.search(history, present.revisions_before if present.backup else None)
        entries = {key: value for key, value in ends.copy.entries().items() if not key.startswith(HEADS)}
        snapshot = Snapshot(install="", restored_us=0, revision=0, at_us=0, entries=entries)
        logs = _Logs(packs, ends, histories_of(snapshot))
        await each(logs.add, logs.clusters(), LOGS_AT_ONCE)
        holes, evidence = ends.holes(), logs.evidence()
    doubts = [doubt, *sorted(logs.doubts), if_homes * (HOMES in entries)]
    doubts += [f"no server has all of {listed(holes)}"] * bool(holes)
    may_lack_changes = any(kind_of(pack) == "kept" for pack in holes)
    if any(doubts) and not accept_loss:
        raise InputError(_refusal(list(filter(None, doubts)), may_lack_changes))
    entries |= {HEADS + s: msgspec.msgpack.encode(replace(h, owner=OWNER)) for s, h in logs.heads.items()}
    snapshot = replace(snapshot, at_us=logs.end_us)
    begun = await begin(target, REBUILD, evidence, folder_us)
    now_us, ended = restoration_in(begun).at_us, list[Ended]()
    await target.await_time(now_us)
    _, rollback, records, _ = beginning("rebuild", evidence._replace(now_us=now_us), by)
    entries |= {EXPERIMENTS + record.name: record.stored() for record in records}
    if rollback != evidence.rollback:
        entries[ROLLBACK] = rollback_puts(rollback)[ROLLBACK]
    if accept_loss:  # Only the operator knows of a disk that was rolled back.
        snapshot, ended = await new_epoch(target, packs, snapshot, now_us, logs.later_seals)
        await target.await_written_out(progress)
    detail = f"a rebuild, with logs up to {format_second(logs.end_us)}"
    opened = None if accept_loss else evidence.opening.install_epoch
    known_damage = {pack: end_of(where) for pack, where in packs.damaged.items()}
    await finish(target, begun, snapshot, by, detail, opened, known_damage)
    hooked = sorted(key.removeprefix(HAD_WEBHOOK) for key, had in under(snapshot, HAD_WEBHOOK).items() if had)
    experiments, shards = len(under(snapshot, EXPERIMENTS)), len(heads_of(snapshot))
    outdated = sorted(evidence.first_unknown_blocks)
    return Rebuilt(logs.end_us, now_us, experiments, shards, ended, outdated, hooked, may_lack_changes)


def _refusal(doubts: Sequence[str], may_lack_changes: bool) -> str:
    changes = "So may the last changes, such as a revocation, an edit or a halt. " * may_lack_changes
    more = f", and {len(doubts) - 3:,} more" * (len(doubts) > 3)
    return (
        f"Some acknowledged measurements and seals may be gone: {'; '.join(doubts[:3])}{more}. {changes}"
        "Bring back any disk that you can. Otherwise give --accept-loss instead, which pauses every run and "
        "loses its unsealed blocks, as a restore does. The install stays closed."
    )


class _Logs:
    """The heads, each proven by a replay."""

    def __init__(self, packs: AllPacks, ends: LogEnds, records: Iterable[ExperimentRecord]) -> None:
        self.heads: dict[str, Head] = {}
        self.later_seals: dict[str, Ref] = {}
        """By cluster, the last published link, if it lies past the head."""
        self.end_us = ends.copy.at_us
        self.doubts: set[str] = set()
        self._packs, self._ends, self._records = packs, ends, {record.name: record for record in records}
        self._opening, self._rollback = restoration_in(copied := ends.copy.outcome()), rollback_in(copied)
        self._shards: dict[str, list[str]] = {}
        for shard in ends.shards():
            self._shards.setdefault(cluster_of(shard), []).append(shard)
        self._last_blocks: dict[str, int] = {}
        self._first_unknown_blocks: dict[str, int] = {}

    def clusters(self) -> list[str]:
        """Even one that has no step left may have seals."""
        named = (cluster for record in self._records.values() for cluster in record.named_clusters())
        return sorted({*self._shards, *self._ends.unnoted_us, *named})

    def evidence(self) -> Evidence:
        """As of the logs' end."""
        return Evidence(
            self.end_us,
            self._opening,
            self._rollback,
            list(self._records.values()),
            store_revision=max(0, self._ends.last_revision - history_begins(self._opening, self._rollback)),
            highest_rank=self._ends.last_revision_of_any,
            last_blocks=self._last_blocks,
            first_unknown_blocks=self._first_unknown_blocks,
        )

    async def add(self, cluster: str) -> None:
        shards = self._shards.get(cluster, [])
        try:
            if shards or cluster in self._ends.unnoted_us:
                await self._replay(cluster)
        except LostLinkError as error:
            self.doubts.add(f"the log of {cluster} cannot be read to its end, since {error}")
            for shard in shards:
                try:
                    self.heads[shard] = await self._ends.head(shard)
                except LostLinkError:
                    self.heads[shard] = await self._ends.remains(shard)
        reports = self.heads.get(cluster, Head()).reports
        if later := await self._ends.links.seals_past(self._packs, cluster, reports, self._records):
            self.doubts.add(f"{cluster} has published seals past the end of its log")
            self.later_seals[cluster] = later
        with contextlib.suppress(LostLinkError):
            await self._note_last_seals(later or reports)

    async def _replay(self, cluster: str) -> None:
        ledger = first = await self._add_shard(cluster, FIRST)
        while ledger.state.end != END:
            ledger = await self._add_shard(cluster, ledger.state.end)
            if any(self._is_sealed(tally.plan, first) for tally in ledger.state.tallies):
                self.doubts.add(f"{cluster} has published seals past the end of one of its shards")

    def _is_sealed(self, plan: BlockPlan, first_shard: Ledger) -> bool:
        record = self._records.get(plan.experiment)
        if record is None or plan.block >= record.blocks:
            return False
        is_settled = plan.block < lost.first_unsealed(first_shard, plan.experiment)
        return is_settled and not record.is_lost(first_shard.state.cluster, plan.block)

    async def _add_shard(self, cluster: str, start: str) -> Ledger:
        shard, packs = shard_name(cluster, start), self._packs
        head = self.heads[shard] = await self._ends.head(shard)
        state = (ledger := await LogWriter(shard, head, 0).load(packs)).state
        if state.start != start:
            raise LostLinkError(f"no pack has the start of {shard}")
        is_noted = head.tail and (await read_segment(packs, head.tail)).note
        if not is_noted and self._ends.unnoted_us.get(cluster, 0) > state.at_us:
            raise LostLinkError("an earlier release stored its last steps")
        # What followed the head before those times is known, and has been given up.
        since_us = max(self._ends.copy.copied_us(HEADS + shard), self._opening.at_us, self._rollback.at_us)
        if self._ends.links.goes_on(head.reports, since_us):
            self.doubts.add(f"{cluster} has committed reports past the end of its log")
        if start == FIRST and self._ends.links.lacks_a_step(cluster, max(since_us, state.at_us)):
            self.doubts.add(f"{cluster} may have published seals in a step that is lost")
        self._note_plans(state.unsealed())
        self.end_us = max(self.end_us, state.at_us)
        for ref in refs_in(head):
            await packs.secure(ref)  # An uncommitted step may be on one disk.
        return ledger

    async def _note_last_seals(self, ref: Ref | None) -> None:
        """The last link's, and back to the first seal of any version that no copy has."""
        while ref:
            link = await read_reports(self._packs, ref)
            self.end_us = max(self.end_us, link.at_us)
            self._note_plans(report.plan for report in link.reports if isinstance(report, Seal))
            ref = link.previous if self._first_unknown_blocks.keys() & self._records.keys() else None

    def _note_plans(self, plans: Iterable[BlockPlan]) -> None:
        for plan in plans:
            name, block, record = plan.experiment, plan.block, self._records.get(plan.experiment)
            self._last_blocks[name] = max(block, self._last_blocks.get(name, 0))
            if record is None or (plan.version > len(record.versions) and record.halted_us is None):
                self.doubts.add(f"no pack has the last `create` or `edit` of {name}")
                self._first_unknown_blocks[name] = min(block, self._first_unknown_blocks.get(name, block))
