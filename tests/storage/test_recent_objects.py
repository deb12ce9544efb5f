"""A store that acknowledges what it has not synced."""

import contextlib

import pytest

from switchback.errors import DiskFullError, UnavailableError
from switchback.segments import recent as recent_module
from switchback.segments.bucket import parse_bucket
from switchback.segments.expiry import Expiry
from switchback.segments.recent import WRITTEN_OUT_S, RecentObjects
from switchback.segments.s3 import S3Segments
from tests.storage.mock_s3 import KEYS, error
from tests.storage.test_s3_rules import mock

__all__ = ["mock"]


@pytest.fixture
def recent(tmp_path):
    return RecentObjects(tmp_path)


@pytest.fixture
def store(mock, recent):
    return S3Segments(mock.bucket, "i", recent)


@pytest.mark.parametrize("left", [None, b"", b"torn"])
async def test_a_copy_stays_until_its_object_has_outlasted_the_store_s_cache(mock, store, recent, left):
    (ref,) = await S3Segments(mock.bucket, "i", recent).put("raw", [b"by a worker"])
    await store.settle(0)
    await store.settle(WRITTEN_OUT_S - 1)
    mock.objects = {} if left is None else dict.fromkeys(mock.objects, left)
    for now_s in WRITTEN_OUT_S, WRITTEN_OUT_S + 1, 2 * WRITTEN_OUT_S:
        await store.settle(now_s)
        assert await store.get(ref) == b"by a worker" and recent.names()
    await store.settle(2 * WRITTEN_OUT_S + 1)
    assert not recent.names()


async def test_all_are_put_back_as_soon_as_the_store_returns(mock, store):
    await store.put("raw", [b"older"])
    await store.settle(0)
    await store.put("kept", [b"newer"])
    before, mock.objects, mock.fault = mock.objects, {}, lambda _: error(403, "Away")
    with pytest.raises(UnavailableError):
        await store.settle(WRITTEN_OUT_S)
    mock.fault = lambda _: None
    await store.settle(WRITTEN_OUT_S + 1)
    assert mock.objects == before


async def test_a_sound_store_is_asked_once_for_each(mock, store, recent):
    await store.settle(0)
    await store.put("raw", [b"any"])
    for now_s in 1, 2, WRITTEN_OUT_S + 1, WRITTEN_OUT_S + 2:
        await store.settle(now_s)
    assert [request.method for request in mock.requests] == ["PUT", "GET"] and not recent.names()


async def test_a_torn_copy_replaces_nothing(store, recent, tmp_path):
    (ref,) = await store.put("raw", [b"whole"])
    (tmp_path / recent.names()[0]).write_bytes(b"torn")
    for now_s in 0, WRITTEN_OUT_S:
        await store.settle(now_s)
    assert await store.get(ref) == b"whole" and not recent.names()


async def test_what_has_expired_is_not_put_back(mock, store, recent):
    await store.put("raw", [b"any"])
    await store.expire(Expiry(10))
    for now_s in 0, WRITTEN_OUT_S:
        await store.settle(now_s)
    assert not mock.objects and not recent.names()


async def test_nothing_is_acknowledged_without_room_for_its_copy(store, monkeypatch):
    monkeypatch.setattr(recent_module, "reserve_bytes", lambda total: total)
    with pytest.raises(DiskFullError):
        await store.put("raw", [b"any"])
    assert store.health().full and not store.health().failure


def test_only_amazon_s_word_is_taken():
    assert parse_bucket("https://s3.eu-west-1.amazonaws.com/fares", KEYS).is_known_to_sync
    assert not parse_bucket("https://s3.example.net/fares", KEYS).is_known_to_sync


@pytest.mark.parametrize("name", ["restored-1", ""])
async def test_a_restore_replaces_an_unreadable_object_only_in_its_own_folder(mock, name):
    async def folder():
        return name

    mock.fault = lambda request: error(403, "NoChunk") if request.method == "GET" else None
    with contextlib.nullcontext() if name else pytest.raises(UnavailableError):
        await S3Segments(mock.bucket, "i", folder=folder).put_pack("kept-" + 32 * "0", b"any", ((0, 3),))
    assert list(mock.objects.values()) == ([b"any"] if name else [])
