import pytest

from switchback.metadata.sqlite import SqliteMeta
from switchback.server.results.reader import Reader
from tests.reports.logs import MemoryStore, Owner, history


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
    return Owner(meta, store, "a", history())


@pytest.fixture
def b(meta, store):
    return Owner(meta, store, "b", history())


@pytest.fixture
def reader(meta, store):
    return Reader(meta, store)
