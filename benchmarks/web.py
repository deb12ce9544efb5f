"""An experiment's page at scale: python -m benchmarks.web [--clusters 400] [--blocks 1008] [--keep FILE]

The seals are made up, and the last tenth of the blocks are still to come. It needs `make browsers`.
"""

import argparse
import contextlib
import gzip
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from playwright.sync_api import sync_playwright

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.analysis.results import results
from switchback.ledger.seal import MetricSummary, Missing, Seal
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.web import render
from switchback.web.overview import findings, overview

MINUTE_US = 60_000_000
METRICS = ("latency_ms", "hit", "error")
QUIET = (
    "--disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update "
    "--disable-sync"
)
DRAW = """() => {
    const grid = document.querySelector("block-grid"), began = performance.now();
    grid.draw();
    grid.canvas.getContext("2d").getImageData(0, 0, 1, 1);  // Waits for the pixels.
    return performance.now() - began;
}"""


def fill(record: ExperimentRecord, blocks: int) -> Panel:
    rng, builder, schedule = np.random.default_rng(1), PartBuilder(), Schedule(record)
    counts, zeros, rise = (1000,) * SLICES, (0,) * SLICES, 1 - np.exp(-np.arange(1, SLICES + 1))
    for cluster in record.experiment.weights:
        for plan in schedule.plans(cluster, 0, record.experiment.start_of(blocks - 1)) or ():
            sums = tuple((1000 * (rng.normal(20, 1, SLICES) - 0.05 * plan.arm * rise)).tolist())
            metrics = dict.fromkeys(METRICS, MetricSummary(6000, 0, (), (), counts, sums, zeros))
            missing = (Missing("s", "n", plan.start_us, plan.end_us, "dropped", 5),) * (rng.random() < 0.001)
            builder.add(Seal(cluster, plan, plan.end_us, (1,), (), missing, counts, {}, metrics), "00" * 32)
    panel = Panel()
    panel.merge(builder.build())
    return panel


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    wall, cpu = time.perf_counter(), time.process_time()
    yield
    print(f"{what:36}{time.perf_counter() - wall:7.3f} s{time.process_time() - cpu:7.2f} CPU-s")


def browse(path: Path) -> None:
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(
            executable_path=Path(sys.executable).with_name("chromium"), args=QUIET.split()
        ).new_page()
        with timed("open it in Chromium"):
            page.goto(path.resolve().as_uri())
            page.evaluate(DRAW)
        zoom = page.get_by_role("button", name="Zoom in")
        while True:
            width = page.evaluate("document.querySelector('block-grid').width")
            draw_ms = statistics.median(page.evaluate(DRAW) for _ in range(11))
            print(f"draw the grid with cells of {width:4.1f} px{draw_ms:7.1f} ms")
            if not (zoom.is_visible() and zoom.is_enabled()):
                return
            zoom.click()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=400)
    parser.add_argument("--blocks", type=int, default=1008)
    parser.add_argument("--keep", type=Path)
    options = parser.parse_args()
    experiment = Experiment(
        name="eviction",
        weights={f"cache-{i:03}": 1.0 for i in range(options.clusters)},
        start_us=0,
        block_us=20 * MINUTE_US,
        washout_us=10 * MINUTE_US,
        blocks=options.blocks,
        seed=1,
        primary=METRICS[0],
        metrics=dict.fromkeys(METRICS, Metric("lower")),
    )
    record = ExperimentRecord(versions=ExperimentRecord.begin(experiment).versions, horizon=options.blocks)
    sealed = options.blocks * 9 // 10
    panel = fill(record, sealed)
    with timed("results alone"):
        results(panel, record)
    with timed("findings, after a new seal"):
        found = findings(panel, record)
    for what in ("first render", "later render"):
        with timed(what):
            html = render.report(overview(found, record, experiment.start_of(sealed), {})).encode()
    print(f"{len(html) / 1000:.0f} kB, or {len(gzip.compress(html, 6)) / 1000:.0f} kB compressed")
    with tempfile.TemporaryDirectory() as folder:
        path = options.keep or Path(folder, "report.html")
        path.write_bytes(html)
        browse(path)


if __name__ == "__main__":
    main()
