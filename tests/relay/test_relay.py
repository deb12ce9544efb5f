"""The relay itself: its crashes, its clients' mistakes, and its folder."""

import json
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from switchback.node._request import Appender
from switchback.node.relayed.protocol import IDLE, OPEN, SLOT_BYTES
from switchback.node.relayed.rows import ClientFile
from switchback.node.spool.page import Shape, definition
from switchback.node.spool.slots import SlotStates
from switchback.relay.tables import TRUSTED_US
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Close, Send, Threshold
from switchback.wire.stamp import Arm, Stamp, Status
from tests.relay.machine import SWITCHBACK, patched, receipts, told
from tests.waiting import strike, until

HELLO = {"type": "hello", "protocol": 1, "cluster": "cache-01", "name": "odd", "born_ns": 0}
STAMP = Stamp("eviction", 1, 0, Arm.CONTROL, Status.CONFIRMED)


def answer_to(machine, line):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(machine.folder / "socket"))
        connection.sendall((line if isinstance(line, bytes) else json.dumps(line).encode()) + b"\n")
        return json.loads(connection.recv(1 << 16).splitlines()[0])


def own_file(machine, name="odd"):
    """This test is then a client that has no connection."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(machine.folder / "socket"))
        connection.sendall(json.dumps(HELLO | {"name": name}).encode() + b"\n")
        welcome = json.loads(connection.recv(1 << 16).splitlines()[0])
        file = ClientFile(machine.folder, welcome["file"])
        file.state = OPEN
        return file, welcome["now_ns"]


def write(file, entries):
    start = SlotStates(memory := file.slot_memory(file.slots), SLOT_BYTES).claim(1 << 16)
    try:
        Appender(memory[start : start + SLOT_BYTES], 1 << 16).write(entries)
    except ValueError:
        write(file, entries)


def row(shape, time_ns):
    return b"".join(definition(1, shape)) + struct.pack("<dq", -1, time_ns // 1000 * 1000)


DAMAGE = {
    "noise": lambda file, path, now_ns: write(file, bytes(range(1, 161))),
    "truncated": lambda file, path, now_ns: subprocess.run(["truncate", "--size=0", path], check=True),
    "future": lambda file, path, now_ns: write(file, row(Shape((), ("n",)), 1 << 62)),
    "two stamps": lambda file, path, now_ns: write(file, row(Shape((STAMP, STAMP), ("n",)), now_ns)),
    "label": lambda file, path, now_ns: write(file, row(Shape((), ("n",), ("",)), now_ns)),
    "count": lambda file, path, now_ns: setattr(file, "unkept", -1),
}


def test_a_bad_file_is_refused_by_name_and_harms_no_other_client(machine, platform):
    good = machine.client()
    for number, (name, damage) in enumerate(DAMAGE.items()):
        file, now_ns = own_file(machine, name)
        good.serve(first=number, count=1)
        damage(file, machine.folder / file.name, now_ns)
        refusal = f"{file.name} of client {name!r} is refused"
        until(lambda refusal=refusal: refusal in machine.log_path.read_text())
    assert good.flush() and platform.values() == list(range(len(DAMAGE)))
    until(lambda: {each.node for each in told(platform, "dropped")} == DAMAGE.keys())


def test_a_client_is_missing_for_just_as_long_as_it_holds_its_refused_file(machine, platform):
    def lost():
        return told(platform, "dropped")

    def watermark_us():
        (stream,) = platform.streams.values()
        return decode_batch(stream.batches[max(stream.batches)]).watermark_us or 0

    file, _ = own_file(machine)
    file.unkept = -1
    until(lambda: len(lost()) > 2 and lost()[-1].from_us > lost()[0].to_us)
    file.release()
    until(lambda: watermark_us() > lost()[-1].to_us)


def test_a_bad_file_that_it_finds_at_its_start_is_refused_by_name(machine, platform):
    machine.stop_relay()
    (path := machine.folder / "clients" / f"cache-01.{'0' * 32}").write_text("nonsense")
    machine.start_relay()
    until(lambda: [each.node for each in told(platform, "dropped")] == [path.name])
    assert f"{path} is refused" in machine.log_path.read_text() and not path.exists()


def test_a_bad_hello_is_refused_with_its_reason(machine):
    for line, reason in [
        (b"GET / HTTP/1.1", "malformed"),
        (b'{"type": "hello", "name": "\xff"}', "malformed"),
        ({"type": "flush", "id": 1}, "hello"),
        (HELLO | {"protocol": 2}, "protocol 1"),
        (HELLO | {"cluster": "../x"}, "cluster"),
        (HELLO | {"name": "a\nb"}, "printable"),
        (HELLO | {"timens_offsets": f"monotonic {10**30} 0"}, "timens_offsets"),
    ]:
        assert reason in answer_to(machine, line)["message"]
    assert not machine.files()


@pytest.mark.parametrize("step", ["Spool.cut", "Clients._free", "Clients.post_answers"])
def test_a_relay_that_dies_at_any_step_of_a_cut_counts_each_row_and_death_once(machine, platform, step):
    client, victim = machine.client(), machine.client(name="victim")
    machine.stop_relay()
    client.serve(count=50)
    victim.serve(first=50, count=50)
    strike(victim.process, signal.SIGKILL)
    program = f"""
