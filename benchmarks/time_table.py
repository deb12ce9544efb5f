"""Where the time of a run of `machines.py` went, in Markdown: its limit, phases, machines and laggards."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate

from benchmarks import limit
from benchmarks.bulk_node import Record
from benchmarks.machines_meter import Machine, Scraped
from benchmarks.machines_run import Run, Window
from switchback.clock import SECOND_US
from switchback.ledger.shards import cluster_of
from switchback.timing import NEWBORN_WAIT_US

_SHARES = 0.5, 0.9, 0.99, 1
_PHASES = "step", "segments", "metadata"


def markdown(run: Run) -> str:
    windows = {"Steady": run.steady} | {
        f"After the fault at {at} s": run.recovery(at) for at in run.faults_at
    }
    if seals := run.seen.seals:
        end_s = max(each.end_s for each in seals)
        delay_s = quantiles(Counter(each.delay_s for each in seals if each.end_s == end_s))[1]
        windows["From a block's end until 90% are sealed"] = Window(end_s, end_s + int(delay_s) + 1)
    parts = _limits(run), _phases(run), _machines(run, windows), _owners(run, windows), _servers(run)
    return "\n\n".join(parts)


def _limits(run: Run) -> str:
    load, record, steady = run.seen.load, run.sent.record, run.steady
    span_s = steady.to_s - steady.from_s
    rows, batches = (record.total(kind, *steady) / span_s for kind in ("acknowledged", "batches"))
    roles = sum((run.cores(name, steady) for name in run.meters), Counter[str]())
    grown = [_grown(run, name, steady) for name in run.meters]
    stored = sum(each["0"]["storage_stored_bytes"] for each in grown) / min(limit.COPIES, len(grown))
    bares = [_machine(run, name).bare for name in run.meters]
    least = statistics.mean(each.cpu_s(rows, batches, stored) for each in bares)
    used, millions = sum(roles.values()), max(rows, 1) / 1e6
    byte_ns, row_ns, batch_ns = (
        statistics.mean(getattr(each, name) for each in bares) for name in ("byte_ns", "row_ns", "batch_ns")
    )
    offered = record.total("recorded", *steady) / span_s / 1e6
    counted = (
        f"{stored / 1e6:.1f} MB a second at {byte_ns:.1f} ns a byte, the rows at {row_ns:.1f} ns, and "
        f"{batches:,.0f} batches a second at {batch_ns / 1000:.0f} µs"
    )
    by_role = ", ".join(f"{role} {cores:.3f}" for role, cores in roles.most_common())
    lines = [
        ["Million a second, steady", f"{millions:.1f}", f"{offered:.1f}", "What was offered"],
        ["Cores", f"{used:.3f}", f"{least:.3f}", counted],
        [
            "CPU-seconds per million",
            f"{used / millions:.3f}",
            f"{least / millions:.4f}",
            f"Cores used: {by_role}",
        ],
    ]
    if run.seen.results:
        due_s = max(each.end_s for each in run.seen.seals) - load.start
        last = run.seen.results[-len(load.experiment_names) :]
        took_s, wait_s = due_s + max(each.delay_s for each in last), NEWBORN_WAIT_US / SECOND_US
        how = f"The last block ends at {due_s:.0f} s, and a seal waits {wait_s:.0f} s for nodes that are new"
        lines.insert(
            0, ["Seconds from the first row to `results`", f"{took_s:.1f}", f"{due_s + wait_s:.1f}", how]
        )
    return table(["", "Measured", "Limit", "How the limit is counted"], lines)


def _phases(run: Run) -> str:
    seen, record, load = run.seen, run.sent.record, run.seen.load
    ready = {name: s.ready_after_s for name, some in run.meters.items() for s in some if s.ready_after_s}
    before = Window(0, load.start), Window(load.start, float("inf"))
    whole = Window(run.steady.from_s, float("inf"))
    phases: dict[str, Counter[float]] = {
        "A server is ready": Counter(ready.values()),
        "A node joins, before the load": waits(record, "joining", before[0]),
        "A node joins, under load": waits(record, "joining", before[1]),
        "A batch is answered, as the load sets in": waits(record, "answer", Window(0, run.steady.from_s)),
        "The same, steady": waits(record, "answer", Window(run.steady.from_s, run.steady.to_s - 5)),
        **{f"The same, fault at {at} s": waits(record, "answer", run.recovery(at)) for at in run.faults_at},
        **{
            f"The same, all of region {region} from then on": sum(
                (
                    waits(s.record, "answer", whole)
                    for n, s in run.senders.items()
                    if n % load.regions == region
                ),
                Counter[float](),
            )
            for region in range(load.regions if load.regions > 1 else 0)
        },
        "The last batches are answered": waits(record, "answer", Window(load.end, float("inf"))),
        **{
            f"The halt at {halt.asked_s - load.start:.0f} s reaches a node's machine": waits(
                record, "halt_arrival", Window(halt.asked_s, halt.asked_s + 1)
            )
            for halt in seen.halts
        },
        "From a block's end: a cluster's seal is read": Counter(each.delay_s for each in seen.seals),
        "All of a server's clusters are": Counter(_sealed_after_s(run).values()),
        "An experiment's `results` are in": Counter(each.delay_s for each in seen.results),
        "The call of `results` alone": Counter(each.call_s for each in seen.results),
    }
    lines = [
        [name, f"{times.total():,}", *(f"{each:.2f}" for each in quantiles(times))]
        for name, times in phases.items()
        if times
    ]
    return table(["Phase, in seconds", "How many", "Half", "90%", "99%", "The last"], lines)


def _machines(run: Run, windows: Mapping[str, Window]) -> str:
    """Servers that share a machine are added up."""
    lines = []
    for title, window in windows.items():
        machines = defaultdict[str, dict[str, float]](dict)
        for name in run.meters:
            if samples := run.samples(name, window):
                used = {key: statistics.mean(s.used[key] for s in samples) for key in samples[0].used}
                used["ours"] = statistics.mean(sum(s.cores.values()) for s in samples)
                before = machines[_machine(run, name).name]
                before |= used | {key: used[key] + before.get(key, 0) for key in ("ours", "kernel", "queued")}
        rows = [_shares(used) for used in machines.values()]
        if rows:
            lines.append(
                [f"{title}: mean", *(f"{statistics.mean(each):.0f}" for each in zip(*rows, strict=True))]
            )
        if len(rows) > 1:
            lines.append(["The least idle", *(f"{each:.0f}" for each in min(rows, key=lambda row: row[5]))])
    heads = [
        "Computing",
        "In the kernel: sockets and files",
        "Network and other programs",
        "Kept by the host",
    ]
    heads += ["Idle, for the disk", "Idle", "Queued for a core", "Disk in use", "MB/s in", "MB/s out"]
    return table(["% of a server machine's time", *heads], lines)


def _shares(used: Mapping[str, float]) -> list[float]:
    parts = [used["ours"] - used["kernel"], used["kernel"], max(0, used["busy"] - used["ours"])]
    parts += [used["stolen"], used["on_disk"], used["idle"]]
    shares = [100 * each / sum(parts) for each in (*parts, used["queued"])]
    return [*shares, 100 * used["disk_busy"], used["received_bytes"] / 1e6, used["sent_bytes"] / 1e6]


def _owners(run: Run, windows: Mapping[str, Window]) -> str:
    """Commits may overlap, so an owner's shares can pass 100."""
    lines = []
    for title, window in windows.items():
        owners = [
            each for name in run.meters for each in _grown(run, name, window).values() if _commits(each)
        ]
        rows = [
            [
                *(shares := [100 * each[f"commit_phase_seconds_sum {phase}"] for phase in _PHASES]),
                max(0, 100 - sum(shares)),
                _commits(each),
                each["commit_retries_total"] / _commits(each) * 100,
            ]
            for each in owners
        ]
        if rows:
            mean = [statistics.mean(each) for each in zip(*rows, strict=True)]
            lines.append([f"{title}: mean of {len(rows)}", *(f"{each:.1f}" for each in mean)])
            lines.append(
                ["The busiest", *(f"{each:.1f}" for each in max(rows, key=lambda row: sum(row[:3])))]
            )
    heads = ["Taking steps", "Waiting for peers' disks", "Waiting for etcd", "Waiting for the tick"]
    return table(["% of an owner's time", *heads, "Commits a second", "% tried again"], lines)


