"""Real app servers, stopped as a deploy stops them, in front of a real Switchback server.

Each test deletes the spools once the app has exited, so nothing is left to adoption.
"""

import contextlib
import http.client
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.deploy.ports import free_ports
from tests.node.processes import create_and_await_start
from tests.waiting import until
from verification.harness.margins import Limit

BIN = Path(sys.executable).parent
CLUSTERS = [f"web-{number}" for number in range(50)]
EXPERIMENT = """
name = "trial"
clusters = {clusters}
start = "now"
block = "2s"
washout = "0s"
duration = "1h"
seed = 1
primary = "n"
auto_halt = false
arms = {{ control = {{}}, treatment = {{}} }}
metrics = {{ n = {{ better = "lower" }} }}
"""
# Until a new worker has set its own handlers, it has its master's, and loses a SIGTERM, SDK or not.
GUNICORN_CONFIG = """
import os, signal
def pre_fork(server, worker):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
def unblock():
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
def post_fork(server, worker):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    unblock()
os.register_at_fork(after_in_parent=unblock)
"""


class Trial:
    def __init__(self, folder: Path) -> None:
        self.install = Install(folder / "install")
        self.environment = {CONFIG_VARIABLE: str(self.install.config_path)}
        self.clusters = iter(CLUSTERS)
        self.install.up(1)
        self.start_s = create_and_await_start(self.install, EXPERIMENT, clusters=json.dumps(CLUSTERS))

    def ask(self, *words):
        command = [BIN / "switchback", *words, "--json"]
        return json.loads(subprocess.check_output(command, env=os.environ | self.environment))

    def sealed_counts(self, cluster: str, kills: int = 0) -> Counter:
        """Of all blocks up to now. None may have waited for a node or missed one. Only kills are deaths."""
        assert self.ask("nodes", cluster) == []
        last = int(time.time() - self.start_s) // 2

        def sealed():
            blocks = self.ask("blocks", "trial", "--cluster", cluster)
            return blocks if any(block["block"] >= last for block in blocks) else None

        blocks = until(sealed)
        assert not any(block["missing"] for block in blocks)
        assert sum((block["deaths"] or {}).get("count", 0) for block in blocks) == kills
        return sum((Counter(block["counts"]) for block in blocks), Counter())


@pytest.fixture(scope="module")
def trial(tmp_path_factory):
    trial = Trial(tmp_path_factory.mktemp("trial"))
    yield trial
    trial.install.kill("s1")


class App:
    def __init__(self, trial: Trial, folder: Path, command: str, **variables: str) -> None:
        self.trial, self.folder, self.cluster = trial, folder, next(trial.clusters)
        self.port = free_ports(())
        (folder / "gunicorn.conf.py").write_text(GUNICORN_CONFIG)
        shutil.copy(Path(__file__).with_name("shop.py"), folder)
        program, *words = shlex.split(command.format(port=self.port))
        homes = {"HOME": str(folder), "XDG_RUNTIME_DIR": str(folder), "PYTHONPATH": str(folder)}
        with open(folder / "log", "w") as log:
            self.process = subprocess.Popen(
                [BIN / program, *words],
                cwd=folder,
                env=os.environ | trial.environment | homes | {"CLUSTER": self.cluster} | variables,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        print((self.folder / "log").read_text())

    def get(self, path: str = "/") -> bytes | None:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)) as connection:
            try:
                connection.request("GET", path)
            except ConnectionRefusedError:
                return None
            return connection.getresponse().read()

    def await_workers(self, count: int) -> None:
        pids = set()
        with ThreadPoolExecutor(6) as pool:
            until(lambda: pids.update(pool.map(self.get, ["/pid"] * 6)) or len(pids) == count)

    def stop(self, number: int = signal.SIGTERM) -> int:
        self.process.send_signal(number)
        return self.process.wait(90)

    def counts(self, kills: int = 0) -> Counter:
        shutil.rmtree(self.folder / "spools")
        return self.trial.sealed_counts(self.cluster, kills)


