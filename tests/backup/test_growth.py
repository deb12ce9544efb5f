"""What a backup and its check cost, as a log grows."""

import contextlib
import json
import os
import tracemalloc
from argparse import Namespace

import pytest
from blake3 import blake3

from benchmarks.backup_growth import fill
from switchback.backup import manifest, segments
from switchback.backup.folder import BackupFolder
from switchback.backup.restore import check
from switchback.backup.save import save
from switchback.backup.segments import FolderSegments, Source
from switchback.ledger.dedupe import DedupeMark
from switchback.log import archive
from switchback.log.reports import link_before
from switchback.segments import pack
from switchback.segments.store import Ref


@pytest.fixture(autouse=True)
def _intern_nothing(monkeypatch):
    """Or `Path` may have Python's table of interned strings grow, by megabytes, while memory is traced."""
    monkeypatch.setattr("sys.intern", lambda text: text)


def made(path, commits, pack_bytes=32 << 20):
    with (folder := BackupFolder(path)).locked(write=True):
        fill(folder, Namespace(commits=commits, links=commits // 10, clusters=4, pack_bytes=pack_bytes))
    return folder


def test_a_check_takes_no_more_memory_for_ten_times_the_commits(tmp_path, monkeypatch):
    def peak_bytes(commits):
        folder = made(tmp_path / str(commits), commits)
        tracemalloc.start()
        try:
            check(folder)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr(pack, "WINDOW_BYTES", 16 << 10)
    assert peak_bytes(2_000) + 500_000 > peak_bytes(20_000)


def test_a_backup_and_its_check_hold_no_more_objects_for_four_times_the_packs(tmp_path, monkeypatch):
    """SQLite's cache is not traced, and has a limit of its own."""

    def peak_bytes(commits):
        async def fetch(refs):
            return b"".join(map(folder.find, refs))

        folder, copy = made(tmp_path / str(commits), commits, 0), BackupFolder(tmp_path / f"copy-{commits}")
        snapshot = folder.load().snapshot
        tracemalloc.start()
        try:
            for _ in range(2):
                save(copy, contextlib.nullcontext(Source(fetch)), lambda: snapshot, verify=False)
            assert len(check(copy).packs) > commits
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr("switchback.backup.folder.sync", lambda _: None)
    monkeypatch.setattr(segments, "MAX_REFS", 100)
    monkeypatch.setattr(manifest, "PACKS_PER_LINE", 100)
    assert peak_bytes(2_000) + 400_000 > peak_bytes(8_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that is how it finds a pack that was deleted")
def test_a_repeat_backup_with_nothing_new_does_not_look_at_every_file(tmp_path, monkeypatch):
    async def fetch(refs):
        return b"".join(map(folder.find, refs))

    def counting(path):
        listed.extend(entries := list(scandir(path)))
        return contextlib.nullcontext(entries)

    def back_up():
        save(copy, contextlib.nullcontext(Source(fetch)), lambda: snapshot, verify=False)

    folder, copy = made(tmp_path / "made", 100, 0), BackupFolder(tmp_path / "copy")
    snapshot, scandir, listed = folder.load().snapshot, os.scandir, []
    back_up()
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", counting)
        back_up()
    assert len(listed) < 100


def test_a_manifest_in_pages_is_the_json_that_earlier_releases_read(tmp_path, monkeypatch):
    monkeypatch.setattr(manifest, "PACKS_PER_LINE", 7)
    folder = made(tmp_path, 30, 0)
    text = (tmp_path / "backup.json").read_bytes()
    whole, contents = json.loads(text), text[text.index(b'{"snapshot"') : -1]
    assert whole["contents"]["packs"] == dict(folder.sizes()) == dict(folder.load().packs)
    assert (whole["format"], whole["digest"]) == (1, blake3(contents).hexdigest())


def test_a_chain_of_seals_is_fetched_in_bulk(tmp_path):
    folder, kept_requests = made(tmp_path / "made", 5_000), []

    async def fetch(refs):
        kept_requests.append(refs[0].pack.startswith("kept"))
        return b"".join(map(folder.find, refs))

    async def chain(newest, known):
        refs = [newest]
        while len(refs) < 100 and (ref := await link_before(FolderSegments(folder), refs[-1])) != known:
            refs.append(ref)
        return refs

    copy = BackupFolder(tmp_path / "copy")
    save(copy, contextlib.nullcontext(Source(fetch, chain)), lambda: folder.load().snapshot, verify=False)
    assert check(copy).packs == folder.sizes() and sum(kept_requests) <= 8


async def test_only_the_new_pages_of_an_archive_are_read():
    class Store(list):
        reads = 0

        async def put(self, kind, segments):
            self.extend(segments)
            return [Ref("", len(self) - 1, 0, b"")]

        async def get(self, ref):
            self.reads += 1
            return self[ref.offset]

    store, marks = Store(), {f"{number:08x}"[::-1]: DedupeMark() for number in range(20_000)}
    old = await archive.add_marks(store, None, marks)
    new = await archive.add_marks(store, old, {"new": DedupeMark()})
    await archive.read_every_page(store, new, None, old, None)
    assert store.reads < 5 < 200 < len(store)
