"""The fleet's real processes against a real server."""

import json
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import psutil
import pytest

from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.cli.fleet import read_histories
from switchback.deploy.ports import free_ports
from switchback.errors import SwitchbackError
from switchback.fleet.reconcile import reconcile
from switchback.fleet.replay import full_launch
from switchback.fleet.report import rows
from switchback.fleet.spec import FleetSpec
from switchback.fleet.supervisor import Fleet
from switchback.fleet.tally import LATENCY_UNITS_PER_MS
from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created
from tests.waiting import until
from verification.harness.margins import Limit

COMMAND = [str(Path(sys.executable).with_name("switchback")), "fleet", "--json"]
SMALL = {"clusters": 2, "nodes": 6, "rate": 3000, "duration_s": 600, "cache_keys": 200}


def open_fleet(install, **options):
    spec = FleetSpec(**SMALL | {"spool_dir": str(install.folder.parent / "spool")} | options)
    return Fleet(spec, install.config, partial(read_histories, install.config))


def create(name, control, treatment, block_us=1_000_000, blocks=4, weights=None, lead_us=3_000_000, **more):
    experiment = Experiment(
        name=name,
        weights=weights or {"cache-01": 2, "cache-02": 1},
        start_us=0,
        block_us=block_us,
        washout_us=300_000,
        blocks=blocks,
        seed=1,
        primary="hit",
        metrics={"hit": Metric("higher"), "latency_ms": Metric("lower"), "error": Metric("lower")},
        control=control,
        treatment=treatment,
        **more,
    )
    return created(experiment, lead_us)


def run_until_sealed(fleet, *experiments):
    def seals():
        return {each.name: list(sealed_blocks(Client(), each.name)) for each in experiments}

    def stop_when_sealed(_):
        if sum(map(len, seals().values())) == sum(2 * each.blocks for each in experiments):
            fleet.stop()

    return fleet.run(stop_when_sealed), seals()


def ended(processes):
    """Waits for them. One that nobody reaps stays a zombie."""
    for process in processes:
        with pytest.raises(psutil.NoSuchProcess):
            while process.status() != psutil.STATUS_ZOMBIE:
                time.sleep(0.05)
            raise psutil.NoSuchProcess(process.pid)
    return len(processes)


def test_seals_equal_the_clients_record_under_wrong_clocks_and_late_nodes(one_server):
    options = {"processes": 2, "clock_spread_s": 2, "clock_step_s": 1, "late_nodes": 4, "late_after_s": 1}
    with open_fleet(one_server, autoscale_s=0, **options) as fleet:
        eviction = create("eviction", {"policy": "lru"}, {"policy": "sieve"})
        colour = create("colour", {"button": "blue"}, {"button": "red"}, block_us=1_500_000, blocks=2)
        report, seals = run_until_sealed(fleet, eviction, colour)
    assert report.recorded == report.acknowledged == report.offered - report.shed
    assert (report.nodes.start, report.nodes.end, report.unserved) == (6, 10, 0)
    assert len(report.accounts) == 4
    for account in report.accounts:
        mine = [seal for seal in seals[account.experiment] if seal.cluster == account.cluster]
        sealed = sum(seal.counts.included + seal.counts.washout + seal.counts.excluded for seal in mine)
        assert account.inside <= sealed <= account.inside + account.unsure
        assert account.after > 0
        record = [
            r for r in rows(fleet.tally) if (r.cluster, r.experiment) == (account.cluster, account.experiment)
        ]
        for seal in mine:
            confirmed = [r for r in record if (r.status, r.stamp_block) == ("confirmed", seal.block)]
            included = [
                r for r in confirmed if r.kept and r.block == seal.block and r.unsure_until_block is None
            ]
            unsure = sum(r.count for r in confirmed if r.unsure_until_block is not None)
            assert 0 <= seal.counts.included - sum(r.count for r in included) <= unsure
            assert {r.arm for r in confirmed} <= {seal.arm}
            latency_ms = sum(r.latency_units for r in included) / LATENCY_UNITS_PER_MS
            assert unsure or seal.metrics["latency_ms"].sum == latency_ms
    assert all(sum(seal.counts.included for seal in each) for each in seals.values())


