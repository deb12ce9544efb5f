"""Makes a stored-VERSION.tar.gz. Run it with the Python of the release that is to be kept readable.

It holds a killed server's data folder, and what that server answered. From 0.7.0 on it holds a backup too. No
secret goes in: both have only hashes of tokens, and the only tokens that are known are TOKEN and TEAM_TOKEN.
"""

import inspect
import json
import os
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path
from zlib import crc32

from msgspec.structs import replace

import switchback
from switchback.api.credentials import token_hash
from switchback.cli.client import Client
from switchback.deploy.install import Install
from switchback.ledger import seal
from switchback.schedule.experiment import Experiment, Metric

TOKEN, TEAM_TOKEN = "not-a-secret", "not-a-secret-either"
SECOND_US = 1_000_000
DRIVER = """
import sys, time, switchback
name, config, spool = sys.argv[1:]
terms = {"role": "cache", "shared": False} if name in ("own", "vanished") else {}
node = switchback.connect("pool", name=name, config=config, spool_dir=spool, on_flip=lambda *_: None, **terms)
while True:
    node.begin().record(latency_ms=1, hit=1)
    time.sleep(0.05)
"""


EXPORTER = """
import http.server, time
class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"process_start_time_seconds 1000.25\\n")
        self.wfile.write(b"# TYPE memory_bytes gauge\\nmemory_bytes %d\\n" % (100 + time.time() % 7))
    def log_message(self, *_):
        pass
server = http.server.HTTPServer(("127.0.0.1", 0), Page)
print(server.server_port, flush=True)
server.serve_forever()
"""


def of_series(finished: Experiment, still_open: Experiment) -> list[Experiment]:
    """With a rate made of series, which 0.3.0 and 0.4.0 plan differently, and as much as each admits."""
    is_old = not hasattr(Metric, "unmatched_name")
    route = r"\/r.*" if is_old else "/r.*"
    per = {"per": "requests_total"} | ({"counter": "added"} if hasattr(Metric, "counter") else {})
    error = Metric("lower", series=f'errors_total{{route=~"{route}"}}', **per)
    metrics = {"hit": Metric("higher"), "error": Metric("lower", series="errors_total", **per)}
    rate = replace(
        finished, name="rate", primary="hit", metrics=metrics, keep_raw_us=3000 * 86_400 * SECOND_US
    )
    routes = tuple(f"/r{number}" for number in range(100 if is_old else 80))
    labelled = {"hit": Metric("higher"), "route_error": error}
    return [
        rate,
        replace(rate, name="labelled", metrics=labelled, labels={"route": routes}),
        replace(still_open, name="open-rate", primary="hit", metrics=metrics),
    ]


def start_drivers(client: Client, install: Install, grid: Experiment, spool: Path) -> list[subprocess.Popen]:
    """Nodes with `on_flip`, in a cluster of their own. The experiment is still running at the end."""
    arms = {"control": {"size": 1}, "treatment": {"size": 2}}
    driven = replace(grid, name="driven", weights={"pool": 1}, blocks=100, **arms)
    if seal.LATEST_FORMAT >= 5:  # The killed cache leaves the roster, and the horizon still reaches the end.
        driven = replace(driven, lease_us=6 * SECOND_US, blocks=38)
    client.post("/v1/experiments", {"experiment": replace(driven, missing_after_us=5 * SECOND_US)})
    return [
        subprocess.Popen([sys.executable, "-c", DRIVER, name, install.config_path, spool / name])
        for name in (("killed", "shared", "own") if seal.LATEST_FORMAT < 5 else ("vanished", "own"))
    ]


def start_gauged(client: Client, install: Install, grid: Experiment, spool: Path) -> list[subprocess.Popen]:
    """Each flip leaves a doubt in the guard window, which format 6 widens by the gauge's reach."""
    metrics = grid.metrics | {"memory": Metric("lower", series="memory_bytes", gauge="sum")}
    arms = {"control": {"size": 1}, "treatment": {"size": 2}}
    gauged = replace(grid, name="gauged", weights={"gauges": 1}, metrics=metrics, **arms)
    client.post("/v1/experiments", {"experiment": gauged})
    exporter = subprocess.Popen([sys.executable, "-c", EXPORTER], stdout=subprocess.PIPE)
    scrape = "--scrape", f"http://127.0.0.1:{int(exporter.stdout.readline())}/", "--scrape-every", "500ms"
    (target := spool.with_name("target")).write_text('{"size": 1}')
    drive = (
        "--apply",
        f"cp /dev/stdin {target}",
        "--read",
        f"cat {target}",
        "--setting",
        "size",
        "--poll",
        "40ms",
    )
    return [exporter, command(install, "agent", "--cluster", "gauges", *scrape, *drive, "--state-dir", spool)]


def start_team(client: Client, grid: Experiment, spool: Path) -> tuple[Client, "switchback.Node"]:
    """What format 7 brought: a team, which screens candidates and has experiments that it will pause."""
    issue = {"sha256": token_hash(TEAM_TOKEN), "role": "admin", "clusters": ["team-*"], "label": "team"}
    client.post("/v1/credentials", issue)
    team = Client(replace(client.config, admin_token=TEAM_TOKEN))
    grid = replace(grid, weights={"team-01": 1})
    candidates = {"control": {"size": 1}, "candidates": {"fast": {"size": 2}, "slow": {"size": 3}}}
    for experiment in (
        replace(grid, name="resumed"),
        replace(grid, name="paused", block_us=3600 * SECOND_US, blocks=200),
        replace(grid, name="screened", block_us=SECOND_US, washout_us=0, blocks=64, **candidates),
    ):
        team.post("/v1/experiments", {"experiment": experiment})
    return team, switchback.connect(cluster="team-01", config=client.config, spool_dir=spool)


