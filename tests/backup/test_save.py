"""Backups of simulated servers whose raw measurements keep expiring."""

import asyncio
import contextlib
import errno
import os
import random

import msgspec
import pytest

from switchback.api.backup import Snapshot
from switchback.backup import folder as folders
from switchback.backup import salvage
from switchback.backup.folder import BackupFolder
from switchback.backup.restore import check
from switchback.backup.room import without_expired
from switchback.backup.save import save
from switchback.backup.segments import FolderSegments, Source
from switchback.backup.snapshots import expiry_of, heads_of
from switchback.clock import SECOND_US
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.log.chain import read_chapter, read_ledger, read_since
from switchback.log.expiry import whole_since_us
from switchback.log.retention import RETENTION
from switchback.metadata.checksums import DAMAGED
from switchback.segments import pack as packs
from tests.storage.test_retention import packs_on, retaining
from verification.simulation.loop import simulated


class Moment:
    """An install's metadata and packs, frozen."""

    def __init__(self, world, number):
        entries = {key: entry.value for key, entry in world.install.metadata.entries.items()}
        self.snapshot = Snapshot(install="i", restored_us=0, revision=number, at_us=0, entries=entries)
        disk = world.install.machines["s1"].disk
        self.packs = {pack: bytes(disk.cache[pack]) for pack in packs_on(disk)}

    async def fetch(self, refs):
        if gone := [ref.pack for ref in refs if ref.pack not in self.packs]:
            raise UnavailableError(f"no server has {gone[0]}")
        return b"".join(self.packs[ref.pack][ref.offset : ref.offset + ref.size] for ref in refs)


@pytest.fixture(scope="module")
def moments():
    found = []

    @simulated
    async def live():
        world = await retaining()
        for name, blocks in ("idle", 2), ("busy", 80):
            experiment = world.experiment(name, [name], block_us=2 * SECOND_US, blocks=blocks)
            assert await world.users.write("create", experiment)
        world.node("busy")
        for number, wait_s in enumerate((10, 3, 30, 5)):
            await asyncio.sleep(wait_s)
            found.append(Moment(world, number))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("switchback.log.chain.CHAPTER_SEGMENTS", 6)
        live()
    return found


def back_up(folder, fetch, *snapshots):
    ask = iter([*snapshots, snapshots[-1]]).__next__
    return save(folder, contextlib.nullcontext(Source(fetch)), ask, verify=False)


async def replayed(folder, snapshot):
    """How many steps an audit reads."""
    store, count = FolderSegments(folder), 0
    for cluster, head in heads_of(snapshot).items():
        start, steps = await read_since(
            store, head, await whole_since_us(store, head, 0, expiry_of(snapshot))
        )
        await read_ledger(store, cluster, start)
        count += len([step async for step in steps])
    return count


def test_a_repeated_backup_equals_a_first_one_and_drops_what_expired(moments, tmp_path):
    folder = BackupFolder(tmp_path / "repeated")
    for moment in moments:
        fresh = BackupFolder(tmp_path / str(moment.snapshot.revision))
        first, repeat = (back_up(each, moment.fetch, moment.snapshot) for each in (fresh, folder))
        assert check(folder) == repeat.backup
        assert not any(map(expiry_of(moment.snapshot).covers, folder.sizes()))
        steps = asyncio.run(replayed(folder, moment.snapshot))
        assert steps == asyncio.run(replayed(fresh, moment.snapshot)) > 12
    assert expiry_of(moment.snapshot).before_period > 10
    assert 0 < repeat.fetched_bytes < first.fetched_bytes / 2


def test_it_starts_over_when_retention_overtakes_it(moments, tmp_path):
    folder = BackupFolder(tmp_path)
    back_up(folder, moments[2].fetch, moments[0].snapshot, moments[2].snapshot)
    assert check(folder).snapshot == moments[2].snapshot


@pytest.mark.parametrize("fault", [UnavailableError, FormatError])
@pytest.mark.parametrize("calls", [0, 3, 9])
def test_a_failed_run_leaves_the_backup_before_it(moments, tmp_path, calls, fault):
    folder, (old, _, new, _), left = BackupFolder(tmp_path), moments, iter(range(calls))

    async def failing(refs):
        segments = await new.fetch(refs)
        if next(left, None) is not None:
            return segments
        if fault is FormatError:
            return segments[::-1]
        raise UnavailableError("cut off")

    before = back_up(folder, old.fetch, old.snapshot).backup
    with pytest.raises(fault):
        back_up(folder, failing, new.snapshot)
    assert check(folder) == before
    assert back_up(folder, new.fetch, new.snapshot).backup == check(folder) != before


