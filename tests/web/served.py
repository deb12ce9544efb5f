"""For tests of the page of a real server."""

import time

import pytest
from msgspec.structs import replace

from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created

only_chromium = pytest.mark.parametrize("page", ["chromium"], indirect=True)


def sign_in(page, token):
    page.get_by_label("Reader's token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def planned(name, clusters, start_in_s, **changes):
    experiment = Experiment(
        name=name,
        weights=dict.fromkeys(clusters, 1.0),
        start_us=0,
        block_us=600_000,
        washout_us=200_000,
        blocks=1800,
        seed=1,
        primary="latency_ms",
        metrics={"latency_ms": Metric("lower")},
        control={name: 1},
        treatment={name: 64},
        auto_halt=False,
    )
    experiment = replace(experiment, **changes)
    return created(experiment, start_in_s * 1_000_000)


def refresh(page):
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")


def until_shown(page, selector, text):
    """Sooner than the page's own refresh would show it."""
    deadline = time.monotonic() + 60
    while text not in " ".join(page.locator(selector).all_inner_texts()):
        assert time.monotonic() < deadline, page.locator("main").inner_text()
        refresh(page)
        page.wait_for_timeout(1000)
