"""Falsifies a record in one place for each check, to show that the check can fail."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np

from . import checks, ending_checks, fleet_checks, pacing_checks, read_checks, source_checks
from .clocks_behind import time_goes_on
from .losing_arm import verdict_halts
from .plan import CLUSTERS, DEATHS, EXITS, HALTED, HASTY, PATIENT
from .rebuild import rebuilds
from .record import Array, Record
from .upgrade import upgrades
from .wholeness import wholeness

Lie = tuple[Callable[[Record], checks.Findings], Any, Any, Any]  # The check, then `holder[key] = value`.


def _first(mask: Array) -> int:
    return int(np.argmax(mask))


def wrong_answers(r: Record, *judges: Callable[[Record], checks.Findings]) -> Iterator[Lie]:
    for check in judges:
        for guard in [guard for guard in r.of("guard") if guard["check"] == check.__name__][:1]:
            yield check, guard, "got", "a lie"


def lies_after_a_loss(r: Record) -> Iterator[Lie]:
    s = r.stored[PATIENT.name]
    middle = np.argsort(s["time"])[len(s["time"]) // 2]
    yield read_checks.survivors, s["sent"], middle, s["sent"][middle] + 1
    yield read_checks.survivors, r.stamp(HALTED.name, "status"), np.argmax(r.sent["asked"]), 0
    yield read_checks.spools_after_a_loss, r.of("flush")[-1], "ok", True
    yield from wrong_answers(r, read_checks.backups, read_checks.saved_results)


def lies_in_churn(r: Record) -> Iterator[Lie]:
    s, seals = r.stored[PATIENT.name], r.final[PATIENT.name]["blocks"]
    first, last = ((PATIENT.name, CLUSTERS[2], seal["block"]) for seal in (seals[0], seals[-1]))
    yield fleet_checks.deploys, seals[0], "sealed_us", seals[0]["end_us"] + 8 * 10**6
    yield fleet_checks.nobody_healthy_is_named, r.gone, first, {r.nodes[1]["stream"]}
    yield fleet_checks.vanished, r.gone, last, set()
    yield fleet_checks.vanished, r.gone, (*first[:2], 1), r.gone[last]
    number = next(number for number, node in r.nodes.items() if node["short_lived"])
    row = _first(s["node"] == number)
    yield checks.crashes, s["sent"], row, s["sent"][row] + 1
    yield checks.halts, r.stamp(HALTED.name, "status"), r.span(number).stop - 1, 0
    yield (
        fleet_checks.children,
        r.sent,
        f"{PATIENT.name}.status",
        r.stamp(PATIENT.name, "status") + (r.sent["node"] == number),
    )
    rows = [read["grid"] for read in r.of("blocks") if read["grid"]][-1]["rows"]
    yield read_checks.pages, rows, 0, "v" + rows[0][1:]  # Suspended, in a block that was not.
    yield from wrong_answers(
        r, fleet_checks.deploys, fleet_checks.late_answers, fleet_checks.clones, read_checks.secrecy
    )


def lies_in_outages(r: Record) -> Iterator[Lie]:
    status = r.stamp(HALTED.name, "status")
    (file,) = r.of("halt_file")
    during = (r.sent["node"] == file["node"]) & (r.sent["begun"] < file["at"])
    yield fleet_checks.halts_without_quorum, status, np.argmax(during * r.sent["asked"]), 0
    if r.of("partial_halt"):
        yield fleet_checks.halts_without_quorum, status, np.argmax(r.sent["asked"]), 0
    yield from wrong_answers(r, fleet_checks.comebacks)


def lies_about_clocks(r: Record) -> Iterator[Lie]:
    s = r.stored[HASTY.name]
    misdated = r.blocks_at(HASTY.name, r.sent["finished"][s["sent"]] - 10**6) > s["block"]
    yield fleet_checks.lying_clocks, s["tally"], _first(misdated & (s["tally"] != 0)), 0


def lies_in_long_blocks(r: Record) -> Iterator[Lie]:
    s, seals = r.stored[PATIENT.name], r.final[PATIENT.name]["blocks"]
    newborn = r.nodes[r.of("newborn")[-1]["node"]]["stream"]
    yield (
        pacing_checks.newborns,
        vars(r),
        "rosters",
        {key: each - {newborn} for key, each in r.rosters.items()},
    )
    yield pacing_checks.promptness, seals[-5], "sealed_us", seals[-5]["end_us"] + 9 * 10**6
    yield pacing_checks.rounding, s["rough"], (row := _first(s["rough"] > 1)), s["rough"][row] * 1.003
    yield pacing_checks.rounding, s, "time", s["time"] // 1000 * 1000


def lies_about_storing(r: Record) -> Iterator[Lie]:
    yield from wrong_answers(r, pacing_checks.keep_raw, pacing_checks.totals)


def lies_in_a_split(r: Record) -> Iterator[Lie]:
    seal = r.final[PATIENT.name]["blocks"][3]
    yield fleet_checks.shards, seal, "roster_size", seal["roster_size"] // 2
    yield from wrong_answers(r, fleet_checks.shards)


def lies_about_workers(r: Record) -> Iterator[Lie]:
    trial = next(trial for trial in r.of("halt_trial") if not trial["excused"])
    yield fleet_checks.quick_halts, trial["delays_us"], 0, 1_234_567
    yield fleet_checks.answers_go_on, r.of("flush")[0], "since", 0
    yield from wrong_answers(r, fleet_checks.staying_connected, fleet_checks.shards)


def lies_in_a_suspension(r: Record) -> Iterator[Lie]:
    s, status = r.stored[HALTED.name], r.stamp(HALTED.name, "status")
    suspended = np.flatnonzero((status == fleet_checks.SUSPENDED) & (r.sent["node"] <= len(CLUSTERS)))
    middle = suspended[np.argsort(r.sent["asked"][suspended])[len(suspended) // 2]]
    yield fleet_checks.suspensions, status, middle, 0
    yield fleet_checks.suspensions, r.stamp(PATIENT.name, "status"), middle, fleet_checks.SUSPENDED
    yield checks.no_guessing, r.stamp(HALTED.name, "handed"), middle, 1
    yield checks.tallies, s["reason"], _first(s["sent"] == middle), 1


def lies_about_sources(r: Record) -> Iterator[Lie]:
    total = r.of("source_total")[0]
    yield source_checks.own_totals, total, "counted", total["served"] + 1
    yield source_checks.own_totals, total, "counted", total["unnamed"] - 1
    seal = next(seal for seal in r.of("source_seal") if seal["metrics"]["work"]["count"])
    yield source_checks.own_blocks, seal["metrics"]["work"], "sum", seal["metrics"]["work"]["sum"] + 1
    yield source_checks.own_blocks, seal, "served", 0


def lies_about_a_cache(r: Record) -> Iterator[Lie]:
    policy = r.of("cache_seal")[0]["metrics"]["policy"]
    yield source_checks.true_settings, policy, "sum", policy["sum"] + 1
    yield from wrong_answers(r, source_checks.true_settings)


def lies_about_readers(r: Record) -> Iterator[Lie]:
    yield from lies_in_a_suspension(r)
    yield from wrong_answers(r, read_checks.readers_return)


def lies_about_a_disk(r: Record) -> Iterator[Lie]:
    yield from wrong_answers(r, read_checks.any_disk)


def lies_about_callers(r: Record) -> Iterator[Lie]:
    yield from wrong_answers(r, fleet_checks.idle_callers, fleet_checks.one_halt)


def lies_about_endings(r: Record) -> Iterator[Lie]:
    endings = [each for each in r.of("ending") if not r.nodes[each["node"]]["parent"]]
    killed, ended = (next(each for each in endings if each["how"] in kinds) for kinds in (DEATHS, EXITS))
    yield ending_checks.deaths, killed, "how", "exit 143"
    yield ending_checks.deaths, ended, "how", "SIGKILL"
    yield ending_checks.deaths, killed, "recorded_us", killed["at"] + 2 * 10**6
    seals = r.final[PATIENT.name]["blocks"]
    deaths = next(seal["deaths"] for seal in seals if seal["deaths"] and seal["deaths"]["count"])
    yield ending_checks.deaths, deaths, "count", deaths["count"] + 1
    last = max(seals, key=lambda seal: seal["block"])
    for unrecorded in 0, 200:
        said = last["requests"]
        lie = said | {"unrecorded": unrecorded, "begun": said["recorded"] + unrecorded}
        yield ending_checks.unrecorded, last, "requests", lie
    yield checks.halts, r.of("halt")[0]["answer"], "exposures", []
    calm = {"kind": "nodes", "cluster": CLUSTERS[0]}
    yield checks.halts, (answer := r.of("halt")[0]["answer"]), "exposures", [*answer["exposures"], calm]
    yield from wrong_answers(r, ending_checks.halt_names)


def lies_about_time(r: Record) -> Iterator[Lie]:
    before, after = r.of("pong")[0], r.of("pong")[-1]
    yield time_goes_on, after, "high_us", before["low_us"]
    yield from wrong_answers(r, time_goes_on)


def lies_about_a_verdict(r: Record) -> Iterator[Lie]:
    schedule = r.final[HALTED.name]["schedule"]
    yield verdict_halts, schedule, "halted_us", None
    yield verdict_halts, schedule, "halted_us", (schedule["halted_us"] or 0) + 60 * 10**6
    yield verdict_halts, r.stamp(HALTED.name, "status"), np.argmax(r.sent["asked"]), 0
    reads = (read for read in r.of("blocks") if read["experiment"] == HALTED.name and read["results"])
    yield verdict_halts, [*reads][-1]["results"], "verdict", "undecided"
    yield from wrong_answers(r, verdict_halts)


def lies_about_wholeness(r: Record) -> Iterator[Lie]:
    yield from wrong_answers(r, wholeness)


def lies_about_a_rebuild(r: Record) -> Iterator[Lie]:
    yield rebuilds, r.final[HALTED.name]["schedule"], "halted_us", None
    yield from wrong_answers(r, rebuilds)


def lies_about_zones(r: Record) -> Iterator[Lie]:
    s = r.stored[PATIENT.name]
    yield checks.acknowledgements, s["sent"], (row := _first(s["tally"] == 0)), s["sent"][row] + 1
    yield fleet_checks.zones, (flush := r.of("flush")[0]), "since", flush["at"] - 15_100_000
    yield from wrong_answers(r, fleet_checks.zones)


def lies_in_an_upgrade(r: Record) -> Iterator[Lie]:
    s, final = r.stored[PATIENT.name], r.final[PATIENT.name]
    yield upgrades, final["blocks"][0], "digest", "0" * 64
    yield upgrades, (arms := final["schedule"]["arms"]), CLUSTERS[0], arms[CLUSTERS[0]].replace("C", "T")
    yield upgrades, r.final[HALTED.name]["results"], "effect", 0
    spooled = np.argmax((s["node"] == 1) * (r.sent["returned"][s["sent"]]))
    yield checks.crashes, s["sent"], spooled, s["sent"][spooled] - 1
    yield from wrong_answers(r, upgrades)


def lies_on_a_full_disk(r: Record) -> Iterator[Lie]:
    counts = r.final[PATIENT.name]["blocks"][3]["counts"]
    yield fleet_checks.way_out, counts, "included", counts["included"] - 1
    yield from wrong_answers(r, fleet_checks.way_out)


def lies(r: Record) -> Iterator[Lie]:
    name = PATIENT.name
    s, seals = r.stored[name], r.final[name]["blocks"]
    good = _first((s["tally"] == 0) & (s["node"] == 1))
    mine = s["sent"][good]
    yield checks.labels, s["stamp_arm"], good, 1 - s["stamp_arm"][good]
    yield checks.vouching, r.sent, f"{name}.applied", r.stamp(name, "applied").clip(max=0)
    yield checks.no_guessing, r.stamp(name, "handed"), _first(r.stamp(name, "status") != 0), 1
    cut = max((b for b in r.of("blackout") if b["cluster"]), key=lambda b: b["at"] - b["since"])
    inside = (r.sent["cluster"] == CLUSTERS.index(cut["cluster"])) & (r.sent["begun"] < cut["at"])
    yield checks.leases, r.stamp(HASTY.name, "status"), np.argmax(inside * r.sent["asked"]), 0
    yield checks.halts, r.stamp(HALTED.name, "status"), np.argmax(r.sent["asked"]), 0
    yield checks.exactly_once, s["value"], good, 0.25
    for check in (checks.exactly_once, checks.acknowledgements, checks.crashes, checks.nothing_partial):
        yield check, s["sent"], good, mine + 1  # One is lost, and the next is stored twice.
    yield checks.tallies, seals[0]["metrics"]["value"], "sum", seals[0]["metrics"]["value"]["sum"] + 1e-6
    yield checks.agreement, r.stamp(name, "handed"), mine, 1 - r.stamp(name, "handed")[mine]
    arms = r.of("schedule")[-1]["arms"]
    yield checks.edits, arms, "c0", "TC"["CT".index(arms["c0"][0])] + arms["c0"][1:]
    yield read_checks.seals_stay, seals[0], "digest", "0" * 64
    span = {"stream": r.nodes[1]["stream"], "from_us": 0, "to_us": 1, "reason": "silent"}
    yield checks.patience, seals[0], "missing", [span]
    read = next(read for read in r.of("blocks") if read["results"] and read["results"]["seals"])
    yield read_checks.results, read["results"]["seals"], "count", len(read["seals"]) + 1
    yield read_checks.results, read["results"]["seals"], "digest", "0" * 64
    grid = next(read["grid"] for read in r.of("blocks") if read["grid"])
    arm = (ord(grid["rows"][0][-1]) - ord("a")) % 2
    yield read_checks.pages, grid["rows"], 0, grid["rows"][0][:-1] + "hg"[arm]  # Sealed, on the other arm.
    story = next(read for read in r.of("story") if read["story"]["state"] != "sealed")
    yield read_checks.pages, story, "page_has_metric", True
    acts = r.of("acts")[0]
    yield read_checks.record, acts, "entries", [*acts["entries"], acts["entries"][-1]]
    yield from wrong_answers(r, read_checks.doors, read_checks.secrecy, read_checks.backups)
    yield checks.recovery, r.final[name]["audit"], 0, 1


@contextmanager
def told(holder: Any, key: Any, value: Any) -> Iterator[None]:
    truth, holder[key] = holder[key], value
    try:
        yield
    finally:
        holder[key] = truth


def unnoticed(r: Record, untruths: Iterator[Lie], findings: dict[str, list[str]]) -> list[str]:
    """The checks that find nothing new in a falsified record."""
    blind = []
    for check, *lie in untruths:
        with told(*lie):
            if all(finding in findings[check.__name__] for finding in check(r)):
                blind.append(check.__name__)
    return blind
