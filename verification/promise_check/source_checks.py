"""The checks of existing metrics against the services' own totals. Each yields what it finds broken."""

import math

from .checks import Findings
from .plan import ARMS
from .read_checks import judged
from .record import Record


def own_totals(r: Record) -> Findings:
    """3, 5. No source has more counted than it served, and what it lacks lies in a span that is named"""
    if not (totals := r.of("source_total")):
        yield "nothing was tried"
    for t in totals:
        if not t["unnamed"] <= t["counted"] <= t["served"]:
            yield (
                f"{t['source']}: {t['counted']} {t['what']} are counted, of {t['served']} served, "
                f"{t['unnamed']} of them outside every missing span"
            )


def own_blocks(r: Record) -> Findings:
    """1, 3. What a block includes of a histogram, a ratio or a gauge happened in its kept window"""
    yield from judged(r, "own_blocks")
    for seal in r.of("source_seal"):
        where, metrics = f"{seal['cluster']}/{seal['block']}", seal["metrics"]
        for name in ("work", "level"):
            if (m := metrics.get(name)) and not math.isclose(m["sum"], m["count"] * (seal["block"] + 1)):
                yield f"{where}: {name} has values of another time: {m}"
        for name, key, most in (
            ("work", "count", "served"),
            ("error", "count", "served"),
            ("error", "sum", "failed"),
        ):
            if name in metrics and metrics[name][key] > seal[most] + 1e-6:
                yield f"{where}: {name} has the {key} {metrics[name][key]}, with {seal[most]} {most}"


def true_settings(r: Record) -> Findings:
    """1, 2. Every included request found its block's arm on the real cache, and control comes back"""
    yield from judged(r, "true_settings")
    arms = set()
    for seal in r.of("cache_seal"):
        policy = seal["metrics"]["policy"]
        if policy["sum"] != policy["count"] * ARMS.index(seal["arm"]):
            yield f"block {seal['block']}, of {seal['arm']}, includes requests under another policy: {policy}"
        if policy["count"]:
            arms.add(seal["arm"])
    if arms != set(ARMS[:2]):
        yield f"only {arms} had anything included"
