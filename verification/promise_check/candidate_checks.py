"""The checks of the part `candidates`, and a lie for each. Each yields what it finds broken."""

from collections.abc import Iterator

import numpy as np

from . import checks
from .candidates import BEST, SCREEN
from .checks import CONFIRMED, Findings, flag
from .doctor import Lie, wrong_answers
from .plan import ARMS, CANDIDATES, CLUSTERS, SECOND
from .read_checks import judged
from .record import TALLIES, Record
from .relay_checks import REPORT_US

ADOPT_US = 30 * SECOND
"""For the next agent to start, and reach a server. The docs give no bound."""
COUNTED = [TALLIES.index("included"), TALLIES.index("washout")]


def targets(r: Record) -> Findings:
    """1, 2. Unless a request is excluded, its cluster's target had its arm's value throughout it"""
    name = SCREEN.name
    s = r.stored[name]
    setting = r.stamp(name, "setting")[s["sent"]]
    for place, cluster in enumerate(CLUSTERS):
        changes = [(each["since"], each["level"]) for each in r.of("target") if each["cluster"] == cluster]
        times, levels = np.array(changes).T
        flips = np.cumsum(np.diff(levels, prepend=0) != 0)
        first, last = (np.searchsorted(times, r.sent[key][s["sent"]]) - 1 for key in ("asked", "finished"))
        wrong = (levels[first] != setting) | (flips[first] != flips[last])
        wrong &= (s["cluster"] == place) & np.isin(s["tally"], COUNTED)
        yield from flag(wrong, s["id"], f"{name} {cluster}: counted under another value of the target")
    if np.isin(s["tally"], COUNTED).mean() < 0.5:
        yield f"{name}: over half is excluded"


def absences(r: Record) -> Findings:
    """3, 5. Every block seals, nothing is late, and only an agent is missing, around its death"""
    kills = [fault for fault in r.of("fault") if "agent" in fault]
    for name, final in r.final.items():
        yield from flag(r.stored[name]["late"], r.stored[name]["id"], f"{name}: late")
        if len(final["blocks"]) != final["schedule"]["planned_blocks"] * len(CLUSTERS):
            yield f"{name} has only {len(final['blocks'])} seals"
        for m in (m for seal in final["blocks"] for m in seal["missing"]):
            near = (
                k for k in kills if k["since"] - REPORT_US < m["from_us"] and m["to_us"] < k["at"] + ADOPT_US
            )
            if m["node"] not in (f"pool-{kill['agent']}" for kill in near):
                yield f"{name}: nothing explains {m}"


def screen(r: Record) -> Findings:
    """4. Every client runs every candidate, the best one wins, and its own test says to ship it"""
    yield from judged(r, "screen")
    results, s = r.final[SCREEN.name]["results"], r.stored[SCREEN.name]
    if (results["winner"], results["verdict"]) != (BEST, "better"):
        yield f"{results['winner']} won: {results['headline']}"
    for arm in ARMS[0], *CANDIDATES:
        ran = s["node"][(s["stamp_status"] == CONFIRMED) & (s["stamp_arm"] == ARMS.index(arm))]
        if idle := set(r.nodes) - set(ran):
            yield f"nodes {idle} never ran {arm}"
    arms = r.final[SCREEN.name]["schedule"]["arms"].values()
    if results["seals"] and any(set(row[results["seals"]["first_block"] :]) - set("CT") for row in arms):
        yield f"the verdict used blocks of the screen: {results['seals']}"


def lies(r: Record) -> Iterator[Lie]:
    s, final, rival = r.stored[SCREEN.name], r.final[SCREEN.name], ARMS.index(CANDIDATES[0])
    row = np.argmax((s["tally"] == 0) & (s["stamp_arm"] == ARMS.index(BEST)))
    yield checks.labels, s["stamp_arm"], row, rival
    for field in "handed", "setting":
        yield checks.agreement, r.stamp(SCREEN.name, field), s["sent"][row], rival
    yield checks.agreement, next(seal for seal in final["blocks"] if seal["arm"] == BEST), "arm", ARMS[rival]
    ours = (each for each in r.of("target") if each["cluster"] == CLUSTERS[s["cluster"][row]])
    yield (
        targets,
        [each for each in ours if each["since"] < r.sent["asked"][s["sent"][row]]][-1],
        "level",
        rival,
    )
    yield absences, final["blocks"][0], "missing", [{"node": "1", "from_us": 0, "to_us": 1}]
    yield screen, final["results"], "winner", ARMS[rival]
    yield checks.nothing_partial, s["sent"], (row := np.argmax(s["tally"] == 0)), s["sent"][row] + 1
    yield from wrong_answers(r, screen)
