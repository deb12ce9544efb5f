"""The checks of what readers, operators and restores were shown. Each yields what it finds broken."""

import json
import math
from collections import Counter
from typing import Any

import numpy as np
from blake3 import blake3

from .checks import CONFIRMED, FLEET_ERROR_US, TIME_ERROR_US, Findings, flag
from .diary import Event
from .plan import CLUSTERS, EXPERIMENTS, HALTED, HASTY, PATIENT, SECOND
from .readers import among, fingerprint, prints
from .record import Record

RECONNECT_US = 3 * SECOND
SEALED_STATES = (3, 4, 5, 6, 7, 9)  # Of a cell in the web page's grid.
AFTER_HALT_STATE = 8  # It may be sealed or not.
SUSPENDED_STATE = 10  # The page also marks a block that runs, waits for its seal, or that a halt ended.
UNCONFIRMED_STATE = 11  # From a halt's or a pause's own block on, sealed or not.


def judged(r: Record, check: str) -> Findings:
    guards = [guard for guard in r.of("guard") if guard["check"] == check]
    if not guards:
        yield "nothing was tried"
    for guard in guards:
        if guard["got"] not in guard["allowed"]:
            yield f"{guard['what']}: got {guard['got']!r:.300}, not {guard['allowed']!r:.300}"


def digest_of(seals: list[Event], used: Event) -> list[Any]:
    """The count and digest that `results` must give for the blocks that it says it used."""
    within = [seal for seal in seals if used["first_block"] <= seal["block"] <= used["last_block"]]
    within.sort(key=lambda seal: (seal["cluster"], seal["block"]))
    return [len(within), blake3(b"".join(bytes.fromhex(seal["digest"]) for seal in within)).hexdigest()]


def first_shown(r: Record, name: str) -> dict[str, int]:
    reads = [read for read in r.of("blocks") if read["experiment"] == name]
    return {key: read["at"] for read in reversed(reads) for key in read["seals"]}


def paired_blocks(keys: Any) -> int:
    """How many blocks make up the unbroken run of pairs that are sealed everywhere."""
    blocks = 0
    while all(f"{cluster}/{blocks}" in keys for cluster in CLUSTERS):
        blocks += 1
    return blocks - blocks % 2


def seals_stay(r: Record) -> Findings:
    """5. Every server shows the same seals for good, and none too early"""
    for name, final in r.final.items():
        known, first_seen = prints(final["blocks"]), first_shown(r, name)
        for read in (read for read in r.of("blocks") if read["experiment"] == name):
            if changed := [key for key, seen in read["seals"].items() if known.get(key) != seen]:
                yield f"{name}: {read['server']} showed {changed[:3]} otherwise at {read['at']}"
            lacking = [k for k, at in first_seen.items() if at < read["since"] and k not in read["seals"]]
            if lacking:
                yield f"{name}: {read['server']} lacked {lacking[:3]} at {read['at']}, after they were shown"
        for seal in final["blocks"]:
            if first_seen.get(key := f"{seal['cluster']}/{seal['block']}", math.inf) < seal["end_us"]:
                yield f"{name}: {key} was shown before it ended"


def results(r: Record) -> Findings:
    """5. Results use the pairs that are sealed everywhere: no more, no fewer and no others"""
    answers: dict[str, Event] = {}
    shown = {name: first_shown(r, name) for name in r.final}
    for read in (read for read in r.of("blocks") if read["results"] and read["results"]["seals"]):
        name, result, used = read["experiment"], read["results"], read["results"]["seals"]
        if used["last_block"] >= (blocks := paired_blocks(read["seals"])):
            yield f"{name}: results used {used}, with {blocks} blocks sealed everywhere"
        if name in r.final:
            if [used["count"], used["digest"]] != digest_of(r.final[name]["blocks"], used):
                yield f"{name}: results used {used}, which are not the seals that `blocks` shows"
            due = paired_blocks({key for key, at in shown[name].items() if at < read["asked"]})
            if name != HALTED.name and used["last_block"] + 1 < due:
                yield f"{name}: {read['server']} used {used} at {read['at']}, after {due} blocks were shown"
        first = answers.setdefault(f"{name} {used['digest']}", result)
        if first["effect"] != result["effect"]:
            yield f"{name}: the same seals gave {first} and {result}"


