"""The main job on a fleet that is redeployed and loses machines, through to a verdict.

`main_job.py --changing` runs it. The fleet's record judges the seals, and a replay gives the truth.
"""

import argparse
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import msgspec

from switchback.analysis.report import Results
from switchback.api.blocks import SealedBlock
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.cli.fleet import read_histories
from switchback.clock import SECOND_US, SystemClock
from switchback.fleet import layout
from switchback.fleet.reconcile import reconcile, total
from switchback.fleet.replay import full_launch
from switchback.fleet.report import FleetReport, LostNode, Row, rows
from switchback.fleet.spec import FleetSpec
from switchback.fleet.supervisor import Fleet, Progress
from switchback.schedule.experiment import Experiment, Metric

NAME = "eviction"
CONTROL = {"policy": "lru", "query_cost": 1.0, "fail_share": 0.0, "crashes_per_hour": 0.0}
TREATMENTS: dict[str, dict[str, Any]] = {
    "lfu": {"policy": "lfu"},
    "kills-nodes": {"policy": "lfu", "crashes_per_hour": 30.0},
    "shared-database": {"policy": "lfu", "query_cost": 1.3},
    "fails-fast": {"fail_share": 0.72},
}
LEAD_S = 4
MISSING_AFTER_US = 20 * SECOND_US
SEAL_SLACK_US = MISSING_AFTER_US // 2
"""A seal that waited for a node which never spoke again is later than this."""
NEAR = 0.15
"""An estimate is near the truth if its interval holds it, or it is within this share of it."""
CACHE_KEYS = 2000
"""At Farepath's load, the quietest cluster's cache then settles within a washout of 4 s."""

wall_us = SystemClock().wall_us


def describe(options: argparse.Namespace, spec: FleetSpec) -> Experiment:
    block_us = options.block * SECOND_US
    return Experiment(
        name=NAME,
        weights={cluster.name: cluster.rate for cluster in layout.clusters(spec)},
        start_us=wall_us() + LEAD_S * SECOND_US,
        block_us=block_us,
        washout_us=block_us * 2 // 5,
        settles_within_us=block_us * 2 // 5,
        blocks=options.seconds // options.block // 2 * 2,
        seed=spec.seed,
        coin=options.coin,
        primary="latency_ms",
        metrics={"latency_ms": Metric("lower"), "hit": Metric("higher"), "error": Metric("lower")},
        control=CONTROL,
        treatment=CONTROL | TREATMENTS[options.treatment],
        auto_halt=options.treatment != "shared-database",  # Its estimate is judged at the planned end.
        lease_us=MISSING_AFTER_US,
        missing_after_us=MISSING_AFTER_US,
    )


def run(options: argparse.Namespace, client: Client, sample: Callable[[], None]) -> dict[str, Any]:
    """`sample` is called every second of the load."""
    spec = FleetSpec(
        clusters=options.clusters,
        nodes=options.nodes,
        rate=options.rate,
        duration_s=options.seconds + 2,
        seed=options.seed,
        processes=options.processes,
        day_s=options.day or options.seconds,
        cache_keys=options.cache_keys or CACHE_KEYS,
        deploys=options.deploys,
        vanish=options.vanish,
    )
    halted_us = None

    def follow(_: Progress) -> None:
        nonlocal halted_us
        sample()
        if halted_us is None and client.get(f"/v1/experiments/{NAME}")["state"] == "halted":
            halted_us = wall_us()
        if halted_us and wall_us() > halted_us + experiment.block_us:
            fleet.stop()

    with Fleet(spec, client.config, partial(read_histories, client.config)) as fleet:
        experiment = describe(options, spec)
        client.post("/v1/experiments", {"experiment": experiment})
        time.sleep(max(0, (experiment.start_us - wall_us()) / SECOND_US - 1.5))
        report = fleet.run(follow)
    seals = last_seals(client, experiment)
    sample()
    results = client.get(f"/v1/experiments/{NAME}/results", type=Results)
    with ProcessPoolExecutor(2) as pool:
        control, treatment = pool.map(partial(full_launch, spec), (experiment.control, experiment.treatment))
    halted_after_s = halted_us and (halted_us - experiment.start_us) / SECOND_US
    figures: dict[str, Any] = summarize(report, rows(fleet.tally), seals, results) | {
        "seed": spec.seed,
        "truth": treatment["latency_ms"] - control["latency_ms"],
        "halted_after_s": halted_after_s,
    }
    figures["problems"] += [*seal_waits(seals, report.lost_nodes), *wrong_verdict(options.treatment, figures)]
    if (planned := spec.clusters * experiment.blocks) != len(seals) and not halted_us:
        figures["problems"].append(f"{len(seals)} of {planned} blocks were sealed")
    return figures


