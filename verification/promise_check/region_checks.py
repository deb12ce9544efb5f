"""The checks of the part `regions`. Each yields what it finds broken."""

from collections.abc import Iterator

import numpy as np

from . import checks
from .checks import Findings
from .doctor import Lie, wrong_answers
from .fleet_checks import SEAL_US, ZONE_FAILOVER_US, seals_of
from .plan import PATIENT, SECOND, STATUSES
from .read_checks import judged
from .record import Record
from .regions import OWN

RETURN_US = 30 * SECOND
"""For a region's servers to rejoin, and its nodes to deliver their spools."""
HELD_UP_US = ZONE_FAILOVER_US + SEAL_US


def _due(r: Record, region: str, since: float, within_us: int) -> float:
    """Only the region's own absence excuses a wait."""
    due = since + within_us
    for fault in r.of("fault"):
        if fault.get("region") == region and fault["since"] < due:
            due = max(due, fault["at"] + RETURN_US)
    return due


def regions(r: Record) -> Findings:
    """3, 5. While a region is out, batches elsewhere wait at most 15 s and seals 20 s. `status` is true."""
    yield from judged(r, "regions")
    vanished = {fault["node"] for fault in r.of("fault") if fault["what"] == "vanish"}
    for number, node in r.nodes.items():
        flushes = [flush for flush in r.of("flush") if flush["node"] == number]
        for flush in flushes:
            later = (
                f["at"] for f in flushes if f["at"] >= flush["at"] and f["acknowledged"] >= flush["before"]
            )
            answered = min(later, default=flushes[-1]["at"] if number in vanished else np.inf)
            if answered > _due(r, node["region"], flush["since"], ZONE_FAILOVER_US):
                yield f"node {number} waited {(answered - flush['since']) / SECOND:.1f} s from {flush['at']}"
                break
        expired = r.stamp(PATIENT.name, "status")[r.span(number)] == STATUSES.index("expired")
        for second in np.unique(r.sent["asked"][r.span(number)][expired] // SECOND):
            if _due(r, node["region"], second * SECOND, 0) == second * SECOND:
                yield f"node {number} had no grant at {second:.0f}, though its region was not out"
                break
    for region, cluster in OWN.items():
        for name, seal in seals_of(r, cluster):
            if seal["sealed_us"] > _due(r, region, seal["end_us"], HELD_UP_US):
                waited_s = (seal["sealed_us"] - seal["end_us"]) / SECOND
                yield f"{name} {cluster}/{seal['block']} was sealed {waited_s:.1f} s after its end"


def nearness(r: Record) -> Findings:
    """Nodes call the servers of their own region, and a joiner is confirmed within 2 s"""
    yield from judged(r, "nearness")


def lies(r: Record) -> Iterator[Lie]:
    s, seals = r.stored[PATIENT.name], r.final[PATIENT.name]["blocks"]
    closed = np.isin(s["node"], [event["node"] for event in r.of("closed")])
    row = int(np.argmax(closed & (s["tally"] == 0)))
    yield checks.acknowledgements, s["sent"], row, s["sent"][row] + 1
    yield regions, next(seal for seal in seals if seal["cluster"] in OWN.values()), "sealed_us", 1 << 60
    yield regions, r.of("flush")[0], "since", 0
    yield from wrong_answers(r, regions, nearness)
