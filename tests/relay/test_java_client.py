"""What only Java's client has: a heap with a limit, and an interpreter."""

import subprocess

import pytest

from tests.relay.machine import told
from tests.waiting import until
from verification.harness.java import SMALL_JVM, java_command

TINY_JVM = *SMALL_JVM, "-Xmx16m"


@pytest.fixture
def language():
    return "java"


@pytest.fixture
def java_driver(java_classes):
    return java_command(java_classes, *TINY_JVM, "switchback.Driver")


def test_rows_that_wait_for_a_relay_leave_the_heap_to_the_app(machine, platform):
    machine.stop_relay()
    client = machine.driver()
    assert client.connect(cluster="cache-01")
    client.serve(count=1_000_000)
    machine.start_relay()
    assert not client.flush()
    kept, dropped = len(platform.rows()), sum(each.count for each in told(platform, "dropped"))
    assert kept > 50_000 and client.stats() == [kept + dropped, kept, 0, 1_000_000 - kept]


def test_a_row_that_finds_the_heap_full_is_dropped_and_throws_nothing(java_classes):
    counts = subprocess.check_output(java_command(java_classes, *TINY_JVM, "switchback.FullHeap"), text=True)
    assert counts == "Stats[recorded=1, acknowledged=0, late=0, dropped=1]\n"


def test_a_truncation_inside_a_write_ends_a_jvm_that_interprets_and_is_declared(
    machine, platform, java_classes
):
    quietly = "-XX:+SuppressFatalErrorMessage", "-XX:-CreateCoredumpOnCrash"
    command = java_command(java_classes, *SMALL_JVM, *quietly, "-Xint", "switchback.Truncation")
    app = machine.start(*command, stderr=subprocess.PIPE)
    assert "Exception" not in app.communicate()[1] and app.returncode
    until(lambda: told(platform, "dropped") or told(platform, "deaths"))
