"""Nodes that go on running after their experiment's normal end have made no mistake."""

import asyncio

from switchback.clock import SECOND_US as S
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.nodes import of_empty_clusters
from switchback.wire.messages import Grant
from tests.node.world import World
from tests.schedule.world import T0, experiment
from verification.simulation.loop import simulated


def test_status_blames_only_a_cluster_s_name_that_no_experiment_has_had():
    later = experiment(name="later", weights={"c": 1.0, "d": 1.0}, start_us=T0 + 9000 * S)
    records = {each.name: ExperimentRecord.begin(each) for each in (experiment(), later)}
    _, notice = of_empty_clusters(records, {*"abcd"}, {"a", "c", "typo"}, T0 + 5000 * S)
    assert "covers the nodes in typo." in notice.text


@simulated
async def test_a_node_that_saw_the_experiment_run_warns_of_nothing(caplog):
    with World() as world:
        node = await world.ready_node()
        await node.serve(11)

        world.platform.grant = lambda stream: Grant(stream, 2, ())
        world.platform.announce()
        await asyncio.sleep(1)
        assert not node.peek().experiments and node.peek().arm("eviction") == "control"
        await node.serve(25)
    assert not caplog.messages
