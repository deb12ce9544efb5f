"""Keeps the cases that run on the wall clock apart from those that need the CPU. `make pytest` runs each
kind in a phase of its own.

1. A case has the mark `wall_clock` if it uses one of FIXTURES, is in one of FILES, or says so itself.
2. Any other case fails as it starts a process or a server, unless it is in COMPUTING.
"""

import os
import sys
from collections.abc import Generator

import pytest

MARK = "wall_clock"
FIXTURES = {
    "tests/": {"cli", "install"},
    "tests/agent/kubernetes/": {"cluster"},
    "tests/agent/series/": {"store"},
    "tests/contracts/clients/": {"platform"},
    "tests/halting/": {"listener"},
    "tests/node/": {"platform", "trial"},
    "tests/relay/": {"java_classes", "platform"},
    "tests/schedule/": {"config", "servers"},
    "tests/server/": {"dial", "queue"},
    "tests/storage/": {"answers", "mock", "three"},
    "tests/web/": {"page"},
}
"""By folder, those that start a process or a server. A fixture that uses one of them need not be named."""
FILES = (
    "tests/agent/kubernetes/test_example.py",
    "tests/agent/series/test_central_agent.py",
    "tests/agent/series/test_central_example.py",
    "tests/agent/series/test_machines.py",
    "tests/agent/series/test_names.py",
    "tests/agent/test_app_servers.py",
    "tests/agent/test_example.py",
    "tests/agent/test_lost_track.py",
    "tests/agent/test_middleware.py",
    "tests/agent/test_node_recorder.py",
    "tests/agent/test_parts.py",
    "tests/agent/test_slow_targets.py",
    "tests/benchmarks/test_toy_sizes.py",
    "tests/deploy/test_chart.py",
    "tests/deploy/test_chart_values.py",
    "tests/deploy/test_every_address.py",
    "tests/deploy/test_faults.py",
    "tests/deploy/test_ports.py",
    "tests/deploy/test_processes.py",
    "tests/deploy/test_regions.py",
    "tests/deploy/test_ring.py",
    "tests/deploy/test_silent_member.py",
    "tests/deploy/test_slow_etcd.py",
    "tests/deploy/test_trust.py",
    "tests/deploy/test_upkeep.py",
    "tests/fleet/test_protocol.py",
    "tests/node/test_children.py",
    "tests/node/test_copied_spools.py",
    "tests/node/test_native.py",
    "tests/node/test_sdk.py",
    "tests/node/test_tls.py",
    "tests/observe/test_alerts.py",
    "tests/observe/test_logs.py",
    "tests/relay/test_example.py",
    "tests/reports/test_audit.py",
    "tests/reports/test_forwarding.py",
    "tests/reports/test_full_disk.py",
    "tests/scenarios/test_clock.py",
    "tests/scenarios/test_halts.py",
    "tests/scenarios/test_promise_check.py",
    "tests/scenarios/test_scenarios.py",
    "tests/schedule/test_commands.py",
    "tests/server/test_standing_calls.py",
    "tests/storage/test_meta_contract.py",
    "tests/storage/test_meta_faults.py",
    "tests/storage/test_real_disks.py",
    "tests/storage/test_s3_rules.py",
    "tests/storage/test_segment_contract.py",
    "tests/test_get_tool.py",
    "tests/test_getting_started.py",
    "tests/test_start_up.py",
)
"""Their cases start processes or servers without a fixture."""
COMPUTING = ("tests/calibration/", "tests/simulation/")
"""Their processes only compute."""
_STARTS = {"subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system", "socket.bind"}


class Guard:
    def __init__(self) -> None:
        self._is_on, self._pid = False, os.getpid()
        self._started: list[str] = []
        sys.addaudithook(self._hear)

    def _hear(self, event: str, arguments: tuple[object, ...]) -> None:
        if self._is_on and event in _STARTS and os.getpid() == self._pid:
            self._started.append(event)
            pytest.fail(self._complaint())

    def _complaint(self) -> str:
        return (
            f"This case starts a process or a server ({self._started[0]}), so it runs on the wall clock. "
            f"Give it `@pytest.mark.{MARK}`, or name its fixture in tests/phases.py."
        )

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        self._is_on = not (item.get_closest_marker(MARK) or item.nodeid.startswith(COMPUTING))
        self._started.clear()
        try:
            return (yield)
        finally:
            self._is_on = False

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_teardown(self) -> Generator[None]:
        """The failure may have been caught, or raised in another thread."""
        yield
        if self._started:
            pytest.fail(self._complaint(), pytrace=False)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", f"{MARK}: it starts processes or servers, and waits in real time")
    config.pluginmanager.register(Guard())


def pytest_itemcollected(item: pytest.Item) -> None:
    used = getattr(item, "fixturenames", ())
    folders = tuple(folder for folder, names in FIXTURES.items() if names.intersection(used))
    if item.nodeid.startswith(FILES + folders):
        item.add_marker(MARK)
