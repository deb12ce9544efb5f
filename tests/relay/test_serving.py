"""Apps vouch for their arms in an experiment that series measure. It is always on treatment."""

import signal
import subprocess
import sys
from select import select

import pytest
from msgspec.structs import replace

from switchback.node.serving import START_US
from switchback.spans import minus, union
from switchback.wire.batch import decode_batch
from switchback.wire.series import SeriesRule
from tests.waiting import until

pytestmark = pytest.mark.wall_clock
WITHOUT_RELAY = "env", "-u", "SWITCHBACK_RELAY"
each_way = pytest.mark.parametrize(("language", "prefix"), [("go", ()), ("python", WITHOUT_RELAY)])


@pytest.fixture(autouse=True)
def measured(platform):
    def grant(stream, plain=platform.grant):
        (experiment,) = (found := plain(stream)).experiments
        runs = tuple(replace(run, rules=(SeriesRule("m", "x", "", 1.0, None),)) for run in experiment.runs)
        return replace(found, experiments=(replace(experiment, runs=runs),))

    platform.grant, platform.block_us = grant, 60_000_000


def reports(stream):
    caches = (decode_batch(each).cache for each in list(stream.batches.values()))
    return [each.serving for each in caches if each and each.serving]


def unvouched(platform, from_us, to_us):
    """Once every stream has reported, or closed."""
    until(lambda: all(s.watermark_us >= to_us or _has_closed(s) for s in list(platform.streams.values())))
    found = []
    for stream in list(platform.streams.values()):
        sure = [(v.from_us, v.to_us) for each in reports(stream) for v in each.vouches if v.arm]
        found += minus(((from_us, to_us),), union(sure, *(each.idle for each in reports(stream))))
    return union(found)


def _has_closed(stream):
    return any(to_us > 1 << 52 for each in reports(stream) for _, to_us in each.idle)


def is_vouched_now(platform):
    return not unvouched(platform, now_us := platform.now_us(), now_us + 1000)


def past_its_start(platform):
    due_us = platform.now_us() + START_US + 300_000
    until(lambda: platform.now_us() > due_us)


@each_way
def test_one_failing_callback_among_healthy_ones_leaves_the_time_unvouched(machine, platform, prefix):
    healthy, broken = machine.client(prefix, applies=True), machine.driver(prefix)
    broken.flips(fails=True)
    assert broken.connect(cluster="cache-01", applies=True)
    past_its_start(platform)
    span = platform.now_us(), platform.now_us() + 500_000
    assert unvouched(platform, *span) == (span,)
    broken.flips(fails=False)
    until(lambda: is_vouched_now(platform))
    assert {each for s in platform.streams.values() for each in reports(s)[-1].applies} == {
        ("eviction", tuple(sorted(healthy.flips()[-1][2])))
    }
    assert broken.close()
    until(lambda: is_vouched_now(platform))


def test_a_relay_does_not_vouch_for_the_time_in_which_it_stood_still(machine, platform):
    machine.use_real_relay()
    machine.client().begin()
    past_its_start(platform)
    machine.relay.send_signal(signal.SIGSTOP)
    span = platform.now_us() + 500_000, platform.now_us() + 3_500_000
    until(lambda: platform.now_us() > span[1])
    machine.relay.send_signal(signal.SIGCONT)
    platform.streams = dict([list(platform.streams.items())[-1]])
    assert unvouched(platform, *span) == (span,)
    until(lambda: is_vouched_now(platform))


PRELOADED = """
import os, signal, sys, time, switchback
how, arms = sys.argv[1], []
on_flip = (lambda _, arm, __: arms.append(arm)) if how in ("callback", "daemon", "gevent") else None
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
if how == "twice":
    switchback.connect("cache-01").begin().arm("eviction")
elif os.fork():
    how == "daemon" or os.wait()
    sys.exit()
if how == "gevent":
    import gevent.monkey
    gevent.monkey.patch_all()
if how == "using":
    assert node.wait_ready(90)
    node.begin().arm("eviction")
print("forked", flush=True)
while on_flip and "treatment" not in arms:
    time.sleep(0.01)
os.write(1, b"the worker has treatment\\n" * bool(on_flip))
sys.stdin.read()
"""
either_way = pytest.mark.parametrize("prefix", [(), WITHOUT_RELAY], ids=["relayed", "direct"])


