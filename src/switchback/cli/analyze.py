"""`switchback analyze`: the analysis of `results`, on a file."""

import math
from pathlib import Path
from typing import Literal

import click

from switchback.analysis.decision import analyze
from switchback.cli.output import json_option
from switchback.cli.results import detail_option, show
from switchback.cli.tables import read_grid
from switchback.errors import InputError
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
@click.option("--margin", type=float, help="The smallest effect that matters. `no_difference` needs it.")
@detail_option
@json_option
def analyze_command(
    file: Path,
    washout_slices: int,
    better: Literal["lower", "higher"],
    margin: float | None,
    detail: bool,
    as_json: bool,
) -> None:
    """Analyze a finished experiment from a CSV or Parquet file.

    It has a row for each slice of each block of each cluster, with the columns cluster, block, slice, arm,
    count and sum. A lost block has no rows. The experiment must have run to an end that was set in advance.
    """
    if margin is not None and not 0 < margin < math.inf:
        raise InputError("--margin must be a finite number above 0, in the metric's units.")
    table = read_grid(file).table(washout_slices, "metric", Metric(better, margin=margin))
    show(analyze(table), detail, as_json)


COMMANDS = [analyze_command]
