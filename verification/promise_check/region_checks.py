"""The checks of the parts `regions` and `homes`. Each yields what it finds broken."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import wraps

import numpy as np

from . import checks
from .checks import TIME_ERROR_US, Findings
from .diary import Event
from .doctor import Lie, wrong_answers
from .fleet_checks import SEAL_US, ZONE_FAILOVER_US, seals_of
from .plan import CLUSTERS, PATIENT, SECOND, STATUSES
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


def home_loss(r: Record) -> Findings:
    """3, 5. A destroyed home loses only its own unsealed blocks. Its seals stay whole, and it goes on."""
    (loss,), (fault,) = r.of("given_up"), (f for f in r.of("fault") if f["what"] == "destroy a region")
    times = r.sent["finished"][r.sent["cluster"] == CLUSTERS.index(loss["cluster"])]
    for name, final in r.final.items():
        schedule = final["schedule"]
        gaps = (gap for gap in loss["blocks"] if gap["experiment"] == name)
        lost = {(g["cluster"], block) for g in gaps for block in range(g["first_block"], g["last_block"] + 1)}
        due = {(cluster, block) for cluster in CLUSTERS for block in range(schedule["blocks"])} - lost
        if wrong := due ^ {(seal["cluster"], seal["block"]) for seal in final["blocks"]}:
            yield f"{name}: {sorted(wrong)[:5]} are both sealed and lost, or neither"
        for cluster, block in lost:
            end_us = schedule["start_us"] + (block + 1) * schedule["block_us"]
            if cluster != loss["cluster"] or _due(r, fault["region"], end_us, HELD_UP_US) < fault["since"]:
                yield f"{name} {cluster}/{block} is lost"
        for seal in (seal for seal in final["blocks"] if _lost_its_rows(seal, loss)):
            least, most = (
                ((times >= seal["start_us"] + error) & (times < seal["end_us"] - error)).sum()
                for error in (TIME_ERROR_US, -TIME_ERROR_US)
            )
            if seal["missing"] or not least <= sum(seal["counts"].values()) <= most:
                yield f"{name} {seal['cluster']}/{seal['block']}: {seal['counts']}, not {least} to {most}"


def _lost_its_rows(seal: Event, loss: Event) -> bool:
    return bool(seal["cluster"] == loss["cluster"] and seal["end_us"] < loss["at"])


def beside_the_loss(check: Callable[[Record], Findings]) -> Callable[[Record], Findings]:
    """A check of rows, on all but what the destroyed home's cluster had until then."""

    @wraps(check)
    def narrowed(r: Record) -> Findings:
        (loss,) = r.of("given_up")
        nodes = {n: e for n, e in r.nodes.items() if e["cluster"] != loss["cluster"] or e["at"] > loss["at"]}
        kept, stored, final = np.isin(r.sent["node"], list(nodes)), {}, {}
        for name, s in r.stored.items():
            stored[name] = {key: column[kept[s["sent"]]] for key, column in s.items()}
            stored[name]["sent"] = (np.cumsum(kept) - 1)[stored[name]["sent"]]
            seals = [seal for seal in r.final[name]["blocks"] if not _lost_its_rows(seal, loss)]
            final[name] = r.final[name] | {"blocks": seals}
        sent = {key: column[kept] for key, column in r.sent.items()}
        events = [event for event in r.events if event.get("node") not in r.nodes.keys() - nodes]
        return check(replace(r, events=events, nodes=nodes, sent=sent, stored=stored, final=final))

    return narrowed


def before_giving_up(check: Callable[[Record], Findings]) -> Callable[[Record], Findings]:
    """A check of reads that knows of no lost block, on those until the operator gives the home's data up."""

    @wraps(check)
    def narrowed(r: Record) -> Findings:
        (loss,) = r.of("given_up")
        return check(replace(r, events=[event for event in r.events if event["at"] < loss["since"]]))

    return narrowed


def lies(r: Record) -> Iterator[Lie]:
    s, seals = r.stored[PATIENT.name], r.final[PATIENT.name]["blocks"]
    counted: Callable[[Record], Findings] = checks.acknowledgements
    for loss in r.of("given_up"):
        counted = beside_the_loss(counted)
        first = next(seal for seal in seals if seal["cluster"] == loss["cluster"])
        yield home_loss, first["counts"], "included", 10**9
        yield home_loss, r.final[PATIENT.name], "blocks", seals[:-1]
    closed = np.isin(s["node"], [event["node"] for event in r.of("closed")])
    yield counted, s["sent"], (row := int(np.argmax(closed & (s["tally"] == 0)))), s["sent"][row] + 1
    yield regions, next(seal for seal in seals if seal["cluster"] in OWN.values()), "sealed_us", 1 << 60
    yield regions, r.of("flush")[0], "since", 0
    yield from wrong_answers(r, regions, nearness)
