"""The machine that creates the experiment, keeps the reference clock, and reads all that the servers show."""

import multiprocessing
import signal
from pathlib import Path

from msgspec.structs import replace

from switchback.analysis.report import Results
from switchback.cli.client import Client
from switchback.fleet.recorder import wall_us
from switchback.fleet.spec import split_address
from verification.scenarios import judge, outside
from verification.scenarios.large import records, reference
from verification.scenarios.large.plan import Plan


def run(plan: Plan, out: Path) -> None:
    """The clock has this process to itself, so that reading seals never delays its answers."""
    reference.serve(split_address(plan.observer))
    Client(patience_s=120).post("/v1/experiments", {"experiment": plan.experiment})
    watcher = multiprocessing.get_context("spawn").Process(target=_watch, args=(plan, out), daemon=True)
    watcher.start()
    watcher.join()
    raise SystemExit(watcher.exitcode)


def _watch(plan: Plan, out: Path) -> None:
    """The record is written before the audit too, which takes longest."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    experiment, watched = plan.experiment, out / records.watch_file(plan.name)
    deadline_us = plan.at_us(plan.blocks) + 2 * experiment.missing_after_us
    needed = {(cluster, block) for cluster in experiment.weights for block in range(plan.blocks)}
    reads = outside.watch(
        plan.name, watched, lambda reader: len(reader.seals) == len(needed) or wall_us() > deadline_us
    )
    client = Client(patience_s=60)
    evidence = outside.gather(client, plan.name, outside.sightings(plan.name, watched), needed, 0)
    evidence = replace(evidence, reads=reads + evidence.reads)
    results = client.get(f"/v1/experiments/{plan.name}/results", type=Results)
    observed, file = records.Observed(1, evidence, results, None), out / records.observer_file(plan.name)
    records.write(observed, file)
    records.write(replace(observed, audit=list(judge.audit(plan.name, evidence.reader()))), file)
