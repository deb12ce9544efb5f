"""The forecast of the disk: its arithmetic, and against what a real server then stores."""

import json
import random
import threading
import time

import pytest

import switchback
from switchback.schedule.durations import UNITS_US
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.forecast import Column, Disks, Traffic, forecast
from switchback.schedule.versions import ExperimentRecord
from switchback.wording.disk import ways_out
from tests.reports.test_commands import until

DAY_US, GB = UNITS_US["d"], 10**9
NOW_US = 1000 * DAY_US
PER_S = 10**6
TRAFFIC = [Traffic(name, PER_S, 7.25 * PER_S, {"x": Column(PER_S, 52 * PER_S, 52 * PER_S)}) for name in "ab"]
EMPTY = Disks(0, 1000 * GB)
EXACT_A_DAY, ROUNDED_A_DAY = 7.25 * PER_S * 86400, 2 * PER_S * 86400


def experiment(name="e", clusters="a", start_days=0, days=14, precision=None, keep_days=None):
    return Experiment(
        name=name,
        weights=dict.fromkeys(clusters, 1.0),
        start_us=NOW_US + start_days * DAY_US,
        block_us=DAY_US // 1440,
        washout_us=0,
        blocks=days * 1440,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower", precision_percent=precision)},
        keep_raw_us=keep_days and keep_days * DAY_US,
    )


def outlook(*experiments, disks=EMPTY):
    return forecast(map(ExperimentRecord.begin, experiments), TRAFFIC, disks, NOW_US)


@pytest.mark.parametrize(
    ("experiments", "needs_bytes"),
    [
        ([experiment()], 14 * EXACT_A_DAY),
        ([experiment(precision=0.1)], 14 * ROUNDED_A_DAY),
        ([experiment(precision=0.1, keep_days=2)], 2.2 * ROUNDED_A_DAY),
        ([experiment(clusters="abc")], 28 * EXACT_A_DAY),
        ([experiment(precision=0.1), experiment("f", days=2)], 2 * EXACT_A_DAY + 12 * ROUNDED_A_DAY),
        ([experiment(keep_days=1), experiment("f", keep_days=3)], 3.3 * EXACT_A_DAY),
        ([experiment(keep_days=1), experiment("f", "b", keep_days=3)], 4.4 * EXACT_A_DAY),
        ([experiment(start_days=-10)], 4 * EXACT_A_DAY),
    ],
)
def test_shared_rows_are_stored_once_at_the_finest_precision_for_the_longest_time(experiments, needs_bytes):
    assert outlook(*experiments).needs_bytes == pytest.approx(needs_bytes, rel=0.002)


def test_what_expires_makes_room_but_only_if_it_is_there():
    running = experiment(start_days=-10, days=30)
    full = Disks(int(5.6 * EXACT_A_DAY), 10 * GB, keep_us=5 * DAY_US)
    assert outlook(running, disks=full).full_at_us is None
    assert outlook(running, disks=full._replace(stored_bytes=0)).full_at_us is not None


def test_it_says_when_the_disks_fill_and_names_only_ways_that_help():
    found = outlook(experiment(start_days=1))
    assert found.full_at_us == pytest.approx(NOW_US + DAY_US * (1 + 1000 * GB / EXACT_A_DAY), abs=10**6)
    assert outlook(experiment(), disks=Disks(0, None)).full_at_us is None
    ways = ways_out([], experiment(), TRAFFIC, EMPTY, NOW_US)
    assert 'x precision = "0.1%", which needs 2.42 TB' in ways and 'keep_raw = "1d"' in ways
    ways = ways_out([ExperimentRecord.begin(experiment("f"))], experiment(), TRAFFIC, EMPTY, NOW_US)
    assert "precision" not in ways and "in every experiment" in ways


def test_create_refuses_what_cannot_fit_and_forecasts_what_does(one_server, cli, tmp_path):
    def create(name, duration, *options, fields=""):
        metrics = "\n".join(f'm{n} = {{ better = "lower" }}' for n in range(100))
        head = f'name = "{name}"\nclusters = ["a"]\nstart = "now"\nduration = "{duration}"\nseed = 1'
        (tmp_path / "e.toml").write_text(f'{head}\nprimary = "m0"\n{fields}\n[metrics]\n{metrics}')
        return cli("create", tmp_path / "e.toml", *options, check=False)

    def serve():
        while not stop.wait(0.05):
            for _ in range(100):
                node.begin().record(**{f"m{n}": random.random() for n in range(100)})
            node.flush(5)

    assert "cannot be forecast yet" in create("idle", "2h").stdout
    node, stop = switchback.connect("a", spool_dir=tmp_path / "spool"), threading.Event()
    assert node.wait_ready(60)
    began_s, serving = time.monotonic(), threading.Thread(target=serve)
    serving.start()
    try:
        until(lambda: time.monotonic() > began_s + 3 and node.stats().acknowledged > 1000)
        disk = json.loads(cli("status", "--json").stdout)["disk"]
        assert 600 < disk["bytes_per_day"] / 86400 / disk["measurements_per_s"] < 750
        refused = create("huge", "730d")
        assert refused.returncode == 1 and "would not fit" in refused.stderr
        assert all(way in refused.stderr for way in ("precision", "keep_raw", "duration", "--force"))
        assert "there is room for" in create("small", "2h").stdout
        assert "would be full at" in create("huge", "730d", "--force").stdout
        assert any("would be full" in each for each in json.loads(cli("status", "--json").stdout)["problems"])
    finally:
        stop.set()
        serving.join()
    assert node.close(60)


def test_an_experiments_precisions_are_worked_out_once_however_many_shards_it_has(monkeypatch):
    """With 100 experiments on 600 clusters, `status` held up its server until that was taken for dead."""
    asked, kept_bits = [], Experiment.kept_bits.func
    monkeypatch.setattr(Experiment, "kept_bits", property(lambda one: asked.append(one) or kept_bits(one)))
    found = outlook(experiment(clusters="ab", precision=0.1))
    assert found.needs_bytes == pytest.approx(28 * ROUNDED_A_DAY, rel=0.01) and len(asked) == 1
