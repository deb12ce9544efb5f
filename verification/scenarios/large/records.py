"""The files that a run leaves, which are all that its report needs."""

import gzip
import zlib
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from switchback.analysis.report import Results
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.fleet.report import FleetReport, Row
from verification.scenarios.findings import Finding
from verification.scenarios.outside import Evidence

T = TypeVar("T")
STALL_US = 2 * SECOND_US


class Flip(msgspec.Struct, frozen=True, array_like=True):
    """One node's change of arm. Times are from the block's start, on the reference clock."""

    block: int
    cache: bool
    due_us: int
    """When the node's own lower bound on fleet time passed the start. An app node flips then."""
    seen_us: int
    """When a polling thread first found it confirmed on the new arm."""
    poll_us: int
    """How much earlier that may have been."""
    error_us: int
    """The most that the machine's reading of the reference clock can be wrong."""


class Joiner(msgspec.Struct, frozen=True, array_like=True):
    from_spawn_us: int
    from_connect_us: int


class Replay(msgspec.Struct, frozen=True):
    requests: int
    control_hits: int
    treatment_hits: int


class Machine(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    problem: str = ""
    report: FleetReport | None = None
    rows: list[Row] = []
    flips: list[Flip] = []
    joiners: list[Joiner] = []
    stalls: list[tuple[int, int]] = []
    """Each span of over `STALL_US` from a batch's cut to its answer."""
    cut: tuple[int, int] | None = None
    """On the busiest cluster's machines: the longest span in which no server's sampler answered."""
    wall_error_us: int = 0
    """Of its wall clock, halfway through."""
    cpu_percents: list[int] = []
    """Of all its cores, for each second of the load."""
    memory_bytes: int = 0
    replays: list[Replay] = []


class Observed(msgspec.Struct, frozen=True):
    format: Literal[1]
    evidence: Evidence
    results: Results
    audit: list[Finding] | None


class Sample(msgspec.Struct, frozen=True):
    """Of all one server's processes, etcd included."""

    format: Literal[1]
    at_us: int
    launcher_pid: int | None
    """It tells one life from the next. None while there is none."""
    cpu_s: float
    """Since the last sample."""
    memory_bytes: int


def machine_file(name: str, index: int) -> str:
    return f"{name}.machine-{index}.json.gz"


def observer_file(name: str) -> str:
    return f"{name}.observer.json.gz"


def watch_file(name: str) -> str:
    return f"{name}.seen.jsonl"


def samples_file(name: str, server: str) -> str:
    return f"{name}.server-{server}.jsonl"


def write(record: Machine | Observed, file: Path) -> None:
    """The file is whole or absent."""
    draft = file.with_suffix(".partial")
    draft.write_bytes(gzip.compress(msgspec.json.encode(record)))
    draft.replace(file)


def read(file: Path, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(gzip.decompress(file.read_bytes()), type=shape)
    except (msgspec.DecodeError, OSError, EOFError, zlib.error) as error:
        raise InputError(f"Cannot read {file}: {error}") from error
