"""The promises, judged from what the clients stamped, recorded, were answered and read.

Nothing here uses the ledger's code. Latencies are random, and their sums are compared exactly, so a lost
measurement cannot hide behind a repeated one.
"""

import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import pairwise

import msgspec

from switchback.cli.client import Client, segment
from switchback.cli.scans import AuditReport
from switchback.fleet.reconcile import by_block, figures_differ, recorded_figures, sealed_figures, total
from switchback.fleet.recorder import Diary
from switchback.fleet.report import Row
from switchback.schedule.experiment import Experiment
from switchback.wire.stamp import Status
from verification.scenarios.findings import Finding, none_of
from verification.scenarios.load import Load
from verification.scenarios.reader import Reader

_ARMS = {"C": "control", "T": "treatment"}


def stored(reader: Reader) -> Counter[str]:
    """Each cluster's sealed and late measurements."""
    counts: Counter[str] = Counter()
    for key, seal in list(reader.seals.items()):
        counts[seal.cluster] += total(seal) + reader.late[key]
    return counts


def schedule(client: Client, name: str, blocks: int) -> dict[str, str]:
    """By cluster, `C` or `T` for each block."""
    return dict(client.get(f"/v1/experiments/{segment(name)}/schedule", first_block=0, blocks=blocks)["arms"])


def audit(name: str, reader: Reader) -> Iterator[Finding]:
    """Of the install that SWITCHBACK_CONFIG names."""
    sealed = sum(map(total, list(reader.seals.values())))
    command = [sys.executable, "-m", "switchback", "audit", name, "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    if not result.stdout:
        yield none_of("the audit could not run", [result.stderr[-2000:]])
        return
    report = msgspec.json.decode(result.stdout, type=AuditReport)
    yield none_of("problems that the audit found", [str(problem) for problem in report.problems])
    yield Finding("measurements that the audit recounted", report.measurements, at_least=sealed)


def labels(
    record: Sequence[Row], diaries: Sequence[Diary], arms: Mapping[str, str], experiment: Experiment
) -> Iterator[Finding]:
    stamps = {(row.cluster, row.stamp_block or 0, row.arm, row.status) for row in record if row.status}
    strays_us = [0]
    for diary in diaries:
        for change, following in pairwise(diary.changes):
            for stamp in change.stamps:
                stamps.add((diary.cluster, stamp.block, stamp.arm.label, stamp.status.label))
                if stamp.status is Status.CONFIRMED:
                    schedule, block = arms[diary.cluster], stamp.block
                    if block and schedule[block - 1] != schedule[block]:
                        strays_us.append(experiment.start_of(block) - change.by_us)
                    if schedule[block + 1] != schedule[block]:
                        strays_us.append(following.after_us - experiment.start_of(block + 1))
    wrong, guessed = [], []
    for each in stamps:
        cluster, block, arm, status = each
        if status in ("confirmed", "mixed"):
            wrong += [str(each)] * (arm != _ARMS[arms[cluster][block]])
        else:
            guessed += [str(each)] * (arm != "control")
    yield none_of("stamps with another arm than the schedule's", wrong)
    yield none_of("unconfirmed stamps that say treatment", guessed)
    if not diaries:
        return
    yield Finding(
        "furthest that a confirmed arm strayed into the other's block",
        max(strays_us) / 1000,
        "ms",
        at_most=experiment.guard_us / 1000,
    )


def answers(loads: Sequence[Load], reader: Reader) -> Iterator[Finding]:
    reports = [load.report.result() for load in loads]
    unanswered = sum(load.report.result().unanswered for load in loads if not load.handed_over)
    recorded = sum((Counter(report.by_cluster) for report in reports), Counter[str]())
    found = stored(reader)
    late = sum(report.late for report in reports)
    yield Finding("measurements recorded", recorded.total(), at_least=1)
    yield Finding("dropped or never answered", unanswered + sum(r.dropped for r in reports), at_most=0)
    yield none_of(
        "clusters whose sealed and late measurements are not those recorded",
        [f"{name}: {found[name]} of {count}" for name, count in recorded.items() if found[name] != count],
    )
    yield Finding("late beside the seals", sum(reader.late.values()), at_least=late, at_most=late)


def seals(
    record: Sequence[Row], reader: Reader, arms: Mapping[str, str], may_miss: Callable[[str], bool]
) -> Iterator[Finding]:
    """A measurement that its client cannot place on one side of an edge leaves only bounds on its blocks.

    If it is excluded wherever it falls, then all the block's other figures must still be exact.
    """
    sure, unsure = by_block(record)
    problems, exact = [f"{key} was never sealed" for key in sure.keys() - reader.seals.keys()], 0
    for key, seal in list(reader.seals.items()):
        expected, shown, late = recorded_figures(sure[key]), sealed_figures(seal), reader.late[key]
        spare = total(seal) + late - sum(row.count for row in sure[key])
        if seal.arm != _ARMS[arms[seal.cluster][seal.block]]:
            problems.append(f"{key} has the wrong arm")
        elif (seal.missing and not may_miss(seal.cluster)) or (late and not seal.missing):
            problems.append(f"{key} was sealed without {late} measurements, and names {seal.missing[:2]}")
        elif not 0 <= spare <= sum(row.count for row in unsure[key]) or "wrong_stamp" in shown:
            problems.append(f"{key} has {shown} and {late} late, for {expected}")
        elif not late and figures_differ(shown, expected, unsure[key]):
            problems.append(f"{key} has {shown}, for {expected}")
        exact += bool(expected) and shown == expected
    yield none_of("seals that differ from the clients' record when first read", problems)
    yield Finding(
        f"seals equal to it in every count and sum, of {sum(map(bool, sure.values()))}", exact, at_least=1
    )
    yield none_of(f"seals that changed or vanished, in {reader.reads:,} reads", reader.problems)
