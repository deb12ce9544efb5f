"""Faults of the SDK that have no fix yet. Each test says what should hold."""

import pytest

import switchback
from switchback.node.integrations.baggage import StampCarrier
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_deaths import deaths
from tests.waiting import until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The kernel answers with SIGBUS")
def test_an_app_outlives_a_page_that_its_disk_refuses(platform):
    program = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
os.truncate(node._running.stream.spool.folder.path / "page-0000000000", 0)
node.begin().record(n=1)
"""
    run(PATIENT + program)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The two share no secret")
def test_a_caller_with_no_grant_and_its_own_token_is_believed():
    member = StampCarrier("c", "front").member(b"\x90", 0)
    assert StampCarrier("c", "back", lambda: [b"granted"]).token_in(member, 0) == b"\x90"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An exec from C leaves what a kill does")
def test_a_cache_s_child_that_runs_a_program_after_a_slow_preexec_fn_is_no_death(platform):
    program = """
import subprocess
pids = set()
node = switchback.connect("cache-01", role="cache", on_flip=lambda *_: pids.add(os.getpid()), shared=False)
def outlast_the_block():
    node._parent_watch._changes -= 1
    while os.getpid() not in pids:
        time.sleep(0.01)
assert node.wait_ready(90)
subprocess.run("true", preexec_fn=outlast_the_block)
"""
    run(program)
    with switchback.connect("cache-01"):
        until(lambda: sum(bool(each.close) for each in list(platform.streams.values())) == 2)
    assert deaths(platform) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The witness stays open beside the next node")
def test_a_process_that_connects_again_after_an_exception_has_one_stream_to_die_with(platform):
    program = """
import contextlib, switchback
from switchback.node.process import process
with contextlib.suppress(KeyError), switchback.connect("cache-01") as first:
    assert first.wait_ready(90)
    raise KeyError
node = switchback.connect("cache-01")
assert node.wait_ready(90)
print(sum(bool(each._running and each._running.open) for each in process.nodes))
"""
    assert run(program).stdout.split() == ["1"]
