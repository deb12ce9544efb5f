"""`switchback analyze`: the analysis of `results`, on a file."""

import math
import sys
from dataclasses import replace
from pathlib import Path
from typing import Literal

import click

from switchback.analysis.estimates.by_label import breakdown
from switchback.analysis.verdicts.decision import analyze
from switchback.analysis_files.formats import COLUMNS
from switchback.analysis_files.grid import read_grid
from switchback.cli.output import json_option, note
from switchback.cli.results import EXIT_CODES, detail_option, exit_code_option, show
from switchback.errors import InputError
from switchback.schedule.durations import parse_duration_us
from switchback.schedule.experiment import Metric


@click.command("analyze")
@click.argument("file", metavar="CSV", type=click.Path(path_type=Path))
@click.option(
    "--washout-slices",
    required=True,
    type=click.IntRange(min=0),
    metavar="N",
    help="Drop the first N slices of every block.",
)
@click.option(
    "--better",
    required=True,
    type=click.Choice(["lower", "higher"], case_sensitive=False),
    help="Which way the metric should move.",
)
@click.option(
    "--margin",
    metavar="SIZE",
    help="The smallest effect that matters, in the metric's units or such as 2%. `no_difference` needs it.",
)
@click.option(
    "--settles-within",
    metavar="TIME",
    help="You know that a flip has had all its effect after this long, such as 2m. The data still checks it.",
)
@click.option("--block", metavar="TIME", help="How long a block was, unless the file's times say so.")
@click.option(
    "--by", metavar="COLUMN", help="Each slice has a row for each value of this column. Show their effects."
)
@detail_option
@exit_code_option
@json_option
def analyze_command(
    file: Path,
    washout_slices: int,
    better: Literal["lower", "higher"],
    margin: str | None,
    settles_within: str | None,
    block: str | None,
    by: str | None,
    detail: bool,
    exit_code: bool,
    as_json: bool,
) -> None:
    """Analyze a finished experiment from a CSV or Parquet file.

    It has a row for each slice of each block of each cluster, with the columns cluster, block, slice, arm,
    count and sum. A lost block has no rows. The experiment must have run to an end that was set in advance.
    """
    metric = _metric(better, margin)
    settles_within_us, block_us = (
        None if each is None else parse_duration_us(each) for each in (settles_within, block)
    )
    if block_us == 0:
        raise InputError("--block must be longer than 0.")
    if by is not None and (by := by.strip().lower()) in ("", *COLUMNS):
        raise InputError(f"--by needs a column of labels, other than {', '.join(COLUMNS)}.")
    grid = read_grid(file, by=by)
    for line in grid.notes:
        note(line)
    block_us = grid.block_length_us(block_us, file, "--block")
    table = replace(
        grid.table(washout_slices, "metric", metric),
        settles_within_us=settles_within_us,
        block_us=block_us,
        washout_us=block_us * washout_slices // grid.counts.shape[2],
    )
    results = analyze(table, of_file=True)
    found = breakdown(table, by, grid.series_by_value(table), len(grid.by_value)) if by else None
    show(results, detail, as_json, breakdown=found)
    if exit_code:
        sys.exit(EXIT_CODES[results.verdict])


def _metric(better: Literal["lower", "higher"], margin: str | None) -> Metric:
    if margin is None:
        return Metric(better)
    try:
        size = float(margin.removesuffix("%"))
    except ValueError:
        size = math.nan
    if not 0 < size < math.inf:
        raise InputError("--margin must be a finite number above 0, in the metric's units or such as 2%.")
    return Metric(better, margin_percent=size) if margin.endswith("%") else Metric(better, margin=size)


COMMANDS = [analyze_command]
