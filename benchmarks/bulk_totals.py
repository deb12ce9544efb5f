"""Whether the servers hold exactly what the bulk sender recorded. Nobody else may have sent to them."""

import asyncio
import math
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction

import msgspec

from benchmarks import behind_the_api
from benchmarks.bulk import Load, Sent
from benchmarks.bulk_rows import LATENCY_UNIT, METRICS
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.deploy.install import Install


class Held(msgspec.Struct):
    """What the servers have of one experiment in one cluster."""

    amounts: list[int] = msgspec.field(default_factory=lambda: [0] * (2 + len(METRICS)))
    """As in `bulk.Totals`."""
    doubted: int = 0
    """Sent as confirmed, and excluded by the node's clock check."""
    rounding: int = 0
    """A seal's sum is a float64. One that is too large to hold every `LATENCY_UNIT` is off by up to this."""

    def add(self, count: int, confirmed: int, doubted: int, sums: list[Fraction]) -> None:
        amounts = [count, confirmed, round(sums[0] / Fraction(LATENCY_UNIT)), *map(round, sums[1:])]
        self.amounts = [a + b for a, b in zip(self.amounts, amounts, strict=True)]
        self.doubted += doubted


Holdings = dict[str, dict[str, Held]]


def collect(install: Install, load: Load, begun_s: int, ended_s: float) -> Holdings:
    """Wait for the seals up to `ended_s`. A block that ends too far ahead is read from its shards' logs."""
    client, deadline_s = Client(install.config, patience_s=load.drain), time.time() + load.drain
    blocks = math.ceil((ended_s - begun_s) / load.block)
    too_far = begun_s + blocks * load.block > ended_s + load.drain / 2

    def in_seals(name: str) -> dict[str, Held]:
        held, clusters = defaultdict[str, Held](Held), len(load.clusters_of(name))
        while True:
            sealed = [block for block in sealed_blocks(client, name) if block.block < blocks]
            if len(sealed) >= (blocks - too_far) * clusters or time.time() > deadline_s:
                break
            time.sleep(1)
        for block in sealed:
            counts, sums = block.counts, [Fraction(block.metrics[each].confirmed_sum) for each in METRICS]
            confirmed = counts.included + counts.washout
            held[block.cluster].add(
                confirmed + counts.excluded, confirmed, block.excluded.get("clock", 0), sums
            )
            held[block.cluster].rounding += int(math.ulp(sums[0] / Fraction(LATENCY_UNIT)) / 2)
        return held

    with ThreadPoolExecutor(8) as pool:
        holdings = dict(zip(load.experiment_names, pool.map(in_seals, load.experiment_names), strict=True))
    for each in asyncio.run(behind_the_api.open_blocks(install)) if too_far else ():
        if each.end_us > ended_s * 1e6:
            sums = [each.sums[metric] for metric in METRICS]
            holdings[each.experiment][each.cluster].add(each.count, each.confirmed, each.doubted, sums)
    return holdings


def differences(sent: Sent, holdings: Holdings) -> list[str]:
    """Where rows were doubted, the sender cannot tell which, so only the counts are compared."""
    problems = []
    for experiment, clusters in sent.totals.items():
        for cluster, amounts in clusters.items():
            held = holdings[experiment].get(cluster, Held())
            found = list(held.amounts)
            if held.doubted:
                found[1:] = found[1] + held.doubted, *amounts[2:]
            if abs(found[2] - amounts[2]) <= held.rounding:
                found[2] = amounts[2]
            if found != amounts:
                problems.append(f"{experiment} {cluster}: sent {amounts}, held {found}")
    return problems
