"""However a stream ends, whatever next uses its folder tells the servers how far they had answered it."""

import asyncio
import shutil
import signal

import pytest
from msgspec.structs import replace

import switchback
from switchback.node.spool import last_answer
from switchback.node.spool.backlog import Backlog
from switchback.wire.messages import Hello, Refuse
from tests.node.processes import run
from tests.relay.machine import patched
from tests.waiting import until

JOB = "node = switchback.connect('cache-01'); node.begin().record(n=1); assert node.flush(90)\n"


@pytest.fixture
def language():
    return "python"


@pytest.fixture(autouse=True)
def grants_name_the_install(platform, monkeypatch):
    grant = platform.grant
    monkeypatch.setattr(platform, "grant", lambda stream: replace(grant(stream), install_epoch=0))


def times_told(platform, stream):
    hellos = (each for _, each in list(platform.heard) if isinstance(each, Hello))
    return sum(each.stream == stream and each.is_forwarder and bool(each.answered) for each in hellos)


def served_by_a_relay(machine, platform):
    client = machine.client()
    client.serve(count=1)
    assert client.flush() and client.end()
    (stream,) = platform.streams
    return stream


@pytest.mark.parametrize("then", ["has a client", "is given the cluster", "stays idle"])
def test_a_relay_that_stopped_in_order(machine, platform, then):
    stream = served_by_a_relay(machine, platform)
    machine.stop_relay()
    assert platform.streams[stream].close
    machine.start_relay(*["--cluster", "cache-01"] * (then == "is given the cluster"))
    if then == "has a client":
        machine.client()
    until(lambda: times_told(platform, stream))
    if then == "stays idle":
        machine.stop_relay()
        assert list(machine.folder.glob("*/.answered-*"))
    else:
        until(lambda: not list(machine.folder.glob("*/.answered-*")))


def test_a_relay_whose_stream_closed_for_being_idle(machine, platform):
    machine.stop_relay()
    platform.interval_us, platform.tick_s = (
        10_000_000,
        0,
    )  # So that there are moments with no batch on its way.
    hasty = "import switchback.relay.service as s; s.IDLE_US = 0"
    machine.start_relay(program=patched(hasty))
    stream = served_by_a_relay(machine, platform)
    until(lambda: platform.sessions[1:])
    platform.sessions[1].send(Refuse("unavailable", "this server is stopping"))
    until(lambda: times_told(platform, stream) > 1)


def test_a_job_that_ends_before_the_note_is_heard_does_not_replace_it(platform, monkeypatch):
    async def unheard(path, link_config):
        await asyncio.Event().wait()

    run(JOB)
    (first,) = platform.streams
    with monkeypatch.context() as patch:
        patch.setattr(last_answer, "_tell", unheard)
        with switchback.connect("cache-01") as node:
            node.begin().record(n=2)
            assert node.flush(90)
    (second,) = platform.streams.keys() - {first}
    with switchback.connect("cache-01"):
        until(lambda: times_told(platform, first) and times_told(platform, second))


def test_a_spool_on_another_machine_that_has_nothing_to_send(platform, spools, tmp_path, monkeypatch):
    run(JOB + "node.begin().record(n=2); assert node.flush(90); os.kill(os.getpid(), 9)", -signal.SIGKILL)
    (stream,) = platform.streams
    shutil.copytree(spools, tmp_path / "copy")
    monkeypatch.setattr(Backlog, "set_aside", lambda backlog, _: backlog.entries.clear())
    with switchback.connect("cache-01", spool_dir=tmp_path / "copy"):
        until(lambda: times_told(platform, stream))
