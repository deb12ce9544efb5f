"""The figures of a run of `machines.py`, from the files that its machines wrote."""

import math
from collections import Counter
from typing import Any

import msgspec

from benchmarks import bulk, bulk_totals
from benchmarks.machines_run import SETTLE_S, Conducted, Run, Window
from benchmarks.main_job import spread

RESTART_S = 10
"""A server that has run for less than this may rightly be taken for down."""
STEP_S = 5


def figures(run: Run, cut_off: list[str]) -> dict[str, Any]:
    seen, sent, meters = run.seen, run.sent, run.meters
    load, record, problems = seen.load, sent.record, sent.problems(seen.load)
    doubted = None
    if file := next(run.folder.rglob("held"), None):
        holdings = msgspec.json.decode(file.read_bytes(), type=bulk_totals.Holdings)
        problems += bulk_totals.differences(sent, holdings)
        doubted = sum(held.doubted for held in holdings["eviction"].values())
    else:
        problems.append("the servers' totals were not collected")
    downs = _declared_down(run, cut_off)
    found: dict[str, Any] = {
        "problems": problems[:5] + [f"{len(problems)} in all"] * (len(problems) > 5),
        "recorded": record.total("recorded"),
        "excluded_as_clock": doubted,
        "sender_stall_s": sent.stall_s,
        "wait_s": record.lengths_s("answer", load.start),
        "joining_s": record.lengths_s("joining", load.start),
        "steady": _window(run, run.steady),
    }
    for at_s in run.faults_at:
        from_s = run.recovery(at_s).from_s
        found[f"fault at {at_s}"] = _window(run, run.recovery(at_s)) | {
            "connections_a_stream": record.total("reconnections", from_s) / load.nodes,
            "abandoned_calls_a_stream": record.total("abandoned_calls", from_s) / load.nodes,
        }
    if load.surge_for:
        from_s = load.start + load.surge_at
        found["surge"] = _window(run, Window(from_s + SETTLE_S, min(load.end, from_s + load.surge_for)))
    for halt in seen.halts:
        found[f"halt at {halt.asked_s - load.start:.0f}"] = {
            "call_s": halt.call_s,
            "connected": record.lengths_s("halt", halt.asked_s, halt.asked_s + 1),
            "at_their_machines": record.lengths_s("halt_arrival", halt.asked_s, halt.asked_s + 1),
            "others": record.lengths_s("halt_after_connecting", halt.asked_s, halt.asked_s + 1),
        }
    for region in range(load.regions) if load.regions > 1 else ():
        its = bulk.merge(part for index, part in run.senders.items() if index % load.regions == region)
        found |= {f"region {region}: {name}": value for name, value in of_region(its, load).items()}
    steps_s = range(int(load.start), max(record.counts["acknowledged"]) + 1, STEP_S)
    delays_s = [each.delay_s for each in seen.seals]
    return found | {
        "declared_down": [f"{name} at {at_s:.1f}" for name, at_s, _ in downs],
        "wrongly_down": sum(wrongly for *_, wrongly in downs),
        "shards_moved": _moves(seen),
        "seals": len(delays_s),
        "seal_delay_s": spread(delays_s) if len(delays_s) > 1 else None,
        "verdicts": Counter(each.verdict for each in seen.results),
        "peak_mb": {name: max(s.memory_bytes for s in samples) // 10**6 for name, samples in meters.items()},
        "sender_cores": sent.cpu_s / (load.seconds + load.ramp),
        f"each {STEP_S} s, million a second": [
            record.total("acknowledged", s, s + STEP_S) / STEP_S / 1e6 for s in steps_s
        ],
        "  servers' cores": [_cores(run, Window(s, s + STEP_S)) for s in steps_s],
        "  worst wait": [record.lengths_s("answer", s, s + STEP_S).get("worst") for s in steps_s],
        "  senders' stall": [record.lengths_s("own_timer", s, s + STEP_S).get("worst") for s in steps_s],
        **{
            f"  {kind}": [record.total(kind, s, s + STEP_S) for s in steps_s]
            for kind in sorted(record.counts)
            if kind.startswith("left: ")
        },
        "  reconnections": [record.total("reconnections", s, s + STEP_S) for s in steps_s],
        "  streams joined": [record.total("joined", s, s + STEP_S) for s in steps_s],
    }


def of_region(sent: bulk.Sent, load: bulk.Load) -> dict[str, Any]:
    record, steps_s = sent.record, range(int(load.start), int(load.end), STEP_S)
    totals = [each for name in sent.totals.keys() - load.halted_names for each in sent.totals[name].values()]
    return {
        "confirmed_share": sum(each[1] for each in totals) / max(1, sum(each[0] for each in totals)),
        "wait_s": record.lengths_s("answer", load.start),
        "worst waits": [record.lengths_s("answer", s, s + STEP_S).get("worst") for s in steps_s],
        "joining_s": record.lengths_s("joining", load.start),
        **{
            f"{kind} at {at_s}": record.lengths_s(kind, load.start + at_s, load.start + at_s + 1)
            for at_s, _ in load.stops
            for kind in ("halt", "halt_arrival", "halt_after_connecting")
        },
    }


def _cores(run: Run, window: Window) -> float:
    return sum(run.cores(name, window).total() for name in run.meters)


def _window(run: Run, window: Window) -> dict[str, Any]:
    record, span_s = run.sent.record, window.to_s - window.from_s
    millions = record.total("acknowledged", *window) / 1e6
    return {
        "seconds": span_s,
        "million_per_s": millions / span_s,
        "streams_joined_per_s": record.total("joined", *window) / span_s,
        "cpu_s_per_million": _cores(run, window) * span_s / millions if millions else None,
        "wait_s": record.lengths_s("answer", window.from_s, window.to_s - STEP_S),
        "reconnections": record.total("reconnections", *window),
    }


def _declared_down(run: Run, cut_off: list[str]) -> list[tuple[str, float, bool]]:
    """From the servers' logs: who, when in the load, and whether it had been running all along."""
    load, meters = run.seen.load, run.meters
    said = [
        (each.at_s, each.message.split()[1]) for each in run.said(r"server \S+ is down", Window(0, math.inf))
    ]
    downs, last_s = [], dict[str, float]()
    for at_s, name in sorted(said):
        if at_s >= load.start - load.ramp and at_s - last_s.get(name, -math.inf) > 2:
            ids = [set(s.cores) for s in meters[name] if s.second <= at_s - RESTART_S][-1:]
            ids += [set(s.cores) for s in meters[name] if s.second > at_s][:1]
            ran = len(ids) == 2 and any(each.startswith("server") for each in ids[0] & ids[1])
            downs.append((name, at_s - load.start, ran and name not in cut_off))
        last_s[name] = at_s
    return downs


def _moves(seen: Conducted) -> dict[int, int]:
    """From one server to another, by the second of the load in which `status` showed it."""
    owners: dict[str, str] = {}
    moves: Counter[int] = Counter()
    for second, now in sorted(seen.owners.items()):
        moves[int(second - seen.load.start)] += sum(
            owners.get(shard, now[shard]) != now[shard] for shard in now
        )
        owners |= now
    return {second: count for second, count in moves.items() if count}
