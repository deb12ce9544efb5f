"""Any failing exit is a death, also after `close`. No other end is one, and none loses a row."""

import os
import signal
import time

import pytest

from tests.relay.machine import PATIENT_S, patched, told
from tests.waiting import until

FAILING = {
    "is killed": "SIGKILL",
    "crashes": "crash",
    "fails, and closes nothing": "exit:1",
    "crashes, and closes on the way": "clean_up crash",
    "fails, and closes on the way": "clean_up exit:1",
    "fails as it is stopped": "clean_up:fails SIGTERM",
    "fails after closing": "close exit:1",
    "crashes after closing": "close crash",
    "fails long after closing": "close linger exit:1",
    "fails after it has finished": "finish exit:1",
}
HEALTHY = {
    "is deployed or scaled in": "clean_up SIGTERM",
    "is a job that just ends": "clean_up end",
    "is recycled": "close exit:0",
    "exits, and closes on the way": "clean_up exit:0",
    "has finished": "finish exit:0",
    "is stopped long after closing": "close linger SIGTERM",
}
AFTER_THE_LAST_CALL = {name for name, steps in FAILING.items() if steps.startswith(("close", "finish"))}
"""An agent hears nothing after a client's closing call."""
NEED_THE_STATUS = {"fails as it is stopped", "fails after it has finished", "is recycled"}
NEED_THE_STATUS_IN = {
    "go": NEED_THE_STATUS | {"exits, and closes on the way", "is a job that just ends"},
    "java": NEED_THE_STATUS | {"exits, and closes on the way"},
}
LINGER_S = 5.5
KERNEL_TELLS = tuple(map(int, os.uname().release.replace("-", ".").split(".")[:2])) >= (6, 15)
BLIND_RELAY = patched("import switchback.relay.exit_status as s; s._SO_PEERPIDFD = -1")


def play(fleet, platform, endings):
    """Each records one row, and ends. Returns the names of those that died."""
    clients = {name: fleet.client(name=name) for name in endings}
    lingering = []
    for n, (name, client) in enumerate(clients.items()):
        client.begin()
        client.record(values={"n": n})
        now, _, later = endings[name].partition(" linger ")
        for step in now.split():
            take(client, step)
        lingering += [(client, later)] * bool(later)
    time.sleep(LINGER_S * bool(lingering))
    for client, step in lingering:
        take(client, step)
    deaths = fleet.deaths()
    until(lambda: platform.values() == list(range(len(endings))))
    assert not told(platform, "dropped")
    return deaths


def take(client, step):
    match step.split(":"):
        case ["clean_up", "panics"]:
            return client.panic_when_stopped(seconds=PATIENT_S)
        case ["clean_up", *fails]:
            return client.clean_up(seconds=PATIENT_S, fails=bool(fails))
        case ["close" | "finish"]:
            assert getattr(client, step)(seconds=PATIENT_S)
            return None
        case ["exit", status]:
            client.send("exit", status=int(status))
        case ["crash"]:
            client.send("crash")
        case ["end"]:
            client.process.stdin.close()
        case [name]:
            client.process.send_signal(signal.Signals[name])
    return client.process.wait(PATIENT_S)


def misjudged(kind, *, has_status):
    if kind == "port":
        return AFTER_THE_LAST_CALL
    return set() if has_status else NEED_THE_STATUS_IN.get(kind, set())


def endings_of(kind, *, has_status):
    """A Go process that dies of a signal at once has no time to say that it had one."""
    is_untold = kind in NEED_THE_STATUS_IN and not has_status
    return {
        n: steps for n, steps in (FAILING | HEALTHY).items() if not (is_untold and "linger SIGTERM" in steps)
    }


def test_just_the_failing_ends_are_deaths(fleet, platform, kind):
    wrong, endings = misjudged(kind, has_status=KERNEL_TELLS), endings_of(kind, has_status=KERNEL_TELLS)
    assert play(fleet, platform, endings) == sorted(FAILING.keys() ^ wrong)


@pytest.mark.parametrize("kind", NEED_THE_STATUS_IN)
def test_where_the_kernel_tells_no_status_an_end_is_in_order_only_if_that_is_known(fleet, platform, kind):
    fleet.stop_relay()
    fleet.start_relay(program=BLIND_RELAY)
    endings = endings_of(kind, has_status=False)
    assert play(fleet, platform, endings) == sorted(FAILING.keys() ^ misjudged(kind, has_status=False))


@pytest.mark.parametrize("is_blind", [False, True])
@pytest.mark.parametrize(
    ("kind", "steps", "has_died"),
    [
        ("go", "SIGTERM", True),
        ("go", "clean_up:panics SIGTERM", True),
        ("java", "close end", False),
        ("relayed-python", "exit:0", False),
    ],
)
def test_the_ends_that_differ_by_language(fleet, platform, steps, has_died, is_blind):
    if is_blind:
        fleet.stop_relay()
        fleet.start_relay(program=BLIND_RELAY)
    assert play(fleet, platform, {"it": steps}) == ["it"] * has_died


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Go tells no library of its exit status")
@pytest.mark.parametrize("kind", ["go"])
def test_a_failure_after_sigterm_is_a_death_where_the_kernel_tells_no_status(fleet, platform):
    fleet.stop_relay()
    fleet.start_relay(program=BLIND_RELAY)
    assert play(fleet, platform, {"it": FAILING["fails as it is stopped"]}) == ["it"]


@pytest.mark.parametrize("kind", ["python", "relayed-python", "go", "java"])
def test_a_process_dies_once_however_many_nodes_it_has_closed(fleet, platform):
    client = fleet.client(name="it")
    for _ in range(2):
        assert client.close() and client.connect(cluster="cache-01", name="it") and client.ready()
    take(client, "close")
    take(client, "exit:1")
    assert fleet.deaths() == ["it"]


@pytest.mark.parametrize("kind", ["relayed-python", "go", "java"])
def test_a_deploy_while_the_relay_is_down_loses_nothing_and_is_no_death(fleet, platform):
    old, new = fleet.client(name="old"), fleet.driver()
    fleet.stop_relay()
    assert new.connect(cluster="cache-01", name="new")
    old.serve(count=5)
    new.serve(first=5, count=5)
    old.clean_up(seconds=0.1)
    take(old, "SIGTERM")
    fleet.start_relay()
    assert new.ready() and new.finish() and new.end() and fleet.deaths() == []
    assert platform.values() == list(range(10)) and not told(platform, "dropped")
