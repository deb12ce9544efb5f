"""One function for each promise. Each yields what it finds broken."""

import math
from collections.abc import Iterator
from itertools import pairwise, product

import numpy as np

from .diary import Event
from .plan import ARMS, CLUSTERS, EXPERIMENTS, HALTED, HASTY, PATIENT, SECOND, STATUSES
from .record import REASONS, TALLIES, Array, Record

Findings = Iterator[str]
CONFIRMED, CLOCK, MIXED = map(STATUSES.index, ("confirmed", "clock", "mixed"))
FLEET_ERROR_US = 50_000  # Fleet time against this machine's clock, which is every server's.
TIME_ERROR_US = 500_000  # A measurement's time: a node's interval is wide on a busy machine.
DRIVER_US = 300_000  # A driver vouches from 100 ms after its call, and within its clock's error.
LONG_SLACK = 33 / 32  # A node rounds a duration up by this much at most.
FAR_ERROR_US = 150_000  # Half of each of two round trips between regions: to the keeper, and to the last.
VAGUE_WIDTH_US, FLOORED_BY_US = 200_000, 999
CUT_WITHIN_US = 5 * SECOND  # A worker flushes at least this often.
HALT_US = SECOND
REGISTER_US = 3 * SECOND
STALLED_US = 20_000  # A worker looks at the time every 5 ms, and a few slow requests may be due as well.


def flag(wrong: Array, ids: Array, what: str) -> Findings:
    if wrong.any():
        nodes, indexes = np.divmod(ids[wrong].astype(int), 1 << 24)
        yield f"{what}: {wrong.sum()} measurements of nodes {np.unique(nodes)}, first #{indexes[0]}"


def troubled(r: Record, node: Event, since: float, until: float) -> bool:
    """Whether a fault touched this node in that span, or in the 5 s before it."""
    for fault in r.of("fault"):
        ended = math.inf if fault["what"] in ("crash", "vanish") else fault["at"] + 5 * SECOND
        ours = fault.get("node") == node["number"] or fault.get("cluster") == node["cluster"]
        ours |= "relay" in fault and fault["relay"] == node["relay"]
        if ours and fault["since"] < until and ended > since:
            return True
    return False


def unheard(r: Record, node: Event, name: str, seal: Event) -> bool:
    """Whether a seal could not know of this node: it was born in a cut, and no server heard its cluster."""
    roster = r.rosters[name, seal["cluster"], seal["block"]]
    if node["cluster"] != seal["cluster"] or node["stream"] in roster:
        return False
    # A node closes just after its last flush. The cut may hold up the answer, and so the end of `close`.
    # One whose flush failed still has rows to send, so it lives until then.
    flushed = {flush["node"]: flush["at"] if flush["ok"] else math.inf for flush in r.of("flush")}
    ends = [(each["node"], min(flushed[each["node"]], each["at"])) for each in r.of("closed")]
    ends += [(f["node"], f["since"]) for f in r.of("fault") if f["what"] in ("crash", "vanish")]
    ended = {r.nodes[number]["stream"] for number, at in ends if at < seal["sealed_us"]}
    return roster - ended <= {m["stream"] for m in seal["missing"]} and any(
        cut["since"] - SECOND < node["at"] < cut["at"] and seal["sealed_us"] < cut["at"] + REGISTER_US
        for cut in r.of("fault")
        if cut.get("cluster") == node["cluster"]
    )


