"""Chromium, in which any script error, blocked resource or request to another origin fails the test."""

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


@pytest.fixture
def page():
    """Playwright holds the thread's event loop, so it must end with each test."""
    chromium = shutil.which("chromium", path=Path(sys.executable).parent) or shutil.which("chromium")
    if not chromium:
        pytest.fail("These tests need Chromium. Run `make chromium`.")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=QUIET)
        page = browser.new_page(
            viewport={"width": 1280, "height": 900}, ignore_https_errors=True, has_touch=True
        )
        page.set_default_timeout(60_000)
        faults, origins = [], set()
        page.on("pageerror", lambda error: faults.append(error.message))
        page.on("console", lambda line: "Content Security Policy" in line.text and faults.append(line.text))
        page.on("request", lambda request: origins.add(tuple(request.url.split("/")[:3])))
        yield page
        browser.close()
    assert faults == []
    assert len(origins) == 1