GUNICORN = "gunicorn --bind 127.0.0.1:{port} --workers 2 "
UWSGI = "uwsgi --http-socket 127.0.0.1:{port} --module shop:wsgi "
DRAINING = {
    "uvicorn": ("uvicorn shop:asgi --port {port}", -signal.SIGTERM),
    "uvicorn-workers": ("uvicorn shop:asgi --port {port} --workers 2", 0),
    "hypercorn": ("hypercorn shop:asgi --bind 127.0.0.1:{port}", 0),
    "granian-asgi": ("granian --interface asginl --port {port} --workers 2 shop:asgi", 0),
    "granian-wsgi": ("granian --interface wsgi --port {port} --workers 2 --blocking-threads 2 shop:wsgi", 0),
    **{
        f"gunicorn-{name}{preload}": (f"{GUNICORN} {preload} {options}", 0)
        for preload in ("", "--preload")
        for name, options in {
            "sync": "shop:wsgi",
            "gthread": "--threads 4 shop:wsgi",
            "gevent": "-k gevent shop:wsgi",
            "uvicorn": "-k uvicorn_worker.UvicornWorker shop:asgi",
        }.items()
    },
}


@pytest.mark.parametrize("server", DRAINING)
def test_sigterm_drains_and_closes_every_stream(trial, tmp_path, server):
    command, status = DRAINING[server]
    with App(trial, tmp_path, command) as app, ThreadPoolExecutor() as pool:
        assert until(app.get) == b"sync"
        if server.startswith("granian"):  # Until its loop runs, a worker can lose SIGTERM, SDK or not.
            app.await_workers(2)
        assert [app.get() for _ in range(17)] + [app.get("/flush")] == [b"sync"] * 18
        draining = pool.submit(app.get, "/slow")
        until((tmp_path / "begun").exists)
        assert app.stop() == status
        assert draining.result() == b"sync"
        assert app.counts().total() == 20


@pytest.mark.parametrize("preload", ["", "--preload"])
def test_workers_that_serve_a_few_requests_each_are_confirmed(trial, tmp_path, preload):
    with App(trial, tmp_path, f"{GUNICORN} {preload} --max-requests 10 shop:wsgi", WAIT_READY=preload) as app:
        assert until(app.get) == b"sync"
        for _ in range(99):
            # A worker serves its ten within milliseconds, so all of them could be excluded at one flip.
            until(lambda: 0.15 < (time.time() - trial.start_s) % 2 < 1.85)
            assert app.get() == b"sync"
        assert app.stop() == 0
        counts = app.counts()
    assert counts.total() == 100
    assert counts["excluded"] < Limit(10)  # Those at a flip.


@pytest.mark.parametrize("wait_ready", ["", "yes"])
@pytest.mark.parametrize(
    "options",
    [
        "",
        "--processes 2 --master --die-on-term",
        "--processes 2 --threads 2 --master --die-on-term",
        "--processes 2 --master --die-on-term --lazy-apps",
        "--processes 2 --master --die-on-term --py-call-uwsgi-fork-hooks",
    ],
)
def test_uwsgi_stores_every_request(trial, tmp_path, options, wait_ready):
    with App(trial, tmp_path, UWSGI + options, WAIT_READY=wait_ready) as app:
        assert until(app.get) == b"sync"
        app.await_workers(2 if options else 1)  # One that is still loading outlives its signal, SDK or not.
        assert [app.get("/flush")] + [app.get() for _ in range(18)] == [b"sync"] * 19
        with ThreadPoolExecutor() as pool:
            pool.submit(app.get, "/slow")  # uWSGI does not drain, and skips Python's exit in a busy worker.
            until((tmp_path / "begun").exists)
            app.stop(signal.SIGTERM if options else signal.SIGINT)
        assert app.counts().total() in (20, 21)


@pytest.mark.parametrize("options", ["", "--master --die-on-term --lazy-apps"])
def test_uwsgi_stopped_in_the_middle_of_python_code_closes_too(trial, tmp_path, options):
    with App(trial, tmp_path, UWSGI + options) as app, ThreadPoolExecutor() as pool:
        assert until(app.get) == b"sync"
        pool.submit(app.get, "/spin")
        until((tmp_path / "begun").exists)
        app.stop(signal.SIGTERM if options else signal.SIGINT)
        assert app.counts().total() == 1