def pages(r: Record) -> Findings:
    """5. Stories, pages and the grid agree with the seals, and show no metric of an open block"""
    known = {name: prints(final["blocks"]) for name, final in r.final.items()}
    details: dict[str, Event] = {}
    for read in r.of("story"):
        story = read["story"]
        name, key = story["experiment"], f"{story['cluster']}/{story['block']}"
        if story["state"] != "sealed":
            words = ("sum", "counts", "histogram", "value")
            if read["page_has_metric"] or any(f'"{word}"' in json.dumps(story) for word in words):
                yield f"an unsealed block shows a metric: {read}"
        elif name in known:
            first = details.setdefault(f"{name} {key}", story["detail"])
            if fingerprint(story["seal"]) != known[name].get(key) or story["detail"] != first:
                yield f"{name} {key}: {read['server']} told another story at {read['at']}"
            total, parts = story["seal"]["metrics"]["value"], story["detail"]["metrics"]["value"]
            counts = [sum(bucket[2] for bucket in parts["histogram"]), sum(parts["slice_counts"])]
            if counts != [total["count"], total["confirmed_count"]]:
                yield f"{name} {key}: its histogram and slices hold {counts}, and its seal {total}"
    if not any(read["page_has_metric"] for read in r.of("story")):
        yield "no sealed block's page showed a metric, so a leak would go unnoticed"
    shown = {name: first_shown(r, name) for name in r.final}
    for read in (read for read in r.of("blocks") if read["grid"] and read["experiment"] in shown):
        name, grid = read["experiment"], read["grid"]
        suspended = {
            f"{seal['cluster']}/{seal['block']}"
            for seal in r.final[name]["blocks"]
            if seal["arm"] == "treatment"
            and (seal["excluded"].get("suspended") or not any(seal["counts"].values()))
        }
        ended_us = r.final[name]["schedule"]["halted_us"] or math.inf
        latest = r.blocks_at(name, np.minimum(read["asked"] - FLEET_ERROR_US, ended_us))
        paused_us = (each["since"] - FLEET_ERROR_US for each in r.of("paused") if name in each["experiments"])
        stopped = r.blocks_at(name, np.asarray(min([ended_us, read["asked"], *paused_us])))
        for cluster, row in zip(grid["clusters"], grid["rows"], strict=True):
            for block, letter in enumerate(row, grid["first_block"]):
                state, arm = divmod(ord(letter) - ord("a"), 2)
                key, sealed = f"{cluster}/{block}", state in SEALED_STATES
                if state == UNCONFIRMED_STATE and block >= stopped:
                    continue
                if state == SUSPENDED_STATE and arm == 1 and key in suspended:
                    if block >= latest:
                        continue
                    sealed = key in read["seals"]
                if sealed and key not in read["seals"]:
                    yield f"{name} {key}: sealed in the grid of {read['server']}, and then not in `blocks`"
                elif sealed and "CT"[arm] != r.final[name]["schedule"]["arms"][cluster][block]:
                    yield f"{name} {key}: the grid has another arm"
                elif (
                    not sealed
                    and state != AFTER_HALT_STATE
                    and shown[name].get(key, math.inf) < read["asked"]
                ):
                    yield f"{name} {key}: open in the grid of {read['server']}, after its seal was shown"


def secrecy(r: Record) -> Findings:
    """5. No route, page, scrape, report or export shows a value from an open block"""
    yield from judged(r, "secrecy")


