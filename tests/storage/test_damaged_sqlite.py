"""Bad bits in the only server's metadata, and older copies of it."""

import contextlib
import shutil
import sqlite3

import msgspec
import pytest

from switchback.deploy.install import Install
from switchback.deploy.launcher import Launcher
from switchback.deploy.machines import make_bundles, parse_server
from switchback.errors import InputError, UnavailableError
from switchback.metadata.checksums import DAMAGED
from switchback.metadata.sqlite import SqliteMeta
from switchback.metadata.sqlite_checksums import damage
from switchback.metadata.sqlite_notes import OutsideNote
from switchback.server.catalog.restore_state import RESTORE, Restoration, revisions_before


async def write(file, **transaction):
    meta = SqliteMeta(file)
    await meta.transact(**transaction)
    await meta.close()


@pytest.fixture
async def file(tmp_path):
    file = tmp_path / "meta.db"
    await write(file, put={"shards/c": b"head", "experiments/x": b"record", "old": b""})
    await write(file, put={"retention": b"policy"}, delete=["old", "absent"])
    assert damage(file) is None
    return file


def flip(file, word, which=slice(None)):
    data = bytearray(file.read_bytes())
    places = [at for at in range(len(data)) if data.startswith(word, at)][which]
    assert places
    for at in places:
        data[at + len(word) - 1] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("which", [slice(0, 1), slice(1, 2), slice(2, 3), slice(None)])
async def test_a_bad_bit_in_any_copy_of_a_key_is_found(file, which):
    flip(file, b"shards/c", which)
    assert damage(file)


@pytest.mark.parametrize("word, is_found", [(b"policy", True), (b"experiments/x", True), (b"record", False)])
async def test_so_is_one_in_a_value_that_has_no_check_of_its_own(file, word, is_found):
    flip(file, word)
    assert bool(damage(file)) == is_found


async def test_so_is_a_page_of_zeros(file):
    whole = file.read_bytes()
    for at in range(0, len(whole), 4096):
        file.write_bytes(whole[:at] + bytes(4096) + whole[at + 4096 :])
        assert damage(file)


@pytest.mark.parametrize("first", ["DROP TABLE checksums", ""], ids=["upgraded", "and rolled back"])
async def test_what_an_earlier_release_wrote_is_no_damage_and_is_checked_from_the_next_commit(file, first):
    with contextlib.closing(sqlite3.connect(file)) as database:
        database.executescript(
            f"{first}; UPDATE store SET revision = 9; DELETE FROM entries WHERE key = 'retention'; "
            "INSERT OR REPLACE INTO entries VALUES ('shards/c', CAST('later' AS BLOB), 9)"
        )
    assert damage(file) is None
    await write(file, put={"time": b""})
    assert damage(file) is None
    flip(file, b"later")
    assert damage(file)


@pytest.mark.parametrize(
    ("damaging", "transaction"),
    [
        ("value = CAST('heap' AS BLOB)", {"read": ["shards/c"]}),
        ("value = CAST('heap' AS BLOB)", {"read": ["shards/"]}),
        ("key = 'shards/b'", {"read": ["shards/c"]}),
        ("key = 'shards/b'", {"read": ["shards/b"]}),
        ("key = 'other'", {"read": ["shards/"]}),
        ("key = 'other'", {"expect": {"shards/c": 0}, "put": {"shards/c": b"afresh"}}),
        ("revision = 130", {"read": ["shards/c"]}),
    ],
)
async def test_damage_that_comes_while_the_server_runs_is_never_read(file, damaging, transaction):
    meta = SqliteMeta(file)
    with contextlib.closing(sqlite3.connect(file)) as database:
        database.executescript(f"UPDATE entries SET {damaging} WHERE key = 'shards/c'")
    with pytest.raises(UnavailableError, match="fails its checksum"):
        await meta.transact(**transaction)
    assert (await meta.transact(read=["retention"])).entries["retention"].value == b"policy"
    await meta.close()


async def test_a_damaged_experiment_is_withheld_and_the_others_are_read(file):
    await write(file, put={"experiments/y": b"sound"})
    flip(file, b"record")
    meta = SqliteMeta(file)
    entries = (await meta.transact(read=["experiments/"])).entries
    assert [entry.value for entry in entries.values()] == [DAMAGED, b"sound"]
    await meta.close()