def labels(r: Record) -> Findings:
    """1. Stored as applied, never relabeled"""
    for name, s in r.stored.items():
        mine = {f: r.stamp(name, f)[s["sent"]] for f in ("handed", "version", "block", "status", "foreign")}
        yield from flag(np.maximum(s["stamp_arm"], 0) != mine["handed"], s["id"], f"{name}: another arm")
        for field in ("version", "block"):
            yield from flag(s[f"stamp_{field}"] != mine[field], s["id"], f"{name}: another {field}")
        merged = (mine["foreign"] == 1) & (mine["status"] == CONFIRMED)
        either = (mine["foreign"] > 0) & (mine["status"] > CONFIRMED) & (s["stamp_status"] == MIXED)
        wrong = (s["stamp_status"] != np.where(merged, MIXED, mine["status"])) & ~either
        yield from flag(wrong, s["id"], f"{name}: another status")
        applied = r.stamp(name, "applied")
        wrong = (r.stamp(name, "status") == CONFIRMED) & (applied >= 0) & (applied != r.stamp(name, "handed"))
        yield from flag(wrong, r.sent["id"], f"{name}: confirmed, but on_flip had not applied it")


def in_lost_block(r: Record, name: str) -> Array:
    """For each row. Only a restore loses blocks, and `export` gives their rows with no tally."""
    s = r.stored[name]
    sealed = [
        seal["block"] * len(CLUSTERS) + CLUSTERS.index(seal["cluster"]) for seal in r.final[name]["blocks"]
    ]
    is_before = s["time"] < max((loss["down"] for loss in r.of("loss")), default=0)
    return np.asarray(is_before & ~np.isin(s["block"] * len(CLUSTERS) + s["cluster"], sealed))


def no_guessing(r: Record) -> Findings:
    """2. Unconfirmed means control and excluded"""
    for name, s in r.stored.items():
        unsure = r.stamp(name, "status") != CONFIRMED
        yield from flag(unsure & (r.stamp(name, "handed") != 0), r.sent["id"], f"{name}: guessed treatment")
        wrong = (
            unsure[s["sent"]]
            & ~s["late"]
            & ~in_lost_block(r, name)
            & (s["tally"] != TALLIES.index("excluded"))
        )
        yield from flag(wrong, s["id"], f"{name}: unconfirmed, but not excluded")


def leases(r: Record) -> Findings:
    """2. Nothing is confirmed past a lease, or without a grant"""
    for blackout in r.of("blackout"):
        inside = r.sent["begun"] < blackout["at"]
        if blackout["cluster"]:
            inside &= r.sent["cluster"] == CLUSTERS.index(blackout["cluster"])
        born = [n for n, e in r.nodes.items() if e["at"] > blackout["since"] + 10**5 and not e["parent"]]
        newborn = np.isin(r.sent["node"], born)  # A forked child has its parent's grant.
        for e in EXPERIMENTS:
            over = r.sent["asked"] > blackout["since"] + r.setting(e.name, "lease_us") + FLEET_ERROR_US
            wrong = inside & (over | newborn) & (r.stamp(e.name, "status") == CONFIRMED)
            yield from flag(
                wrong, r.sent["id"], f"{e.name}: confirmed in the blackout from {blackout['since']}"
            )


def halts(r: Record) -> Findings:
    """2. A halt takes a second, or the lease when cut off"""
    confirmed = r.stamp(HALTED.name, "status") == CONFIRMED
    for halt in r.of("halt"):
        wrong = confirmed & (r.sent["asked"] > halt["answer"]["leases_end_us"] + FLEET_ERROR_US)
        yield from flag(wrong, r.sent["id"], "confirmed after the time that halt printed")
        calm = [
            n for n, node in r.nodes.items() if not troubled(r, node, halt["since"], halt["at"] + HALT_US)
        ]
        due = halt["answer"]["halted_us"] + HALT_US  # The command itself may return seconds later.
        wrong = confirmed & np.isin(r.sent["node"], calm) & (r.sent["asked"] > due)
        yield from flag(wrong, r.sent["id"], "a connected node was still confirmed 1 s after the halt")
        exposed = {each["cluster"] for each in halt["answer"]["exposures"]}  # With "" if no server answered.
        named = [place for place, cluster in enumerate(CLUSTERS) if exposed & {cluster, ""}]
        wrong = confirmed & (r.sent["asked"] > halt["at"]) & ~np.isin(r.sent["cluster"], named)
        yield from flag(
            wrong, r.sent["id"], "confirmed after halt returned, in a cluster that it did not name"
        )
        near = (f for f in r.of("fault") if f["since"] < halt["at"] and f["at"] + 5 * SECOND > halt["since"])
        shaky = any("servers" in fault or fault["what"] == "full" for fault in near)
        clusters = {node["cluster"] for number, node in r.nodes.items() if number not in calm}
        for each in halt["answer"]["exposures"]:
            if not shaky and each["cluster"] not in clusters:
                yield f"with no fault near, halt said that something may be left on treatment: {each}"


