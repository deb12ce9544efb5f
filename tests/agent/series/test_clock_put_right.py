"""An agent that began while fleet time was ahead counts its targets once that is put right."""

import contextlib
import subprocess
import sys
from pathlib import Path

import prometheus_client

from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.errors import SwitchbackError
from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created
from tests.waiting import until
from verification.harness.wall_clock import WallClock


def test_a_scraped_target_is_counted_afterwards(install, tmp_path, monkeypatch):
    clock = WallClock(tmp_path / "offset")
    clock.set(3600)
    with monkeypatch.context() as patch:
        for name, value in clock.environment.items():
            patch.setenv(name, value)
        install.up(1)
    client, registry = Client(), prometheus_client.CollectorRegistry()
    latency = prometheus_client.Summary("latency", "Of requests.", registry=registry)
    app, _ = prometheus_client.start_http_server(0, "127.0.0.1", registry)
    words = ["agent", "--cluster", "c", "--name", "a", "--state-dir", tmp_path / "agent"]
    words += ["--scrape", f"127.0.0.1:{app.server_port}", "--scrape-every", "200ms"]

    def has_source():
        with contextlib.suppress(SwitchbackError):
            return any(node["role"] == "source" for node in client.get("/v1/clusters/c/nodes"))

    with subprocess.Popen([Path(sys.executable).with_name("switchback"), *words]) as agent:
        try:
            until(has_source)
            clock.set(0)
            until(lambda: client.get("/v1/clock")["by_us"] < -3e9)
            client.post("/v1/clock", {})
            until(lambda: abs(client.get("/v1/clock")["by_us"]) < 1e6)
            experiment = Experiment(
                name="e",
                weights={"c": 1.0},
                start_us=0,
                block_us=2_000_000,
                washout_us=0,
                blocks=600,
                seed=1,
                primary="latency",
                metrics={"latency": Metric("lower", series="latency")},
            )
            experiment = created(experiment, 3_000_000)

            def is_counted():
                latency.observe(0.02)
                return any(seal.counts.included for seal in sealed_blocks(client, "e"))

            until(is_counted, 90)
        finally:
            agent.terminate()
            app.shutdown()
