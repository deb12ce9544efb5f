"""Signing in through a real provider, and stopping treatment from the page."""

import json
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

from playwright.sync_api import expect

import switchback
from tests.agent.rig import program
from tests.halting.listener import listening
from tests.waiting import strike, until
from tests.web.served import only_chromium, planned, sign_in, until_shown
from tests.web.worlds import PHONE
from verification.harness.etcd import signal_role

PROVIDER = Path(__file__).with_name("provider")
NODE = """
import sys, time, switchback
node = switchback.connect("b", name="frozen", spool_dir=sys.argv[1])
print(node.wait_ready(60), flush=True)
while True:
    node.begin().arm("eviction")
    time.sleep(0.05)
"""
ATTEMPTS = """async (home) => {
  const seen = [];
  for (const more of [{ mode: "no-cors", credentials: "include" }, { headers: { Authorization: "x" } }]) {
    await fetch(`${home}/v1/experiments/eviction/halt`, { method: "POST", ...more })
      .then((answer) => seen.push(answer.type), () => seen.push("refused"));
  }
  return seen;
}"""


@contextmanager
def provider(redirect_uri):
    assert (PROVIDER / "node_modules").exists(), "`make sign-in-provider` gets it"
    with subprocess.Popen(
        [program("node"), "serve.js", redirect_uri], cwd=PROVIDER, stdout=subprocess.PIPE, text=True
    ) as running:
        try:
            yield running, next(line for line in running.stdout if line.startswith("issuer ")).split()[1]
        finally:
            running.kill()


def through_provider(page, login):
    page.context.clear_cookies()
    page.get_by_role("button", name="company account").click()
    page.locator("[name=login]").fill(login)
    page.locator("[name=password]").fill("x")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()


def act(page, button, reason=None):
    page.get_by_role("button", name=button, exact=True).click()
    if reason:
        page.get_by_label("Reason").fill(reason)
    page.locator("#act .main").click()
    return page.locator("#act")


def fits(page):
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    for button in page.locator(".actions button:visible").all():
        box = button.bounding_box()
        assert box["x"] >= 0 and box["x"] + box["width"] <= PHONE["width"] and box["height"] >= 36


@only_chromium
def test_people_sign_in_and_act_within_their_groups_rights(one_server, page, cli, tmp_path):
    home = one_server.config.api[0]
    page = page.context.new_page()  # The fixture's own may visit only one origin.
    page.route(lambda url: "//127.0.0.1:" not in url, lambda route: route.abort())
    page.set_viewport_size(PHONE)
    with ExitStack() as stack:
        running, issuer = stack.enter_context(provider(f"{home}/"))
        (secret := tmp_path / "secret").write_text("sesame\n")
        for role, group in ("reader", "staff"), ("halt", "sre"), ("admin", "cache team"):
            cli("credentials", "issue", role, "--group", group)
        said = cli(
            "sign-in", "--issuer", issuer, "--client-id", "switchback", "--client-secret-file", secret
        ).stdout
        assert "cache team" in said and "sesame" not in said + cli("sign-in", "--json").stdout
        stack.enter_context(switchback.connect("a", spool_dir=tmp_path / "a"))
        frozen = stack.enter_context(
            subprocess.Popen([sys.executable, "-c", NODE, tmp_path / "b"], stdout=subprocess.PIPE)
        )
        stack.callback(frozen.kill)
        assert frozen.stdout.readline() == b"True\n"
        planned("eviction", ["a", "b"], 2, block_us=3600_000_000, blocks=48)

        page.goto(f"{home}/?code=stolen&state=theirs")
        expect(page.get_by_role("alert")).to_contain_text("did not begin in this tab")
        through_provider(page, "eve+strangers")
        expect(page.get_by_role("alert")).to_contain_text("No group of eve@example.com has a credential")
        page.goto(f"{home}/#/experiments/eviction")
        through_provider(page, "max+staff")
        until_shown(page, ".title", "Running")
        assert page.url == f"{home}/#/experiments/eviction" and not page.locator("[data-act]").count()
        page.get_by_role("button", name="Sign out").click()

        through_provider(page, "ada+staff+sre")
        expect(page.locator("[data-act]")).to_have_text(["Pause", "Halt"])
        other = page.context.new_page()
        other.goto(stack.enter_context(listening()).url)
        assert other.evaluate(ATTEMPTS, home) == ["opaque", "refused"]
        other.close()
        assert not [each for each in page.context.cookies() if not each["name"].startswith("_")]
        strike(frozen, signal.SIGSTOP)
        dialog = act(page, "Pause eviction", "<b>paged</b>")
        expect(dialog).to_contain_text("1 node of b (frozen)")
        assert "on control." not in page.locator("#outcome").inner_text()
        fits(page)
        frozen.send_signal(signal.SIGCONT)
        expect(page.locator("#outcome")).to_have_text("All 2 clusters are on control.")
        page.get_by_role("button", name="Close").click()
        expect(page.locator("#standing")).to_contain_text(
            'by ada@example.com (signed in), with the reason "<b>paged</b>"'
        )
        expect(page.locator("[data-act]")).to_have_text(["Halt"])
        page.get_by_role("button", name="Sign out").click()

        through_provider(page, "bo+cache team")
        expect(act(page, "Resume eviction")).to_contain_text("eviction is resumed.")
        page.get_by_role("button", name="Close").click()

        running.kill()
        running.wait()
        until_shown(page, ".title", "Running")
        page.get_by_role("button", name="Sign out").click()
        page.get_by_role("button", name="company account").click()
        expect(page.get_by_role("alert")).to_contain_text("A token still works.")
        sign_in(
            page,
            json.loads(cli("credentials", "issue", "halt", "--label", "pager", "--json").stdout)["token"],
        )
        expect(page.get_by_role("alert")).to_contain_text("can only halt, pause")
        page.get_by_role("link", name="Experiments").click()
        expect(act(page, "Halt eviction", "enough & more")).to_contain_text("All 2 clusters are on control.")
        fits(page)
    events = json.loads(cli("history", "eviction", "--json").stdout)[1:]
    assert [(each["action"], each["by_name"].split()[0]) for each in events] == [
        ("pause", "ada@example.com"),
        ("resume", "bo@example.com"),
        ("halt", "pager"),
    ]
    assert "enough & more" in events[-1]["detail"]
    cli("sign-in", "--off")
    assert {
        each["state"] for each in json.loads(cli("credentials", "list", "--json").stdout) if each["group"]
    } == {"revoked"}


def test_everything_is_paused_from_the_page_command_with_no_quorum(three_servers, page, cli, tmp_path):
    command = [sys.executable, "-m", "switchback", "page", "--no-browser"]
    with ExitStack() as stack:
        node = stack.enter_context(switchback.connect("a", spool_dir=tmp_path / "a"))
        for name in "eviction", "pool":
            planned(name, ["a"], 2, block_us=3600_000_000, blocks=48)
        running = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(running.terminate)
        page.goto(running.stdout.readline().split()[-1])
        until(lambda: [stamp.status.label for stamp in node.begin().stamps] == ["confirmed"] * 2)
        expect(page.get_by_role("button", name="Pause all")).to_be_visible()
        for name in "s2", "s3":
            signal_role(three_servers, name, "etcd", signal.SIGSTOP)
            stack.callback(signal_role, three_servers, name, "etcd", signal.SIGCONT)
        until_shown(page, "h1", "cannot be shown")
        expect(act(page, "Pause all", "paged")).to_contain_text(
            "All 2 experiments are on control. There was no quorum"
        )
        assert [stamp.status.label for stamp in node.begin().stamps] == ["suspended"] * 2
