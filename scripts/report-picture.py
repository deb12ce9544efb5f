"""Take the README's picture of the report: python scripts/report-picture.py [REPORT.html]

With no report, it runs the demo for one. It needs the browser that `make browsers` fetches.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from playwright.sync_api import sync_playwright

PICTURE = Path(__file__).parents[1] / "docs/images/report.png"
WIDTH = 1100
MARGIN = 14


def take(report: Path) -> None:
    with sync_playwright() as playwright:
        chromium = shutil.which("chromium") or Path(sys.executable).with_name("chromium")
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(viewport={"width": WIDTH, "height": 800}, device_scale_factor=1.5)
        page.goto(report.resolve().as_uri())
        last = page.locator("#blocks").bounding_box()
        assert last is not None
        height = last["y"] + last["height"] + MARGIN
        page.screenshot(path=PICTURE, full_page=True, clip={"x": 0, "y": 0, "width": WIDTH, "height": height})
        browser.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        report = Path(sys.argv[1] if sys.argv[1:] else f"{scratch}/report.html")
        if not sys.argv[1:]:
            subprocess.run([sys.executable, "-m", "switchback", "demo", "--html", report], check=True)
        take(report)