def serve_team(team: Client, node: "switchback.Node", turn: int) -> None:
    request = node.begin()
    arm, *_ = map(request.arm, ("screened", "resumed", "paused"))
    request.record(latency_ms={"fast": 8, "slow": 12}.get(arm, 10) + turn % 7 / 10, hit=turn % 2)
    if turn == 100:
        team.post("/v1/experiments/resumed/pause", {"reason": "a false alarm"})
    if turn == 200:
        team.post("/v1/experiments/resumed/resume", {})
    if turn == 300:
        team.post("/v1/experiments/paused/pause", {"reason": "an incident", "clusters": ["team-*"]})


def command(install: Install, *arguments: object) -> subprocess.Popen:
    program = Path(sys.executable).with_name("switchback")
    return subprocess.Popen(
        [program, *arguments], env=os.environ | {"SWITCHBACK_CONFIG": install.config_path}
    )


def fill(install: Install, spool: Path) -> dict[str, object]:
    client = Client(install.config)
    client.post("/v1/credentials", {"sha256": token_hash(TOKEN), "role": "admin", "label": "fixture"})
    client.post("/v1/retention", {"keep_us": 3650 * 86_400 * SECOND_US})
    finished = Experiment(
        name="finished",
        weights={"cache-01": 1},
        start_us=time.time_ns() // 1000 + 8 * SECOND_US,
        block_us=2 * SECOND_US,
        washout_us=SECOND_US // 2,
        blocks=14,
        seed=1,
        primary="latency_ms",
        metrics={"latency_ms": Metric("lower", (0.5,)), "hit": Metric("higher")},
    )
    halted = replace(finished, name="halted", lease_us=6 * SECOND_US, blocks=100)
    still_open = replace(finished, name="open", block_us=90 * SECOND_US, blocks=2)
    for experiment in finished, halted, still_open, *of_series(finished, still_open):
        client.post("/v1/experiments", {"experiment": experiment})
    client.post("/v1/experiments/halted/edit", {"experiment": replace(halted, blocks=200)})
    has_drivers = "shared" in inspect.signature(switchback.connect).parameters
    drivers = start_drivers(client, install, finished, spool) if has_drivers else []
    gauges = start_gauged(client, install, finished, spool) if seal.LATEST_FORMAT >= 6 else []
    nodes = [switchback.connect(cluster="cache-01", config=install.config, spool_dir=spool) for _ in range(6)]
    team = start_team(client, finished, spool) if seal.LATEST_FORMAT >= 7 else None
    time.sleep(max(0, finished.start_us / SECOND_US + 1 - time.time()))
    recorded, hits = 0, 0
    while time.time_ns() // 1000 < finished.start_us + 70 * SECOND_US:  # Long enough for a checkpoint.
        recorded, hits = recorded + 1, hits + (hit := recorded % 3 == 0)
        nodes[recorded % 6].begin().record(latency_ms=1 + recorded % 7 / 10, hit=int(hit))
        nodes[0].begin().arm("finished")  # The others never ask.
        if team:
            serve_team(*team, recorded)
        if recorded == 200:
            client.post("/v1/experiments/halted/halt")
        if recorded == 600 and drivers:
            drivers[0].kill()
        time.sleep(0.05)
    assert all(node.flush(30) for node in nodes)
    paths = [f"/v1/experiments/{name}/blocks" for name in ("finished", "halted", "rate", "labelled")]
    paths += ["/v1/experiments/gauged/blocks"] * bool(gauges)
    if team:
        assert team[1].flush(30)
        paths += [f"/v1/experiments/{name}/blocks" for name in ("resumed", "screened")]
    for driver in drivers + gauges:
        driver.kill()
        driver.wait()
    answers = {path: client.get(path) for path in [*paths, "/v1/histories", "/v1/credentials"]}
    driven = client.get("/v1/experiments/driven/blocks")["blocks"] if drivers else []
    return {"answers": answers, "recorded": recorded, "hits": hits, "driven": driven}


def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def forget_the_boot(data: Path) -> None:
    """In the same boot a server counts the real time since it stopped, whatever its wall clock is set to."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    with closing(sqlite3.connect(data / "server/metadata.sqlite")) as database, database:
        database.execute("PRAGMA journal_mode = PERSIST")
        (value,) = database.execute("SELECT value FROM entries WHERE key = 'servers/s1'").fetchone()
        assert boot in value
        value = value.replace(boot, b"0" * len(boot))
        database.execute("UPDATE entries SET value = ? WHERE key = 'servers/s1'", (value,))
        database.execute("UPDATE checksums SET of_value = ? WHERE key = 'servers/s1'", (crc32(value),))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        install = Install(Path(folder, "install"))
        install.up(1)
        try:
            expected = fill(install, Path(folder, "spool"))
            assert seal.LATEST_FORMAT < 6 or command(install, "backup", Path(folder, "backup")).wait() == 0
        finally:
            install.kill("s1")
        forget_the_boot(install.data("s1"))
        (install.data("s1") / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(sys.argv[1], "w:gz") as archive:
            archive.add(install.data("s1"), "s1", filter=anonymous)
            if Path(folder, "backup").exists():
                archive.add(Path(folder, "backup"), "backup", filter=anonymous)


if __name__ == "__main__":
    main()