def _servers(run: Run) -> str:
    """The last to seal come first."""
    load, sealed, lines = run.seen.load, _sealed_after_s(run), []
    usual_ns = statistics.median(_machine(run, name).bare.python_ns for name in run.meters)
    for name in sorted(run.meters, key=lambda name: -sealed.get(name, 0)):
        if not (samples := run.samples(name, run.steady)):
            continue
        grown = list(_grown(run, name, run.steady).values())
        commits = sum(map(_commits, grown)) or 1
        scrapes = [s.scraped for s in run.samples(name, Window(run.steady.from_s, load.end)) if s.scraped]
        stolen = statistics.mean(s.used["stolen"] for s in samples) / _machine(run, name).cores
        figures = [
            f"{sealed[name]:.1f}" if name in sealed else "",
            f"{max((each.backlog_s for each in scrapes), default=0):.0f}",
            f"{usual_ns / _machine(run, name).bare.python_ns:.2f}",
            f"{100 * stolen:.0f}",
            f"{sum(each['measurements_total acknowledged'] for each in grown) / 1e6:.2f}",
            f"{sum(run.cores(name, run.steady).values()):.2f}",
            *(
                f"{sum(e[f'commit_phase_seconds_sum {p}'] for e in grown) / commits * 1000:.0f}"
                for p in _PHASES
            ),
        ]
        lines.append([name, *figures])
    heads = [
        "Sealed after, s",
        "Oldest watermark, s",
        "Speed",
        "% kept by the host",
        "Million a second",
        "Cores",
    ]
    return table(["Server", *heads, "A commit's steps, ms", "Its disks", "Its etcd"], lines)


