"""Where the time went after each fault of a run of `machines.py`, in Markdown."""

from collections import Counter
from collections.abc import Iterator

from benchmarks.machines_run import Run, Window
from benchmarks.time_table import quantiles, table, waits

LONG_WAIT_S = 5
"""No batch waits so long in a healthy install."""
STEP_S = 10
ROLES = "door", "owner", "server", "reader", "etcd"


def markdown(run: Run) -> str:
    load = run.seen.load
    begins = [load.start + at for at in run.faults_at]
    ends = [*begins[1:], load.end + load.drain]
    return "\n\n".join(
        [*(_phases(run, Window(*each)) for each in zip(begins, ends, strict=False)), _steps(run)]
    )


def _phases(run: Run, window: Window) -> str:
    record = run.sent.record

    def said(pattern: str) -> Counter[float]:
        return Counter(each.at_s - window.from_s for each in run.said(pattern, window))

    last_failures = {
        each.server: each.at_s for each in run.said("no heartbeat", Window(window.from_s, window.from_s + 30))
    }
    reconnections = record.counts.get("reconnections", {}).items()
    phases = {
        "Electing: a server's last heartbeat fails": Counter(
            at - window.from_s for at in last_failures.values()
        ),
        "Electing: a server knows the assigner": said(r"server \S+ is the assigner"),
        "Noticing: a server knows that another is down": said(r"server \S+ is down"),
        "Replaying: a shard is served again": said("owning the shard"),
        "Reconnecting: a node opens a connection": Counter(
            {s + 1 - window.from_s: count for s, count in reconnections if window.from_s <= s < window.to_s}
        ),
        f"Draining: a batch is answered that waited over {LONG_WAIT_S} s": Counter(
            _long_answers(run, window)
        ),
        "Sealing: a cluster's seal is read, from its block's end": Counter(
            each.delay_s for each in run.seen.seals if window.from_s <= each.end_s < window.to_s
        ),
        "A batch's own wait": waits(record, "answer", window),
    }
    title = f"Seconds from the fault at {window.from_s - run.seen.load.start:.0f} s"
    lines = [
        [name, f"{times.total():,}", *(f"{each:.1f}" for each in quantiles(times))]
        for name, times in phases.items()
        if times
    ]
    return table([title, "How many", "Half", "90%", "99%", "The last"], lines)


def _long_answers(run: Run, window: Window) -> Iterator[float]:
    for second, lengths in run.sent.record.waits["answer"].items():
        for length_ms, count in lengths.items():
            if (
                length_ms > LONG_WAIT_S * 1000
                and window.from_s <= (at_s := second + length_ms / 1000) < window.to_s
            ):
                yield from [at_s - window.from_s] * count


def _steps(run: Run) -> str:
    record, start_s, lines = run.sent.record, int(run.seen.load.start), []
    for from_s in range(start_s, max(record.counts["acknowledged"]), STEP_S):
        window = Window(from_s, from_s + STEP_S)
        millions = record.total("acknowledged", *window) / STEP_S / 1e6
        cores = sum((run.cores(name, window) for name in run.meters), Counter[str]())
        lines.append(
            [
                f"{from_s - start_s}",
                f"{millions:.0f}",
                f"{record.lengths_s('answer', *window).get('worst', 0):.1f}",
                f"{sum(cores.values()) / millions:.3f}" if millions >= 1 else "",
                *(f"{cores[role]:.1f}" for role in ROLES),
                f"{record.total('reconnections', *window):,}",
                f"{len(run.said('owning the shard', window))}",
            ]
        )
    heads = ["From, s", "Million a second", "Worst wait, s", "CPU-s per million", "Cores: doors", "Owners"]
    return table([*heads, "Main processes", "Readers", "etcd", "Reconnections", "Replays"], lines)
