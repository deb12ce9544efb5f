"""Every benchmark runs to its end at a toy size, with its own checks of the answers. No timing is judged."""

import importlib.util
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks import bulk, bulk_totals
from benchmarks.bulk_node import Record

ROOT = Path(__file__).parents[2]
LOAD = "--clusters 2 --nodes 20 --rate 2000 --ramp 1 --seconds 4 --block 2 --processes 1 --stall 60"
TOYS = {
    "audit": "--seconds 60 --clusters 1 --export",
    "backup_growth": "--commits 200 --links 20 --clusters 2",
    "backup": "--servers 1 --megabytes 0.1 --rate 10000 --block 2 --clusters 2",
    "catch_up": "--processes 1 --nodes 3 --hot 1 --rows 300 --batches 3 --cut-s 1",
    "central": "--clusters 2 --series 300 --rate 300 --scrape 3 --within 9 --seconds 14",
    "clickhouse": f"{LOAD} --settle 1",
    "etcd_soak": "--rounds 1",
    "etcd_timing": "--kills 1 --seconds 1",
    "failover": f"{LOAD} --at 5 --after 4",
    "halting": "killed",
    "idle": "--servers 1 --seconds 0.5",
    "interfaces": "--small fleet",
    "many_packs": "--packs 3000 --servers 9",
    "many_packs_server": "--packs 3000 --servers 9 --nodes 0",
    "readers": "--experiments 4 --servers 2 --clusters 3 --blocks 12",
    "labels": "1",
    "large_analysis": "--clusters 4 --days 2",
    "late_day": "--streams 2 --batches 20 --blocks 2 --servers 1 --senders 1",
    "launch": "--world gain --seconds 8",
    "layouts": "",
    "ledger": "--nodes 2 --rows 10",
    "log_walk": "--chapters 20",
    "main_job": "--clusters 2 --nodes 4 --rate 1000 --seconds 5 --block 2 --cache-keys 1000 --no-kill",
    "owner_cost": "--experiments 1 3 --shards 1 --streams 2 --rows 2000 --block 20",
    "owner_recovery": "--experiments 2 --shards 1 --streams 2 --rows 2000 --block 20",
    "middleware": "--experiments 2 --rounds 1",
    "quiet_reads": "--clusters 10 --seconds 2",
    "regions": "--servers 3 --clusters 3 --nodes 21 --rate 2000 --ramp 1 --seconds 4 --block 2 --stall 60",
    "relay": "--seconds 0.5 --block 2",
    "reports": "--clusters 2 --blocks 8",
    "restart": f"{LOAD} --starts 1",
    "scale": f"{LOAD} --settle 1 --redeploy 3",
    "sdk": "--seconds 0.2 lone",
    "segments": "--megabytes-per-s 0.1 --seconds 1",
    "series": "--seconds 10 --only 'scrape 1 x'",
    "shapes": f"slice {LOAD} --experiments 2 --halts 2 --server-processes 2",
    "short_lived": "--seconds 1",
    "starved": f"{LOAD} --at 1 --lasts 2 --after 1 --hogs 0",
    "stored_bytes": "--kind precision --servers 1 --nodes 2 --seconds 1",
    "stores": f"{LOAD} --settle 1 --rounds 1 --s3-only",
    "suspensions": "meltdown --seconds 0",
    "valkey_cluster": "--servers 3 --block 2",
    "watch_look": "--experiments 2 --clusters 4 --looks 2",
    "wear": "--days 1 --clusters 1 --life-blocks 72",
    "web": "--clusters 4 --blocks 20",
}


def command(name, *words):
    return [sys.executable, "-m", f"benchmarks.{name}", *map(str, words)]


def run(name, *words):
    done = subprocess.run(command(name, *words), cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(autouse=True)
def programs(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    monkeypatch.setenv("SWITCHBACK_SPOOL", str(tmp_path / "spool"))


def test_no_benchmark_is_left_out():
    programs = {file.stem for file in ROOT.glob("benchmarks/*.py") if '"__main__"' in file.read_text()}
    assert programs == {*TOYS, "agent", "machines", "jetstream"}  # That one needs NATS.


@pytest.mark.parametrize("name", TOYS)
def test_it_runs(name):
    if name == "clickhouse" and not importlib.util.find_spec("chdb"):
        pytest.skip("only the `bench` extra brings ClickHouse")
    assert run(name, *shlex.split(TOYS[name]))


def test_the_agents_benchmark_runs(one_server):
    assert "through OpenFeature" in run("agent", "--experiments", 1, "--share", 0.01)


def test_the_rig_for_separate_machines_runs_across_a_long_blocks_end(three_servers, tmp_path):
    (results := tmp_path / "results").mkdir()
    places = three_servers.folder, results
    load = [*LOAD.split(), "--block", 400, "--boundary", 1, "--halts", 2, "--ramp", 8, "--redeploy", 8]
    with (
        (results / "s1.meter").open("w") as samples,
        subprocess.Popen(
            command("machines", "meter", three_servers.bundle("s1").folder), cwd=ROOT, stdout=samples
        ) as meter,
        subprocess.Popen(command("machines", "send", *places, *load), cwd=ROOT) as sender,
    ):
        try:
            run("machines", "conduct", *places, *load)
            assert sender.wait() == 0
        finally:
            meter.kill()
            sender.kill()
    run("machines", "collect", *places)
    figures = json.loads(run("machines", "report", results, "--json"))
    assert figures["recorded"] and figures["seals"] == 2 and figures["peak_mb"]["s1"]
    assert figures["halt at 2"]["call_s"] > 0


def sent_with(stall_ms):
    record = Record({"recorded": {1: 5}, "acknowledged": {2: 5}}, {"own_timer": {1: {20: 99, stall_ms: 1}}})
    return bulk.Sent(record, {"e": {"c": [5, 4, 70, 3, 0]}}, 0, 0, 0, 0)


def test_a_sender_that_stalls_for_a_second_fails_its_run():
    assert not sent_with(980).problems(bulk.Load())
    assert "stalled for 1.0 s" in sent_with(1000).problems(bulk.Load())[0]


@pytest.mark.parametrize("index", range(5))
def test_any_total_that_is_off_by_one_is_found(index):
    held = bulk_totals.Held([5, 4, 70, 3, 0])
    assert not bulk_totals.differences(sent_with(40), {"e": {"c": held}})
    held.amounts[index] += 1
    assert bulk_totals.differences(sent_with(40), {"e": {"c": held}})
