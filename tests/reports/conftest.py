import pytest

from switchback.metadata.sqlite import SqliteMeta
from tests.reports.logs import MemoryStore, Owner, following, history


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
def path(tmp_path):
    return tmp_path / "reports.sqlite"


@pytest.fixture
async def model(meta, store, path):
    async with following(meta, store, path) as model:
        yield model
