"""The longest names that an experiment may have can be exported."""

from switchback.cli.client import Client
from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created
from tests.waiting import until


def test_each_cluster_gets_files_of_its_own(one_server, cli, tmp_path):
    name, clusters = "e" * 128, ["c" * 127 + end for end in "12"]
    experiment = Experiment(
        name=name,
        weights=dict.fromkeys(clusters, 1.0),
        start_us=0,
        block_us=500_000,
        washout_us=0,
        blocks=2,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower")},
    )
    experiment = created(experiment, 3_000_000)
    until(lambda: len(Client().get(f"/v1/experiments/{name}/blocks")["blocks"]) == 4)
    cli("export", name, tmp_path / "out")
    assert len(list(tmp_path.glob(f"out/*/{name}@*.parquet"))) == 4
