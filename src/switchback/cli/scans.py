"""`audit` and `export`: the servers read each cluster's log, and stream back what they find."""

import hashlib
import secrets
import sys
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec

from switchback.analysis.candidates.report import AuditedSteps
from switchback.api.scans import Audited, Chunk, Event, Expired, Exported, Problem
from switchback.cli.client import Client, segment
from switchback.cli.options import BLOCK, FOLDER, clusters_option
from switchback.cli.output import json_option, print_json, print_table, say
from switchback.cli.scanner import IncompleteError, Scanner
from switchback.errors import InputError, UnavailableError
from switchback.schedule.views import Summary
from switchback.wording.format import count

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
    steps: int = 0
    """Of a screen of candidates, that were recomputed."""


class ExportReport(msgspec.Struct):
    experiment: str
    dir: str
    clusters: int
    blocks: int
    measurements: int
    late: int
    held_back: int
    expired: list[Expired]
    carried: int
    """Measurements of expired blocks that stay from an earlier export."""
    earlier_dir: str | None
    """Where an earlier export's files went, if they had other rows that this one lacks."""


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
    screen = AuditedSteps() if clusters or block is not None else _audit_screen(name)
    problems += [Problem("", *each) for each in screen.problems]
    blocks, measurements = sum(a.blocks for a in audits), sum(a.measurements for a in audits)
    expired = [audit.expired for audit in audits if audit.expired]
    if block is not None and not (blocks or problems or expired):
        raise InputError(f"Block {block} is not sealed, so it cannot be audited. See `switchback blocks`.")
    if as_json:
        print_json(
            AuditReport(
                name, not problems, len(audits), blocks, measurements, problems, expired, screen.steps
            )
        )
    elif problems:
        print_table(("CLUSTER", "BLOCK", "PROBLEM"), map(msgspec.structs.astuple, problems))
        say(f"\nThe audit FAILED. It recomputed {blocks:,} seals from {measurements:,} measurements.")
    elif blocks:
        which = f"The {blocks:,} seals that could be checked" if expired else f"All {blocks:,} seals"
        which = "The seal matches its" if blocks == 1 and not expired else f"{which} match their"
        say(f"{which} {measurements:,} raw measurements and the schedule.")
        if screen.steps:
            say(f"The screen took {count(screen.steps, 'step')}, as its rule gives from those seals.")
    elif expired:
        say("No seal could be checked.")
    else:
        say("No block is sealed yet, so there is nothing to audit.")
    if not as_json:
        _print_expired(expired, "were NOT checked")
    sys.exit(1 if problems else 0)


def _audit_screen(name: str) -> AuditedSteps:
    client, root = Client(), f"/v1/experiments/{segment(name)}"
    has_one = client.get(root, type=Summary).candidates
    return client.get(f"{root}/screen/audit", type=AuditedSteps) if has_one else AuditedSteps()


@click.command()
@click.argument("name")
@click.argument("folder", metavar="DIR", type=FOLDER)
@clusters_option
@_block_option
@json_option
def export(name: str, folder: Path, clusters: tuple[str, ...], block: int | None, as_json: bool) -> None:
    """Write the sealed blocks of experiment NAME as Parquet, to DIR/raw/ and DIR/sealed/."""
    from switchback.cli import export_files  # slow to import

    aside = folder / "earlier" / f"{datetime.now(UTC):%Y%m%dT%H%M%SZ}-{secrets.token_hex(4)}"

    def consume(cluster: str, events: Iterator[Event]) -> tuple[Exported, int]:
        last: list[Event] = []

        def chunks() -> Iterator[Chunk]:
            while isinstance(event := next(events), Chunk):
                yield event
            last.append(event)

        try:
            carried = export_files.write(folder, _file_name(name, cluster), chunks(), aside)
        except OSError as error:
            raise InputError(f"Cannot write the export to {folder}: {error}") from error
        assert isinstance(last[0], Exported)
        if last[0].unread:
            raise IncompleteError(last[0].unread, (last[0], carried))
        return last[0], carried

    done = Scanner("export", name, clusters, _only(block)).each(consume)
    exports, carried = [each for each, _ in done], sum(count for _, count in done)
    earlier_dir = str(aside) if aside.exists() else None
    blocks, measurements, late, held_back = (
        sum(getattr(e, field) for e in exports) for field in ("blocks", "measurements", "late", "held_back")
    )
    expired = [export.expired for export in exports if export.expired]
    if as_json:
        counts = len(exports), blocks, measurements, late, held_back
        print_json(ExportReport(name, str(folder), *counts, expired, carried, earlier_dir))
    else:
        seals = f"{blocks:,} seal{'s' * (blocks != 1)}"
        say(f"Wrote {seals} and {measurements:,} measurements ({late:,} of them late) to {folder}.")
        if held_back:
            say(
                f"{held_back:,} are in an unsealed block of another experiment, so its stamps and the "
                f"metrics that {name} does not list are held back. Export again once it has sealed."
            )
        if carried:
            say(f"{carried:,} more have expired, and stay from the earlier export.")
        if earlier_dir:
            say(f"An earlier export had measurements that this one lacks. It is now in {earlier_dir}.")
        _print_expired(expired, "have no new rows in raw/" if carried else "have no rows in raw/")
    if unread := "".join(f"\n  {each.cluster}: {each.unread}" for each in exports if each.unread):
        raise UnavailableError(f"The seals are exported, but some rows cannot be read.{unread}")


def _print_expired(expired: list[Expired], consequence: str) -> None:
    if expired:
        count = sum(each.blocks for each in expired)
        say(
            f"\nThe raw measurements of {count:,} sealed blocks have expired or were given up, "
            f"so these {consequence}:"
        )
        print_table(("CLUSTER", "FIRST BLOCK", "LAST BLOCK", "BLOCKS"), map(msgspec.structs.astuple, expired))


def _file_name(name: str, cluster: str) -> str:
    """The longest names together are more than a file's may be, so they end in a digest."""
    stem = f"{name}@{cluster}"
    if len(stem) > _MAX_STEM:
        stem = f"{stem[: _MAX_STEM - 17]}~{hashlib.sha256(stem.encode()).hexdigest()[:16]}"
    return f"{stem}.parquet"


COMMANDS = [audit, export]
