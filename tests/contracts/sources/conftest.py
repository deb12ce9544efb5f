import pytest

from tests.contracts.sources.drivers import DRIVERS
from tests.contracts.sources.servers import Servers
from verification.simulation.loop import simulate


@pytest.fixture(params=DRIVERS)
def kind(request):
    return request.param


@pytest.fixture
def read(kind, monkeypatch, tmp_path):
    """Gives what each cluster's streams sent of a story."""

    def run(story):
        async def main():
            servers = Servers(story, patches, tmp_path)
            await DRIVERS[kind].read(story, servers, patches)
            return servers.seen

        with monkeypatch.context() as patches:
            return simulate(main())

    return run
