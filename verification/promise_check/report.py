"""Judges a record, and prints the figures and the findings."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np

from . import candidate_checks as cc
from . import checks as c
from . import doctor, pauses
from . import ending_checks as ec
from . import fleet_checks as fc
from . import pacing_checks as pc
from . import read_checks as rc
from . import region_checks as gc
from . import relay_checks as yc
from . import source_checks as sc
from .candidates import Candidates
from .checks import troubled
from .clocks_behind import time_goes_on
from .losing_arm import verdict_halts
from .plan import EXPERIMENTS, HALTED
from .rebuild import rebuilds, recovery_once_rebuilt
from .record import REASONS, Record, load
from .upgrade import upgrades
from .wholeness import wholeness

Check = Callable[[Record], c.Findings]
OF_ROWS = (c.labels, c.no_guessing, c.exactly_once, c.tallies, c.agreement)
UNDER_FAULTS = (
    *(*OF_ROWS, c.leases, c.halts, c.acknowledgements, c.crashes, c.edits, c.nothing_partial, c.patience),
    *(rc.seals_stay, rc.results, rc.pages, rc.secrecy, rc.record, rc.backups, rc.doors, c.recovery),
    *(ec.deaths, c.vouching),
)
AFTER_A_LOSS = (*OF_ROWS, rc.survivors, rc.spools_after_a_loss, rc.backups, rc.saved_results, c.recovery)
IN_ANY_FLEET = (
    *(*OF_ROWS, c.leases, c.acknowledgements, c.crashes, c.nothing_partial, c.patience),
    *(rc.seals_stay, rc.results, rc.pages, fc.nobody_healthy_is_named, fc.children, c.recovery, ec.deaths),
)
IN_CHURN = (*IN_ANY_FLEET, c.halts, fc.deploys, fc.vanished, fc.late_answers, fc.clones, rc.secrecy)
IN_OUTAGES = (*IN_ANY_FLEET, fc.halts_without_quorum, fc.comebacks)
ON_A_FULL_DISK = (
    c.agreement,
    c.halts,
    c.patience,
    rc.seals_stay,
    fc.nobody_healthy_is_named,
    fc.way_out,
    c.recovery,
)
THROUGH_RELAYS = (
    *(*OF_ROWS, c.halts, c.acknowledgements, rc.seals_stay, rc.results, rc.pages, c.recovery),
    *(yc.tables_expire, yc.closes, yc.losses_are_named, yc.losses_have_causes, yc.client_deaths),
    *(yc.first_requests, yc.relays_live),
)
WITH_HOMES = (
    *map(gc.beside_the_loss, (*OF_ROWS, c.acknowledgements, c.crashes, c.nothing_partial)),
    *map(gc.before_giving_up, (rc.results, rc.pages)),
    *(rc.seals_stay, fc.nobody_healthy_is_named, c.recovery, ec.deaths),
    *(gc.regions, gc.nearness, gc.home_loss),
)
IN_A_REBUILD: Sequence[Check] = (
    *(check for check in IN_ANY_FLEET if check != c.recovery),
    *(recovery_once_rebuilt, c.edits, c.halts, rebuilds),
)
NOTHING_LOST = (*OF_ROWS, c.acknowledgements, c.crashes, c.nothing_partial, c.edits, c.recovery)
PARTS: dict[str, tuple[Sequence[Check], Callable[[Record], Iterator[doctor.Lie]]]] = {
    "faults": (UNDER_FAULTS, doctor.lies),
    "loss": (AFTER_A_LOSS, doctor.lies_after_a_loss),
    "outages": (IN_OUTAGES, doctor.lies_in_outages),
    "full-disk": (ON_A_FULL_DISK, doctor.lies_on_a_full_disk),
    "churn": (IN_CHURN, doctor.lies_in_churn),
    "long-blocks": (
        (*IN_ANY_FLEET, c.halts, pc.newborns, pc.promptness, pc.rounding),
        doctor.lies_in_long_blocks,
    ),
    "storing": ((*IN_ANY_FLEET, pc.keep_raw, pc.totals), doctor.lies_about_storing),
    "split": ((*IN_ANY_FLEET, c.halts, fc.shards), doctor.lies_in_a_split),
    "node-clocks": ((*IN_ANY_FLEET, fc.lying_clocks), doctor.lies_about_clocks),
    "workers": (
        (*IN_ANY_FLEET, fc.shards, fc.staying_connected, fc.answers_go_on, fc.quick_halts),
        doctor.lies_about_workers,
    ),
    "suspension": ((*IN_ANY_FLEET, c.edits, fc.suspensions), doctor.lies_in_a_suspension),
    "sources": ((*IN_ANY_FLEET, sc.own_totals, sc.own_blocks), doctor.lies_about_sources),
    "odd-sources": ((*IN_ANY_FLEET, sc.own_totals, sc.own_blocks), doctor.lies_about_sources),
    "cache": ((*IN_ANY_FLEET, sc.true_settings), doctor.lies_about_a_cache),
    "readers": ((*IN_ANY_FLEET, c.edits, fc.suspensions, rc.readers_return), doctor.lies_about_readers),
    "own-disk": ((*IN_ANY_FLEET, rc.any_disk), doctor.lies_about_a_disk),
    "callers": ((*IN_ANY_FLEET, c.halts, fc.idle_callers, fc.one_halt), doctor.lies_about_callers),
    "endings": ((*IN_ANY_FLEET, c.halts, ec.unrecorded, ec.halt_names), doctor.lies_about_endings),
    "clocks-behind": ((*IN_ANY_FLEET, time_goes_on), doctor.lies_about_time),
    "plain-loss": ((*IN_ANY_FLEET, verdict_halts), doctor.lies_about_a_verdict),
    "losing-arm": ((*IN_ANY_FLEET, verdict_halts), doctor.lies_about_a_verdict),
    "wholeness": ((*IN_ANY_FLEET, wholeness), doctor.lies_about_wholeness),
    "rebuild": (IN_A_REBUILD, doctor.lies_about_a_rebuild),
    "pauses": ((*IN_ANY_FLEET, c.edits, c.halts, pauses.pauses), pauses.lies),
    "zones": ((*IN_ANY_FLEET, fc.zones), doctor.lies_about_zones),
    "regions": ((*IN_ANY_FLEET, gc.regions, gc.nearness), gc.lies),
    "homes": (WITH_HOMES, gc.lies),
    "relays": (THROUGH_RELAYS, yc.lies),
    "candidates": (
        (*NOTHING_LOST, rc.seals_stay, yc.tables_expire, cc.targets, cc.absences, cc.screen),
        cc.lies,
    ),
    "upgrade": ((*NOTHING_LOST, fc.nobody_healthy_is_named, c.patience, upgrades), doctor.lies_in_an_upgrade),
}


def print_figures(r: Record) -> None:
    counts = Counter(event["kind"] for event in r.events)
    print(f"{len(r.sent['id']):,} measurements from {len(r.nodes)} processes")
    print("Events:", dict(counts))
    print("Faults:", dict(Counter(fault["what"] for fault in r.of("fault"))))
    for halt in r.of("halt"):
        calm = [n for n, node in r.nodes.items() if not troubled(r, node, halt["since"], halt["at"])]
        times = r.sent["asked"][np.isin(r.sent["node"], calm) & (r.stamp(HALTED.name, "status") == 0)]
        print(
            f"The halt reached connected nodes in {(times.max() - halt['answer']['halted_us']) / 1000:.0f} ms"
        )
    for halt in r.of("partial_halt"):
        last = r.sent["asked"][r.stamp(HALTED.name, "status") == 0].max()
        print(f"The halt with no quorum reached every node in {(last - halt['since']) / 1e6:.1f} s")
    for trial in r.of("halt_trial"):
        slowest = ", ".join(f"{us / 1000:.0f}" for us in sorted(trial["delays_us"])[-3:])
        print(f"A halt during {trial['during']}: the slowest nodes took {slowest} ms")
    for number, jobs in r.jobs.items():
        started, connected = (jobs[field][jobs["connected"] > 0] for field in ("started", "connected"))
        rate = 1e6 * len(started) / np.ptp(started)
        print(
            f"{len(started):,} jobs on {r.nodes[number]['relay']}, {rate:.0f} a second, "
            f"connected in a median of {np.median(connected - started) / 1000:.1f} ms"
        )
    for total in r.of("summary"):
        print(total["text"])
    for name, s in r.stored.items():
        seals = r.final[name]["blocks"]
        reasons = {REASONS[i]: int(n) for i, n in enumerate(np.bincount(s["reason"][s["reason"] >= 0])) if n}
        missing = dict(Counter(span["reason"] for seal in seals for span in seal["missing"]))
        error_ms = np.abs(s["time"] - r.sent["finished"][s["sent"]]).max() / 1000
        print(f"{name}: {len(seals)} seals, {len(s['id']):,} rows, {(s['tally'] == 0).sum():,} included")
        print(f"    not counted or excluded {reasons}; missing {missing}; times within {error_ms:.0f} ms")


def judge(record: Record) -> tuple[dict[str, list[str]], list[str]]:
    """What each check finds, and the checks that miss a falsified record."""
    checks, untruths = PARTS[part := record.of("part")[0]["name"]]
    experiments = Candidates.experiments if part == "candidates" else EXPERIMENTS
    findings = {check.__name__: list(dict.fromkeys(check(record))) for check in checks}
    if absent := {e.name for e in experiments} - set(record.final):
        return findings | {"recovery": [f"{absent} could not be exported", *findings["recovery"]]}, list(
            findings
        )
    return findings, doctor.unnoticed(record, untruths(record), findings)


def report(folder: Path) -> bool:
    record = load(folder)
    print_figures(record)
    findings, blind = judge(record)
    for check in PARTS[record.of("part")[0]["name"]][0]:
        found = findings[check.__name__]
        print("BROKEN" if found else "kept  ", check.__doc__)
        for finding in found[:6]:
            print("       ", finding)
        if len(found) > 6:
            print(f"        and {len(found) - 6} more")
    print(
        f"Not shown to catch a falsified record: {blind}"
        if blind
        else "Every check caught a falsified record."
    )
    return not blind and not any(findings.values())
