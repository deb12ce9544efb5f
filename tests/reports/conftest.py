import pytest

from switchback.metadata.sqlite import SqliteMeta
from switchback.server.results.reader import Reader
from tests.reports.logs import MemoryStore, Owner, new_record


@pytest.fixture
async def meta(tmp_path):
    meta = SqliteMeta(tmp_path / "meta.sqlite")
    yield meta
    await meta.close()


@pytest.fixture
def store():
    return MemoryStore()


@pytest.fixture
def a(meta, store):
    return Owner(meta, store, "a", new_record())


@pytest.fixture
def b(meta, store):
    return Owner(meta, store, "b", new_record())


@pytest.fixture
def reader(meta, store):
    return Reader(meta, store)
