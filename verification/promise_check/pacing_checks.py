"""The checks of nodes that speak rarely and store little. Each yields what it finds broken."""

import math
from collections import Counter

import numpy as np

from .checks import Findings, flag
from .diary import Event
from .fleet_checks import SEAL_US, seals_of
from .plan import CLUSTERS, PATIENT, ROUGH_TIMES, SECOND
from .read_checks import judged
from .record import Record

INTERVAL_US = 10 * SECOND
FLUSH_US = SECOND
FINEST = 0.001  # Of the precisions that the experiments give `rough`.


def calm(r: Record, cluster: str, since: int, until: int) -> bool:
    """Whether no fault touched the cluster or a server in that span, or in the 5 s before it."""

    def touches(fault: Event) -> bool:
        ours = fault.get("cluster") or r.nodes.get(fault.get("node", 0), {}).get("cluster")
        ended = math.inf if fault["what"] == "vanish" else fault["at"] + 5 * SECOND
        return ("servers" in fault or ours == cluster) and fault["since"] < until and ended > since

    return not any(map(touches, r.of("fault")))


def newborns(r: Record) -> Findings:
    """5. A node that is born in a short cut or a failover is in the seal of the block that ends meanwhile"""
    for number in (event["node"] for event in r.of("newborn")):
        node, met = r.nodes[number], False
        first = r.sent["finished"][r.span(number)].min()
        for name, seal in seals_of(r, node["cluster"]):
            if first < seal["end_us"] < first + INTERVAL_US:
                met = True
                if node["stream"] not in r.rosters[name, seal["cluster"], seal["block"]]:
                    yield f"{name} {seal['cluster']}/{seal['block']} lacks node {number}"
        if not met:
            yield f"node {number} recorded nothing just before a boundary, so it shows little"


def promptness(r: Record) -> Findings:
    """Without faults a seal takes 5 s and a flush 1 s, and a machine that vanishes loses one interval"""
    for name, seal in seals_of(r, *CLUSTERS):
        waited = seal["sealed_us"] - seal["end_us"]
        if waited > SEAL_US and calm(r, seal["cluster"], seal["end_us"], seal["end_us"] + SEAL_US):
            yield f"{name} {seal['cluster']}/{seal['block']} was sealed {waited / SECOND:.1f} s after its end"
    for flush in r.of("flush"):
        waited = flush["at"] - flush["since"]
        if waited > FLUSH_US and calm(r, r.nodes[flush["node"]]["cluster"], flush["since"], flush["at"]):
            yield f"a flush of node {flush['node']} took {waited / SECOND:.1f} s"
    s = r.stored[PATIENT.name]
    for fault in (fault for fault in r.of("fault") if fault["what"] == "vanish"):
        if (lost := fault["since"] - s["time"][s["node"] == fault["node"]].max()) > INTERVAL_US + SECOND:
            yield f"node {fault['node']} lost its last {lost / SECOND:.1f} s"


def rounding(r: Record) -> Findings:
    """3. Values are rounded once, unbiased, to the finest precision, and no time is floored over an edge"""
    first: dict[float, float] = {}
    before, near = Counter[str](), Counter[str]()
    for name, s in r.stored.items():
        sent = ROUGH_TIMES * r.sent["value"][s["sent"]]
        valid = np.isfinite(sent)
        changed = (s["rough"] != sent) & ~(np.isnan(s["rough"]) & np.isnan(sent))
        yield from flag(changed & ~valid, s["id"], f"{name}: a value that is not a number was changed")
        errors = s["rough"][valid] / sent[valid] - 1
        yield from flag(np.abs(errors) > FINEST, s["id"][valid], f"{name}: rounded too far")
        if changed.mean() < 0.5 or (s["time"] % 1000 == 0).mean() < 0.1:
            yield f"{name}: few values or times were rounded, so this run shows little"
        if abs(errors.mean()) > 5 * errors.std() / math.sqrt(len(errors)):
            yield f"{name}: rounding is biased by {errors.mean():.2e}"
        pairs = zip(s["id"][valid], s["rough"][valid], strict=True)
        if any(first.setdefault(each, value) != value for each, value in pairs):
            yield f"{name}: a measurement has another value than in another experiment"
        for seal in r.final[name]["blocks"]:
            rows = (s["block"] == seal["block"]) & (s["cluster"] == CLUSTERS.index(seal["cluster"]))
            if math.fsum(s["rough"][rows & valid & (s["tally"] == 0)]) != seal["metrics"]["rough"]["sum"]:
                yield f"{name} {seal['cluster']}/{seal['block']}: its sum is not that of its rounded values"
        schedule = r.final[name]["schedule"]
        starts = np.arange(schedule["start_us"], schedule["end_us"], schedule["block_us"])
        guard_us = min(SECOND, schedule["block_us"] // 20)
        for kind, offset_us in ("block", 0), ("washout", schedule["washout_us"]), ("guard", -guard_us):
            edges_ms = (starts + offset_us) // 1000
            before[kind] += np.isin(s["time"], edges_ms * 1000).sum()
            near[kind] += np.isin(s["time"] // 1000, edges_ms).sum()
    # Each edge is a tenth of the way through its millisecond.
    for kind, count in near.items():
        if not 2 * before[kind] < count:
            yield f"of {count} rows in the millisecond of a {kind}'s edge, {before[kind]} are dated before it"


def keep_raw(r: Record) -> Findings:
    """3. Raw measurements expire by the longest retention that shares them, and never before their seal"""
    yield from judged(r, "keep_raw")


def totals(r: Record) -> Findings:
    """3. A measurement outside every experiment counts once, in its minute, and one inside does not"""
    yield from judged(r, "totals")
