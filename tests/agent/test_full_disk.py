"""A record call gets 202 only once it is on disk, and one that was refused can be sent again."""

import asyncio
import errno
import os
import sqlite3
from collections import Counter
from random import Random

import pytest

from switchback.agent.apps.measurements import Sorted
from switchback.agent.apps.receipts import Receipts
from switchback.agent.shipper import Shipper
from switchback.agent.stream import open_stream
from switchback.clock import Interval, SystemClock, TimeBounds
from switchback.errors import UnavailableError
from switchback.node.link.config import LinkConfig
from switchback.node.spool.backlog import Backlog
from switchback.node.spool.folder import UNLIMITED_BYTES, DiskFolder
from switchback.wire.batch import decode_batch
from switchback.wire.node_report import NodeReport
from tests.agent.test_parts import NOW


class Database:
    """Its commits fail once it has made `commits` more."""

    def __init__(self, db):
        self.db, self.commits = db, 1000
        self.execute, self.close = db.execute, db.close

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.commits -= 1
        if self.commits < 0:
            self.db.rollback()
            raise sqlite3.OperationalError("database or disk is full")
        self.db.commit()


class Disk(DiskFolder):
    full = False

    def append(self, name, data):
        super().append(name, data[: len(data) // 2] if self.full else data)
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")


class Life:
    """Of an agent that reaches no server."""

    def __init__(self, home, number, boot="boot"):
        (path := home / "spools" / str(number)).mkdir(parents=True)
        self.disk, receipts, clock = Disk(path), Receipts(home / "receipts", boot), SystemClock()
        self.db = receipts._db = Database(receipts._db)
        config = LinkConfig("c", "token", ["nowhere:1"], None, clock, Random(1))
        self.stream = open_stream(config, self.disk, f"{number:032}", "agent", "app")
        self.stream.describe = NodeReport
        self.stream.on_time_bounds(TimeBounds(clock.monotonic_us(), Interval(NOW, NOW)))
        self.shipper = Shipper(self.stream, path, None, receipts)

    async def _post(self, name):
        found = Sorted()
        found.table[(), (name,), ()].append((NOW, 1.0))
        answer = asyncio.create_task(self.shipper.submit(name, name.encode() * 16, found, 1))
        await asyncio.sleep(0)
        await self.shipper._cut(last=False)
        try:
            return (await answer).outcome
        except UnavailableError:
            return 503

    def post(self, name):
        return asyncio.run(self._post(name))

    def cut(self):
        asyncio.run(self.shipper._cut(last=False))

    def on_disk(self):
        (backlog := Backlog(self.disk, UNLIMITED_BYTES)).load()
        return calls_in(backlog)


def calls_in(backlog):
    batches = [decode_batch(backlog.read(entry)) for entry in backlog.entries.values()]
    return Counter(group.metrics[0] for batch in batches for group in batch.groups)


def test_a_call_is_synced_before_it_is_answered(tmp_path, monkeypatch):
    life, synced = Life(tmp_path, 1), {}
    monkeypatch.setattr(
        os, "fsync", lambda file: synced.update({os.fstat(file).st_ino: os.fstat(file).st_size})
    )
    for name in "ab":
        assert life.post(name) == "new"
        for path in *life.disk.path.glob("cuts-*"), life.disk.path, life.disk.path.parent:
            assert synced.get(path.stat().st_ino) == path.stat().st_size


def test_a_call_that_the_spool_refuses_gets_503_and_counts_once_when_it_is_sent_again(tmp_path):
    life = Life(tmp_path, 1)
    assert life.post("a") == "new"
    life.disk.full = True
    assert [life.post("b"), life.post("b")] == [503, 503]
    assert calls_in(life.stream.spool.backlog) == {"a": 1}
    life.disk.full = False
    assert [life.post(name) for name in "bba"] == ["new", "duplicate", "duplicate"]
    assert life.on_disk() == {"a": 1, "b": 1}
    entries = list(life.stream.spool.backlog.entries.values())
    assert [each.seq for each in entries] == list(range(len(entries)))
    assert [each.follows for each in entries[1:]] == [each.checksum for each in entries[:-1]]


@pytest.mark.parametrize("boot", ["boot", "another"])
@pytest.mark.parametrize("spool_is_full", [False, True])
@pytest.mark.parametrize("commits", range(4))
def test_whichever_write_meets_the_full_disk_the_next_agent_knows_what_was_taken(
    tmp_path, commits, spool_is_full, boot
):
    life = Life(tmp_path, 1)
    life.db.commits, life.disk.full = commits, spool_is_full
    taken = [name for name in "abc" if life.post(name) == "new"]
    assert len(taken) == (0 if spool_is_full else (commits + 1) // 2)
    life.disk.full = False
    life.cut()  # It has the number that a refused call would have had.
    assert life.on_disk() == Counter(taken)
    heir = Life(tmp_path, 2, boot)
    assert [name for name in "abc" if heir.post(name) == "duplicate"] == taken
    assert life.on_disk() + heir.on_disk() == Counter("abc")
    assert [Life(tmp_path, 3, boot).post("c")] == ["duplicate"]


def test_a_call_whose_sync_fails_gets_no_202_until_a_server_has_it(tmp_path, monkeypatch):
    life = Life(tmp_path, 1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", lambda _: os.close(-1))
        assert life.post("a") == 503
    assert [life.post(name) for name in "ab"] == [503, 503]
    life.stream.on_ack(life.stream.spool.progress.next_seq)
    assert [life.post(name) for name in "ab"] == ["duplicate", "new"]
    assert life.on_disk() == {"a": 1, "b": 1}