def test_a_policy_that_the_cache_lacks_excludes_its_arm(one_server):
    with open_fleet(one_server) as fleet:
        _, seals = run_until_sealed(fleet, create("typo", {"policy": "lru"}, {"policy": "arc"}))
    included, mixed = Counter(), Counter()
    for seal in seals["typo"]:
        included[seal.arm] += seal.counts.included
        mixed[seal.arm] += seal.excluded.get("mixed", 0)
    assert included["treatment"] == 0 < included["control"]
    assert mixed["treatment"] > 0


def test_a_small_pool_makes_the_autoscaler_add_nodes_and_then_close_them(one_server):
    sizes = []

    def stop_after_a_rise_and_a_fall(progress):
        sizes.append(progress.nodes)
        if 20 < max(sizes) > max(sizes[-2:]):
            fleet.stop()

    with open_fleet(one_server, nodes=20, autoscale_s=0.5, processes=2) as fleet:
        create("pool", {"pool_size": 64}, {"pool_size": 8}, block_us=3_000_000, blocks=20)
        report = fleet.run(stop_after_a_rise_and_a_fall)
    assert report.nodes.opened > 20
    assert report.nodes.retired > 0
    assert report.recorded == report.acknowledged


QUICK = {"lease_us": 6_000_000, "missing_after_us": 6_000_000}


def test_seals_are_exact_but_for_the_machines_that_vanish_among_deploys(one_server):
    with open_fleet(one_server, nodes=12, duration_s=14, deploys=2, vanish=0.25, autoscale_s=0) as fleet:
        experiment = create("eviction", {"policy": "lru"}, {"policy": "lfu"}, blocks=12, **QUICK)
        report = fleet.run()
    seals = until(lambda: len(found := list(sealed_blocks(Client(), experiment.name))) == 24 and found)
    assert (report.nodes.deployed, report.nodes.vanished, report.nodes.end) == (24, 3, 12)
    assert report.recorded == report.acknowledged + report.lost and report.spool_dir is None
    assert not any(
        path.is_file() and path.stat().st_size for path in Path(fleet.spec.spool_dir).glob("*/*/*/*")
    )
    record, lost = rows(fleet.tally), report.lost_nodes
    found = reconcile(record, seals, lost)
    assert not found.problems and found.exact and found.naming and found.short <= report.lost
    assert reconcile(record, seals, []).problems
    whole = next(seal for seal in seals if seal.counts.included and not seal.missing)
    counts = msgspec.structs.replace(whole.counts, included=whole.counts.included - 1)
    assert reconcile(record, [msgspec.structs.replace(whole, counts=counts)], lost).problems


def test_a_treatment_can_crash_nodes_and_fail_requests_fast(one_server):
    control = {"crashes_per_hour": 0, "fail_share": 0.0}
    with open_fleet(one_server, nodes=12, deploys=0, autoscale_s=0) as fleet:
        treatment = {"crashes_per_hour": 1800, "fail_share": 0.72}
        experiment = create("harm", control, treatment, 2_000_000, auto_halt=False, **QUICK)
        report, seals = run_until_sealed(fleet, experiment)
    assert report.nodes.crashed == len(report.lost_nodes) > 0
    assert min(node.at_us for node in report.lost_nodes) > experiment.start_us
    for arm, settings in (("control", control), ("treatment", treatment)):
        for metric, truth in full_launch(fleet.spec, settings).items():
            assert abs(mean(seals["harm"], arm, metric) - truth) <= Limit(max(0.25 * truth, 0.01))


def mean(seals, arm, metric):
    totals = [seal.metrics[metric] for seal in seals if seal.arm == arm]
    return sum(each.sum for each in totals) / sum(each.count for each in totals)


