"""What every client of a relay must do. tests/contracts/clients has the rules for all clients."""

import os
import resource
import signal
import struct
import subprocess
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from switchback.node.relayed.protocol import FILE_BYTES, SLOT_BYTES, SLOTS_AT
from switchback.node.sdk import WELCOME_WAIT_S
from switchback.wire.batch import decode_batch
from switchback.wire.labels import labels_in
from switchback.wire.stamp import Status
from tests.contracts.clients.kinds import RELAYED
from tests.node.servers import CONTROL, TREATMENT
from tests.relay.machine import PATIENT_S, duties, last_report, receipts, told
from tests.waiting import strike, until

TREATED, UNSTAMPED = ["treatment", TREATMENT], ["control", {}]


@pytest.fixture(params=RELAYED)
def language(request):
    return request.param


@pytest.mark.parametrize("language", [*RELAYED, "virtual_threads"])
def test_every_row_of_many_threads_and_processes_counts_once_under_the_arm_that_it_got(machine, platform):
    platform.pattern = b"\1\0"
    clients, sent = [machine.client(name=f"app-{number}") for number in range(3)], 0
    while len({row.values["treated"] for row in platform.rows()}) < 2:
        for client in clients:
            client.send("serve", experiment="eviction", first=sent, count=20_000, threads=8)
            sent += 20_000
        assert all(client.answer() is None and client.flush() for client in clients)
    assert platform.values() == list(range(sent))
    assert all(row.values["treated"] == (row.stamps[0].arm if row.stamps else 0) for row in platform.rows())
    confirmed = {s for row in platform.rows() for s in row.stamps if s.status is Status.CONFIRMED}
    assert confirmed and all(stamp.arm == platform.pattern[stamp.block % 2] for stamp in confirmed)
    assert [client.stats() for client in clients] == [[sent // 3, sent // 3, 0, 0]] * 3
    assert all(client.finish() and client.end() for client in clients) and len(platform.streams) == 1
    until(lambda: len(told(platform, "clients")) == 6 and not machine.files())
    assert {each.node for each in told(platform, "clients")} == {"app-0", "app-1", "app-2"}
    assert not (told(platform, "deaths") or told(platform, "dropped"))


def test_a_new_process_has_its_arm_at_once_and_hears_of_a_halt(machine, platform):
    """A JVM's first `connect` takes 0.6 s of CPU to load its classes, so only a later one must be quick."""

    def connects_quickly(driver):
        asked_s = time.monotonic()
        assert driver.connect(cluster="cache-01")
        return time.monotonic() - asked_s < WELCOME_WAIT_S

    def new_with_its_arm():
        (driver := machine.driver()).flips()
        was_quick, has_arm = connects_quickly(driver), driver.begin() == TREATED
        assert has_arm or not was_quick, "It may go without only once it has waited for the relay."
        return has_arm and driver

    machine.client()
    client = until(new_with_its_arm)
    until(lambda: client.close() and connects_quickly(client))
    assert client.begin() == TREATED
    assert client.begin(experiment="other") == UNSTAMPED
    platform.halted = True
    platform.announce()
    until(lambda: client.begin() == ["control", CONTROL])
    client.record(values={"n": 1})
    assert client.flush() and platform.rows()[0].stamps[0].status is Status.HALTED
    until(lambda: receipts(platform) == ("eviction",))


def test_it_knows_each_of_several_arms_by_its_name(machine, platform):
    names, settings = ("control", "lfu", "arc"), (CONTROL, TREATMENT, {"policy": "arc"})

    def grant(stream, usual=platform.grant):
        (experiment,) = (granted := usual(stream)).experiments
        runs = tuple(replace(run, settings=settings, names=names) for run in experiment.runs)
        return replace(granted, experiments=(replace(experiment, runs=runs),))

    platform.grant, platform.pattern = grant, b"\1\2\0"
    client, applier = machine.client(), machine.client(applies=True)
    for arm in 1, 2:
        wanted = [names[arm], settings[arm]]
        until(lambda wanted=wanted: client.begin() == wanted)
        client.record(values={"n": arm})
        until(lambda wanted=wanted: ["eviction", *wanted] in applier.flips())
    assert client.flush()
    assert sorted((row.values["n"], row.stamps[0].arm) for row in platform.rows()) == [(1, 1), (2, 2)]


def test_a_pause_across_a_flip_mislabels_no_request(machine, platform):
    """SIGSTOP stops every thread, as a garbage collector may."""
    client = machine.client(applies=True)
    until(lambda: client.begin() == TREATED)
    client.flips(fails=True)  # So the process keeps treatment's settings after the pause.
    strike(client.process, signal.SIGSTOP)
    platform.pattern = b"\0"
    platform.announce()
    flipped_us = platform.now_us() + platform.block_us
    until(lambda: platform.now_us() > flipped_us)
    client.process.send_signal(signal.SIGCONT)
    client.record(values={"n": 0})
    until(lambda: client.begin() != TREATED)
    client.record(values={"n": 1})
    assert client.flush()
    paused, later = sorted(platform.rows(), key=lambda row: row.values["n"])
    assert paused.stamps[0].arm == 1
    assert all(stamp.status is not Status.CONFIRMED for stamp in later.stamps)


def test_bad_arguments_are_refused(machine):
    driver = machine.driver()
    assert not driver.connect(cluster="a/b")
    assert not driver.connect(cluster="a", name="x" * 129)
    assert not driver.connect(cluster="a", labels={"1st": "x"})


def test_labels_keep_their_text_and_their_limits(machine, platform):
    platform.block_us, platform.start_us = 1 << 40, platform.now_us()
    client = machine.client(labels={"zone": "a", "tier": "1"})
    given = [{"route": 'é "x"', "tier": ""}, {"route": "\n"}, {"no good": "x"}]
    for labels in given + [{"route": f"/{number}"} for number in range(250)]:
        client.begin()
        client.record(values={"n": client.stats()[0], "x" * 200: 1}, labels=labels)
    assert client.flush()
    found = [labels_in(row.values) for row in sorted(platform.rows(), key=lambda row: row.values["n"])]
    assert found[0] == {"zone": "a", "route": 'é "x"'}
    assert found[1:3] == [{"zone": "a", "tier": "1", "route": ""}, {"zone": "a", "tier": "1", "": ""}]
    assert [each["route"] for each in found[3:]] == [f"/{number}" for number in range(199)] + [""] * 51


def test_it_tells_of_requests_that_never_end_of_long_ones_and_of_what_it_asked(machine, platform):
    client = machine.client()
    until(lambda: last_report(platform) and last_report(platform).node.asked == ())
    client.begin()
    client.discard()
    client.begin()
    client.begin()
    began_us = platform.now_us()
    until(lambda: platform.now_us() > began_us + 300_000)
    for number in 1, 2:
        client.record(values={"n": number})
    assert client.finish() and client.end() and platform.values() == [1]
    until(lambda: len(told(platform, "clients")) == 2 and last_report(platform) is None)
    assert sum(each.change for each in told(platform, "unrecorded")) == 1
    assert told(platform, "groups")[0].long_requests.longest_us >= 300_000


def test_flush_succeeds_only_on_a_commit_and_never_after_a_late_row(machine, platform):
    client, other = machine.client(), machine.client()
    platform.has_owner = lambda: False
    client.serve(count=5)
    assert not client.flush(seconds=0.5)
    platform.has_owner = lambda: True
    assert client.flush()
    platform.late_before_us = 1 << 60
    client.serve(count=2)
    assert not client.flush() and client.stats() == [7, 5, 2, 0]
    platform.late_before_us = 0
    other.serve(count=1)
    assert other.flush() and not client.flush()


@pytest.mark.parametrize("has_relay", [True, False])
def test_a_killed_client_loses_nothing_and_is_named_once(machine, platform, has_relay):
    client = machine.client(name="victim")
    if not has_relay:
        machine.stop_relay(signal.SIGKILL)
    client.serve(count=100)
    strike(client.process, signal.SIGKILL)
    if not has_relay:
        machine.start_relay()
    until(lambda: told(platform, "deaths"))
    machine.stop_relay()
    assert [death.node for death in told(platform, "deaths")] == ["victim"]
    assert platform.values() == list(range(100)) and not told(platform, "dropped")


def test_with_no_relay_it_runs_control_and_keeps_its_rows(machine, platform):
    machine.stop_relay()
    client = machine.driver()
    assert client.connect(cluster="cache-01") and client.begin() == UNSTAMPED
    client.serve(count=30_000, threads=4)
    served_us = platform.now_us()
    assert not client.flush(seconds=0.1)
    machine.start_relay()
    assert client.flush() and platform.values() == list(range(30_000))
    assert all(not row.stamps and row.time_us < served_us + 200_000 for row in platform.rows())
    assert client.ready() and client.begin() == TREATED


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGSTOP])
def test_one_that_no_relay_ever_answered_is_awaited_or_named(machine, platform, number):
    machine.stop_relay(number)
    clients = {name: machine.driver() for name in ("paused", "killed", "closed", "unused")}
    for name, client in clients.items():
        assert client.connect(cluster="cache-01", name=name)
        client.serve(count=10 * (name != "unused"))
    served_us = platform.now_us()
    strike(clients["paused"].process, signal.SIGSTOP)
    strike(clients["killed"].process, signal.SIGKILL)
    assert not clients["closed"].close(seconds=0.3) and clients["unused"].close()
    machine.relay.kill()
    machine.relay.wait()
    machine.start_relay()
    until(lambda: len(told(platform, "dropped")) >= 2)
    clients["paused"].process.send_signal(signal.SIGCONT)
    assert clients["paused"].flush() and platform.values() == list(range(10))
    assert sorted(each.node for each in told(platform, "dropped")) == ["closed", "killed"]
    assert all(each.from_us < served_us + 200_000 for each in told(platform, "dropped"))
    assert not list((machine.folder / "waiting").iterdir())


