"""Neither the page nor `status` says that all is well when it is not, or blames what is not the cause."""

import json
import shlex
import subprocess
import sys
import threading

import psutil
import pytest
from playwright.sync_api import expect

import switchback
from switchback.schedule.experiment import Metric
from tests.waiting import until
from tests.web.served import only_chromium, planned, sign_in, until_shown

APP = """
import sys, time, switchback
node = switchback.connect(sys.argv[1], name=sys.argv[2], spool_dir=sys.argv[3])
print(node.wait_ready(60), flush=True)
while True:
    request = node.begin()
    request.stamps
    request.record(latency_ms=10)
    time.sleep(0.01)
"""
ALL_WELL = "Nothing needs attention."

pytestmark = only_chromium  # These are about what the server says.


@pytest.fixture
def start_apps(tmp_path):
    started = []

    def start(cluster, count):
        command = [sys.executable, "-c", APP, cluster]
        names = [f"{cluster}-{number}" for number in range(count)]
        apps = [subprocess.Popen([*command, name, tmp_path / name], stdout=subprocess.PIPE) for name in names]
        started.extend(apps)
        assert [app.stdout.readline() for app in apps] == [b"True\n"] * count
        return apps

    yield start
    for app in started:
        app.kill()
        app.communicate()


def urgent(cli):
    return [each for each in json.loads(cli("status", "--json").stdout)["attention"] if each["urgent"]]


def said_by_both(page, cli, text):
    until_shown(page, "#attention li.failed", text)
    until(lambda: text in " ".join(each["text"] for each in urgent(cli)))
    expect(page.locator("main")).not_to_contain_text(ALL_WELL)


def open_front_page(page, install):
    page.goto(install.config.api[0])
    sign_in(page, install.config.reader_token)


def test_an_experiment_that_cannot_give_a_verdict_or_halted_itself_needs_attention(
    one_server, page, cli, tmp_path
):
    node, stop = switchback.connect("a", spool_dir=tmp_path / "a"), threading.Event()

    def serve():
        while not stop.wait(0.002):
            request = node.begin()
            for name in ("healthy", "misspelt"):
                request.arm(name)
            sometimes = {"spotty": 1.0} if request.arm("withheld") == "control" else {"spotty": float("nan")}
            request.record(latency_ms=10, error=request.arm("tripped") == "treatment", **sometimes)

    assert node.wait_ready(60)
    (thread := threading.Thread(target=serve)).start()
    try:
        open_front_page(page, one_server)
        expect(page.locator("main")).to_contain_text(ALL_WELL)
        assert ALL_WELL in cli("status").stdout
        limit = {"latency_ms": Metric("lower"), "error": Metric("lower", halt_above=0.05)}
        planned("misspelt", ["a"], 4, primary="latency", metrics={"latency": Metric("lower")})
        planned("withheld", ["a"], 4, primary="spotty", metrics={"spotty": Metric("lower")})
        planned("tripped", ["a"], 4, metrics=limit)  # With `auto_halt`, a verdict could beat the limit.
        planned("healthy", ["a"], 5)
        said_by_both(page, cli, "misspelt is running, but cannot give a verdict. Fix the recording.")
        said_by_both(page, cli, "withheld is running, but cannot give a verdict. Do not ship")
        said_by_both(page, cli, "tripped halted itself: error")
        expect(page.locator(".experiments li").last).to_contain_text("healthy")
    finally:
        stop.set()
        thread.join()
        node.close(10)


def test_a_cluster_with_no_live_node_stays_urgent(one_server, page, cli, start_apps):
    apps = start_apps("marked", 3) + start_apps("waited-out", 3)
    planned("patient", ["marked"], 3)
    planned("hasty", ["waited-out"], 3, missing_after_us=5_000_000)
    planned("misspelt", ["nobody"], 3)
    open_front_page(page, one_server)
    for app in apps:
        app.kill()
    said_by_both(page, cli, "marked has no live node")
    (command,) = until(lambda: [c for each in urgent(cli) if (c := each["command"]).count("marked-") == 3])
    assert cli(*shlex.split(command)[1:]).stdout.count("Marked") == 3
    assert cli("mark", "marked", "--silent").stdout.count("Marked") == 3
    until(lambda: all(each["kind"] != "wait" for each in urgent(cli)))
    for cluster in ("marked", "waited-out"):
        said_by_both(page, cli, f"{cluster} has no live node")
    assert "Restart its nodes" in (status := cli("status").stdout) and "will wait" not in status

    page.get_by_role("link", name="Fleet").click()
    expect(page.locator("#backlog tbody tr").first).to_contain_text("nobodyNo nodes")
    expect(page.locator("#totals")).to_contain_text("Overdue blocks0")


def test_only_the_cause_is_named_when_servers_fail(three_servers, page, cli, start_apps):
    for cluster in "abc":
        start_apps(cluster, 1)
    planned("e", list("abc"), 3)
    open_front_page(page, three_servers)
    (third,) = (server for server in three_servers.servers() if server.name == "s3")
    (etcd,) = (each for each in map(psutil.Process, third.pids) if "etcd" in each.name())
    etcd.suspend()
    try:
        said_by_both(page, cli, "etcd on s3 does not vote: it gives no answer.")
        waited = cli("wait", three_servers.folder, "--timeout", "1s", check=False)
        assert waited.returncode == 1 and "s3: its etcd member does not answer" in waited.stderr
        page.get_by_role("link", name="Fleet").click()
        until_shown(page, "#totals", "2 of 3")
    finally:
        etcd.resume()
    cli("wait", three_servers.folder)

    three_servers.kill("s2", "s3")
    said_by_both(page, cli, "The servers s2, s3 are down. Too few are left")
    assert [each["kind"] for each in json.loads(cli("status", "--json").stdout)["attention"]] == ["server"]
    expect(page.locator("#attention li")).to_have_count(1)

    three_servers.kill("s1")
    three_servers.start("s1")
    until(lambda: "s1      waiting" in cli("status").stdout)
    assert "s1 is down" not in cli("status").stdout


def test_a_stop_gets_its_all_clear_only_once_a_frozen_node_has_confirmed(one_server, page, cli, start_apps):
    start_apps("a", 1)
    frozen = psutil.Process(start_apps("b", 1)[0].pid)
    planned("e", ["a", "b"], 3)
    planned("healthy", ["a"], 3)
    until(lambda: cli("blocks", "e", "--json").stdout.count('"digest"') >= 4)
    open_front_page(page, one_server)

    def said_by_all(text):
        until_shown(page, "#row-e", text)
        until(lambda: f"e: {text}" in cli("status").stdout)
        until(lambda: text in " ".join(cli("results", "e").stdout.split()))

    cli("pause", "e", "--reason", "INC-1")
    said_by_all("All 2 paused clusters are on control.")
    cli("resume", "e")
    assert "on control" not in cli("status").stdout
    frozen.suspend()
    try:
        assert cli("halt", "e", check=False).returncode == 1
        said_by_all("Control is not confirmed in 1 of 2 clusters: b.")
        expect(page.locator("#attention li").first).to_contain_text("b-0")
        expect(page.locator("#row-e")).to_contain_text("May be on treatment")
        page.get_by_label("Show").select_option("troubled")
        expect(page.locator("#row-e")).to_be_visible()
        expect(page.locator("#row-healthy")).to_be_hidden()
        page.get_by_label("Show").select_option("")
    finally:
        frozen.resume()
    said_by_all("All 2 clusters are on control.")
    page.locator("#row-e a").click()
    until_shown(page, "#standing", "All 2 clusters are on control.")
