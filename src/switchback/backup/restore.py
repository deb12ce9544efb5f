"""Filling an empty install from a backup, as the start of a new epoch.

1. Every segment of the backup is checked, before the install is touched.
2. The key `restore` closes the install to nodes and users. Every later write compares it.
   If the backup is ahead of fleet time, that resumes where the backup left off.
3. The packs go in. Each shard's log gets a checkpoint without its open blocks, which thus never seal.
   A bucket that may not sync is given time, and is read back.
4. The metadata goes in, with every unfinished experiment ended. The last transaction opens the install.

Nothing uses any of it before then, so an interrupted restore is simply run again.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from switchback.backup import owed, salvage
from switchback.backup.folder import Backup, BackupFolder, describe_loss
from switchback.backup.segments import FolderSegments
from switchback.backup.snapshots import heads_of, policy_of, under
from switchback.backup.target import Target
from switchback.clock import SECOND_US
from switchback.deploy.bundle import AWAIT_RESTORE
from switchback.deploy.copies import Progress
from switchback.deploy.initializing import UNINITIALIZED
from switchback.deploy.install import Install
from switchback.deploy.remote import require_ready
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Step
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.shards import FIRST, cluster_of, start_of
from switchback.log.chain import HEADS, SPLITS, Head, LogWriter, decode_head
from switchback.log.lanes import UNKNOWN_KEEPS_S, chapter_lane
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata import audit_trail
from switchback.metadata.store import MAX_OPERATIONS, REMOVED, Outcome
from switchback.metadata.transaction import MAX_TRANSACTION_BYTES
from switchback.schedule.changes import end_by_restore
from switchback.schedule.durations import format_instant
from switchback.schedule.versions import History, decode_history
from switchback.segments.bucket import Bucket
from switchback.segments.store import PackGroup, Ref
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, restoration_puts
from switchback.server.catalog.restore_state import CATALOG, RESTORE, Restoration, restoration_in
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.spans import Spans, union

OWNER = "(restore)"
_NEVER = "A restore never replaces a history, so nothing was changed. Restore into a new or emptied install."


class Ended(msgspec.Struct, frozen=True):
    name: str
    lost_from: dict[str, int]
    """By cluster, the first lost block."""
    leases_end_us: int


class Restored(msgspec.Struct, frozen=True):
    backup: str
    backup_us: int
    restored_us: int
    experiments: int
    ended: list[Ended]


def check(folder: BackupFolder) -> Backup:
    """Read all of it. The caller holds its lock."""
    return _checked(folder)[0]


def _checked(folder: BackupFolder) -> tuple[Backup, dict[str, Spans]]:
    """With its good frames, by pack."""
    if (backup := folder.load()) is None:
        raise InputError(f"{folder.path} holds no finished backup. Name a folder that `backup` has filled.")
    store = FolderSegments(folder, lost=backup.lost)
    try:
        asyncio.run(store.note_good_frames(backup.packs))
        asyncio.run(store.complete(backup.snapshot, {}))
    except FormatError as error:
        raise FormatError(
            f"The backup in {folder.path} is damaged: {error}. Nothing was changed. Use another copy, or "
            "mend it with `switchback backup --verify` if its install still runs."
        ) from error
    return backup, {pack: union(frames) for pack, frames in store.frames.items()}


def restore(
    folder: BackupFolder,
    install: Install,
    servers: int | None,
    s3: Bucket | None,
    by: str,
    progress: Progress,
) -> Restored:
    with folder.locked(write=False):
        progress("Checking the backup.")
        backup, needed = _checked(folder)
        if loss := describe_loss(backup):
            progress(loss)
        _start(install, servers, s3)
        with install.locked():
            manifest = install.manifest()
            require_ready(install.bundle(manifest.servers[0].name).tls(), manifest.servers)
            (install.folder / UNINITIALIZED).unlink(missing_ok=True)
            restored = asyncio.run(_restore(folder, backup, needed, install, by, progress))
            for server in manifest.servers:
                (install.data(server.name) / AWAIT_RESTORE).unlink(missing_ok=True)
        return restored


def _start(install: Install, servers: int | None, s3: Bucket | None) -> None:
    """Start a local install, closed to nodes, if it is new, emptied, or was left half restored."""
    exists = install.manifest_file.exists()
    if not exists or install.manifest().local:
        folders = [path for path in install.folder.glob("data/*") if any(path.iterdir())]
        if all((path / AWAIT_RESTORE).exists() for path in folders):
            return install.up(servers, s3=s3, await_restore=True)
        if not any(server.pids for server in install.servers()):
            raise InputError(f"{folders[0]} holds data. {_NEVER}")
    if servers not in (None, len(install.manifest().servers)) or s3:
        raise InputError(f"{install.folder} is an install already. Leave out --servers and --s3.")


async def _restore(
    folder: BackupFolder,
    backup: Backup,
    needed: Mapping[str, Spans],
    install: Install,
    by: str,
    progress: Progress,
) -> Restored:
    async with contextlib.AsyncExitStack() as cleanup:
        target, snapshot = Target(install, cleanup), backup.snapshot
        await _check_releases(target, install)
        begun = await _begin(target, backup)
        state, guard = restoration_in(begun), {RESTORE: begun.revision_of(RESTORE)}
        try:
            if await target.now_us() < snapshot.at_us:
                progress(
                    "The backup is ahead of the servers' clocks, so fleet time resumes at "
                    f"{format_instant(snapshot.at_us)}. Afterwards, check them with `switchback clock`."
                )
                await target.await_time(state.at_us)
            await _keep_removed(target, install)
            progress(f"Copying {sum(backup.packs.values()) / 1e6:,.0f} MB.")
            await target.take_packs(folder, backup.packs, needed)
            histories, heads = await _new_epoch(
                target, FolderSegments(folder, lost=backup.lost), backup, state.at_us
            )
            await target.await_written_out(folder, backup.packs, needed, progress)
            put = (
                under(snapshot, CREDENTIALS)
                | under(snapshot, audit_trail.ACTS)
                | under(snapshot, EXPERIMENTS)
            )
            put |= {EXPERIMENTS + history.name: history.stored() for history in histories}
            put |= {HEADS + shard: msgspec.msgpack.encode(head) for shard, head in heads.items()}
            put |= {SPLITS + shard: b"" for shard in heads if start_of(shard) != FIRST}
            _check_no_node_got_in(await target.transact(read=[HEADS, SPLITS]))
            for some in _transactions(put):
                await target.transact(expect=guard, put=some)
            act = audit_trail.Act(
                state.at_us, by, "restore", backup.id, f"from the backup of {format_instant(snapshot.at_us)}"
            )
            last = restoration_puts(replace(state, done=True)) | audit_trail.puts("install", [act])
            last[RETENTION] = msgspec.msgpack.encode(
                policy_of(snapshot)
            )  # Its own knows none of these packs.
            outcome = await target.transact(expect=guard, put=last, read=[RESTORE])
        except (UnavailableError, FormatError) as error:
            raise UnavailableError(
                f"The restore did not finish: {error}\nThe install stays closed. Run this again to carry on."
            ) from error
        if restoration_in(outcome) != replace(state, done=True):
            raise InputError("The install was emptied during the restore. Run this again.")
    ended = [
        Ended(history.name, loss.first_blocks, loss.leases_end_us)
        for history in histories
        if (loss := history.loss) and loss.restored_us == state.at_us
    ]
    return Restored(backup.id, snapshot.at_us, state.at_us, len(histories), ended)


async def _keep_removed(target: Target, install: Install) -> None:
    """Their machines may still have bundles of this install."""
    for some in _transactions({REMOVED + name: b"" for name in install.manifest().removed}):
        await target.transact(put=some)


async def _check_releases(target: Target, install: Install) -> None:
    """The ledgers that a restore writes are in the latest format."""
    entries = (await target.transact(read=[SERVERS])).entries
    for server in install.manifest().servers:
        entry = entries.get(SERVERS + server.name)
        if entry and decode_heartbeat(entry.value).reads_format < LATEST_FORMAT:
            raise InputError(
                f"{server.name} runs an earlier release, which could not read what this one restores. "
                "Upgrade the servers, or run their own release's `restore`. Nothing was changed."
            )


async def _begin(target: Target, backup: Backup) -> Outcome:
    """Close the install, or find it closed for this backup."""
    while True:
        outcome = await target.transact(read=[CATALOG, RESTORE, RETENTION, EXPERIMENTS, HEADS])
        state = restoration_in(outcome)
        if state.backup and state.done:
            raise InputError(f"This install was restored at {format_instant(state.at_us)}. {_NEVER}")
        if state.backup == backup.id:
            return outcome
        if state.backup:
            raise InputError(f"This install holds part of another backup, {state.backup}. {_NEVER}")
        _check_empty(outcome)
        if (now_us := await target.now_us()) < backup.snapshot.at_us:
            # Nodes and buckets tell two restores of one backup apart by this time.
            now_us = backup.snapshot.at_us + now_us % SECOND_US
        # No store makes a revision each microsecond, so this is past every history that has ended by now.
        revisions_before = max(now_us, backup.snapshot.revision)
        state = Restoration(backup=backup.id, at_us=now_us, revisions_before=revisions_before, apart=True)
        await target.transact(expect={CATALOG: outcome.revision_of(CATALOG)}, put=restoration_puts(state))


def _check_empty(outcome: Outcome) -> None:
    for key, entry in sorted(outcome.entries.items()):
        if key.startswith(EXPERIMENTS):
            raise InputError(f"This install holds the experiment {key.removeprefix(EXPERIMENTS)}. {_NEVER}")
        if key.startswith(HEADS) and decode_head(entry.value).owner != OWNER:
            raise InputError(
                f"This install holds a log of {key.removeprefix(HEADS)}. {_NEVER} To keep nodes out, put a "
                f"file named {AWAIT_RESTORE} in each server's empty data folder before it starts."
            )
    policy = policy_in(outcome)
    if policy.keep_us or policy.expiry:
        raise InputError(f"This install has had a retention set. {_NEVER}")


def _check_no_node_got_in(outcome: Outcome) -> None:
    """One may have, just before step 2. Only an earlier try that passed this can have put a split there."""
    if not any(key.startswith(SPLITS) for key in outcome.entries):
        _check_empty(outcome)


async def _new_epoch(
    target: Target, store: FolderSegments, backup: Backup, now_us: int
) -> tuple[list[History], dict[str, Head]]:
    histories = []
    for value in under(backup.snapshot, EXPERIMENTS).values():
        with contextlib.suppress(FormatError):  # It was unusable before, and goes in as it is.
            histories.append(decode_history(value))
    also_s = UNKNOWN_KEEPS_S if len(histories) < len(under(backup.snapshot, EXPERIMENTS)) else ()
    heads, period = heads_of(backup.snapshot), policy_of(backup.snapshot).period
    logs: dict[str, tuple[LogWriter, Ledger]] = {}

    def put_for(shard: str) -> Callable[[Sequence[bytes]], Awaitable[list[Ref]]]:
        lane = chapter_lane(cluster_of(shard), histories, also_s=also_s)
        return partial(target.put, "raw", group=PackGroup(period, lane))

    for shard in sorted({*heads, *(c for h in histories for v in h.versions for c in v.experiment.weights)}):
        head = heads.get(shard, Head())
        head = replace(head, epoch=head.epoch + 1, owner=OWNER)
        past_chapter = await salvage.load_past_lost_chapter(store, shard, head, put_for(shard))
        logs[shard] = past_chapter or await salvage.load(store, shard, head, heads)

    def ended(history: History) -> History:
        unsealed = {
            shard: lost.first_unsealed(ledger, history.name)
            for shard, (_, ledger) in logs.items()
            if start_of(shard) == FIRST
        }
        return end_by_restore(history, unsealed, now_us)

    async def append(log: LogWriter, step: Step, state_before: bytes | None) -> None:
        draft = log.draft(step, [], state_before)
        raw = await put_whole(put_for(log.shard), draft.raw)
        log.committed(log.next_head(draft, raw, []), 0, now_us)

    for _, ledger in logs.values():
        owed.presume(ledger.state, histories, backup.snapshot.at_us, now_us)
    histories = lost.with_jumps_noted(map(ended, histories), (each for _, each in logs.values()), now_us)
    for log, ledger in logs.values():
        step = Step(now_us, ledger.state.worked_us, lost.farewells(ledger))
        ledger.replay(step)
        await append(log, step, None)
        lost.lose(ledger, histories)
        await append(log, replace(step, records=[]), ledger.checkpoint())
    return histories, {shard: log.head for shard, (log, _) in logs.items()}


def _transactions(put: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    some: dict[str, bytes] = {}
    for key, value in put.items():
        size_bytes = len(value) + sum(map(len, some.values()))
        if some and (len(some) == MAX_OPERATIONS or size_bytes > MAX_TRANSACTION_BYTES // 2):
            yield some
            some = {}
        some[key] = value
    yield some