def last_seals(client: Client, experiment: Experiment) -> list[SealedBlock]:
    deadline_us = wall_us() + 3 * MISSING_AFTER_US
    while True:
        (record,) = read_histories(client.config)
        seals = list(sealed_blocks(client, NAME))
        if len(seals) >= len(experiment.weights) * record.blocks or wall_us() > deadline_us:
            return seals
        time.sleep(1)


def summarize(
    report: FleetReport, record: Sequence[Row], seals: Sequence[SealedBlock], results: Results
) -> dict[str, Any]:
    found = reconcile(record, seals, report.lost_nodes)
    if unanswered := report.unanswered + report.dropped:
        found.problems.append(f"{unanswered} measurements were dropped or left in spools")
    if unclosed := [node.node for node in report.lost_nodes if node.cause in ("deploy", "scale_in")]:
        found.problems.append(f"{len(unclosed)} orderly stops did not close their streams: {unclosed[:5]}")
    delays_s = sorted((seal.sealed_us - seal.end_us) / SECOND_US for seal in seals if not seal.missing)
    return {
        "achieved_rate": report.achieved_rate,
        "recorded": report.recorded,
        "inside": sum(account.inside for account in report.accounts),
        "lost": report.lost,
        "sealed": sum(map(total, seals)),
        "seals": len(seals),
        "nodes": msgspec.structs.asdict(report.nodes),
        "median_seal_delay_s": delays_s[len(delays_s) // 2] if delays_s else None,
        "fleet_us_per_request": report.cpu_s / report.recorded * 1e6,
        **{name: getattr(results, name) for name in ("verdict", "reasons", "effect", "low", "high")},
        **msgspec.structs.asdict(found),
    }


def seal_waits(seals: Sequence[SealedBlock], lost: Sequence[LostNode]) -> Iterator[str]:
    """A seal may wait only for a node of its cluster that died before it had reported the block."""
    deaths = [node for node in lost if node.cause in ("vanished", "crashed")]
    for seal in seals:
        given_up_us = [
            node.at_us + MISSING_AFTER_US
            for node in deaths
            if node.cluster == seal.cluster and node.at_us < min(seal.end_us + SEAL_SLACK_US, seal.sealed_us)
        ]
        if (over_us := seal.sealed_us - max([seal.end_us, *given_up_us])) > SEAL_SLACK_US:
            yield f"{seal.cluster} sealed block {seal.block} {over_us / SECOND_US:.1f} s after it could have"


def wrong_verdict(treatment: str, figures: dict[str, Any]) -> Iterator[str]:
    verdict, truth, effect = figures["verdict"], figures["truth"], figures["effect"]
    if treatment == "kills-nodes":
        if verdict == "better" or not figures["nodes"]["crashed"]:
            yield f"{figures['nodes']['crashed']} nodes crashed, and the verdict is {verdict}"
    elif treatment == "fails-fast":
        if verdict != "harmful":
            yield f"the verdict is {verdict}, not harmful"
        if not figures["halted_after_s"]:
            yield "it did not halt itself"
    else:
        if verdict != (right := "better" if truth < 0 else "worse"):
            yield f"the verdict is {verdict}, not {right}"
        if effect is None or not (
            figures["low"] <= truth <= figures["high"] or abs(effect - truth) <= NEAR * abs(truth)
        ):
            yield f"the estimate is {effect}, and the truth {truth:.4f}"


def show(figures: dict[str, Any]) -> None:
    lines = """\
Load          {achieved_rate:,.0f} a second, on {nodes[least]:,} to {nodes[most]:,} app nodes; seed {seed}
Nodes         {nodes[deployed]:,} replaced by deploys, {nodes[retired]:,} scaled in, {nodes[vanished]:,} \
vanished, {nodes[crashed]:,} crashed
Totals        {inside:,} recorded in the experiment, {sealed:,} sealed
Lost          {short:,}, of the {lost:,} that nodes had unanswered when their disks went
Seals         {seals:,}: {exact:,} equal the record in every count and sum, and {naming:,} name a node
Seal delay    median {median_seal_delay_s} s where nobody is named
Latency       {estimate}; the truth is {truth} ms
Verdict       {verdict}{halt}
Node cost     {fleet_us_per_request:.2f} us a request, with the caches
Server cost   {cpu_s_per_million:.3f} CPU-seconds per million"""
    shown = {name: round(value, 4) if isinstance(value, float) else value for name, value in figures.items()}
    estimate = "no estimate" if shown["effect"] is None else "{effect} ms, from {low} to {high}"
    halt = "; it halted itself after {halted_after_s:.1f} s" if shown["halted_after_s"] else ""
    print(lines.format(**shown, estimate=estimate.format(**shown), halt=halt.format(**shown)))
    for reason in figures["reasons"]:
        print(f"              {reason}")