def test_one_that_can_be_given_no_file_runs_control_and_is_named(machine, platform):
    other = machine.client()
    resource.prlimit(machine.relay.pid, resource.RLIMIT_FSIZE, (FILE_BYTES - 1, resource.RLIM_INFINITY))
    client = machine.driver()
    assert client.connect(cluster="cache-01", name="roomless") and client.begin() == UNSTAMPED
    until(lambda: {each.node for each in told(platform, "dropped")} == {"roomless"})
    resource.prlimit(machine.relay.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    assert client.ready() and other.ready()


def test_a_stalled_relays_table_expires_and_what_a_killed_client_held_is_declared(machine, platform):
    machine.use_real_relay()
    client, killed = machine.client(), machine.client(name="killed")
    strike(machine.relay, signal.SIGSTOP)
    expired_s, count = time.monotonic() + 3, 150_000  # Those overflow a new file, on any number of cores.
    for each, first in (client, 0), (killed, count):
        each.serve(first=first, count=count)
    strike(killed.process, signal.SIGKILL)
    until(lambda: time.monotonic() > expired_s)
    assert client.begin() == UNSTAMPED
    machine.relay.send_signal(signal.SIGCONT)
    assert client.flush() and client.ready()
    assert platform.values()[:count] == list(range(count))
    assert [(each.node, each.count) for each in told(platform, "dropped")] == [("killed", 0)]


def test_one_that_starts_while_the_relay_is_stalled_is_counted_truly_or_named(machine, platform):
    machine.client()
    strike(machine.relay, signal.SIGSTOP)
    client, killed = machine.driver(), machine.driver()
    for each, name in (client, "patient"), (killed, "killed"):
        assert each.connect(cluster="cache-01", name=name)
        each.serve(count=10)
    strike(killed.process, signal.SIGKILL)
    strike(client.process, signal.SIGSTOP)
    resumed_us, (stream,) = platform.now_us(), platform.streams.values()
    machine.relay.send_signal(signal.SIGCONT)
    until(lambda before=stream.next_seq: stream.next_seq > before + 8)
    client.process.send_signal(signal.SIGCONT)
    assert client.flush() and platform.values() == list(range(10))
    assert all(row.time_us < resumed_us for row in platform.rows())
    until(lambda: told(platform, "dropped"))
    assert [(each.node, each.count) for each in told(platform, "dropped")] == [("killed", 0)]


def test_what_it_cannot_keep_is_counted_and_declared(machine, platform):
    client = machine.client(name="flood")
    platform.store = count_only
    strike(machine.relay, signal.SIGSTOP)
    while not client.stats()[3]:
        client.serve(count=100_000)
    machine.relay.send_signal(signal.SIGCONT)
    assert not client.flush()
    recorded, acknowledged, _, dropped = client.stats()
    assert acknowledged == sum(group.count for group in told(platform, "groups")) == recorded - dropped
    assert [(each.node, each.count) for each in told(platform, "dropped")] == [("flood", dropped)]


def count_only(stream, send):
    """Millions of rows would take the stand-in too long to read."""
    stream.batches[seq := decode_batch(send.batch).seq] = send.batch
    stream.next_seq = max(stream.next_seq, seq + 1)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_restarted_relay_sends_the_same_batches_and_answers_the_flush(machine, platform, number):
    client = machine.client()
    platform.lose_answers = True
    client.serve(count=1000)
    until(platform.rows)
    machine.stop_relay(number)
    assert not any(stream.close for stream in platform.streams.values())
    client.serve(first=1000, count=1000)
    client.send("flush", seconds=PATIENT_S)
    platform.lose_answers = False
    machine.start_relay()
    assert client.answer() and client.stats() == [2000, 2000, 0, 0]
    assert platform.values() == list(range(2000))
    assert not (told(platform, "deaths") or told(platform, "dropped"))


def test_after_its_file_is_refused_it_goes_on_in_another(machine, platform):
    client = machine.client(name="unlucky")
    (path,) = machine.files()
    with path.open("r+b") as file:
        file.write(b"nonsense")
    until(lambda: told(platform, "dropped") and machine.files() not in ([], [path]))
    assert client.ready()
    client.serve(count=10)
    assert client.flush() and platform.values() == list(range(10))


@pytest.mark.parametrize("sizes", [[0], [SLOTS_AT], [SLOTS_AT, FILE_BYTES]])
def test_it_outlives_the_truncation_of_its_file(machine, platform, sizes):
    client = machine.client(name="unlucky")
    client.serve(count=5)
    assert client.flush()
    machine.stop_relay()  # Its next table would make the file long again.
    client.serve(first=5, count=3)
    for size in sizes:
        os.truncate(machine.files()[0], size)
    client.serve(first=8, count=2)
    assert client.stats()[:2] == [10, 5]
    machine.start_relay()
    assert not client.flush() and client.ready()
    client.serve(first=10, count=5)
    until(lambda: 14 in platform.values() and sum(client.stats()[1:]) == 15)
    counted = platform.values()
    assert counted in ([*range(5), *range(8, 15)], [*range(5), *range(10, 15)])
    declared = sum(each.count for each in told(platform, "dropped") if each.node == "unlucky")
    assert client.stats() == [15, len(counted), 0, declared]


@pytest.mark.parametrize("erases_slot", [False, True])
def test_a_row_that_is_damaged_in_its_file_is_declared_lost_and_never_counted(machine, platform, erases_slot):
    client = machine.client(name="unlucky")
    machine.stop_relay()
    client.serve(first=1234, count=1)
    with machine.files()[0].open("r+b") as file:
        at = file.read(SLOTS_AT + 4 * SLOT_BYTES).index(struct.pack("<d", 1234), SLOTS_AT)
        file.seek(at - at % SLOT_BYTES if erases_slot else at)
        file.write(bytes(8))
    machine.start_relay()
    assert not client.flush()
    until(lambda: ("unlucky", 1) in [(each.node, each.count) for each in told(platform, "dropped")])
    assert not platform.rows()


def test_a_callback_gets_each_arm_and_control_at_the_close(machine, platform):
    platform.pattern = b"\1\0"
    client = machine.client(applies=True)
    until(lambda: len(client.flips()) >= 3)
    assert client.close()
    assert client.flips()[-1] == ["eviction", "control", CONTROL]
    assert Counter(arm for _, arm, _ in client.flips()).keys() == {"control", "treatment"}
    until(lambda: (report := last_report(platform)) and report.driver)


def test_what_it_asked_for_is_known_to_the_next_relay_without_a_grant(machine, platform):
    client = machine.client()
    machine.stop_relay(signal.SIGKILL)
    client.serve(count=3)
    platform.grant = lambda stream, usual=platform.grant: replace(usual(stream), experiments=())
    machine.start_relay()
    assert client.flush() and all(row.stamps for row in platform.rows())
    batches = (data for stream in list(platform.streams.values()) for data in list(stream.batches.values()))
    assert [batch.cache for batch in map(decode_batch, batches) if batch.count] == [None]


def test_requests_are_excluded_while_a_callback_fails(machine, platform):
    client = machine.driver()
    client.flips(fails=True)
    assert client.connect(cluster="cache-01", name="broken", applies=True)
    other = machine.client()
    until(lambda: (report := last_report(platform)) and report.driver and "broken" in report.driver.failure)
    assert client.begin() == ["control", CONTROL] and other.begin() == TREATED
    client.record(values={"n": 1})
    assert client.flush() and platform.rows()[0].stamps[0].status is Status.APPLY_FAILED
    client.flips(fails=False)
    assert client.ready() and client.begin() == TREATED


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_callback_gets_control_while_there_is_no_relay(machine, number):
    machine.use_real_relay()
    client = machine.client(applies=True)
    machine.stop_relay(number)
    until(lambda: client.flips()[-1] == ["eviction", "control", CONTROL])
    assert client.begin() == UNSTAMPED
    machine.start_relay() if number == signal.SIGKILL else machine.relay.send_signal(signal.SIGCONT)
    assert client.ready() and until(lambda: client.flips()[-1] == ["eviction", *TREATED])


def test_a_halt_waits_for_a_callback_that_is_paused_across_a_restart(machine, platform):
    client = machine.client(applies=True)
    (earlier,) = platform.streams.values()
    strike(client.process, signal.SIGSTOP)
    machine.stop_relay(signal.SIGKILL)
    platform.halted = True
    machine.start_relay()
    until(lambda: earlier.close)
    assert duties(platform) == ["eviction"] and not receipts(platform)
    client.process.send_signal(signal.SIGCONT)
    until(lambda: duties(platform) == [] and receipts(platform) == ("eviction",))
    assert client.flips()[-1] == ["eviction", "control", CONTROL]


def test_a_close_that_times_out_leaves_the_callback_retried_and_a_halt_waiting(machine, platform):
    client = machine.client(applies=True)
    client.flips(fails=True)
    assert not client.finish(seconds=0.1)
    platform.halted = True
    platform.announce()
    (stream,) = platform.streams.values()
    until(lambda before=stream.next_seq: stream.next_seq > before + 8)
    assert duties(platform) == ["eviction"] and not receipts(platform)
    client.flips(fails=False)
    until(lambda: receipts(platform) == ("eviction",))
    assert client.flips()[-1] == ["eviction", "control", CONTROL] and client.end()
    until(lambda: not machine.files() and len(told(platform, "clients")) == 2)
    assert not told(platform, "deaths")


def test_a_close_that_times_out_leaves_no_request_open_that_has_ended(machine, platform):
    client = machine.client(applies=True)
    client.begin()
    client.record(values={"n": 0})
    client.begin()
    until(lambda: sum(each.change for each in told(platform, "unrecorded")) == 1)
    client.flips(fails=True)
    machine.stop_relay()  # Or its next poll would put the count right.
    client.record(values={"n": 1})
    assert not client.finish(seconds=0.1)
    client.process.kill()
    machine.start_relay()
    until(lambda: platform.values() == [0, 1] and not machine.files())
    until(lambda: sum(each.change for each in told(platform, "unrecorded")) == 0)


def test_a_closed_client_that_lives_on_holds_up_no_halt_and_no_relay(machine, platform):
    client = machine.client(applies=True)
    assert client.close()
    platform.halted = True
    platform.announce()
    until(lambda: receipts(platform) == ("eviction",))
    machine.stop_relay()
    assert all(each.close for each in platform.streams.values()) and not told(platform, "deaths")


def test_a_client_in_another_time_namespace_dates_its_rows_truly(machine, platform):
    own_user = () if os.geteuid() == 0 else ("--map-root-user",)
    prefix = "unshare", *own_user, "--time", "--monotonic", "5000", "--boottime", "9000", "--kill-child"
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("This machine gives no time namespace.")
    client, before_us = machine.client(prefix), platform.now_us()
    client.serve(count=1)
    assert client.flush()
    (row,) = platform.rows()
    assert row.values["treated"] and before_us - 500_000 < row.time_us < platform.now_us() + 500_000