def test_a_run_that_fails_while_it_mends_a_pack_is_finished_by_the_next(moments, tmp_path):
    folder, moment = BackupFolder(tmp_path), moments[0]
    ends = back_up(folder, moment.fetch, moment.snapshot).backup.packs
    pack = next(pack for pack in ends if packs.kind_of(pack) == "kept")

    async def failing(refs):
        if folder.sizes().get(pack) == ends[pack]:
            raise UnavailableError("cut off")
        return await moment.fetch(refs)

    (tmp_path / "packs" / pack).unlink()
    with pytest.raises(UnavailableError):
        back_up(folder, failing, moment.snapshot)
    assert back_up(folder, moment.fetch, moment.snapshot).backup == check(folder)
    assert not folder.needs_mending(ends)


def test_a_damaged_experiment_is_named_and_replaces_no_sound_one(moments, tmp_path):
    sound, fresh, (old, new, *_) = BackupFolder(tmp_path / "sound"), BackupFolder(tmp_path / "fresh"), moments
    damaged = msgspec.structs.replace(
        new.snapshot, entries=new.snapshot.entries | {"experiments/idle": DAMAGED}
    )
    assert not folders.describe_loss(back_up(sound, old.fetch, old.snapshot).backup)
    with pytest.raises(FormatError, match="cannot read the record of idle"):
        back_up(sound, new.fetch, damaged)
    assert "no readable record of idle" in folders.describe_loss(back_up(fresh, new.fetch, damaged).backup)


def test_an_emptied_install_cannot_replace_its_backup(moments, tmp_path):
    folder, (moment, *_) = BackupFolder(tmp_path), moments
    before = back_up(folder, moment.fetch, moment.snapshot).backup
    heads = {key: value for key, value in moment.snapshot.entries.items() if key.startswith("shards/")}
    with pytest.raises(InputError, match="left alone"):
        back_up(folder, moment.fetch, msgspec.structs.replace(moment.snapshot, revision=10**6, entries=heads))
    assert check(folder) == before


def verify(folder, moment, fetch=None):
    return save(
        folder, contextlib.nullcontext(Source(fetch or moment.fetch)), lambda: moment.snapshot, verify=True
    )


def oldest_segment(folder, moment):
    async def find():
        store, checkpoint = FolderSegments(folder), heads_of(moment.snapshot)["busy"].checkpoint
        return (await read_chapter(store, checkpoint)).segments[0]

    return asyncio.run(find())


def spoil(folder, ref):
    with open(folder.path / "packs" / ref.pack, "r+b") as file:
        file.seek(ref.offset)
        file.write(b"spoilt")


@pytest.mark.parametrize("mending", [False, True])
def test_what_was_written_before_a_failed_sync_is_written_again(moments, tmp_path, monkeypatch, mending):
    """The pages of a failed sync can still be read. They reach the disk only if they are written again."""
    folder, (old, new, *_) = BackupFolder(tmp_path), moments
    back_up(folder, old.fetch, old.snapshot)
    if mending:
        back_up(folder, new.fetch, new.snapshot)
        spoil(folder, oldest_segment(folder, new))
    before = {path: path.read_bytes() for path in tmp_path.glob("packs/*")}

    def fail(path):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(InputError, match="No space"):
        patch.setattr(folders, "sync", fail)
        verify(folder, new)
    unsynced = [path for path in tmp_path.glob("packs/*") if path.read_bytes() != before.get(path)]
    assert unsynced
    for path in unsynced:
        os.utime(path, (0, 0))
    monkeypatch.setattr(folders, "sync", (synced := []).append)
    back_up(folder, new.fetch, new.snapshot)
    assert all(path.stat().st_mtime and path in synced for path in unsynced)
    synced.clear()
    assert back_up(folder, new.fetch, new.snapshot).fetched_bytes == 0
    assert len(synced) < len(folder.sizes())


@pytest.mark.parametrize("verifying", [False, True])
def test_a_server_that_was_rolled_back_cannot_replace_its_backup(moments, tmp_path, verifying):
    folder, (old, _, new, _) = BackupFolder(tmp_path), moments
    before = back_up(folder, new.fetch, new.snapshot).backup
    caught_up = msgspec.structs.replace(old.snapshot, revision=10**6)
    with pytest.raises(InputError, match="left alone"):
        save(folder, contextlib.nullcontext(Source(old.fetch)), lambda: caught_up, verify=verifying)
    assert check(folder) == before