from switchback.relay.clients import Clients, Spool
def take(*arguments, real=Clients._take, **options):
    {step} = lambda *_, **__: os._exit(9)
    return real(*arguments, **options)
Clients._take = take"""
    for _ in range(2):
        assert machine.start(*patched(program), "relay", machine.folder).wait() == 9
    machine.start_relay()
    assert client.flush() and client.stats() == [50, 50, 0, 0]
    until(lambda: len(list(machine.folder.glob("switchback-*/*/*"))) == 1 and told(platform, "deaths"))
    assert platform.values() == list(range(100))
    assert [death.node for death in told(platform, "deaths")] == ["victim"]


@pytest.mark.parametrize("cuts", [1, 2])
def test_a_relay_that_dies_in_a_cut_on_a_full_disk_leaves_its_rows_to_the_next(machine, platform, cuts):
    machine.stop_relay()
    program = """
from switchback.relay.clients import Spool
def cut(spool, table, *arguments, real=Spool.cut, **options):
    return os._exit(9) if table.rows > 1 else real(spool, table, *arguments, **options)
Spool.cut = cut"""
    machine.start_relay(program=patched(program))
    client = machine.client()
    resource.prlimit(machine.relay.pid, resource.RLIMIT_FSIZE, (0, 0))
    for number in range(cuts):
        client.serve(first=number, count=1)
        assert client.flush()
    strike(machine.relay, signal.SIGSTOP)
    client.serve(first=cuts, count=10)
    machine.relay.send_signal(signal.SIGCONT)
    assert machine.relay.wait() == 9
    machine.start_relay()
    assert client.flush() and platform.values() == list(range(cuts + 10))


def test_a_client_that_was_connecting_when_its_relay_died_has_time_to_come_back(machine, platform):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(machine.folder / "socket"))
        connection.sendall(json.dumps(hello := HELLO | {"key": "1" * 32}).encode() + b"\n")
        welcome = json.loads(connection.recv(1 << 16).splitlines()[0])
        machine.stop_relay(signal.SIGKILL)
    machine.start_relay(program=patched("import switchback.relay.clients as c; c.RETURN_WAIT_US = 10**9"))
    other = machine.client()
    other.serve(count=1)
    assert other.flush() and not told(platform, "dropped")
    assert answer_to(machine, hello)["file"] == welcome["file"]


def test_an_unused_client_is_named_nowhere_though_a_cut_comes_before_it_takes_its_file(machine, platform):
    other = machine.client(name="other")
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(machine.folder / "socket"))
        connection.sendall(json.dumps(HELLO).encode() + b"\n")
        welcome = json.loads(connection.recv(1 << 16).splitlines()[0])
        other.serve(count=1)
        assert other.flush()
        file = ClientFile(machine.folder, welcome["file"])
        file.state = IDLE
        file.release()
    until(lambda: len(machine.files()) == 1)
    other.serve(count=1)
    assert other.flush() and [each.node for each in told(platform, "clients")] == ["other"]


def test_the_watermark_waits_for_rows_in_memory_but_not_for_ever(machine, platform):
    machine.stop_relay()
    machine.start_relay(program=patched("import switchback.relay.client as c; c.HELD_BEATS = 10"))
    machine.client()
    file, now_ns = own_file(machine)
    file.held_since_ns, held_us = now_ns, platform.now_us()
    (stream,) = platform.streams.values()
    until(lambda: stream.watermark_us > held_us + 500_000)
    assert stream.dropped[0].node == "odd" and stream.dropped[0].from_us < held_us + 500_000
    write(file, row(Shape((), ("n",)), now_ns))
    file.held_since_ns = 0
    until(lambda: any(each.count == 1 for each in stream.dropped))
    assert file.dropped == 1 and not platform.rows()


def test_rows_from_around_a_machines_sleep_go_with_their_clock_in_doubt(machine, platform):
    machine.stop_relay()
    sleep = (
        f"lambda real=c._measure_sleep_ns: real() - 11_000_000 * (not os.path.exists('{machine.folder}/z'))"
    )
    program = f"import switchback.relay.clock as c; c._measure_sleep_ns = {sleep}"
    machine.start_relay(program=patched(program))
    file, _ = own_file(machine)
    until(lambda: any(stream.watermark_us for stream in platform.streams.values()))
    strike(machine.relay, signal.SIGSTOP)
    write(file, row(Shape((STAMP,), ("n",)), file.trusted_until_ns - 3 * 10**9))
    (machine.folder / "z").touch()
    machine.relay.send_signal(signal.SIGCONT)
    until(platform.rows)
    assert any(isinstance(message, Send) and message.clock_in_doubt for _, message in platform.heard)


def test_each_cluster_has_one_stream_which_closes_with_a_relay_that_has_no_client(machine, platform):
    for cluster in "a", "b", "a":
        client = machine.client(cluster=cluster)
        client.serve(count=1)
        assert client.close()
    machine.stop_relay()
    assert machine.relay.wait() == 0
    found = [(stream.hello.cluster, len(stream.rows), stream.close) for stream in platform.streams.values()]
    assert found == [("a", 2, Close()), ("b", 1, Close())]


def test_no_receipt_comes_while_an_earlier_relay_s_table_may_be_followed(machine, platform):
    """The new relay cannot post to a file that it refuses."""
    file, _ = own_file(machine)
    until(lambda: any(stream.watermark_us for stream in list(platform.streams.values())))
    machine.stop_relay(signal.SIGKILL)
    file.unkept, platform.halted = -1, True
    killed_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    machine.start_relay(program=(SWITCHBACK,))
    until(lambda: receipts(platform))
    assert time.clock_gettime_ns(time.CLOCK_BOOTTIME) > killed_ns + TRUSTED_US * 1000


def test_a_halt_file_in_its_folder_halts_its_clients(machine):
    client = machine.client()
    (machine.folder / "switchback-halt").touch()
    until(lambda: client.begin() == ["control", {"policy": "lru"}])


def test_a_relay_that_is_cut_off_takes_its_clients_off_a_harmful_arm(machine, platform):
    def grant(stream, usual=platform.grant):
        limit = Threshold(arm=1, metric="treated", better="lower", limit=0.5, fewest=10)
        return replace(
            usual(stream), experiments=(replace(usual(stream).experiments[0], thresholds=(limit,)),)
        )

    platform.grant, platform.lease_us = grant, 900_000_000
    client = machine.client()
    platform.has_owner = lambda: False
    until(lambda: client.serve(count=20) or "treated is bad" in machine.log_path.read_text())
    until(lambda: client.begin() == ["control", {"policy": "lru"}])


def test_a_folder_that_will_not_do_gets_a_clear_error(machine):
    for folder, reason in (machine.folder, "Another relay"), (machine.folder / ("x" * 120), "too long"):
        result = subprocess.run([SWITCHBACK, "relay", folder], capture_output=True, text=True)
        assert result.returncode == 1 and reason in result.stderr and "Traceback" not in result.stderr
    assert machine.client()


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can be another user.")
def test_a_client_may_be_another_user(machine, platform):
    machine.folder.chmod(0o755)
    program = """
import os, switchback, switchback.node.relayed.client
connect = switchback.connect
os.setuid(65534)
with connect("cache-01") as node:
    node.begin().record(n=os.access(os.environ["SWITCHBACK_RELAY"] + "/clients", os.R_OK))
"""
    assert machine.start(sys.executable, "-c", program).wait() == 0
    until(lambda: platform.values() == [0])


def test_bad_hellos_that_are_left_in_its_folder_harm_nobody(machine, platform):
    machine.stop_relay()
    folder = machine.folder / "waiting"
    for key, change in ("1" * 32, {"protocol": 2}), ("2" * 32, {"timens_offsets": "?"}), ("3", {}):
        (folder / key).write_text(json.dumps(HELLO | {"key": key} | change))
    (folder / "empty").touch()
    os.mkfifo(folder / "pipe")
    for path in folder.iterdir():
        os.utime(path, (0, 0))
    machine.start_relay()
    client = machine.client()
    client.serve(count=1)
    assert client.flush() and not told(platform, "dropped") and not list(folder.iterdir())
