"""Putting metadata into an empty install, for a restore or a rebuild.

The key `restore` closes the install to nodes and users, every later write compares it, and the last opens the
install. Nothing uses any of it before then, so an interrupted command is simply run again.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from switchback.api.backup import Snapshot
from switchback.backup.snapshots import heads_of, policy_of, under
from switchback.backup.target import Target
from switchback.clock import SECOND_US
from switchback.deploy.copies import Progress
from switchback.deploy.install import Install
from switchback.errors import InputError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.shards import FIRST, start_of
from switchback.log.chain import HEADS, SPLITS, decode_head
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata import audit_trail
from switchback.metadata.store import MAX_OPERATIONS, REMOVED, Outcome
from switchback.metadata.transaction import MAX_TRANSACTION_BYTES
from switchback.schedule.durations import format_instant
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, restoration_puts
from switchback.server.catalog.copies import MetadataCopy, store_copy
from switchback.server.catalog.new_history import Evidence, beginning
from switchback.server.catalog.restore_state import (
    CATALOG,
    REBUILD,
    RESTORE,
    ROLLBACK,
    Restoration,
    restoration_in,
)
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.server.placement.homes import HOMES
from switchback.server.settings import AWAIT_RESTORE

OWNER = "(restore)"
NEVER = "A restore never replaces a history, so nothing was changed. Restore into a new or emptied install."


class Servers(Protocol):
    async def now_us(self) -> int: ...

    async def await_time(self, time_us: int) -> None: ...

    async def await_written_out(self, progress: Progress) -> None: ...

    async def transact(
        self,
        *,
        expect: Mapping[str, int] | None = None,
        put: Mapping[str, bytes] | None = None,
        read: Sequence[str] = (),
    ) -> Outcome: ...

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]: ...


async def check_releases(target: Target, install: Install) -> None:
    """The ledgers that these commands write are in the latest format."""
    entries = (await target.transact(read=[SERVERS])).entries
    for server in install.manifest().servers:
        entry = entries.get(SERVERS + server.name)
        if entry and decode_heartbeat(entry.value).reads_format < LATEST_FORMAT:
            raise InputError(
                f"{server.name} runs an earlier release, which could not read what this one writes. "
                "Upgrade the servers, or run their own release's command. Nothing was changed."
            )


async def begin(target: Servers, source: str, evidence: Evidence, folder_us: int = 0) -> Outcome:
    """Close the install, or find it closed for this source: a backup's id, or `REBUILD`.

    `evidence` is as of the source's last moment.
    """
    while True:
        outcome = await target.transact(read=[CATALOG, RESTORE, RETENTION, HOMES, EXPERIMENTS, HEADS])
        state = restoration_in(outcome)
        if state.backup and state.done:
            raise InputError(f"This install was restored at {format_instant(state.at_us)}. {NEVER}")
        if state.backup == source:
            return outcome
        if state.backup:
            raise InputError(f"This install holds part of another backup, {state.backup}. {NEVER}")
        _check_empty(outcome)
        if (now_us := await target.now_us()) < evidence.now_us:
            # Nodes and buckets tell two restores of one backup apart by this time.
            now_us = evidence.now_us + now_us % SECOND_US
        new = beginning("rebuild" if source == REBUILD else "restore", evidence._replace(now_us=now_us))
        state = Restoration(
            backup=source,
            at_us=now_us,
            revisions_before=new.ranks_from,
            apart=source != REBUILD,
            folder_us=folder_us,
        )
        await target.transact(expect={CATALOG: outcome.revision_of(CATALOG)}, put=restoration_puts(state))


async def keep_removed(target: Servers, install: Install) -> None:
    """Their machines may still have bundles of this install."""
    for some in transactions({REMOVED + name: b"" for name in install.manifest().removed}):
        await target.transact(put=some)


def _check_empty(outcome: Outcome) -> None:
    for key, entry in sorted(outcome.entries.items()):
        if key.startswith(EXPERIMENTS):
            raise InputError(f"This install holds the experiment {key.removeprefix(EXPERIMENTS)}. {NEVER}")
        if key.startswith(HEADS) and decode_head(entry.value).owner != OWNER:
            raise InputError(
                f"This install holds a log of {key.removeprefix(HEADS)}. {NEVER} To keep nodes out, put a "
                f"file named {AWAIT_RESTORE} in each server's empty data folder before it starts."
            )
    policy = policy_in(outcome)
    if policy.keep_us or policy.expiry:
        raise InputError(f"This install has had a retention set. {NEVER}")


def _check_no_node_got_in(outcome: Outcome) -> None:
    """One may have, just before step 2. Only an earlier try that passed this can have put a split there."""
    if not any(key.startswith(SPLITS) for key in outcome.entries):
        _check_empty(outcome)


async def finish(
    target: Servers,
    begun: Outcome,
    snapshot: Snapshot,
    by: str,
    detail: str,
    opened: int | None = None,
    known_damage: Mapping[str, int] = {},
) -> None:
    """`begun` is what `begin` returned. `opened` is the opening to keep, if any."""
    state, guard = restoration_in(begun), {RESTORE: begun.revision_of(RESTORE)}
    put = under(snapshot, (CREDENTIALS, audit_trail.ACTS, EXPERIMENTS, HEADS, HOMES, ROLLBACK, REMOVED))
    if own := begun.entries.get(HOMES):  # A backup has none. These must be in the new history's copy too.
        put[HOMES] = own.value
    put |= {SPLITS + shard: b"" for shard in heads_of(snapshot) if start_of(shard) != FIRST}
    _check_no_node_got_in(await target.transact(read=[HEADS, SPLITS]))
    for some in transactions(put):
        await target.transact(expect=guard, put=some)
    policy = policy_of(snapshot)  # The install's own knows none of these packs.
    last = audit_trail.puts("install", [audit_trail.Act(state.at_us, by, "restore", state.backup, detail)])
    last[RETENTION] = msgspec.msgpack.encode(policy)
    done = replace(state, done=True, opened=opened)
    entries = {key: (0, value) for key, value in (put | last | restoration_puts(done)).items()}
    copy = MetadataCopy(state.revisions_before, state.at_us, entries, policy.period)
    await store_copy(target.put, replace(copy, known_damage=dict(known_damage)))
    if (
        restoration_in(await target.transact(expect=guard, put=last | restoration_puts(done), read=[RESTORE]))
        != done
    ):
        raise InputError("The install was emptied meanwhile. Run this again.")


def transactions(put: Mapping[str, bytes], most_keys: int = MAX_OPERATIONS) -> Iterator[dict[str, bytes]]:
    some: dict[str, bytes] = {}
    for key, value in put.items():
        size_bytes = len(value) + sum(map(len, some.values()))
        if some and (len(some) == most_keys or size_bytes > MAX_TRANSACTION_BYTES // 2):
            yield some
            some = {}
        some[key] = value
    yield some
