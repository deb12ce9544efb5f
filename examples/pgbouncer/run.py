"""One experiment on a PgBouncer that three clusters share, through to its launch and handover.

It follows two recipes of docs/recipes.md: the pool's size, and a guardrail of bookings from SQL. Six searches
of 20 ms come at once. A pool of 2 serves them in three turns and a pool of 6 in one, so the truth is about
-20 ms. On the way, one of three Switchback servers is killed, and so is the agent of the query.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import switchback
from switchback.deploy.ports import free_ports

BIN, ROOT = Path(sys.executable).parent, Path(__file__).parents[2]
NOT_ROOT = ("unshare", "--map-user=1000") if os.geteuid() == 0 else ()
CLUSTERS, EVERY_S = ("web-1", "web-2", "web-3"), 0.1
BOOKED, BOOKED_IF_HARMED = 0.5, 0.3

EXPERIMENT = """
name = "shared"
clusters = ["web-1", "web-2", "web-3"]
start = "now"
block = "8s"
washout = "3s"
duration = "192s"
seed = 8271
primary = "latency_ms"
lease = "30s"
hold = "none"
settles_within = "3s"

[arms]
control = { pool_size = 2 }
treatment = { pool_size = 6 }

[metrics]
latency_ms = { better = "lower" }
booked = { better = "higher", margin = "20%", query = "warehouse" }
"""


async def run(*command: object, until_it_works: bool = False) -> str:
    async with asyncio.timeout(600):
        while True:
            words = list(map(str, command))
            done = await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
            if not done.returncode:
                return done.stdout
            if not until_it_works:
                raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
            Path("refusal").write_text(done.stdout + done.stderr)
            await asyncio.sleep(2)


class Programs(contextlib.ExitStack):
    def start(self, *command: object, **variables: object) -> subprocess.Popen:
        env = os.environ | {name: str(value) for name, value in variables.items()}
        with open("log", "a") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=env)
        self.callback(process.wait)
        self.callback(process.terminate)
        return process


async def start_database(programs: Programs) -> tuple[int, int]:
    """Return the ports of PostgreSQL and of PgBouncer."""
    bin, behind, port = (BIN / "postgres").resolve().parent, free_ports(()), free_ports(())
    await run(*NOT_ROOT, bin / "initdb", "-NU", "admin", "data")
    programs.start(*NOT_ROOT, bin / "postgres", "-FD", "data", "-h", "127.0.0.1", "-k", "", "-p", behind)
    await run("psql", "-p", behind, "-c", "CREATE DATABASE shop", "postgres", until_it_works=True)
    table = "CREATE TABLE searches (cluster text, at timestamptz, booked bool)"
    await run("psql", "-p", behind, "-c", table, "-c", "CREATE INDEX ON searches (cluster, at)", "shop")
    Path("pool.ini").write_text("default_pool_size = 2\n")
    Path("users.txt").write_text('"admin" ""\n')
    Path("pgbouncer.ini").write_text(
        f"[databases]\nfares = host=127.0.0.1 port={behind} dbname=shop\n[pgbouncer]\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = trust\n"
        "auth_file = users.txt\nadmin_users = admin\npool_mode = transaction\n%include pool.ini\n"
    )
    programs.start(*NOT_ROOT, "pgbouncer", "-q", "pgbouncer.ini")
    await run("psql", "-p", port, "-c", "SELECT 1", "fares", until_it_works=True)
    return behind, port


async def search(node: switchback.Node, cluster: str, port: int, is_harmful: bool) -> None:
    """On a connection of its own, which speaks just enough of PostgreSQL's protocol."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)

    async def send(kind: bytes, body: bytes) -> None:
        writer.write(kind + struct.pack("!i", len(body) + 4) + body)
        while kind != b"Z":
            kind, size = struct.unpack("!ci", await reader.readexactly(5))
            if (said := await reader.readexactly(size - 4)) and kind == b"E":
                raise RuntimeError(said)

    with contextlib.closing(writer):
        await send(b"", struct.pack("!i", 3 << 16) + b"user\0admin\0database\0fares\0\0")
        while True:
            await asyncio.sleep(EVERY_S - time.time() % EVERY_S)
            request, began_s = node.begin(), time.monotonic()
            is_harmed = is_harmful and "6" in Path("pool.ini").read_text()
            booked = random.random() < (BOOKED_IF_HARMED if is_harmed else BOOKED)
            await send(
                b"Q",
                f"INSERT INTO searches SELECT '{cluster}', now(), {booked} FROM pg_sleep(0.02)\0".encode(),
            )
            request.record(latency_ms=1000 * (time.monotonic() - began_s))


