"""Reads a user's CSV or Parquet file into arrays by cluster, block and slice."""

from dataclasses import dataclass, field
from itertools import compress
from pathlib import Path

import numpy as np

from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.table import (
    NO_ARM,
    Arms,
    Flags,
    Floats,
    Integers,
    Schedule,
    Series,
    Table,
    over_slices,
)
from switchback.analysis_files.block_numbers import block_numbers, require_steps_of_one
from switchback.analysis_files.columns import Columns
from switchback.analysis_files.formats import COLUMNS, MAX_ROWS, read_columns
from switchback.analysis_files.totals import find_totals, refuse_running_totals
from switchback.errors import InputError
from switchback.ledger.values import MAX_MAGNITUDE
from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Metric
from switchback.schedule.rules import MAX_CLUSTERS, MAX_LISTED_VALUES

MAX_CELLS = MAX_ROWS
"""Clusters times blocks times slices."""
MAX_SLICES = 10_000
_FREE_CELLS, _MOST_CELLS_PER_ROW = 1_000_000, 100
_ARMS = dict.fromkeys(("control", "c", "0", "false"), 0) | dict.fromkeys(("treatment", "t", "1", "true"), 1)


@dataclass(frozen=True)
class Grid:
    clusters: tuple[str, ...]
    first_block: int
    arms: Arms
    counts: Floats
    sums: Floats
    has_row: Flags
    block_us: int | None = None
    """If the file gives its blocks as times."""
    by_value: dict[str, tuple[Floats, Floats]] = field(default_factory=dict)
    """The counts and sums of each value of the column that was asked for."""
    totals: tuple[str, ...] = ()
    """The clusters and values that only add up others, and so are left out."""
    spacing_us: int | None = None
    """The most that a numbered block can have lasted, if the file also has times."""

    @property
    def notes(self) -> list[str]:
        return [f"The rows of {name[:60]!r} add up other rows, so they are left out." for name in self.totals]

    def block_length_us(self, given_us: int | None, file: Path, option: str) -> int:
        """From its times, or else from the user's `option`, which they must not rule out."""
        if self.block_us and given_us not in (None, self.block_us):
            apart = format_duration(self.block_us)
            raise InputError(f"The times in {file.name} are {apart} apart. Leave out {option}.")
        if self.spacing_us and (given_us or 0) > self.spacing_us:
            apart = format_duration(self.spacing_us)
            raise InputError(f"The times in {file.name} are {apart} apart, so {option} is too long.")
        if not (block_us := given_us or self.block_us):
            raise InputError(
                f"{file.name} does not say how long a block was. Give {option}, such as {option} 20m."
            )
        return block_us

    def table(self, washout_slices: int, name: str, metric: Metric) -> Table:
        slices = self.counts.shape[2]
        if washout_slices >= slices:
            raise InputError(
                f"--washout-slices {washout_slices} leaves nothing to measure: a block has {slices} "
                f"{'slice' if slices == 1 else 'slices'}. Use at most {slices - 1}."
            )
        schedule, blocks = self._design()
        reported = over_slices(self.has_row[:, blocks], slice(washout_slices, slices))
        missing = 1 - reported / (slices - washout_slices)
        series = Series(self.counts[:, blocks], self.sums[:, blocks], metric)
        return Table(self.clusters, schedule, washout_slices, name, {name: series}, missing=missing)

    def series_by_value(self, table: Table) -> dict[str | None, dict[str, Series]]:
        """For a breakdown of what `table` gave."""
        blocks, kept = self._design()[1], slice(table.washout_slices, None)
        metric = table.series[table.primary].metric
        return {
            value: {
                table.primary: Series(
                    over_slices(counts[:, blocks], kept)[..., None],
                    over_slices(sums[:, blocks], kept)[..., None],
                    metric,
                )
            }
            for value, (counts, sums) in self.by_value.items()
        }

    def _design(self) -> tuple[Schedule, slice]:
        likely = self.first_block % 2 if self.first_block > 1 else 0
        return infer_design(self.arms, (likely, 1 - likely))


