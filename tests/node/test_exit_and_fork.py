"""Real processes that exit, are killed, and fork."""

import os
import signal
import socket
import subprocess
import sys
import urllib.request
from collections import defaultdict

import pytest

import switchback
from switchback.wire.messages import Close
from switchback.wire.stamp import Arm, Status
from tests.node.processes import python, run
from tests.waiting import until

RECORD = """
node = switchback.connect("cache-01")
assert node.wait_ready(90)
for number in range(1000):
    node.begin().record(n=number)
"""


def closed_streams(platform) -> list[Close]:
    return [stream.close for stream in list(platform.streams.values()) if stream.close]


def test_exit_sends_the_last_interval(platform):
    result = run(RECORD)
    with switchback.connect("cache-01"):  # On a machine too busy for the flush at exit, this finishes it.
        until(lambda: closed_streams(platform) == [Close()])
    assert platform.values() == list(range(1000))
    assert "Traceback" not in result.stderr


def test_exit_needs_no_adopter(platform):
    run("import switchback.node.process\nswitchback.node.process.EXIT_TIMEOUT_S = 60" + RECORD)
    assert (platform.values(), closed_streams(platform)) == (list(range(1000)), [Close()])


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_exit_by_a_signal_loses_nothing(platform, spools, number):
    run(RECORD + f"os.kill(os.getpid(), {int(number)})", returncode=-number)
    with switchback.connect("cache-01"):
        until(lambda: closed_streams(platform) == [Close()] and len(list(spools.glob("*/*/*"))) == 1)
    assert platform.values() == list(range(1000))


def test_exit_by_a_kill_at_any_moment_leaves_an_unbroken_run(platform):
    program = """
        node = switchback.connect("cache-01")
        for number in range(10**9):
            node.begin().record(n=number)
            if number % 100 == 99:
                os.write(1, b"%d\\n" % number)
                time.sleep(0.002)
    """
    with switchback.connect("cache-01"):
        for kills, lines in enumerate((1, 90, 700), start=1):
            with subprocess.Popen(python(program), stdout=subprocess.PIPE) as process:
                returned = [int(process.stdout.readline()) for _ in range(lines)][-1]
                process.kill()
            until(lambda kills=kills: len(closed_streams(platform)) == kills)
            stream = [each for each in platform.streams.values() if each.close][-1]
            numbers = sorted(row.values["n"] for row in stream.rows)
            assert numbers == list(range(len(numbers)))
            assert len(numbers) > returned or stream.close.lost_until_us


def test_a_live_process_s_spool_is_left_alone(platform):
    with switchback.connect("cache-01") as node:
        node.begin().record(n=1)
        run("node = switchback.connect('cache-01'); assert node.wait_ready(90) and node.close(90)")
        assert node.flush(90)
        assert len(platform.sessions) == len(platform.streams) == 2


def test_fork_gives_the_child_its_own_stream_and_leaves_the_parent_as_it_was(platform):
    result = run("""
        import gc
        node = switchback.connect("cache-01")
        assert node.wait_ready(90)
        begin, parent = node.begin, node.stats().stream
        for number in range(10):
            begin().record(n=number)
        for child in range(1, 6):
            unfinished = begin()
            if not (pid := os.fork()):
                unfinished.record(n=100 * child)
                begin().record(n=100 * child + 1)
                gc.collect()
                assert node.flush(90) and node.close(90)
                assert node.stats().recorded == 2 and node.stats().stream != parent
                sys.exit()
            assert os.waitpid(pid, 0)[1] == 0
        begin().record(n=10)
        assert node.flush(90) and node.close(90)
        assert (node.stats().stream, node.stats().recorded) == (parent, 11)
    """)
    children = [100 * child + number for child in range(1, 6) for number in (0, 1)]
    assert platform.values() == [*range(11), *children]
    assert len(platform.sessions) == len(closed_streams(platform)) == 6
    assert "Traceback" not in result.stderr


