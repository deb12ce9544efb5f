"""The page, from a real server with real nodes, as a reader would use it."""

import json
import random
import shlex
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import switchback
from switchback.cli.client import Client
from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created
from tests.web.served import only_chromium, planned, refresh, sign_in, until_shown
from tests.web.worlds import PHONE

MARKUP = '<img src=x onerror="alert(1)">'
SLEEPER = """
import sys, time, switchback
node = switchback.connect("b", name=sys.argv[1], spool_dir=sys.argv[2])
print(node.wait_ready(60), flush=True)
time.sleep(600)
"""
BLOCKS = 12
UNSEALED_VALUE = 777.0


def run_with_a_dead_node(folder):
    """Cluster a seals, and flips slowly. Cluster b waits for a node that was killed."""
    with subprocess.Popen(
        [sys.executable, "-c", SLEEPER, MARKUP, folder / "x"], stdout=subprocess.PIPE
    ) as dead:
        try:
            assert dead.stdout.readline() == b"True\n"
        finally:
            dead.kill()
    a = switchback.connect(
        "a", spool_dir=folder / "a", on_flip=lambda *_: threading.Event().wait(0.1), shared=False
    )
    b = switchback.connect("b", spool_dir=folder / "b")
    assert a.wait_ready(60)
    assert b.wait_ready(60)
    experiment = Experiment(
        name="eviction",
        weights={"a": 1.0, "b": 1.0},
        start_us=0,
        block_us=600_000,
        washout_us=300_000,
        blocks=BLOCKS,
        seed=1,
        primary="latency_ms",
        metrics={"latency_ms": Metric("lower")},
        control={"policy": "lru"},
        treatment={"policy": MARKUP},
    )
    experiment = created(experiment, 4_000_000)
    while time.time() < experiment.end_us / 1e6 + 0.2:
        request = a.begin()
        request.record(latency_ms=8.0 if request.arm("eviction") == "treatment" else 10.0)
        b.begin().record(latency_ms=UNSEALED_VALUE)
        time.sleep(0.003)
    assert a.close(60)
    assert b.close(60)
    wait_for_seals(BLOCKS)


def wait_for_seals(count):
    while len(Client().get("/v1/experiments/eviction/blocks")["blocks"]) < count:
        time.sleep(0.2)


def test_a_reader_follows_a_stuck_block_to_its_seal(one_server, page, cli, tmp_path):
    run_with_a_dead_node(tmp_path)
    config = one_server.config
    home = config.api[0]

    shell = page.goto(home)
    assert "default-src 'none'" in shell.headers["content-security-policy"]
    assert "eviction" not in shell.text()
    for path in (
        "pages/experiments",
        "pages/experiments/eviction",
        "pages/fleet",
        "experiments/eviction/overview",
    ):
        assert page.request.get(f"{home}/v1/{path}").status == 401
    sign_in(page, "mistyped")
    expect(page.get_by_role("alert")).to_contain_text("unknown, revoked or expired")
    sign_in(page, config.node_token)
    expect(page.get_by_role("alert")).to_contain_text("needs a reader")
    sign_in(page, f" {config.reader_token} ")

    expect(page.locator("#row-eviction")).to_contain_text("Stuck")
    expect(page.locator("#row-eviction")).to_contain_text("Waiting for seals")
    mark = page.locator("#attention .command").inner_text()
    page.get_by_role("link", name="eviction", exact=True).click()
    expect(page.locator("#verdict")).to_contain_text("Wait for its last seals.")
    expect(page.locator("#attention")).to_contain_text("Block 0 of b has waited")
    printed = " ".join(cli("results", "eviction").stdout.split())
    for part in ("#verdict", "#standing", "#attention .command"):
        assert " ".join(page.locator(part).inner_text().split()) in printed
    assert mark in (status := cli("status").stdout) and "waiting for seals" in status
    expect(page.locator("#settings")).to_contain_text(json.dumps(MARKUP))
    expect(page.locator(".legend")).to_contain_text(f"waiting ({BLOCKS})")
    page.locator("block-grid canvas").first.click(position={"x": 50, "y": 58})
    expect(page.locator("main h1")).to_have_text("b, block 0")
    expect(page.locator("#waiting tbody th")).to_have_text(MARKUP)
    expect(page.locator("#metrics, main img")).to_have_count(0)

    page.get_by_role("link", name="Fleet").click()
    expect(page.locator("main section").first).to_contain_text("Block 0 of b has waited")
    expect(page.locator("#away tbody th").first).to_have_text(MARKUP)
    expect(page.locator("#flips tbody th")).to_have_text("a")
    expect(page.locator("main img")).to_have_count(0)

    page.locator("#away").get_by_role("link", name="b").click()
    expect(page.locator("#roster tbody th")).to_have_text(MARKUP)
    page.go_back()
    page.go_back()
    expect(page.locator("main h1")).to_have_text("b, block 0")
    page.get_by_role("link", name="Later block").focus()
    cli(*shlex.split(mark)[1:])
    wait_for_seals(2 * BLOCKS)
    expect(page.locator("#missing")).to_contain_text("Marked by an operator")  # With no reload.
    expect(page.locator("#metrics")).to_contain_text(f"{UNSEALED_VALUE:g}")

    page.get_by_role("link", name="← eviction").click()
    expect(page.locator(".legend")).to_contain_text("node missing")
    cli("results", "eviction", "--html", tmp_path / "report.html")
    expect(page.locator(".viewport")).to_be_focused()
    expect(page.locator(".readout")).to_contain_text("b, block 0")
    report = (tmp_path / "report.html").read_text()
    assert page.locator("#verdict strong").inner_text() in report and "from block 0" in report
    assert (
        "Give --html another" in cli("results", "eviction", "--html", tmp_path / "no/x", check=False).stderr
    )

    for path, message in (("experiments/evictoin", "evictoin"), ("../histories", "no such page")):
        page.goto(f"{home}/#/{path}")
        expect(page.get_by_role("alert")).to_contain_text(message)
        expect(page.locator("main")).to_be_empty()
    page.get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.get_by_label("Reader's token")).to_be_visible()