def read_grid(path: Path, optional: tuple[str, ...] = (), by: str | None = None) -> Grid:
    """Without `slice`, a block is one slice. Without `arm`, it ran control.

    With `by`, a slice has a row for each value of that column.
    """
    required = tuple(name for name in COLUMNS if name not in ("slice", *optional))
    columns = read_columns(path, required if by is None else (*required, by))
    values, value = ([""], None) if by is None else columns.labels(by)
    if len(values) > MAX_LISTED_VALUES:
        raise InputError(f"{path.name}: `{by}` has {len(values):,} values. The limit is {MAX_LISTED_VALUES}.")
    names, cluster = columns.labels("cluster")
    arm = _arm_of_rows(columns) if "arm" in columns else None
    block, first_block, block_us, spacing_us = block_numbers(columns)
    part = columns.integers("slice") if "slice" in columns else np.zeros_like(block)
    count, total = columns.numbers("count", "sum")
    columns.refuse_cut("count", count, cluster)
    columns.refuse_cut("sum", total, cluster)
    _check_values(columns, count, total)
    columns.refuse_thousands("count", count)
    columns.refuse_thousands("sum", total, count)

    first_slice = int(part.min())
    if first_slice not in (0, 1):
        raise InputError(
            f"{path.name}: the first slice is {first_slice}. Number a block's slices from 0 or 1."
        )
    require_steps_of_one(columns, "slice", part, np.unique(part))
    shape = len(names), int(block.max()) + 1, int(part.max()) - first_slice + 1
    if (
        shape[0] > MAX_CLUSTERS
        or shape[2] > MAX_SLICES
        or len(values) * shape[0] * shape[1] * shape[2] > MAX_CELLS
    ):
        raise InputError(
            f"{path.name} spans {shape[0]:,} clusters, {shape[1]:,} blocks and {shape[2]:,} slices. The "
            f"limits are {MAX_CLUSTERS:,} clusters, {MAX_SLICES:,} slices, and {MAX_CELLS:,} "
            f"cells in all{', counting each value' * bool(by)}. "
            "Slices must be numbered 0, 1, 2, not by their times."
        )
    if shape[0] * shape[1] * shape[2] > _FREE_CELLS + _MOST_CELLS_PER_ROW * len(block):
        raise InputError(
            f"{path.name} spans {shape[0]:,} clusters, {shape[1]:,} blocks and {shape[2]:,} slices, but has "
            f"only {len(block):,} rows. Every cluster must number its blocks and slices alike."
        )
    _check_strays(columns, cluster)
    at_block = cluster * shape[1] + block
    at = at_block * shape[2] + (part - first_slice)
    at = at if value is None else at + value * (shape[0] * shape[1] * shape[2])
    layers = len(values), *shape
    has_row, counts, sums = np.zeros(layers, bool), np.zeros(layers), np.zeros(layers)
    has_row.reshape(-1)[at], counts.reshape(-1)[at], sums.reshape(-1)[at] = True, count, np.nan_to_num(total)
    if np.count_nonzero(has_row) < len(at):
        repeats = np.ones(len(at), bool)
        repeats[np.unique(at, return_index=True)[1]] = False
        columns.refuse(
            repeats, "repeats an earlier row's cluster, block and slice. Remove one, or add them up"
        )
    arms = np.full(shape[:2], NO_ARM, np.int8)
    arms.reshape(-1)[at_block] = 0 if arm is None else arm
    if arm is not None:
        problem = "differs from another slice of the same cluster and block. Give a block its scheduled arm"
        columns.refuse(arms.reshape(-1)[at_block] != arm, problem, "arm")
    _check_spellings(path.name, names, np.asarray(has_row.any(axis=0)))
    own = ~find_totals(path.name, "cluster", names, *(each.sum(axis=(0, 3)) for each in (counts, sums)))
    by_value = (each.sum(axis=3)[:, own].reshape(len(values), -1) for each in (counts, sums))
    listed = ~find_totals(path.name, by, values, *by_value) if by else np.ones(1, bool)
    totals = *compress(names, ~own), *compress(values, ~listed)
    if totals:
        has_row, counts, sums = (each[np.ix_(listed, own)] for each in (has_row, counts, sums))
        names, values, arms = list(compress(names, own)), list(compress(values, listed)), arms[own]
    whole = (counts.sum(axis=0), sums.sum(axis=0)) if by else (counts[0], sums[0])
    refuse_running_totals(path.name, *whole, has_arms=bool((arms == 0).any() and (arms == 1).any()))
    parts: dict[str, tuple[Floats, Floats]]
    parts = dict(zip(values, zip(counts, sums, strict=True), strict=True)) if by else {}
    has_row = np.asarray(has_row.any(axis=0))
    return Grid(tuple(names), first_block, arms, *whole, has_row, block_us, parts, totals, spacing_us)


def _check_spellings(source: str, names: list[str], has_row: Flags) -> None:
    """A spreadsheet takes such names for one, and so would the user. Two real clusters run side by side."""
    first: dict[str, int] = {}
    for row, name in enumerate(names):
        other = first.setdefault(" ".join(name.casefold().split()).lstrip("0").removesuffix(".0"), row)
        if other != row and not (has_row[row] & has_row[other]).any():
            raise InputError(
                f"{source}: {names[other][:60]!r} and {name[:60]!r} seem to be one cluster. Spell it one way."
            )


def _check_values(columns: Columns, count: Floats, total: Floats) -> None:
    columns.refuse(~((count >= 0) & (count < 2**53)), "is not a number of 0 or more", "count")
    unusable = ~(np.abs(total) <= MAX_MAGNITUDE) & ~(np.isnan(total) & (count == 0))
    columns.refuse(
        unusable, "is not a finite number. Leave invalid values out of both `count` and `sum`", "sum"
    )
    columns.refuse((count == 0) & (np.abs(total) > 0), "is a sum of no measurements: `count` is 0", "sum")
    columns.refuse(np.abs(total) > MAX_MAGNITUDE * count, "is too small for its `sum`", "count")


def _check_strays(columns: Columns, cluster: Integers) -> None:
    """A spreadsheet's total, or a misspelt name, would pass for a cluster."""
    rows = np.bincount(cluster)
    problem = "has only this row. Remove it if it is a total, or correct the name"
    columns.refuse((rows[cluster] == 1) & (rows.max() > 1), problem, "cluster")


def _arm_of_rows(columns: Columns) -> Arms:
    names, index = columns.labels("arm")
    arm = np.array([_ARMS.get(name.lower(), NO_ARM) for name in names], np.int8)[index]
    columns.refuse(arm == NO_ARM, "is not an arm. Write control or treatment (or C and T, or 0 and 1)", "arm")
    return arm
