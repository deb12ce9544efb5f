"""Print each failure as it happens, so that a run that is stopped still tells why."""

from collections.abc import Callable, Generator

import pytest

_FAILED = pytest.StashKey[bool]()


class Printer:
    def __init__(self, config: pytest.Config) -> None:
        self._plugins = config.pluginmanager
        self._failed: set[str] = set()

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        terminal = self._plugins.get_plugin("terminalreporter")
        if report.failed:
            terminal.line("")
            terminal.write_sep("_", f"{report.when} of {report.nodeid} failed", red=True)
            terminal.line(report.longreprtext)
            self._failed.add(report.nodeid)
        if report.when == "teardown" and report.nodeid in self._failed:
            for title, text in report.sections:  # Fixtures print their servers' logs as they end.
                terminal.line("")
                terminal.write_sep("-", f"{title}, {report.nodeid}")
                terminal.line(text)
        terminal.flush()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    item.stash[_FAILED] = report.failed or item.stash.get(_FAILED, False)
    return report


@pytest.fixture
def has_failed(request: pytest.FixtureRequest) -> Callable[[], bool]:
    """For a fixture's teardown."""
    return lambda: request.node.stash.get(_FAILED, False)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--failures-at-once", action="store_true", help=__doc__)


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("failures_at_once") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Printer(config))