def test_the_shared_database_slows_a_cluster_that_is_in_no_experiment(one_server):
    costly = {"query_cost": 10.0}
    with open_fleet(one_server, clusters=3, processes=2) as fleet:
        create("costly", costly, costly, blocks=600)
        watching = create("watching", {}, {}, blocks=8, weights={"cache-03": 1})
        fleet.run(lambda _: len(list(sealed_blocks(Client(), watching.name))) == 8 and fleet.stop())
    last = list(sealed_blocks(Client(), watching.name))[-2:]
    alone, launched = (full_launch(fleet.spec, each)["latency_ms"] for each in ({}, costly))
    assert 5 * alone < mean(last, "control", "latency_ms") < launched


def test_nodes_can_have_a_process_each(one_server):
    options = {"clusters": 1, "nodes": 1, "late_nodes": 1, "late_after_s": 0, "autoscale_s": 0}
    with open_fleet(one_server, one_each=True, duration_s=4, **options) as fleet:
        assert len(fleet.pids) == 2
        report = fleet.run()
    assert (report.processes, report.nodes.opened) == (3, 2)
    assert report.acknowledged == report.recorded == report.offered - report.shed > 0


def test_machines_share_the_nodes_the_caches_and_the_traffic(one_server):
    machines = tuple(f"127.0.0.1:{free_ports(())}" for _ in range(2))
    reports, together = [], threading.Barrier(2)

    def machine(index):
        with open_fleet(one_server, duration_s=2, machines=machines, index=index) as fleet:
            together.wait()
            reports.append(fleet.run())

    other = threading.Thread(target=machine, args=(1,))
    other.start()
    machine(0)
    other.join()
    assert [(r.nodes.start, r.nodes.cache, r.unserved, len(r.by_cluster)) for r in reports] == [
        (3, 1, 0, 2)
    ] * 2
    assert sum(r.offered for r in reports) == 6000
    assert all(r.acknowledged == r.offered - r.shed for r in reports)


def test_a_dead_worker_is_an_error_and_takes_the_rest_with_it(one_server):
    with (
        pytest.raises(SwitchbackError, match="died, with status -9"),
        open_fleet(one_server, processes=2) as fleet,
    ):
        workers = [psutil.Process(pid) for pid in fleet.pids]
        workers[0].kill()
        fleet.run()
    assert not any(worker.is_running() for worker in workers)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_signal_closes_every_node_and_leaves_no_process(one_server, tmp_path, number):
    options = ["--clusters=1", "--nodes=2", "--rate=500", "--duration=1h", "--processes=2"]
    folders = [f"--spool-dir={tmp_path / 'spool'}", f"--record={tmp_path / 'record'}"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([*COMMAND, *options, *folders], **pipes) as command:
        assert "recorded" in command.stderr.readline()
        workers = psutil.Process(command.pid).children()
        command.send_signal(number)
        output, _ = command.communicate()
    assert ended(workers) == 2
    assert Client().get("/v1/clusters/cache-01/nodes") == []
    if number != signal.SIGKILL:
        report = json.loads(output)
        assert (command.returncode, report["interrupted"], report["late"]) == (0, True, 0)
        assert report["acknowledged"] == report["recorded"] > 0
        assert (tmp_path / "record" / "fleet-0.jsonl").exists()


def test_an_outage_at_the_end_is_reported_and_the_spool_is_kept(one_server):
    with open_fleet(one_server, duration_s=1, flush_s=0.5) as fleet:
        one_server.kill("s1")
        report = fleet.run()
    assert report.unanswered == report.recorded > 0
    assert any(path.is_file() for path in Path(report.spool_dir).rglob("*"))


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [(["--duration", "60"], "is not a duration"), (["--nodes", "2"], "at least as many nodes")],
)
def test_bad_options_are_explained(cli, arguments, cause):
    result = cli("fleet", *arguments, check=False)
    assert result.returncode != 0
    assert cause in result.stderr
    assert "Traceback" not in result.stderr