def test_a_bad_sector_is_mended(moments, tmp_path, monkeypatch):
    folder, moment, pread = BackupFolder(tmp_path), moments[1], os.pread
    back_up(folder, moment.fetch, moment.snapshot)
    spoil(folder, oldest_segment(folder, moment))

    def read(*place):
        if b"spoilt" in (data := pread(*place)):
            raise OSError(errno.EIO, "Input/output error")
        return data

    monkeypatch.setattr(os, "pread", read)
    with pytest.raises(FormatError, match="packs/raw-"):
        check(folder)
    assert verify(folder, moment).backup == check(folder)


def test_raw_rows_that_the_install_has_lost_are_listed_and_asked_for_again(moments, tmp_path):
    (whole, folder), moment = (BackupFolder(tmp_path / name) for name in "ab"), moments[1]
    back_up(whole, moment.fetch, moment.snapshot)
    lost = oldest_segment(whole, moment)

    async def lacking(refs):
        return b"".join([bytes(ref.size) if ref == lost else await moment.fetch([ref]) for ref in refs])

    for _ in range(2):
        assert back_up(folder, lacking, moment.snapshot).backup.lost == check(folder).lost == [lost]
    assert back_up(folder, moment.fetch, moment.snapshot).backup.lost == check(folder).lost == []


def test_a_lost_link_cuts_off_nothing_that_an_earlier_backup_has(moments, tmp_path):
    (used, new), (old, moment, *_) = (BackupFolder(tmp_path / name) for name in "ab"), moments
    before, lost = back_up(used, old.fetch, old.snapshot).backup, heads_of(moment.snapshot)["busy"].tail

    async def lacking(refs):
        return b"".join([bytes(ref.size) if ref == lost else await moment.fetch([ref]) for ref in refs])

    with pytest.raises(FormatError, match="left alone"):
        back_up(used, lacking, moment.snapshot)
    assert check(used) == before
    for _ in range(2):
        assert back_up(new, lacking, moment.snapshot).backup.lost == check(new).lost == [lost]
    assert back_up(new, moment.fetch, moment.snapshot).backup.lost == check(new).lost == []


def test_a_lost_seal_leaves_a_backup_of_the_other_clusters(moments, tmp_path):
    (used, new), (old, moment, *_) = (BackupFolder(tmp_path / name) for name in "ab"), moments
    before, lost = back_up(used, old.fetch, old.snapshot).backup, heads_of(moment.snapshot)["busy"].reports

    async def lacking(refs):
        return b"".join([bytes(ref.size) if ref == lost else await moment.fetch([ref]) for ref in refs])

    with pytest.raises(FormatError, match="back up into a new folder"):
        back_up(used, lacking, moment.snapshot)
    assert check(used) == before
    for _ in range(2):
        assert (saved := back_up(new, lacking, moment.snapshot).backup) == check(new)
        assert saved.lost == [lost] and "holds seals" in folders.describe_loss(saved)
    assert back_up(new, moment.fetch, moment.snapshot).backup.lost == check(new).lost == []


def stored_bytes(folder):
    return sum(folder.sizes().values())


def fill_at(monkeypatch, room_bytes):
    write = BackupFolder.write

    def limited(folder, pack, frames):
        end = max(offset + len(frame) for offset, frame in frames) if frames else 0
        if stored_bytes(folder) + max(0, end - folder.sizes().get(pack, 0)) > room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(folder, pack, frames)

    monkeypatch.setattr(BackupFolder, "write", limited)