async def experiment(programs: Programs, behind: int, port: int) -> dict:
    script, agent = ROOT / "examples/targets/pgbouncer.py", ("switchback", "agent", "--cluster", "web-*")
    driving = "--apply", f"{script} apply fares pool.ini", "--read", f"{script} read fares pool.ini"
    programs.start(
        *agent, "--name", "pgbouncer", "--setting", "pool_size", *driving, "--poll=200ms", PGPORT=port
    )
    Path("bookings.sql").write_text(
        re.findall("```sql\n(.*?)```", (ROOT / "docs/recipes.md").read_text(), re.S)[0]
    )
    query = "--query", "psql -XAtq -v ON_ERROR_STOP=1 -f bookings.sql shop", "--arrives-within", "10s"
    asking = programs.start(*agent, "--name", "warehouse", *query, PGPORT=behind)
    Path("shared.toml").write_text(EXPERIMENT)
    await asyncio.sleep(10)
    print(await run("switchback", "create", "--check", "shared.toml", until_it_works=True), file=sys.stderr)
    await run("switchback", "create", "shared.toml")

    await asyncio.sleep(60)
    for pid in json.loads(await run("switchback", "status", "--json"))["servers"][0]["pids"]:
        os.kill(pid, signal.SIGKILL)
    await asyncio.sleep(30)
    asking.kill()
    asking.wait()
    programs.start(*agent, "--name", "warehouse", *query, PGPORT=behind)
    await asyncio.sleep(120)

    results = json.loads(await run("switchback", "results", "shared", "--wait", "--json"))
    print(await run("switchback", "results", "shared"), file=sys.stderr)
    blocks = json.loads(await run("switchback", "blocks", "shared", "--json"))
    report = {key: results[key] for key in ("verdict", "effect", "low", "high")} | {
        "blocks": len(blocks),
        "blocks_with_gaps": sum(bool(each["missing"]) for each in blocks),
        "audit_ok": json.loads(await run("switchback", "audit", "shared", "--json"))["ok"],
    }
    if results["verdict"] == "better":
        print(await run("switchback", "launch", "shared", "--guard-for", "20s"), file=sys.stderr)
        print(
            await run("switchback", "launch", "shared", "--hand-over", until_it_works=True), file=sys.stderr
        )
        await asyncio.sleep(45)
    return report


async def whole(programs: Programs, is_harmful: bool) -> dict:
    behind, port = await start_database(programs)
    nodes = {cluster: switchback.connect(cluster) for cluster in CLUSTERS}
    async with asyncio.TaskGroup() as tasks:
        load = [tasks.create_task(search(nodes[each], each, port, is_harmful)) for each in 2 * CLUSTERS]
        with Programs() as agents:
            report = await experiment(agents, behind, port)
        for each in load:
            each.cancel()
    for node in nodes.values():
        node.close()
    return report | {"left_without_agents": Path("pool.ini").read_text().strip()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--harm", action="store_true", help="make treatment lose bookings, which only SQL shows"
    )
    is_harmful = parser.parse_args().harm
    with (
        tempfile.TemporaryDirectory(prefix="pgbouncer-") as folder,
        contextlib.chdir(folder),
        Programs() as programs,
    ):
        os.environ.update(SWITCHBACK_CONFIG=f"{folder}/install/client.toml", SWITCHBACK_SPOOL=folder)
        os.environ.update(PATH=f"{BIN}:{os.environ['PATH']}", PGHOST="127.0.0.1", PGUSER="admin")
        programs.callback(subprocess.run, ["switchback", "down", "install"], stdout=sys.stderr)
        subprocess.run(["switchback", "up", "install", "--servers", "3"], stdout=sys.stderr, check=True)
        report = asyncio.run(whole(programs, is_harmful))
    print(json.dumps(report, indent=2))
    wanted = ("harmful", "default_pool_size = 2") if is_harmful else ("better", "default_pool_size = 6")
    sys.exit((report["verdict"], report["left_without_agents"]) != wanted)


if __name__ == "__main__":
    main()
