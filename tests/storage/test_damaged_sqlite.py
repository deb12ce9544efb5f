"""Bad bits in the only server's metadata."""

import contextlib
import sqlite3

import pytest

from switchback.metadata.sqlite import SqliteMeta
from switchback.metadata.sqlite_checksums import damage


async def write(file, **transaction):
    meta = SqliteMeta(file)
    await meta.transact(**transaction)
    await meta.close()


@pytest.fixture
async def file(tmp_path):
    file = tmp_path / "meta.db"
    await write(file, put={"shards/c": b"head", "spared/x": b"record", "old": b""})
    await write(file, put={"retention": b"policy"}, delete=["old", "absent"])
    assert damage(file, "spared/") is None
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
    assert damage(file, "spared/")


@pytest.mark.parametrize("word, is_found", [(b"policy", True), (b"spared/x", True), (b"record", False)])
async def test_so_is_one_in_a_value_that_has_no_check_of_its_own(file, word, is_found):
    flip(file, word)
    assert bool(damage(file, "spared/")) == is_found


async def test_so_is_a_page_of_zeros(file):
    whole = file.read_bytes()
    for at in range(0, len(whole), 4096):
        file.write_bytes(whole[:at] + bytes(4096) + whole[at + 4096 :])
        assert damage(file, "spared/")


@pytest.mark.parametrize("first", ["DROP TABLE checksums", ""], ids=["upgraded", "and rolled back"])
async def test_what_an_earlier_release_wrote_is_no_damage_and_is_checked_from_the_next_commit(file, first):
    with contextlib.closing(sqlite3.connect(file)) as database:
        database.executescript(
            f"{first}; UPDATE store SET revision = 9; DELETE FROM entries WHERE key = 'retention'; "
            "INSERT OR REPLACE INTO entries VALUES ('shards/c', CAST('later' AS BLOB), 9)"
        )
    assert damage(file, "spared/") is None
    await write(file, put={"time": b""})
    assert damage(file, "spared/") is None
    flip(file, b"later")
    assert damage(file, "spared/")


def test_a_server_with_damaged_metadata_does_not_start(one_server, cli):
    one_server.down()
    whole = (file := one_server.data("s1") / "server" / "metadata.sqlite").read_bytes()
    flip(file, b"credentials/")
    refused = cli("up", one_server.folder, check=False)
    assert refused.returncode == 1 and "is damaged" in refused.stderr
    file.write_bytes(whole)
    one_server.up()
