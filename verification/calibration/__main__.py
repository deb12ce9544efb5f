"""Runs the cases and prints each figure beside its target."""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from importlib.util import find_spec

import click
import msgspec

from verification.calibration.harness import Figure
from verification.calibration.suites import CASES

MARKS = {"pass": "pass  ", "miss": "MISS  ", "info": "      "}


@click.command()
@click.argument("words", nargs=-1)
@click.option("--seeds", default=1000, type=click.IntRange(1), show_default=True, help="Runs of each case.")
@click.option("--first-seed", default=0, type=click.IntRange(0), show_default=True)
@click.option("--jobs", type=click.IntRange(1), help="Processes.  [default: one a core]")
@click.option("--list", "only_list", is_flag=True, help="Name the cases and run nothing.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON, and the table on standard error.")
def main(
    words: tuple[str, ...], seeds: int, first_seed: int, jobs: int | None, only_list: bool, as_json: bool
) -> None:
    """Judge the analysis on simulated experiments. Exits with 1 if a target is missed.

    With WORDS, run only the cases whose names contain one of them.
    """
    for word in words:
        if not any(word in case.name for case in CASES):
            raise click.UsageError(f"No case's name contains {word!r}. See --list.")
    cases = [case for case in CASES if not words or any(word in case.name for word in words)]
    if only_list:
        click.echo("\n".join(case.name for case in cases))
        return

    for case in cases:
        if case.needs and not find_spec(case.needs):
            raise click.UsageError(f"{case.name} needs {case.needs}: pip install -e '.[calibration]'")

    started_s = time.monotonic()
    rows = []
    click.echo(_line("case", "figure", "value", "target", ""), err=as_json)
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Read by each new process.
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        for case in cases:
            for figure in case.figures(range(first_seed, first_seed + seeds), pool.map):
                rows.append({"case": case.name, **msgspec.structs.asdict(figure), "outcome": figure.outcome})
                value, mark = _number(figure.value, figure.unit), MARKS[figure.outcome] + figure.detail
                click.echo(_line(case.name, figure.name, value, _target(figure), mark), err=as_json)

    passed, missed = (sum(row["outcome"] == outcome for row in rows) for outcome in ("pass", "miss"))
    elapsed_s = time.monotonic() - started_s
    click.echo(f"\n{passed} passed, {missed} missed; {seeds} seeds a case, {elapsed_s:.0f} s", err=as_json)
    if as_json:
        report = {"seeds": seeds, "first_seed": first_seed, "missed": missed, "figures": rows}
        click.echo(msgspec.json.encode(report))
    sys.exit(1 if missed else 0)


def _line(case: str, figure: str, value: str, target: str, mark: str) -> str:
    return f"{case:48} {figure:41} {value:>12}  {target:16} {mark}".rstrip()


def _number(value: float, unit: str) -> str:
    if unit == "share":
        return f"{value:.1%}"
    return f"{value:,.0f}" if unit == "blocks" else f"{value:.2f} {unit}"


def _target(figure: Figure) -> str:
    least, most = (None if at is None else _number(at, figure.unit) for at in (figure.least, figure.most))
    if least and most:
        return f"{least} to {most}"
    return f"at least {least}" if least else f"at most {most}" if most else ""


if __name__ == "__main__":
    main()