@pytest.fixture
def traffic(tmp_path):
    """On the cluster a, treatment is slower in the experiment `slower`. On b, it cannot be applied."""

    def refuse(_, arm, *__):
        if arm == "treatment":
            raise RuntimeError("no")

    nodes = [
        switchback.connect(c, spool_dir=tmp_path / c, on_flip=f, shared=False)
        for c, f in (("a", None), ("b", refuse))
    ]
    stop = threading.Event()

    def serve():
        while not stop.wait(0.003):
            for request in (node.begin() for node in nodes):
                request.record(latency_ms=random.gauss(15 if request.arm("slower") == "treatment" else 10, 1))

    assert all(node.wait_ready(60) for node in nodes)
    (thread := threading.Thread(target=serve)).start()
    yield
    stop.set()
    thread.join()
    for node in nodes:
        node.close(10)


def test_the_front_page_puts_what_needs_someone_first_and_can_be_searched(one_server, traffic, page, cli):
    for number in range(26):
        planned(f"later-{number:02}", ["a"], 7 * 86400, block_us=1_200_000_000, blocks=100)
    slower = planned("slower", ["a"], 4, settles_within_us=0, hold_us=0)
    planned("refused", ["b"], 4)
    planned("misspelt", ["nobody-here"], 4)
    page.goto(one_server.config.api[0])
    sign_in(page, one_server.config.reader_token)
    page.get_by_label("Search").fill("nobody-h")
    expect(page.locator(".experiments li:visible")).to_have_count(1)
    until_shown(page, "#attention", "switchback halt slower")
    expect(page.locator(".experiments li:visible")).to_contain_text("No nodes")
    expect(page.get_by_label("Search")).to_be_focused()
    for words, count in (("ship it", 0), ("do not ship", 1), ("worse running", 1)):
        page.get_by_label("Search").fill(words)
        expect(page.locator("#row-slower:visible")).to_have_count(count)
    page.get_by_label("Search").fill("")
    until_shown(page, "#row-refused", "Losing blocks")
    first = page.locator(".experiments li b").all_inner_texts()[:3]
    assert (first[0], set(first)) == ("slower", {"slower", "refused", "misspelt"})
    assert "misspelt is running, and has no node in nobody-here." in cli("status").stdout
    expect(page.locator("#attention")).to_contain_text("misspelt is running, and has no node in nobody-here.")
    page.get_by_label("Order").select_option("name")
    expect(page.locator(".experiments li").first).to_contain_text("later-00")
    expect(page.locator("#row-later-00")).to_contain_text("Nothing to decide yet.")
    assert cli("results", "later-00").stdout.startswith("Nothing to decide yet.")

    page.locator("#row-slower a").click()
    Client().post("/v1/experiments/slower/edit", {"experiment": replace(slower, treatment={"slower": 2})})
    cli("halt", "slower")
    until_shown(page, "#standing", "Halted at")
    expect(page.locator("#standing")).to_contain_text("of 1,800")
    expect(page.locator("#settings")).to_contain_text("slower = 64")
    for told in (page.locator("#history").inner_text(), cli("history", "slower").stdout):
        assert "never took effect, as the halt came first: `treatment.slower` from `64` to `2`" in told
    halted, _, receipts = page.locator("#standing").inner_text().partition(". ")
    assert halted in cli("halt", "slower").stdout and receipts == "All of a is on control."
    expect(page.locator(".legend")).to_contain_text("after the halt")
    expect(page.locator(".legend")).not_to_contain_text("lost")


