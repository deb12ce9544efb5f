"""Each recipe of docs/recipes.md as printed, but for its ports and times, on the real program."""

import os
import re
import shlex
import shutil
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import switchback
from tests.agent.rig import BIN, ROOT, Agent, free_port, program
from tests.contracts.targets.fleet import CONTROL, TREATMENT
from tests.waiting import until

pytestmark = pytest.mark.wall_clock
COMMON, *SECTIONS = (ROOT / "docs/recipes.md").read_text().split("\n## ")
CLUSTERS = "web-1", "web-2", "web-3"
NOT_ROOT = ("unshare", "--map-user=1000") if os.geteuid() == 0 else ()
VALUES = {CONTROL: 1, TREATMENT: 2}


def block(language, text):
    return re.search(rf"```{language}\n(.*?)```", text, re.DOTALL)[1]


def get(port, path="/", **headers):
    with build_opener(ProxyHandler({})).open(
        Request(f"http://127.0.0.1:{port}{path}", None, headers)
    ) as reply:
        return reply.read()


def postgres(rig):
    """Return its port."""
    bin, data = Path(program("postgres")).resolve().parent, rig.folder / "data"
    subprocess.run([*NOT_ROOT, bin / "initdb", "-NU", "admin", data], check=True, capture_output=True)
    rig.start(*NOT_ROOT, bin / "postgres", "-D", data, "-h", "127.0.0.1", "-k", "", "-p", port := free_port())
    return port


def pgbouncer(rig, port, _):
    """Each returns what tells the arm that is serving, by how the program behaves."""
    behind = postgres(rig)
    (rig.folder / "pool.ini").write_text("default_pool_size = 2\n")
    (rig.folder / "users.txt").write_text('"admin" ""\n')
    (rig.folder / "pgbouncer.ini").write_text(
        f"[databases]\nfares = host=127.0.0.1 port={behind} dbname=postgres\n[pgbouncer]\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = trust\n"
        "auth_file = users.txt\nadmin_users = admin\npool_mode = transaction\n%include pool.ini\n"
        "server_login_retry = 0.2\n"
    )
    rig.start(*NOT_ROOT, program("pgbouncer"), "-q", "pgbouncer.ini")
    psql = program("psql"), "-XAt", "-h", "127.0.0.1", "-p", str(port), "-U", "admin", "-c"

    def served():
        subprocess.run([*psql, "SELECT 1", "fares"], capture_output=True, check=True)
        shown = subprocess.check_output([*psql, "SHOW CONFIG", "pgbouncer"], text=True)
        return {"2": CONTROL, "6": TREATMENT}[re.search(r"^default_pool_size\|(\d+)", shown, re.MULTILINE)[1]]

    return served


def haproxy(rig, port, _):
    one, other = free_port(), free_port()
    (rig.folder / "haproxy.cfg").write_text(
        "global\n  nbthread 1\n  hard-stop-after 5s\n"
        "defaults\n  mode http\n  timeout connect 60s\n  timeout client 60s\n  timeout server 60s\n"
        f"frontend in\n  bind 127.0.0.1:{port}\n  default_backend fares\n"
        f"backend fares\n  balance roundrobin\n  server a 127.0.0.1:{one}\n  server b 127.0.0.1:{other}\n"
        + "".join(
            f"frontend {name}\n  bind 127.0.0.1:{each}\n"
            f"  http-request return content-type text/plain string {name}\n"
            for name, each in (("a", one), ("b", other))
        )
    )
    rig.start(program("haproxy"), "-W", "-q", "-S", "unix@master.sock", "-f", "haproxy.cfg")
    return lambda: TREATMENT if get(port) == get(port) else CONTROL


def nginx(rig, port, text):
    (rig.folder / "switchback.conf").write_text(block("nginx", text))
    temporary = "".join(
        f"{each}_temp_path t;" for each in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (rig.folder / "nginx.conf").write_text(
        f"daemon off; pid nginx.pid; events {{}} http {{ {temporary} access_log off; gzip on; gzip_types *;"
        f"server {{ listen 127.0.0.1:{port}; include switchback.conf;"
        f'location / {{ return 200 "{"fares " * 600}"; }} }} }}'
    )
    rig.start(*NOT_ROOT, program("nginx"), "-p", f"{rig.folder}/", "-c", "nginx.conf", "-e", "stderr")
    fastest = until(lambda: answer_of(lambda: get(port, **{"Accept-Encoding": "gzip"})))
    return lambda: CONTROL if get(port, **{"Accept-Encoding": "gzip"}) == fastest else TREATMENT


def memcached(rig, port, _):
    rig.start(*NOT_ROOT, program("memcached"), "-l", "127.0.0.1", "-p", port, "-t", 1)

    def served():
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"stats settings\r\nquit\r\n")
            return CONTROL if "lru_segmented yes" in connection.makefile().read() else TREATMENT

    return served


def answer_of(served):
    with suppress(OSError, subprocess.CalledProcessError):
        return served()


@pytest.mark.parametrize("start", [pgbouncer, haproxy, nginx, memcached], ids=lambda each: each.__name__)
def test_a_recipe_counts_each_arm_only_while_it_serves_and_is_halted(rig, monkeypatch, start):
    (text,) = (each for each in SECTIONS if f"./{start.__name__}.py" in each)
    shutil.copy(ROOT / f"examples/targets/{start.__name__}.py", rig.folder)
    served = start(rig, port := free_port(), text)
    until(lambda: answer_of(served) == CONTROL)
    variables, _, options = re.sub(r"6432|8080|11211", str(port), block("sh", text)).partition(
        "switchback agent"
    )
    monkeypatch.setenv("PATH", str(BIN), prepend=os.pathsep)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    for each in variables.split():
        monkeypatch.setenv(*each.split("="))
    nodes, done, seen = [switchback.connect(each) for each in CLUSTERS], threading.Event(), []

    def serve():
        while not done.wait(0.1):
            for node in nodes:
                (request := node.begin()).arm("shared")
                seen.append(answer_of(served))
                request.record(latency_ms=VALUES.get(seen[-1], 9))

    def counted():
        blocks = ((each, each["metrics"].get("latency_ms")) for each in rig.json("blocks", "shared"))
        found = {(b["cluster"], b["arm"], x["sum"] / x["count"]) for b, x in blocks if x and x["count"]}
        return len({each[:2] for each in found}) == 6 and found

    quick = block("toml", COMMON).replace('"20m"', '"6s"').replace('"5m"', '"3s"').replace('"14d"', '"1h"')
    (file := rig.folder / "shared.toml").write_text(f'hold = "none"\n{quick}\n{block("toml", text)}')
    assert all(node.wait_ready(90) for node in nodes)
    (app := threading.Thread(target=serve)).start()
    try:
        Agent(rig, *shlex.split(options.replace("within 2m", "within 3s")), "--poll=300ms", "--timeout=20s")
        until(lambda: "flip together" in rig.cli("create", "--check", file, check=False).stdout)
        until(lambda: rig.cli("create", "--check", file, check=False).returncode == 0)
        rig.cli("create", file)
        assert until(counted) == {(name, *each) for name in CLUSTERS for each in VALUES.items()}
        until(lambda: seen[-1] == TREATMENT)
        until(lambda: rig.cli("halt", "shared", check=False).returncode == 0)
    finally:
        done.set()
        app.join()
        for node in nodes:
            node.close()
    assert served() == CONTROL
