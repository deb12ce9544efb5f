"""Making an install's metadata anew from its packs, when etcd is lost and they are not.

If every acknowledged step still has a copy, the logs go on from their ends and experiments keep running.
Otherwise a seal may have been published that no pack has, so the rebuild goes on as a restore does.
"""

import asyncio
import contextlib
import re
from collections.abc import Iterator, Mapping, Sequence
from sys import maxsize

import msgspec
from msgspec.structs import replace

from switchback.api.backup import Snapshot
from switchback.backup.all_packs import AllPacks, packs_of
from switchback.backup.epoch import Ended, new_epoch
from switchback.backup.log_ends import LogEnds, has_copy, refs_in
from switchback.backup.open_install import OWNER, Servers, begin, check_releases, finish, keep_removed
from switchback.backup.relinking import Committed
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
from switchback.ledger.seal import Seal
from switchback.ledger.shards import END, FIRST, cluster_of, shard_name
from switchback.log.chain import HEADS, Head, LogWriter, read_reports, read_segment
from switchback.log.reach import LostLinkError
from switchback.metadata.store import Entry, Outcome
from switchback.schedule.durations import format_second
from switchback.schedule.grants import frozen
from switchback.schedule.plan import BlockPlan
from switchback.segments.layout import Layout, possible_homes
from switchback.segments.store import Ref
from switchback.server.catalog.catalog import EXPERIMENTS, rollback_puts
from switchback.server.catalog.copies import HAD_WEBHOOK
from switchback.server.catalog.restore_state import (
    MOST_LOST_REVISIONS,
    REBUILD,
    RESTORE,
    RESTORED_FOLDER,
    ROLLBACK,
    history_begins,
    ranked,
    restoration_in,
    rollback_in,
)
from switchback.server.placement.homes import HOMES
from switchback.server.settings import AWAIT_RESTORE
from switchback.wording.format import listed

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


def rebuild(install: Install, accept_loss: bool, by: str, progress: Progress) -> Rebuilt:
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
                folder_us, if_homes = await _enter_folder(target), lost_at_home(target.layout.zones, empty)
                return await from_packs(
                    target, packs_of(target), doubt, accept_loss, by, if_homes, folder_us, progress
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


async def _enter_folder(target: Target) -> int:
    """Each restore into a bucket has its own. Return its time for the one that was last in use, or else 0."""
    if not (bucket := target.bucket):
        return 0
    if (begun := restoration_in(await target.transact(read=[RESTORE]))).backup:
        return begun.folder_us
    for folder in await insist(bucket.folders):
        if re.fullmatch(f"({RESTORED_FOLDER}[0-9]+)?", folder):
            target.bucket = bucket.in_folder(folder)
            if await has_copy(packs_of(target)):  # A restore that was given up has none.
                await target.put_back_recent(folder)
                return int(folder.removeprefix(RESTORED_FOLDER) or 0)
    return 0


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
) -> Rebuilt:
    """`doubt` says why an acknowledged step may have no copy left, if one may.

    So does `if_homes`, once the install has ever set homes: repair may not have spread a former one's packs.
    """
    if restoration_in(await target.transact(read=[RESTORE])).done:
        raise InputError(_HAS_METADATA)
    with LogEnds(packs) as ends:
        await ends.search()
        if (copy := ends.copy) is None:
            raise InputError(
                "The packs hold no copy of the metadata, which releases up to 0.7.0 did not make. Restore a "
                "backup. Or stop the servers, and in each data folder delete await-restore and put the "
                "metadata back from the folder before-rebuild-*."
            )
        logs = _Logs(packs, ends, copy.at_us)
        await each(logs.add, sorted({*map(cluster_of, ends.shards()), *ends.unnoted_us}), LOGS_AT_ONCE)
    home_lost = if_homes if HOMES in copy.entries else ""
    if (doubt := doubt or logs.doubt or home_lost) and not accept_loss:
        raise InputError(
            f"Some acknowledged measurements and seals may be gone: {doubt}. Bring back any disk that you "
            "can. Otherwise give --accept-loss instead, which pauses every run and loses its unsealed "
            "blocks, as a restore does. The install stays closed."
        )
    entries = {key: value for key, (_, value) in copy.entries.items() if not key.startswith(HEADS)}
    entries |= {HEADS + s: msgspec.msgpack.encode(replace(h, owner=OWNER)) for s, h in logs.heads.items()}
    copied = Outcome(True, 0, {key: Entry(value, 0) for key, value in entries.items()})
    before, rollback = restoration_in(copied), rollback_in(copied)
    revision = history_begins(before, rollback) + 1
    snapshot = Snapshot(install="", restored_us=0, revision=revision, at_us=logs.end_us, entries=entries)
    begun = await begin(target, REBUILD, snapshot, folder_us)
    now_us, ended = restoration_in(begun).at_us, list[Ended]()
    await target.await_time(now_us)
    if (granted := ranked(0, before, rollback)) >= now_us:  # Otherwise the time outranks every lost grant.
        rollback = replace(rollback, rebuilt_before=granted + MOST_LOST_REVISIONS)
        entries[ROLLBACK] = rollback_puts(rollback)[ROLLBACK]
    outdated = sorted(_halt_outdated(snapshot, logs.versions, copy.at_us, by))
    if accept_loss:  # Only the operator knows of a disk that was rolled back.
        later = await _reports_past(logs.heads, packs, snapshot, copy.revisions_before) if home_lost else {}
        snapshot, ended = await new_epoch(target, packs, snapshot, now_us, later)
        await target.await_written_out(progress)
    detail = f"a rebuild, with logs up to {format_second(logs.end_us)}"
    await finish(target, begun, snapshot, by, detail, None if accept_loss else before.install_epoch)
    hooked = sorted(key.removeprefix(HAD_WEBHOOK) for key, had in under(snapshot, HAD_WEBHOOK).items() if had)
    experiments = len(under(snapshot, EXPERIMENTS))
    return Rebuilt(logs.end_us, now_us, experiments, len(heads_of(snapshot)), ended, outdated, hooked)


