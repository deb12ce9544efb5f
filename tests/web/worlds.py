"""Made-up experiments, as the page and the report get them."""

import msgspec
import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.api.overview import Overview
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.web import render
from switchback.web.overview import findings, overview
from tests.analysis.worlds import experiment, seals, summary

PLAN = experiment(metrics={"latency_ms": Metric("lower", (0.5, 0.99), unit="ms")})
SEALS = seals(PLAN)
HISTORY = ExperimentRecord.begin(PLAN)
LAPTOP, PHONE = {"width": 1280, "height": 800}, {"width": 390, "height": 740}


def view_of(sealed, record=HISTORY, block=PLAN.blocks, late=None, **more):
    view = overview(findings(Panel.of(sealed), record), record, PLAN.start_of(block), late or {}, **more)
    return msgspec.json.decode(msgspec.json.encode(view), type=Overview)


def with_guardrails(error_factor, error=None, **changes):
    """Treatment lowers the latency by a tenth, and multiplies the errors."""
    metrics = {
        "latency_ms": PLAN.metrics["latency_ms"],
        "hit": Metric("higher"),
        "error": error or Metric("lower"),
    }
    arms = {"control": {"policy": "allkeys-lru"}, "treatment": {"policy": "allkeys-lfu"}}
    plan, random, found = experiment(metrics=metrics, **arms | changes), np.random.default_rng(1), []
    for seal in seals(plan, factor=0.9):
        means = {"hit": 0.8, "error": 0.000025 * error_factor**seal.plan.arm}
        flags = {name: summary(mean * random.normal(1, 0.1, (SLICES, 50))) for name, mean in means.items()}
        found.append(replace(seal, metrics=seal.metrics | flags))
    return found, ExperimentRecord.begin(plan)


def withheld():
    """Treatment loses most of its blocks."""
    return [
        replace(s, excluded={"expired": s.confirmed}) if s.plan.arm and s.plan.block % 5 < 2 else s
        for s in SEALS
    ]


def opened(page, view, folder, size=LAPTOP):
    (folder / "report.html").write_text(render.report(view), "utf-8")
    page.set_viewport_size(size)
    page.goto((folder / "report.html").as_uri())
