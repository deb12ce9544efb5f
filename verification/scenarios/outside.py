"""The same judge for an install that runs elsewhere, under faults that someone else makes.

It needs only SWITCHBACK_CONFIG, and the files that `switchback fleet --record` wrote on each machine.
"""

import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from switchback.api.blocks import SealedBlock
from switchback.cli.client import Client
from switchback.config import ClientConfig
from switchback.errors import InputError, UnavailableError
from switchback.fleet.report import Row
from switchback.schedule.implied import without_implied
from switchback.schedule.versions import ExperimentRecord
from verification.harness.api import POLL_S
from verification.scenarios import judge
from verification.scenarios.findings import Finding, Outcome, none_of
from verification.scenarios.reader import Key, Reader

T = TypeVar("T")


class Sighting(msgspec.Struct, frozen=True):
    """A line of the file that `watch` writes: a seal as it was first shown, or a problem."""

    format: Literal[1]
    experiment: str
    seal: SealedBlock | None = None
    problem: str | None = None
    seen_us: int | None = None


class Evidence(msgspec.Struct, frozen=True):
    """What the servers showed by the end. `compare` needs no more of them."""

    record: ExperimentRecord
    seals: list[SealedBlock]
    problems: list[str]
    reads: int
    servers_answering: int
    arms: dict[str, str]

    def reader(self) -> Reader:
        """It polls nothing."""
        reader = Reader(ClientConfig(ingest=(), api=(), authority=""), self.record.experiment, self.seals)
        reader.problems, reader.reads = self.problems, self.reads
        return reader


def watch(name: str, file: Path, done: Callable[[Reader], bool] = lambda _: False) -> int:
    """Until done or interrupted. Returns how often it read."""
    client = Client(patience_s=60)
    reader = Reader(client.config, _record(client, name).experiment)
    seals = problems = 0
    with file.open("ab", buffering=0) as output, suppress(KeyboardInterrupt):
        last = False
        while not last:
            time.sleep(POLL_S)
            last = done(reader)
            fresh = islice(list(reader.seals.items()), seals, None)
            news = [Sighting(1, name, seal=seal, seen_us=reader.seen_us[key]) for key, seal in fresh]
            troubles = [Sighting(1, name, problem=problem) for problem in reader.problems[problems:]]
            output.write(msgspec.json.Encoder().encode_lines(news + troubles))
            seals, problems = seals + len(news), problems + len(troubles)
    reader.stop()
    return reader.reads


def sightings(name: str, watched: Path) -> list[Sighting]:
    return [each for each in lines(watched, Sighting) if each.experiment == name]


def verdict(name: str, records: Path, watched: Path | None, wait_s: float, allow_missing: bool) -> Outcome:
    client = Client(patience_s=60)
    experiment_record = _record(client, name)
    if (listed := sorted(without_implied(experiment_record.experiment).metrics)) != [
        "error",
        "hit",
        "latency_ms",
    ]:
        raise InputError(f"The judge needs the metrics latency_ms, hit and error, and {name} has {listed}.")
    files = sorted(records.rglob("fleet-*.jsonl"))
    if not (record := inside(experiment_record, [row for file in files for row in lines(file, Row)])):
        raise InputError(f"No fleet-*.jsonl under {records} has measurements inside the experiment {name}.")
    seen = sightings(name, watched) if watched else []
    if watched and not seen:
        raise InputError(f"{watched} has nothing on {name}. Give the file that `watch {name}` wrote.")
    needed = {(row.cluster, min(row.last_block, experiment_record.blocks - 1)) for row in record}
    evidence = gather(client, name, seen, needed, wait_s)
    findings = [
        Finding("machines' records", len(files)),
        *compare(record, evidence, allow_missing),
        *judge.audit(name, evidence.reader()),
    ]
    return Outcome(name, "recorded", all(finding.met for finding in findings), findings)


def inside(record: ExperimentRecord, rows: Sequence[Row]) -> list[Row]:
    """Those that may have finished within the experiment."""
    mine = (row for row in rows if row.experiment == record.name)
    return [row for row in mine if row.block < record.blocks and row.last_block >= 0]


def gather(client: Client, name: str, seen: Sequence[Sighting], needed: set[Key], wait_s: float) -> Evidence:
    """Wait that long at most for the needed seals, and then read all from every server."""
    record = _record(client, name)
    reader = Reader(client.config, record.experiment, [each.seal for each in seen if each.seal])
    reader.problems += (each.problem for each in seen if each.problem)
    deadline_s = time.monotonic() + wait_s
    while not all(key in reader.seals for key in needed) and time.monotonic() < deadline_s:
        time.sleep(POLL_S)
    reader.stop()
    answered = 0
    for each in client.config.api:
        with suppress(UnavailableError):
            reader.read(each)
            answered += 1
    seals = [replace(seal, late=reader.late[key]) for key, seal in list(reader.seals.items())]
    blocks = 1 + max(block for _, block in [*needed, *reader.seals])
    arms = judge.schedule(client, name, blocks)
    return Evidence(record, seals, reader.problems, reader.reads, answered, arms)


def compare(record: Sequence[Row], evidence: Evidence, allow_missing: bool) -> Iterator[Finding]:
    reader, experiment_record = evidence.reader(), evidence.record
    stored = judge.stored(reader)
    least, most = Counter[str](), Counter[str]()
    for row in record:
        least[row.cluster] += row.count * (row.block >= 0 and row.last_block < experiment_record.blocks)
        most[row.cluster] += row.count
    yield Finding("measurements recorded inside the experiment", least.total())
    yield Finding("measurements sealed, or late", stored.total())
    yield Finding("servers that answered at the end", evidence.servers_answering, at_least=1)
    yield from judge.labels(record, [], evidence.arms, experiment_record.experiment)
    yield none_of(
        "clusters whose sealed and late measurements are not those recorded",
        [f"{c}: {stored[c]} of {least[c]}" for c in stored | most if not least[c] <= stored[c] <= most[c]],
    )
    yield Finding("late beside the seals", sum(reader.late.values()))
    yield from judge.seals(record, reader, evidence.arms, lambda _: allow_missing)


def _record(client: Client, name: str) -> ExperimentRecord:
    for record in client.get("/v1/histories", type=list[ExperimentRecord]):
        if record.name == name:
            return record
    raise InputError(f"There is no experiment named {name!r}. Create it first.")


def lines(file: Path, shape: type[T]) -> list[T]:
    try:
        return msgspec.json.Decoder(shape).decode_lines(file.read_text("utf-8-sig"))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"Cannot read {file}: {error}") from error