def exactly_once(r: Record) -> Findings:
    """3. Stored once, exactly, in the block in which it finished"""
    for name, s in r.stored.items():
        mine = {
            key: r.sent[key][s["sent"]] for key in ("id", "value", "node", "cluster", "finished", "returned")
        }
        yield from flag(np.bincount(s["sent"])[s["sent"]] > 1, s["id"], f"{name}: stored twice")
        for key in ("id", "value", "node", "cluster"):
            wrong = (s[key] != mine[key]) & ~(np.isnan(s[key]) & np.isnan(mine[key]))
            yield from flag(wrong, s["id"], f"{name}: another {key} than was sent")
        after = (mine["returned"] > 0) & (s["time"] > mine["returned"] + TIME_ERROR_US)
        wrong = (after | (s["time"] < mine["finished"] - TIME_ERROR_US)) & ~r.lying(s["node"])
        yield from flag(wrong, s["id"], f"{name}: a wrong time")
        yield from flag(s["block"] != r.blocks_at(name, s["time"]), s["id"], f"{name}: in the wrong block")


def fates(r: Record, names: list[str]) -> tuple[Array, Array]:
    """For each measurement sent: whether it is absent, and whether it is late, in any of these.

    One that a stall delayed past an experiment's end is in none of its blocks, so it is not absent.
    That is no excuse where another export has it with a time before the end, or where a node that was to
    stop by then has more such rows than a stall can hold up.
    """
    absent, late = np.zeros((2, len(r.sent["id"])), bool)
    ends_us = {name: final["schedule"]["end_us"] for name, final in r.final.items()}
    stored_us = np.full(len(absent), math.inf)
    for s in r.stored.values():
        stored_us[s["sent"]] = s["time"]
    for name in names:
        s = r.stored[name]
        late[s["sent"][s["late"]]] = True
        if name != HALTED.name:
            due = (r.sent["returned"] < ends_us[name]) | (stored_us < ends_us[name])
            past = np.bincount(r.sent["node"][~due], minlength=max(r.nodes) + 1)
            rates = {n: node["rate"] for n, node in r.nodes.items() if node["until"] <= ends_us[name]}
            too_many = [n for n, rate in rates.items() if past[n] > rate * STALLED_US / SECOND]
            due |= np.isin(r.sent["node"], too_many)
            absent |= due & (np.bincount(s["sent"], minlength=len(absent)) == 0)
    return absent, late


def acknowledgements(r: Record) -> Findings:
    """3. What flush and stats call acknowledged is counted"""
    absent, late = fates(r, list(r.stored))
    closed = {event["node"]: event["ok"] for event in r.of("closed")}
    for number in r.nodes:
        span = r.span(number)
        flushes = [event for event in r.of("flush") if event["node"] == number]
        bad = (absent | late)[span]
        for flush in flushes:
            if flush["ok"] and (lost := bad[: flush["before"]].sum()):
                yield f"node {number}: flush said True at {flush['at']}, but {lost} are late or absent"
                break
        if flushes and flushes[-1]["acknowledged"] > (~bad).sum():
            yield f"node {number}: {flushes[-1]['acknowledged']} acknowledged, {(~bad).sum()} counted"
        if number in closed:
            said = [flushes[-1][key] for key in ("recorded", "acknowledged", "late", "dropped")]
            found = [len(bad), int((~bad).sum()), int(late[span].sum()), int(absent[span].sum())]
            if not closed[number] or said != found:
                yield f"node {number}: stats say {said}, the export {found}, close {closed[number]}"


