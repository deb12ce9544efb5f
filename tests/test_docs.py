"""Every relative link in a Markdown file leads to a file, and to a heading if it names one."""

import re
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
FOLDERS = "benchmarks", "charts", "clients", "docs", "examples", "journal", "sdk", "src", "verification"
PAGES = sorted(
    page
    for page in [*ROOT.glob("*.md"), *(page for name in FOLDERS for page in (ROOT / name).rglob("*.md"))]
    if "node_modules" not in page.parts
)


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


@cache
def anchors(page):
    """As GitHub makes them: lower case, with no punctuation, and hyphens for spaces."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    for link in re.findall(r'(?:\]\(|<img src=")([^)"\s]+)', re.sub(r"`[^`\n]*`", "", prose(page))):
        if "://" in link:
            continue
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def test_every_link_resolves():
    assert ROOT / "docs/runbook.md" in PAGES
    assert [(str(page.relative_to(ROOT)), link) for page in PAGES for link in broken_links(page)] == []


def test_a_broken_link_is_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# The `file`\n[a](#the-file) [b](page.md#no-such) [c](gone.md) [d](https://example.com)")
    assert list(broken_links(page)) == ["page.md#no-such", "gone.md"]


@pytest.mark.parametrize(("index", "folder"), [("README.md", "docs"), ("journal/README.md", "journal")])
def test_every_page_is_in_its_index(index, folder):
    listed = set(re.findall(r"([\w-]+\.md)[)#]", (ROOT / index).read_text()))
    assert {page.name for page in (ROOT / folder).glob("*.md")} - listed - {"README.md"} == set()