class _Logs:
    """The heads, each proven by a replay."""

    def __init__(self, packs: AllPacks, ends: LogEnds, copied_us: int) -> None:
        self.heads: dict[str, Head] = {}
        self.versions: dict[str, int] = {}
        """By experiment, the latest that a log rests on."""
        self.end_us = copied_us
        self.doubt = ""
        self._packs, self._ends = packs, ends

    async def add(self, cluster: str) -> None:
        try:
            start = FIRST
            while start != END:
                start = await self._add_shard(cluster, start)
        except LostLinkError as error:
            self.doubt = f"the log of {cluster} cannot be read to its end, since {error}"
            for shard in (name for name in self._ends.shards() if cluster_of(name) == cluster):
                try:
                    self.heads[shard] = await self._ends.head(shard)
                except LostLinkError:
                    self.heads[shard] = await self._ends.remains(shard)

    async def _add_shard(self, cluster: str, start: str) -> str:
        """Return the end of its range."""
        shard, packs = shard_name(cluster, start), self._packs
        head = self.heads[shard] = await self._ends.head(shard)
        state = (await LogWriter(shard, head, 0).load(packs)).state
        if state.start != start:
            raise LostLinkError(f"no pack has the start of {shard}")
        is_noted = head.tail and (await read_segment(packs, head.tail)).note
        if not is_noted and self._ends.unnoted_us.get(cluster, 0) > state.at_us:
            raise LostLinkError("an earlier release stored its last steps")
        plans: list[BlockPlan] = state.unsealed()
        if head.reports:
            plans += (
                s.plan for s in (await read_reports(packs, head.reports)).reports if isinstance(s, Seal)
            )
        for plan in plans:
            self.versions[plan.experiment] = max(plan.version, self.versions.get(plan.experiment, 0))
        self.end_us = max(self.end_us, state.at_us)
        for ref in refs_in(head):
            await packs.secure(ref)  # An uncommitted step may be on one disk.
        return state.end


async def _reports_past(
    heads: Mapping[str, Head], packs: AllPacks, snapshot: Snapshot, revisions_before: int
) -> dict[str, Ref]:
    """By cluster, the last published seals, if they are later than its head. They outlive a home's steps."""
    records = {record.name: record for record in histories_of(snapshot)}
    clusters = {name for h in records.values() for v in h.versions for name in v.experiment.weights}
    await (committed := Committed(clusters, records, revisions_before)).search(packs)

    async def date_us(ref: Ref | None) -> int:
        with contextlib.suppress(LostLinkError):
            return (await read_reports(packs, ref)).at_us if ref else 0
        return maxsize  # `give-up` joins that chain again.

    later = {}
    for cluster in sorted(clusters):
        last = await committed.link_before(packs, cluster, maxsize, set())
        if last and await date_us(last) > await date_us(heads.get(cluster, Head()).reports):
            later[cluster] = last
    return later


def _halt_outdated(snapshot: Snapshot, versions: dict[str, int], copied_us: int, by: str) -> Iterator[str]:
    """In the snapshot. The edit came after the last copy, so the pairs before that still count."""
    records = {record.name: record for record in histories_of(snapshot)}
    for name, version in versions.items():
        if (record := records.get(name)) is None:
            yield name
        elif len(record.versions) < version and record.halted_us is None:
            halted = replace(frozen(record, copied_us), halted_us=copied_us, halted_by=by)
            snapshot.entries[EXPERIMENTS + name] = halted.stored()
            yield name