def _sealed_after_s(run: Run) -> dict[str, float]:
    """By server. A split cluster counts for each of its owners."""
    delays_s = defaultdict[str, float](float)
    for seal in run.seen.seals if run.seen.owners else ():
        second = min(run.seen.owners, key=lambda second: abs(second - seal.end_s - seal.delay_s))
        for shard, server in run.seen.owners[second].items():
            if cluster_of(shard) == seal.cluster:
                delays_s[server] = max(delays_s[server], seal.delay_s)
    return delays_s


def _machine(run: Run, server: str) -> Machine:
    machine = run.meters[server][0].machine
    assert machine
    return machine


def _grown(run: Run, server: str, window: Window) -> dict[str, dict[str, float]]:
    """By worker, each metric's growth a second, between the scrapes that are nearest the window's ends."""
    grown = defaultdict[str, dict[str, float]](lambda: defaultdict(float))
    scrapes: list[Scraped] = [each.scraped for each in run.meters[server] if each.scraped]
    first = min(scrapes, key=lambda each: abs(each.at_s - window.from_s), default=None)
    if first and (later := [each for each in scrapes if each.at_s > first.at_s]):
        last = min(later, key=lambda each: abs(each.at_s - window.to_s))
        for worker, metrics in last.workers.items():
            for name, value in metrics.items():
                before = first.workers.get(worker, {}).get(name, value)  # It may have missed a scrape.
                grown[worker][name] = max(0, value - before) / (last.at_s - first.at_s)
    return grown


def _commits(grown: Mapping[str, float]) -> float:
    return grown["commit_phase_seconds_count segments"]


def waits(record: Record, kind: str, window: Window) -> Counter[float]:
    times: Counter[float] = Counter()
    for second, lengths in record.waits.get(kind, {}).items():
        if window.from_s <= second < window.to_s:
            times.update({length_ms / 1000: count for length_ms, count in lengths.items()})
    return times


def quantiles(times: Counter[float]) -> list[float]:
    ordered = sorted(times)
    reached = list(zip(ordered, accumulate(times[each] for each in ordered), strict=True))
    return [next(each for each, count in reached if count >= share * times.total()) for share in _SHARES]


def table(heads: Sequence[str], lines: Iterable[Sequence[str]]) -> str:
    rows = [f"| {' | '.join(cells)} |" for cells in (heads, *lines)]
    return "\n".join([rows[0], "|---" * len(heads) + "|", *rows[1:]])
