"""`audit` and `export`: the servers read each cluster's log, and stream back what they find."""

import hashlib
import secrets
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from typing import BinaryIO

import click
import msgspec

from switchback.api.scans import Audited, Chunk, Event, Expired, Exported, Problem
from switchback.cli.options import BLOCK, FOLDER, clusters_option
from switchback.cli.output import json_option, print_json, print_table, say
from switchback.cli.scanner import Scanner
from switchback.durable import replacing
from switchback.errors import InputError

_MAX_STEM = 255 - len(".parquet")
_block_option = click.option("--block", type=BLOCK, help="Only this block.")


class AuditReport(msgspec.Struct):
    experiment: str
    ok: bool
    clusters: int
    blocks: int
    measurements: int
    problems: list[Problem]
    expired: list[Expired]


class ExportReport(msgspec.Struct):
    experiment: str
    dir: str
    clusters: int
    blocks: int
    measurements: int
    late: int
    held_back: int
    expired: list[Expired]


def _only(block: int | None) -> dict[str, int]:
    return {} if block is None else {"first_block": block, "end_block": block + 1}


@click.command()
@click.argument("name")
@clusters_option
@_block_option
@json_option
def audit(name: str, clusters: tuple[str, ...], block: int | None, as_json: bool) -> None:
    """Recompute the seals of experiment NAME from its raw measurements. Exits with 1 if any is in doubt."""

    def consume(_: str, events: Iterator[Event]) -> Audited:
        return next(event for event in events if isinstance(event, Audited))

    audits = Scanner("audit", name, clusters, _only(block)).each(consume)
    problems = [problem for audit in audits for problem in audit.problems]
    blocks, measurements = sum(a.blocks for a in audits), sum(a.measurements for a in audits)
    expired = [audit.expired for audit in audits if audit.expired]
    if block is not None and not (blocks or problems or expired):
        raise InputError(f"Block {block} is not sealed, so it cannot be audited. See `switchback blocks`.")
    if as_json:
        print_json(AuditReport(name, not problems, len(audits), blocks, measurements, problems, expired))
    elif problems:
        print_table(("CLUSTER", "BLOCK", "PROBLEM"), map(msgspec.structs.astuple, problems))
        say(f"\nThe audit FAILED. It recomputed {blocks:,} seals from {measurements:,} measurements.")
    elif blocks:
        which = f"The {blocks:,} seals that could be checked" if expired else f"All {blocks:,} seals"
        which = "The seal matches its" if blocks == 1 and not expired else f"{which} match their"
        say(f"{which} {measurements:,} raw measurements and the schedule.")
    elif expired:
        say("No seal could be checked.")
    else:
        say("No block is sealed yet, so there is nothing to audit.")
    if not as_json:
        _print_expired(expired, "were NOT checked")
    sys.exit(1 if problems else 0)


@click.command()
@click.argument("name")
@click.argument("folder", metavar="DIR", type=FOLDER)
@clusters_option
@_block_option
@json_option
def export(name: str, folder: Path, clusters: tuple[str, ...], block: int | None, as_json: bool) -> None:
    """Write the sealed blocks of experiment NAME as Parquet, to DIR/raw/ and DIR/sealed/."""

    def consume(cluster: str, events: Iterator[Event]) -> Exported:
        try:
            with ExitStack() as stack:
                files = {
                    table: stack.enter_context(_whole_file(folder / table / _file_name(name, cluster)))
                    for table in ("sealed", "raw")
                }
                while isinstance(event := next(events), Chunk):
                    files[event.table].write(event.data)
                assert isinstance(event, Exported)
                return event
        except OSError as error:
            raise InputError(f"Cannot write the export to {folder}: {error}") from error

    exports = Scanner("export", name, clusters, _only(block)).each(consume)
    blocks, measurements, late, held_back = (
        sum(getattr(e, field) for e in exports) for field in ("blocks", "measurements", "late", "held_back")
    )
    expired = [export.expired for export in exports if export.expired]
    if as_json:
        print_json(
            ExportReport(name, str(folder), len(exports), blocks, measurements, late, held_back, expired)
        )
    else:
        seals = f"{blocks:,} seal{'s' * (blocks != 1)}"
        say(f"Wrote {seals} and {measurements:,} measurements ({late:,} of them late) to {folder}.")
        if held_back:
            say(
                f"{held_back:,} are in an unsealed block of another experiment, so its stamps and the "
                f"metrics that {name} does not list are held back. Export again once it has sealed."
            )
        _print_expired(expired, "have no rows in raw/")


def _print_expired(expired: list[Expired], consequence: str) -> None:
    if expired:
        count = sum(each.blocks for each in expired)
        say(f"\nThe raw measurements of {count:,} sealed blocks have expired, so these {consequence}:")
        print_table(("CLUSTER", "FIRST BLOCK", "LAST BLOCK", "BLOCKS"), map(msgspec.structs.astuple, expired))


def _file_name(name: str, cluster: str) -> str:
    """The longest names together are more than a file's may be, so they end in a digest."""
    stem = f"{name}@{cluster}"
    if len(stem) > _MAX_STEM:
        stem = f"{stem[: _MAX_STEM - 17]}~{hashlib.sha256(stem.encode()).hexdigest()[:16]}"
    return f"{stem}.parquet"


def _whole_file(path: Path) -> AbstractContextManager[BinaryIO]:
    """The name appears only once the file is complete and synced: half a file fails a whole glob."""
    path.parent.mkdir(parents=True, exist_ok=True)
    return replacing(path, path.with_name(f".{secrets.token_hex(8)}.partial"), 0o666)


COMMANDS = [audit, export]