def test_a_server_with_damaged_metadata_does_not_start(one_server, cli):
    one_server.down()
    whole = (file := one_server.data("s1") / "server" / "metadata.sqlite").read_bytes()
    flip(file, b"credentials/")
    refused = cli("up", one_server.folder, check=False)
    assert refused.returncode == 1 and "is damaged" in refused.stderr
    file.write_bytes(whole)
    one_server.up()


@pytest.mark.parametrize("note_bytes", [12, 8], ids=["its own note", "a note of format 5"])
async def test_an_older_copy_does_not_open(file, note_bytes):
    older, note = file.read_bytes(), file.with_name("meta.db-synced")
    await write(file, put={"experiments/x": b"halted"})
    file.write_bytes(older)
    note.write_bytes(note.read_bytes()[:note_bytes])
    with pytest.raises(InputError, match="is an older copy"):
        SqliteMeta(file)


@pytest.mark.parametrize("transaction", [{"read": ["experiments/x"]}, {"put": {"time": b""}}])
async def test_an_older_copy_that_is_put_under_a_running_server_is_not_used(file, transaction):
    older, meta = file.read_bytes(), SqliteMeta(file)
    await meta.transact(put={"experiments/x": b"halted"})
    latest = file.read_bytes()
    file.write_bytes(older)
    with pytest.raises(UnavailableError, match="is an older copy"):
        await meta.transact(**transaction)
    file.write_bytes(latest)
    assert (await meta.transact(read=["experiments/x"])).entries["experiments/x"].value == b"halted"
    await meta.close()


async def test_a_bad_bit_in_a_note_does_not_condemn_the_latest_file(file):
    note = file.with_name("meta.db-synced")
    note.write_bytes(b"\1" + note.read_bytes()[1:])
    await write(file, put={"time": b""})


@pytest.fixture
def serve(tmp_path):
    """Serves a data folder. A new one is opened at `opened_us`, or else awaits a restore."""

    async def run(data, commits, opened_us=None, notes=True):
        if notes:
            Launcher(bundle, tmp_path / data, "")._check_data()
        note = OutsideNote(bundle.revision_file, revisions_before) if notes else None
        is_new = not (file := tmp_path / data / "server/metadata.sqlite").exists()
        meta, state = SqliteMeta(file, outside_note=note), Restoration()
        if opened_us:
            state = Restoration(done=True, revisions_before=opened_us)
        for put in [{"time": b""}, {RESTORE: msgspec.msgpack.encode(state)}] * is_new + [
            {"time": b""}
        ] * commits:
            await meta.transact(put=put)
        revision = (await meta.transact()).revision
        await meta.close()
        return revision

    make_bundles(install := Install(tmp_path / "prod"), [parse_server("a=a.invalid")])
    bundle = install.bundle("a")
    return run


async def test_the_data_folder_from_before_a_restore_is_an_older_copy(serve, tmp_path):
    revision = await serve("old", 10, opened_us=1000)
    for _ in range(2):
        await serve("restored", 0, opened_us=2000)
    with pytest.raises(InputError, match="is an older copy") as refusal:
        await serve("old", 0)
    note = tmp_path / "prod/servers/a/had-revision"
    assert f"delete {note}." in str(refusal.value)
    note.unlink()
    assert await serve("old", 0) == revision


async def test_the_latest_data_is_served_after_a_restore_that_was_refused(serve):
    revision = await serve("latest", 3, opened_us=1)
    await serve("other", 10)
    assert await serve("latest", 0) == revision


async def test_the_latest_data_is_served_after_a_restore_by_a_release_that_keeps_no_note(serve):
    await serve("other", 10, opened_us=1000)
    revision = await serve("latest", 1, opened_us=2000, notes=False)
    assert await serve("latest", 0) == revision


def test_a_server_does_not_start_from_an_older_copy_of_its_whole_folder(one_server, cli, tmp_path):
    one_server.down()
    older = shutil.copytree(data := one_server.data("s1"), tmp_path / "older")
    one_server.up()
    one_server.down()
    latest = data.rename(tmp_path / "latest")
    older.rename(data)
    refused = cli("up", one_server.folder, check=False)
    assert refused.returncode == 1 and "is an older copy" in refused.stderr
    shutil.rmtree(data)
    latest.rename(data)
    one_server.up()
