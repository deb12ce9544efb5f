from dataclasses import replace

import pytest

from tests.contracts.sources.drivers import DRIVERS
from tests.contracts.sources.ledgers import ARMS, BLOCKS, METRICS, Ledgers, history_of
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


@pytest.fixture
def judge(kind, monkeypatch, tmp_path):
    """Gives the results of a whole experiment, in which treatment halves the errors."""

    def run(story, metrics=METRICS):
        processes = tuple(replace(each, arms=ARMS) for each in story.processes)
        story = replace(story, processes=processes, blocks=BLOCKS)

        async def main():
            servers = Ledgers(story, monkeypatch, tmp_path, history_of(metrics))
            await DRIVERS[kind].read(story, servers, monkeypatch)
            return await servers.verdict()

        return simulate(main())

    return run