@pytest.mark.parametrize("first_run_finished", [False, True])
def test_a_full_disk_is_freed_of_what_has_expired(moments, tmp_path, monkeypatch, first_run_finished):
    (folder, fresh), (_, old, new, _) = (BackupFolder(tmp_path / name) for name in "ab"), moments
    back_up(fresh, new.fetch, new.snapshot)
    back_up(folder, old.fetch, old.snapshot)
    if not first_run_finished:
        (folder.path / "backup.json").unlink()
    fill_at(monkeypatch, stored_bytes(fresh) + stored_bytes(folder) // 2)
    assert back_up(folder, new.fetch, new.snapshot).backup == check(folder)
    assert asyncio.run(replayed(folder, new.snapshot)) == asyncio.run(replayed(fresh, new.snapshot))


def test_a_disk_that_stays_too_full_keeps_a_backup_that_can_be_restored(moments, tmp_path, monkeypatch):
    folder, (_, old, new, _) = BackupFolder(tmp_path), moments
    before = back_up(folder, old.fetch, old.snapshot).backup
    fill_at(monkeypatch, before_bytes := stored_bytes(folder))

    async def checkpoints(backup):
        store, heads = FolderSegments(folder), heads_of(backup.snapshot)
        return [(await salvage.load(store, *each, heads))[1].checkpoint() for each in heads.items()]

    states = asyncio.run(checkpoints(before))
    for _ in range(2):
        with pytest.raises(InputError, match="No space"):
            back_up(folder, new.fetch, new.snapshot)
        assert heads_of((left := check(folder)).snapshot) == heads_of(before.snapshot)
        assert sum(left.packs.values()) < before_bytes and asyncio.run(checkpoints(left)) == states


def test_of_an_expired_pack_only_what_a_restore_replays_is_kept(moments, tmp_path):
    folder, (_, old, new, _) = BackupFolder(tmp_path), moments
    before = back_up(folder, old.fetch, old.snapshot).backup
    for pack, end in before.packs.items():  # As the frames of a busier cluster would.
        folder.write(pack, [(end, b"other")])
    before = before._replace(packs=folder.sizes())
    left = asyncio.run(without_expired(folder, before, new.snapshot))
    assert check(folder) == left and folder.sizes() == left.packs
    covers = expiry_of(new.snapshot).covers
    ends = {(covers(pack), folder.read(pack, end - 5, 5)) for pack, end in left.packs.items()}
    assert ends == {(True, bytes(5)), (False, b"other")}


def test_the_folder_holds_room_for_the_manifest_that_frees_it(moments, tmp_path, monkeypatch):
    folder, (_, old, new, _), write = BackupFolder(tmp_path), moments, BackupFolder._replace_manifest
    before = back_up(folder, old.fetch, old.snapshot).backup

    def used_bytes():
        return sum(file.stat().st_size for file in tmp_path.rglob("*") if file.is_file())

    def limited(folder, pieces):
        if used_bytes() + len(content := b"".join(pieces)) > room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(folder, [content])

    room_bytes = used_bytes()
    fill_at(monkeypatch, 0)
    monkeypatch.setattr(BackupFolder, "_replace_manifest", limited)
    with pytest.raises(InputError, match="No space"):
        back_up(folder, new.fetch, new.snapshot)
    assert check(folder).packs.keys() < before.packs.keys()


def test_a_server_that_was_rolled_back_frees_nothing_on_a_full_disk(moments, tmp_path, monkeypatch):
    folder, (first, old, new, _) = BackupFolder(tmp_path), moments
    before = back_up(folder, old.fetch, old.snapshot).backup
    fill_at(monkeypatch, 0)
    pack, end = min(before.packs.items())
    (folder.path / "unsynced").write_text(f"{pack} 0 {end}\n")  # So it must write before all else.
    entries = first.snapshot.entries | {RETENTION: new.snapshot.entries[RETENTION]}
    with pytest.raises(InputError, match="left alone"):
        back_up(folder, first.fetch, msgspec.structs.replace(new.snapshot, entries=entries))
    assert check(folder) == before


@pytest.mark.parametrize("number", range(4))
def test_the_steps_after_a_lost_chapter_are_in_the_backup(moments, tmp_path, number):
    folder, moment = BackupFolder(tmp_path / "cut"), moments[number]
    head = heads_of(moment.snapshot)["busy"]
    lost = head.checkpoint.chapter

    async def lacking(refs):
        return b"".join([bytes(ref.size) if ref == lost else await moment.fetch([ref]) for ref in refs])

    back_up(folder, lacking, moment.snapshot)
    assert folder.find(head.tail) and check(folder).lost == [lost]

    back_up(whole := BackupFolder(tmp_path / "whole"), moment.fetch, moment.snapshot)
    store = FolderSegments(folder, lost=[lost])

    async def put(segments):
        frames, refs = packs.encode(name := packs.new_name("raw", random.Random()), 0, segments)
        folder.write(name, [(0, frames)])
        return refs

    async def states():
        log, ledger = await salvage.load_past_lost_chapter(store, "busy", head, put)
        again = await salvage.load(store, "busy", log.head, ["busy"])
        right = await salvage.load(FolderSegments(whole), "busy", head, ["busy"])
        return {each.checkpoint() for each in (ledger, again[1], right[1])}

    assert len(asyncio.run(states())) == 1
