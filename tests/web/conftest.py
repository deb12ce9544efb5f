"""Chromium and Firefox, in which any script error, blocked resource or request to another origin fails."""

import shutil
import sys
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

QUIET = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


def launch(playwright, name):
    program = shutil.which(name, path=Path(sys.executable).parent) or shutil.which(name)
    if not program:
        pytest.fail("These tests need Chromium and Firefox. Run `make browsers`.")
    if name == "chromium":
        return playwright.chromium.launch(executable_path=program, args=QUIET)
    # This channel drives an ordinary Firefox, through WebDriver BiDi.
    return playwright.firefox.launch(executable_path=program, channel="moz-firefox")


@pytest.fixture(params=["chromium", "firefox"])
def page(request):
    """Playwright holds the thread's event loop, so it must end with each test."""
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        browser = launch(playwright, request.param)
        page = browser.new_context(
            viewport={"width": 1280, "height": 900}, ignore_https_errors=True, has_touch=True
        ).new_page()
        page.set_default_timeout(60_000)
        faults, origins = [], set()
        page.on("pageerror", lambda error: faults.append(error.message))
        page.on("console", lambda line: "Security" in line.text and faults.append(line.text))
        page.on("request", lambda request: origins.add(tuple(request.url.split("/")[:3])))
        yield page
        browser.close()
    assert faults == []
    assert len(origins) <= 1