def test_uwsgi_that_inherited_ignored_signals_closes_too(trial, tmp_path):
    before = signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        app = App(trial, tmp_path, UWSGI)
    finally:
        signal.signal(signal.SIGINT, before)
    with app, ThreadPoolExecutor() as pool:
        assert until(app.get) == b"sync"
        pool.submit(app.get, "/spin")
        until((tmp_path / "begun").exists)
        app.stop(signal.SIGINT)
        assert app.counts().total() == 1


EVENTLET = """
import sys
{before}
import eventlet, eventlet.wsgi
eventlet.monkey_patch()
import shop
eventlet.wsgi.server(eventlet.listen(("127.0.0.1", int(sys.argv[1]))), shop.wsgi)
"""
GEVENT = """
import sys
{before}
from gevent import monkey, pywsgi
monkey.patch_all()
import shop
pywsgi.WSGIServer(("127.0.0.1", int(sys.argv[1])), shop.wsgi).serve_forever()
"""


@pytest.mark.parametrize("before", ["", "import shop"], ids=["patched first", "connected first"])
@pytest.mark.parametrize("program", [EVENTLET, GEVENT], ids=["eventlet", "gevent"])
def test_green_servers_work_as_they_do_alone(trial, tmp_path, program, before):
    (tmp_path / "green.py").write_text(program.format(before=before))
    with App(trial, tmp_path, "python green.py {port}") as app:
        assert until(app.get) == b"sync"
        with ThreadPoolExecutor(8) as pool:
            assert list(pool.map(app.get, ["/", "/flush"] * 12)) == [b"sync"] * 24
        assert app.stop() == -signal.SIGTERM
        assert app.counts().total() == 25


JOBS = """
import os, time
from pathlib import Path
from celery import Celery, platforms
if not os.environ.get("CONNECT_IN_JOB"):
    import shop

# Celery has the kernel kill a replacement child once the thread that forked it ends, which races its exit.
if not (last_hangs := os.environ.get("LAST_HANGS")):
    platforms.set_pdeathsig = lambda _: None

folders = {"data_folder_in": "queue", "data_folder_out": "queue"}
app = Celery(broker="filesystem://", broker_transport_options=folders)

@app.task(name="job")
def job(number):
    from shop import node
    request = node.begin()
    Path(f"begun-{number}").touch()
    time.sleep(number == 19)
    request.record(n=1)
    if last_hangs and len(list(Path().glob("begun-*"))) == 20:
        Path("hung").touch()
        time.sleep(900)

if __name__ == "__main__":
    for number in range(20):
        job.delay(number)
"""


def celery_with_20_jobs(trial, folder, options, **variables):
    (folder / "jobs.py").write_text(JOBS)
    (folder / "queue").mkdir()
    with App(trial, folder, "python jobs.py") as sender:
        assert sender.process.wait(90) == 0
    return App(trial, folder, f"celery -A jobs worker --prefetch-multiplier 20 {options}", **variables)


@pytest.mark.parametrize(
    ("options", "in_job"),
    [("-c 2", ""), ("-c 2", "yes"), ("-c 2 --max-tasks-per-child 5", ""), ("--pool threads -c 2", "")],
)
def test_celery_s_warm_shutdown_closes_every_stream(trial, tmp_path, options, in_job):
    with celery_with_20_jobs(trial, tmp_path, options, CONNECT_IN_JOB=in_job) as app:
        until(lambda: len(list(tmp_path.glob("begun-*"))) == 20)
        assert app.stop() == 0
        assert app.counts().total() == 20


def test_a_child_that_celery_kills_at_shutdown_is_a_death_and_one_that_it_recycles_is_none(trial, tmp_path):
    with celery_with_20_jobs(trial, tmp_path, "-c 1 --max-tasks-per-child 10", LAST_HANGS="yes") as app:
        until((tmp_path / "hung").exists)
        assert app.stop() == 0
        assert app.counts(kills=1).total() == 20