def crashes(r: Record) -> Findings:
    """3. A node loses nothing if it stops in order, or is killed and its spool is adopted"""
    vanished = [fault["node"] for fault in r.of("fault") if fault["what"] == "vanish"]
    safe = [n for n, node in r.nodes.items() if n not in vanished and not node["small_spool"]]
    wrong = fates(r, list(r.stored))[0] & np.isin(r.sent["node"], safe) & (r.sent["returned"] > 0)
    yield from flag(wrong, r.sent["id"], "record() returned, but it is not stored")


def undriven(r: Record, name: str) -> Array:
    """Which rows finished when a cache of their cluster that sends no tokens may not have had its arm.

    That is between two of its own requests, unless both were confirmed for one block, before its first,
    and after its last until it has closed in order.
    It is also where a seal names that node as missing, since it may have restored control unheard.
    If the node changed its setting or was unconfirmed in the row's block, it lasts for as long again as the
    longest request that the cluster confirmed for the block. Where agents drive targets, it can be any row,
    and `targets` judges them.
    """
    s, schedule = r.stored[name], r.final[name]["schedule"]
    found = np.full(len(s["time"]), "level" in schedule["versions"][0]["experiment"]["control"])
    keys = (s["stamp_block"].clip(0) * len(CLUSTERS) + s["cluster"]).astype(int)
    longest = np.zeros(keys.max(initial=0) + 1)
    np.maximum.at(longest, keys, (s["time"] - r.sent["asked"][s["sent"]]) * (s["stamp_status"] == CONFIRMED))
    block_start = schedule["start_us"] + s["block"] * schedule["block_us"]
    reach = np.maximum(s["time"] - longest[keys] * LONG_SLACK, block_start)
    for number, node in r.nodes.items():
        if node["cache"] and node["vouches"]:
            order = np.argsort(asked := r.sent["asked"][span := r.span(number)])
            confirmed = r.stamp(name, "status")[span][order] == CONFIRMED
            near = np.zeros_like(found)
            for field, since in ("block", s["time"]), ("setting", reach):
                sure = confirmed[1:] & confirmed[:-1] & (np.diff(r.stamp(name, field)[span][order]) == 0)
                unsure_before = np.cumsum([0, 1, *~sure, 1])
                first, last = np.searchsorted(asked[order], [since - DRIVER_US, s["time"] + DRIVER_US])
                near |= unsure_before[last + 1] > unsure_before[first]
            for closed in (each for each in r.of("closed") if each["node"] == number and each["ok"]):
                near &= reach <= closed["at"] + DRIVER_US
            for gap in (m for seal in r.final[name]["blocks"] for m in seal["missing"]):
                if gap["stream"] == node["stream"]:
                    near |= (gap["from_us"] <= s["time"] + DRIVER_US) & (s["time"] < gap["to_us"])
            found |= near & (s["cluster"] == CLUSTERS.index(node["cluster"]))
    return found


def vouching(r: Record) -> Findings:
    """1. A cluster is excluded while a cache that sends no tokens has the other arm applied"""
    caches = [number for number, node in r.nodes.items() if node["cache"] and node["vouches"]]
    for (name, s), number in product(r.stored.items(), caches):
        # If the cache leaves its arm inside a guard window, the rest of that window may stay washout.
        is_washout = s["tally"] == TALLIES.index("washout")
        since = np.where(is_washout, np.minimum(s["time"], r.guard_start(name, s["block"])), s["time"])
        rows = np.arange(len(r.sent["id"]))[r.span(number)]
        rows = rows[np.argsort(r.sent["asked"][rows])]
        registered = np.cumsum(r.stamp(name, "status")[rows] == CONFIRMED) > 0
        rows = rows[registered & (r.stamp(name, "applied")[rows] >= 0)]
        asked, applied = r.sent["asked"][rows], r.stamp(name, "applied")[rows]
        breaks_before = np.cumsum([0, 1, *((np.diff(applied) != 0) | (np.diff(asked) > DRIVER_US)), 1])
        first, last = np.searchsorted(asked, [since - FLEET_ERROR_US, s["time"] + FLEET_ERROR_US])
        wrong = breaks_before[last + 1] == breaks_before[first]
        wrong &= np.append(applied, -1)[first] != r.arms(name, s["cluster"], s["block"])
        wrong &= s["cluster"] == CLUSTERS.index(r.nodes[number]["cluster"])
        wrong &= ~s["late"] & (s["tally"] != TALLIES.index("excluded"))
        yield from flag(wrong, s["id"], f"{name}: not excluded, though node {number} had the other arm")