def record(r: Record) -> Findings:
    """The history holds each confirmed act once, and nothing else, on every server and for good"""
    entries = [entry for acts in r.of("acts") for entry in acts["entries"]]
    credentials = [event["id"] for event in r.of("credential")]
    due = [("create", name) for name in (*(e.name for e in EXPERIMENTS), "by-hand", "open", "brief")]
    due += [(kind, event["answer"]["name"]) for kind in ("edit", "halt") for event in r.of(kind)]
    due += [("mark", event["cluster"]) for event in r.of("mark")]
    due += [("credential", subject) for subject in credentials * 2]  # Issued, then revoked.
    found = [("credential" if e["subject"] in credentials else e["action"], e["subject"]) for e in entries]
    if Counter(found) != Counter(due):
        yield f"it lacks {Counter(due) - Counter(found)}, and has {Counter(found) - Counter(due)} besides"
    public = [entry for entry in entries if entry["subject"] not in credentials]
    confirmed = [(e["at"], kind, e["answer"]["name"]) for kind in ("edit", "halt") for e in r.of(kind)]
    for read in r.of("history"):
        if strange := [entry for entry in read["entries"] if not among(entry, public)]:
            yield f"{read['server']} showed a reader {strange[0]}"
        before = Counter((kind, name) for at, kind, name in confirmed if at < read["since"])
        if lacking := before - Counter((e["action"], e["subject"]) for e in read["entries"]):
            yield f"{read['server']} lacked {lacking} at {read['at']}, after it was confirmed"


def backups(r: Record) -> Findings:
    """A backup taken under faults restores the same seals and rows, and a lost block is never sealed"""
    yield from judged(r, "backups")


def saved_results(r: Record) -> Findings:
    """5. Results are the same on every server after a restore, restarts, and damage to one disk"""
    yield from judged(r, "saved_results")


def survivors(r: Record) -> Findings:
    """2, 3. Nodes that outlive a restore run control, and then count once in a new experiment"""
    (loss,) = r.of("loss")
    cut_off = r.sent["cluster"] == CLUSTERS.index(loss["cut"])
    told = np.where(cut_off, int(loss["healed"]), int(loss["restored"])) + RECONNECT_US
    for name in (HASTY.name, HALTED.name):
        wrong = (r.stamp(name, "status") == CONFIRMED) & (r.sent["asked"] > told + FLEET_ERROR_US)
        yield from flag(wrong, r.sent["id"], f"{name}: confirmed after the restore had ended it")
    if not (
        cut_off & (r.stamp(HALTED.name, "status") == CONFIRMED) & (r.sent["asked"] > loss["restored"])
    ).any():
        yield "no node held a grant across the restore, so this run shows little"
    if not (s := r.stored.get(PATIENT.name)):
        return
    schedule, seals = (r.final[PATIENT.name][key] for key in ("schedule", "blocks"))
    inside = r.sent["finished"] > schedule["start_us"] + TIME_ERROR_US
    inside &= r.sent["finished"] < schedule["end_us"] - TIME_ERROR_US
    counted = np.bincount(s["sent"][~s["late"]], minlength=len(inside))
    yield from flag(inside & (counted != 1), r.sent["id"], "not counted once in the new experiment")
    if idle := set(r.nodes) - set(s["node"][s["tally"] == 0]):
        yield f"nodes {idle} have nothing included in the new experiment"
    yield from (f"a new seal names {seal['missing']}" for seal in seals if seal["missing"])


def spools_after_a_loss(r: Record) -> Findings:
    """3. What reaches a restored install for a lost block is answered late, and all else is acknowledged"""
    (loss,) = r.of("loss")
    finished = r.sent["finished"]
    held = (r.stamp(HASTY.name, "status") == CONFIRMED) | (r.stamp(HALTED.name, "status") == CONFIRMED)
    surely = (finished > loss["down"]) & (held | (finished < loss["ended"] - FLEET_ERROR_US))
    perhaps = (finished > loss["since"] - RECONNECT_US) & (held | (finished < loss["ended"] + FLEET_ERROR_US))
    for number, last in {flush["node"]: flush for flush in r.of("flush")}.items():
        least, most = (int(rows[r.span(number)].sum()) for rows in (surely, perhaps))
        answered = last["acknowledged"] + last["late"] == last["recorded"]
        if last["ok"] or not answered or not least <= last["late"] <= most:
            yield f"node {number}: {least} to {most} should be late, and the rest acknowledged: {last}"


def doors(r: Record) -> Findings:
    """Credentials, limits, refusals and retries are as documented"""
    yield from judged(r, "doors")


def readers_return(r: Record) -> Findings:
    """5. A server whose reader is killed or paused gives results again by itself"""
    yield from judged(r, "readers_return")


def any_disk(r: Record) -> Findings:
    """3, 5. Damaged, old or deleted segments on one server change no seal, result or audit"""
    yield from judged(r, "any_disk")