def test_fork_for_a_subprocess_registers_nothing_and_stops_nothing(platform):
    run("""
        node = switchback.connect("cache-01")
        assert node.wait_ready(90)
        for number in range(20):
            subprocess.run(["true"], preexec_fn=os.getpid if number % 2 else None, check=True)
            if not (pid := os.fork()):
                sys.exit()
            os.waitpid(pid, 0)
            node.begin().record(n=number)
            assert node.flush(90)
    """)
    assert (platform.values(), len(platform.sessions)) == (list(range(20)), 1)


def test_fork_a_surviving_child_does_not_keep_its_dead_parent_alive(platform):
    program = RECORD + "os.kill(os.getpid(), signal.SIGKILL) if os.fork() else sys.stdin.read()"
    with subprocess.Popen(python(program), stdin=subprocess.PIPE) as parent:
        parent.wait()
        until(lambda: platform.sessions[0].hung_up)
        with switchback.connect("cache-01"):
            until(lambda: closed_streams(platform))
    assert platform.values() == list(range(1000))


def test_fork_multiprocessing_workers_are_finished_by_their_parent(platform):
    program = """
        import multiprocessing
        node = switchback.connect("cache-01")
        def work(number):
            node.begin().record(n=number)
        with multiprocessing.get_context("fork").Pool(3) as pool:
            pool.map(work, range(300))
        sys.stdin.read()
    """
    with subprocess.Popen(python(program), stdin=subprocess.PIPE):
        until(lambda: len(platform.values()) >= 300)
    assert platform.values() == list(range(300))


APPLICATION = """
import switchback

node = switchback.connect("cache-01")
assert node.wait_ready(90)
node.begin().record(n=-1)

def application(environment, start_response):
    node.begin().record(n=int(environment["QUERY_STRING"]))
    start_response("200 OK", [])
    return [b"ok"]
"""


def test_fork_workers_of_a_preloading_gunicorn_keep_flipping(platform, tmp_path):
    (tmp_path / "shop.py").write_text(APPLICATION)
    sent = 0

    def workers_that_flipped() -> list[int]:
        """Send some requests, and return the pids of open streams that confirmed both arms, twice."""
        nonlocal sent
        for _ in range(10):
            opener.open(f"http://127.0.0.1:{port}/?{sent}", timeout=90).close()
            sent += 1
        pids = []
        for stream in list(platform.streams.values()):
            blocks = defaultdict(set)
            for stamp in (stamp for row in list(stream.rows) for stamp in row.stamps):
                if stamp.status is Status.CONFIRMED:
                    assert stamp.arm == platform.pattern[stamp.block % 2]
                    blocks[stamp.arm].add(stamp.block)
            if not stream.close and all(len(blocks[arm]) >= 2 for arm in Arm):
                pids.append(int(stream.hello.node.rpartition(":")[2]))
        return [pid for pid in pids if pid != master.pid]  # Its stream has the young workers' rows.

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port, descriptor = listener.getsockname()[1], listener.fileno()
        options = ["--preload", "--workers", "2", "--bind", f"fd://{descriptor}", "shop:application"]
        environment = {**os.environ, "HOME": str(tmp_path), "XDG_RUNTIME_DIR": str(tmp_path)}
        command = [sys.executable, "-m", "gunicorn", *options]
        with subprocess.Popen(command, cwd=tmp_path, env=environment, pass_fds=[descriptor]) as master:
            try:
                until(lambda: len(workers_that_flipped()) == 2)
                victim = workers_that_flipped()[0]
                os.kill(victim, signal.SIGKILL)
                until(lambda: closed_streams(platform))
                until(lambda: len(workers_that_flipped()) == 2)
            finally:
                master.terminate()
    with switchback.connect("cache-01"):
        until(lambda: closed_streams(platform) == [Close()] * 4)
    assert platform.values() == list(range(-1, sent))