def vague_by_us(r: Record, name: str) -> Array:
    """For each row, half of the widest interval by which its node may have cut its batch.

    It is 0 unless that was over 0.2 s wide, and a region had been out. A healthy run has no such excuse.
    """
    s, intervals = r.stored[name], r.of("interval")
    found = np.zeros(len(s["time"]))
    first_out = min((fault["since"] for fault in r.of("fault") if "region" in fault), default=math.inf)
    for number in {each["node"] for each in intervals}:
        rows = np.flatnonzero(s["node"] == number)
        times = s["time"][rows]
        for held, after in pairwise([*(e for e in intervals if e["node"] == number), {"at": math.inf}]):
            if held["width_us"] > VAGUE_WIDTH_US and held["at"] > first_out:
                its = rows[(times > held["at"] - CUT_WITHIN_US) & (times < after["at"] + TIME_ERROR_US)]
                found[its] = np.maximum(found[its], held["width_us"] // 2 + FLOORED_BY_US)
    return np.asarray(np.minimum(found, FAR_ERROR_US))


def tallies(r: Record) -> Findings:
    """3. Each tally follows from the stamp, and each seal from its measurements"""
    for name, s in r.stored.items():
        schedule = r.final[name]["schedule"]
        length = schedule["block_us"]
        offset = (s["time"] - schedule["start_us"]) % length
        kept_from, kept_until = (
            r.by_version(name, s["block"], "washout_us"),
            length - min(SECOND, length // 20),
        )
        inside = np.minimum(offset - kept_from, kept_until - 1 - offset)
        washed = inside < 0
        vague = ~washed & (inside < vague_by_us(r, name))
        doubted = (s["stamp_status"] == CONFIRMED) & (s["reason"] == CLOCK) & (r.lying(s["node"]) | vague)
        reason = np.select(
            [
                s["late"],
                s["stamp_status"] < 0,
                s["stamp_status"] > 0,
                doubted,
                s["stamp_block"] != s["block"],
            ],
            [REASONS.index("late"), REASONS.index("no_stamp"), s["stamp_status"], CLOCK, MIXED],
            -1,
        )
        withdrawn = (reason < 0) & (s["reason"] == REASONS.index("cache_unconfirmed")) & undriven(r, name)
        reason = np.where(withdrawn, s["reason"], reason)
        reason = np.where(lost := in_lost_block(r, name), REASONS.index("lost_block"), reason)
        tally = np.select([s["late"] | lost, reason >= 0, washed], [-1, 2, 1], 0)
        yield from flag((s["tally"] != tally) | (s["reason"] != reason), s["id"], f"{name}: a wrong tally")
        keys = s["block"] * len(CLUSTERS) + s["cluster"]
        order = np.argsort(keys, kind="stable")
        keys = keys[order]
        for seal in r.final[name]["blocks"]:
            key = seal["block"] * len(CLUSTERS) + CLUSTERS.index(seal["cluster"])
            rows = order[slice(*np.searchsorted(keys, [key, key + 1]))]
            kinds, values = tally[rows], r.sent["value"][s["sent"][rows]]
            included = values[(kinds == 0) & np.isfinite(values)]
            reasons = zip(*np.unique(reason[rows][kinds == 2], return_counts=True), strict=True)
            metric = seal["metrics"]["value"]
            said = [seal["counts"], seal["excluded"], seal["late"], metric["count"], metric["sum"]]
            found = [
                {word: int((kinds == i).sum()) for i, word in enumerate(TALLIES)},
                {REASONS[code]: int(count) for code, count in reasons},
                int((kinds < 0).sum()),
                len(included),
                math.fsum(included),
            ]
            if said != found:
                yield f"{name} {seal['cluster']}/{seal['block']}: sealed {said}, recomputed {found}"


def agreement(r: Record) -> Findings:
    """4. Every node and seal has the schedule's arm, version and settings, at the right time"""
    for name, final in r.final.items():
        block, cluster, handed = r.stamp(name, "block"), r.sent["cluster"], r.stamp(name, "handed")
        early = r.blocks_at(name, r.sent["asked"] - FLEET_ERROR_US)
        later = r.blocks_at(name, r.sent["begun"] + FLEET_ERROR_US)
        truly = (handed == r.arms(name, cluster, early)) | (handed == r.arms(name, cluster, later))
        for what, wrong in (
            ("arm", handed != r.arms(name, cluster, block)),
            ("version", r.stamp(name, "version") != r.versions(name, block)),
            ("setting", r.stamp(name, "setting") != r.settings(name, block, handed)),
            ("arm for that moment", ~truly & (later - early < 2) & ~r.lying(r.sent["node"])),
        ):
            wrong &= r.stamp(name, "status") == CONFIRMED
            yield from flag(wrong, r.sent["id"], f"{name}: confirmed with a wrong {what}")
        places = [(CLUSTERS.index(seal["cluster"]), seal["block"]) for seal in final["blocks"]]
        for seal, arm in zip(final["blocks"], r.arms(name, *np.array(places).T), strict=True):
            if (seal["arm"], seal["version"]) != (ARMS[arm], r.versions(name, seal["block"])):
                yield f"{name} {seal['cluster']}/{seal['block']}: the seal disagrees with the schedule"


def edits(r: Record) -> Findings:
    """4. Edits touch only future blocks, and versions form a chain"""
    for read in r.of("schedule"):
        if not (final := r.final.get(read["experiment"])):
            continue
        versions, arms = final["schedule"]["versions"], final["schedule"]["arms"]
        newer = versions[len(read["digests"]) :]
        fixed = min((version["first_block"] for version in newer), default=10**9)
        shown = min(fixed, len(arms[CLUSTERS[0]]))  # A halt cuts the schedule short.
        if fixed < read["horizon"] or any(arms[c][:shown] != read["arms"][c][:shown] for c in arms):
            yield f"{read['experiment']}: a block that {read['server']} showed as fixed has changed"
        if read["digests"] != [version["digest"] for version in versions][: len(read["digests"])]:
            yield f"{read['experiment']}: {read['server']} showed a version that is now gone"
    for edit in r.of("edit"):
        answer = edit["answer"]
        if not (final := r.final.get(answer["name"])):
            continue
        before, version = final["schedule"]["versions"][answer["version"] - 2 : answer["version"]]
        said = (answer["digest"], answer["first_block"], before["digest"])
        if said != (version["digest"], version["first_block"], version["previous"]):
            yield f"the edit {answer} is not in the chain"
        if answer["effective_us"] < edit["since"] + version["experiment"]["lease_us"]:
            yield f"the edit {answer} took effect within a lease"


def nothing_partial(r: Record) -> Findings:
    """5. What a seal lacks, it names as missing"""
    for name, final in r.final.items():
        s = r.stored[name]
        lacking = (np.bincount(s["sent"][~s["late"]], minlength=len(r.sent["id"])) == 0) & (
            r.sent["returned"] > 0
        )
        times = r.sent["finished"].copy()
        times[s["sent"]] = s["time"]
        lacking &= times < max(seal["end_us"] for seal in final["blocks"]) - TIME_ERROR_US
        slack = np.full(len(times), TIME_ERROR_US)
        slack[s["sent"]] = 0  # A late measurement's time is known exactly.
        speaker = np.zeros(
            len(times), int
        )  # Whose stream has it, if any does. A child's may be its parent's.
        speaker[s["sent"]] = s["speaker"]
        numbers = {node["stream"]: number for number, node in r.nodes.items()}
        for seal in final["blocks"]:
            spans = [(m["stream"], m["from_us"], m["to_us"]) for m in seal["missing"]]
            strangers = (node for node in r.nodes.values() if spans and unheard(r, node, name, seal))
            for stream, since, until in spans + [
                (n["stream"], seal["start_us"], seal["end_us"]) for n in strangers
            ]:
                number = numbers.get(stream, 0)
                for span in (r.span(n) for n, node in r.nodes.items() if number in (n, node["parent"])):
                    if lacking[span].any():
                        outside = (times[span] < since - slack[span]) | (times[span] > until + slack[span])
                        lacking[span] &= outside | ~np.isin(speaker[span], (0, number))
        yield from flag(lacking, r.sent["id"], f"{name}: neither counted nor named missing")


def is_patient(r: Record, name: str) -> bool:
    """Whether it waits for a silent node for longer than the run lasts."""
    return r.setting(name, "missing_after_us") >= PATIENT.missing_after_s * SECOND


def patience(r: Record) -> Findings:
    """5. Only the silent are missing, and every block seals in the end"""
    nodes = {node["stream"]: node for node in r.nodes.values()}
    for e in (e for e in EXPERIMENTS if e.name in r.final):
        schedule, seals = r.final[e.name]["schedule"], r.final[e.name]["blocks"]
        end = min(schedule["leases_end_us"] or math.inf, schedule["end_us"])
        due = len(CLUSTERS) * math.ceil((end - schedule["start_us"]) / schedule["block_us"])
        if len(seals) != due:
            yield f"{e.name}: {len(seals)} seals, where {due} are due"
        for seal in seals:
            for m in seal["missing"]:
                if not (node := nodes.get(m["stream"])):
                    yield f"{e.name} {seal['cluster']}/{seal['block']}: an unknown stream is missing: {m}"
                    continue
                waited = (
                    seal["sealed_us"] - m["from_us"] > r.setting(e.name, "missing_after_us") - FLEET_ERROR_US
                )
                fair = {
                    "silent": troubled(r, node, m["from_us"], seal["sealed_us"])
                    and not is_patient(r, e.name),
                    "operator": node["lone_spool"],
                    "dropped": node["small_spool"],
                }
                if m["reason"] == "silent" and seal["start_us"] < m["from_us"] and not waited:
                    yield f"{e.name} {seal['cluster']}/{seal['block']}: missing too soon: {m}"
                if not fair.get(m["reason"]):
                    yield f"{e.name} {seal['cluster']}/{seal['block']}: node {node['number']} is missing: {m}"
    if (s := r.stored.get(PATIENT.name)) and is_patient(r, PATIENT.name):
        yield from flag(s["late"], s["id"], f"{PATIENT.name}: late, though no outage reached missing_after")


def recovery(r: Record) -> Findings:
    """Repair needs no operator, audits pass, and no call raises"""
    yield from (f"no full redundancy 40 s after {e['since']}" for e in r.of("repair") if not e["ok"])
    yield from (f"audit of {name}: {f['audit'][1]}" for name, f in r.final.items() if f["audit"][0])
    yield from (event["text"] for event in r.of("error"))
    killed = {fault["node"] for fault in r.of("fault") if fault["what"] in ("crash", "vanish")}
    closing = {n for n, node in r.nodes.items() if not node["unaware"] and not node["short_lived"]}
    if unfinished := closing - killed - {event["node"] for event in r.of("closed")}:
        yield f"nodes {unfinished} did not finish: see their logs"
    if HASTY.name in r.stored and (r.stored[HASTY.name]["tally"] == 0).mean() < 0.1:
        yield "under a tenth of the measurements are included, so this run shows little"