@only_chromium  # It is mostly about the servers, and slow.
def test_an_open_page_never_goes_on_looking_healthy(three_servers, page, cli):
    page.goto(three_servers.config.api[0] + "/#/fleet")
    sign_in(page, three_servers.config.reader_token)
    expect(page.locator("#totals")).to_contain_text("3 of 3")
    page.locator("#servers h2").select_text()

    three_servers.kill("s3")
    expect(page.locator("#totals")).to_contain_text("2 of 3")  # By itself.
    assert page.evaluate("getSelection().toString()") == "Servers"
    command = page.locator("#attention .command").inner_text()
    assert command == f"switchback up {three_servers.folder}" and command in cli("status").stdout

    (own,) = (server for server in three_servers.servers() if server.name == "s1")
    frozen = [psutil.Process(pid) for pid in own.pids]
    for process in frozen:
        process.suspend()
    try:
        refresh(page)
        expect(page.get_by_role("alert")).to_contain_text("out of date")
        expect(page.get_by_role("alert")).to_contain_text("not answering")
    finally:
        for process in frozen:
            process.resume()
    expect(page.get_by_role("alert")).to_be_hidden()

    three_servers.kill("s2")
    until_shown(page, "#attention", "The servers s2, s3 are down. Too few are left")
    assert "ssl" not in page.locator("main").inner_text().lower()
    cli(*shlex.split(command)[1:])
    until_shown(page, "#totals", "3 of 3")


def test_the_page_command_needs_no_certificate_and_no_token(one_server, page):
    command = [Path(sys.executable).with_name("switchback"), "page", "--no-browser"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as running:
        try:
            address = running.stdout.readline().split()[-1]
            origin, key = address.split("/#key=")
            assert origin.startswith("http://127.0.0.1:") and key != one_server.config.reader_token
            page.goto(address)
            expect(page.locator("main")).to_contain_text("There is no experiment yet.")
            assert key not in page.url
            other = page.context.new_page()
            other.goto(f"{origin}/#/fleet")
            expect(other.locator("#totals")).to_contain_text("1 of 1")
            other.set_viewport_size(PHONE)
            assert other.locator(".scroll").evaluate_all(
                "all => all.every(e => e.scrollWidth <= e.clientWidth)"
            )
            other.get_by_role("button", name="Sign out").click()
            other.close()
            sign_in(page, "mistyped")
            expect(page.get_by_role("alert")).to_contain_text("unknown, revoked or expired")
            sign_in(page, one_server.config.reader_token)
            expect(page.locator("main")).to_contain_text("There is no experiment yet.")
            assert page.request.get(f"{origin}/v1/pages/fleet").status == 401
            assert (
                page.request.get(f"{origin}/v1/status", headers={"Authorization": f"Bearer {key}"}).status
                == 404
            )
            for header in {"Host": "elsewhere.example"}, {"Origin": "http://elsewhere.example"}:
                signed = {"Authorization": f"Bearer {key}", **header}
                assert page.request.get(f"{origin}/v1/pages/fleet", headers=signed).status == 403
            page.goto(f"{origin}/#key={key[:-1]}")  # As the key of an earlier run would be.
            expect(page.get_by_role("alert")).to_contain_text("from an earlier run. Open the address")
        finally:
            running.terminate()


def test_the_page_works_under_a_reverse_proxys_path(one_server, page):
    home = one_server.config.api[0]

    def forward(route):
        assert "/tools/switchback/" in route.request.url
        route.fulfill(response=route.fetch(url=route.request.url.replace("/tools/switchback/", "/")))

    page.route("**/*", forward)
    page.goto(f"{home}/tools/switchback/")
    sign_in(page, one_server.config.reader_token)
    page.get_by_role("link", name="Fleet").click()
    expect(page.locator("#totals")).to_contain_text("1 of 1")