PATCHED_AFTER_THE_FORK = """
import gc, os, sys, time, switchback
from time import sleep
node = switchback.connect("cache-01", on_flip=lambda *_: None, shared=False)
assert node.wait_ready(90)
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
import gevent.monkey
gevent.monkey.patch_all()
sleep(1)
print(sum(type(each).__name__ == "Hub" for each in gc.get_objects()), flush=True)
os._exit(0)
"""


@either_way
def test_a_fork_that_only_waits_makes_no_hub_of_gevent_beside_the_apps(machine, platform, prefix):
    """Two threads that make their first hub at once can deadlock in its imports."""
    platform.grant = lambda stream, usual=platform.grant: replace(usual(stream), experiments=())
    app = machine.start(*prefix, sys.executable, "-c", PATCHED_AFTER_THE_FORK, stdout=subprocess.PIPE)
    assert app.stdout.readline() == "0\n"


def test_a_first_hub_of_gevent_has_nothing_left_to_import():
    """A fork that must follow does make one, and the app may be making its own just then."""
    program = (
        "import sys, switchback.node.sdk, gevent.monkey; gevent.monkey.patch_all(); had = set(sys.modules);"
        "import time; time.sleep(0.001); print(sorted(sys.modules.keys() - had))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"


def preloaded(machine, prefix, how):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return machine.start(*prefix, sys.executable, "-c", PRELOADED, how, **pipes)


@either_way
@pytest.mark.parametrize(
    ("how", "is_forked_first"), [("callback", True), ("callback", False), ("daemon", True), ("gevent", True)]
)
def test_a_worker_that_never_uses_the_node_follows_while_series_measure(
    machine, platform, prefix, how, is_forked_first
):
    granting, platform.pattern, platform.block_us = platform.grant, b"\0", 1_000_000
    if is_forked_first:
        platform.grant = lambda stream: replace(granting(stream), experiments=())
    parent = preloaded(machine, prefix, how)
    assert parent.stdout.readline() == "forked\n"
    if how == "daemon":
        parent.wait(90)
    platform.grant, platform.pattern = granting, b"\1"
    platform.announce()
    until(lambda: select([parent.stdout], [], [], 0)[0])
    assert parent.stdout.readline() == "the worker has treatment\n"


@either_way
@pytest.mark.parametrize(("how", "is_excused"), [("using", True), ("twice", True), ("unused", False)])
def test_a_node_with_no_request_need_not_ask_only_if_another_serves_for_it(
    machine, platform, prefix, how, is_excused
):
    assert preloaded(machine, prefix, how).stdout.readline() == "forked\n"
    if not prefix:
        machine.client().begin()
    past_its_start(platform)
    span = platform.now_us(), platform.now_us() + 500_000

    def left_over():
        found = unvouched(platform, *span)
        if prefix:  # Its own stream has not asked, so only its idle spans count.
            first = next(iter(platform.streams.values()))
            return minus((span,), union(*(each.idle for each in reports(first))))
        return found

    assert left_over() == (() if is_excused else (span,))


def test_a_relay_does_not_vouch_while_one_client_has_not_asked(machine, platform):
    machine.client().begin()
    old_code = machine.client()
    old_code.begin(experiment="another")
    past_its_start(platform)
    span = platform.now_us(), platform.now_us() + 500_000
    assert unvouched(platform, *span) == (span,)
    assert old_code.close()
    until(lambda: is_vouched_now(platform))
    assert unvouched(platform, *span) == (span,)


def test_a_client_that_asks_late_was_only_idle(machine, platform):
    machine.client().begin()
    idle = machine.client()
    past_its_start(platform)
    span = platform.now_us(), platform.now_us() + 500_000
    assert unvouched(platform, *span) == (span,)
    idle.begin()
    until(lambda: not unvouched(platform, *span))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Go does not say that it has had no request.")
def test_a_spare_go_replica_costs_its_cluster_nothing(machine, platform):
    machine.client().begin()
    machine.client().listen(server="net/http")
    past_its_start(platform)
    span = platform.now_us(), platform.now_us() + 500_000
    assert not unvouched(platform, *span)
