"""From a real server, through Prometheus and Alertmanager with the shipped files, to a pager on loopback."""

import json
import shutil
import subprocess
from contextlib import ExitStack
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

import yaml
from msgspec.structs import replace

import switchback
from switchback.schedule.experiment import Experiment, Metric
from tests.agent.rig import free_port, program
from tests.creating import created
from tests.halting.listener import listening
from tests.observe.asking import EXAMPLES
from tests.waiting import until

PLAN = Experiment(
    name="eviction",
    weights={"a": 1.0},
    start_us=0,
    block_us=3600_000_000,
    washout_us=0,
    blocks=100,
    seed=1,
    coin="fleet",
    hold_us=0,
    primary="error",
    metrics={"error": Metric("lower", halt_above=0.05)},
)


def on_loopback(folder, config, pager, alertmanager):
    """Only the addresses and the waits differ from the shipped files."""
    scraping, routing = (
        yaml.safe_load((folder / f"{n}.yml").read_text()) for n in ("prometheus", "alertmanager")
    )
    scraping["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    del scraping["scrape_configs"][1:]
    scraping["scrape_configs"][0]["static_configs"] = [{"targets": [urlsplit(config.api[0]).netloc]}]
    scraping["alerting"]["alertmanagers"] = [{"static_configs": [{"targets": [alertmanager]}]}]
    routing["route"]["group_wait"] = "0s"
    (receiver,) = (each for each in routing["receivers"] if len(each) > 1)
    (only,) = receiver.pop("pagerduty_configs")
    assert receiver.keys() == {"name"}
    receiver["pagerduty_configs"] = [only | {"url": pager}]
    files = {"prometheus.yml": yaml.dump(scraping), "alertmanager.yml": yaml.dump(routing)}
    files |= {
        "reader-token": config.reader_token,
        "authority.pem": config.authority,
        "pagerduty-key": "k" * 32,
    }
    for name, text in files.items():
        (folder / name).write_text(text)


def test_harm_pages_and_the_dashboard_marks_both_flips(one_server, tmp_path):
    folder = shutil.copytree(EXAMPLES, tmp_path / "monitoring")
    prometheus, alertmanager = (f"127.0.0.1:{free_port()}" for _ in range(2))
    marks = json.loads((EXAMPLES.parent / "grafana/switchback.json").read_text())["annotations"]["list"]

    def found(query):
        try:
            with urlopen(f"http://{prometheus}/api/v1/query?{urlencode({'query': query})}") as answer:
                return [each["metric"] for each in json.load(answer)["data"]["result"]]
        except OSError:
            return []

    with ExitStack() as stack:
        pager, programs = stack.enter_context(listening()), []
        on_loopback(folder, one_server.config, pager.url, alertmanager)
        for command in (
            [
                program("prometheus-alertmanager"),
                f"--web.listen-address={alertmanager}",
                "--cluster.listen-address=",
                "--config.file=alertmanager.yml",
                "--storage.path=alerts",
            ],
            [
                program("prometheus"),
                f"--web.listen-address={prometheus}",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=series",
            ],
        ):
            programs.append(stack.enter_context(subprocess.Popen(command, cwd=folder)))
            stack.callback(programs[-1].kill)
        node = stack.enter_context(switchback.connect("a", spool_dir=tmp_path / "spool"))
        until(lambda: found("switchback_ready"))
        plans = (replace(PLAN, seed=seed) for seed in range(99))
        created(next(plan for plan in plans if plan.assignment()("a", 0, 1)[0]), 5_000_000)

        def pages():
            assert [each.poll() for each in programs] == [None, None]
            for _ in range(20):
                request = node.begin()
                request.record(error=request.arm("eviction") == "treatment")
            return [each for each in pager.taken if "eviction" in each["payload"]["summary"]]

        (page, *_) = until(pages, 240)
        assert (page["event_action"], page["routing_key"]) == ("trigger", "k" * 32)
        assert page["payload"]["summary"] == "The verdict on eviction is harmful."
        assert [mark["name"] for mark in marks] == ["Flips to treatment", "Flips to control"]
        for mark in marks:
            query = (
                mark["expr"]
                .replace("$__interval", "1s")
                .replace("$job", "switchback")
                .replace("$cluster", ".*")
            )
            assert until(lambda query=query: found(f"max_over_time(({query})[10m:1s])")) == [
                {"experiment": "eviction"}
            ]
