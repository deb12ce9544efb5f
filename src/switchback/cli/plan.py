"""`switchback plan`: the block, washout and duration that an experiment needs."""

import math
import re
from dataclasses import dataclass, replace
from itertools import chain, count
from pathlib import Path
from typing import get_args
from urllib.parse import urlencode

import click
import msgspec
import numpy as np

from switchback.analysis.candidates.planning import after_screen, screen_us_before, with_screen
from switchback.analysis.inputs.table import Floats
from switchback.analysis.plans import pilot
from switchback.analysis.plans.planning import (
    BYTES_PER_MEASUREMENT,
    BYTES_WITH_PRECISION,
    Plan,
    Question,
    recommend,
)
from switchback.analysis_files.grid import read_grid
from switchback.api.checks import CheckRequest
from switchback.api.totals import TotalsView
from switchback.cli.check import ask_clusters
from switchback.cli.client import Client, segment
from switchback.cli.options import read_duration_us
from switchback.cli.output import json_option, note, print_json, print_table, say
from switchback.errors import InputError, SwitchbackError
from switchback.schedule.assignment import Coin
from switchback.schedule.durations import UNITS_US, format_duration, format_second
from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US, Metric
from switchback.schedule.shares import WIDEST_MARGIN
from switchback.spans import minus, union
from switchback.wire.limits import MAX_CANDIDATES, NAME_PATTERN
from switchback.wording.format import size

DEFAULT_BLOCK_US = UNITS_US["h"]
_HISTORY_MINUTES = 5
_NAMED = 5
_DEFAULT_ADVICE = (
    "History cannot show carry-over, so these are the default lengths. "
    "Plan again from a pilot before you shorten them."
)
_SHARED_ADVICE = (
    "This coin hardly shows an effect that acts through a backend that clusters share. "
    "If there may be one, plan again without --coin."
)


@dataclass(frozen=True)
class _Past:
    clusters: tuple[str, ...]
    counts: Floats
    sums: Floats
    step_us: int
    block_us: int
    washout_us: int
    advice: str
    coin: Coin = DEFAULT_COIN
    settles_within_us: int | None = None
    measured_us: int | None = None
    statistic: str = "mean"
    resolution: float = 0.0


@click.command("plan")
@click.argument("file", required=False, type=click.Path(path_type=Path))
@click.option(
    "--from", "name", metavar="NAME", help="Plan from this A/A run or pilot on the servers, not a file."
)
@click.option(
    "--history", "metric", metavar="METRIC", help="Plan from what nodes recorded outside experiments."
)
@click.option("--cluster", "clusters", multiple=True, help="With --history: only this cluster. May repeat.")
@click.option("--prometheus", metavar="URL", help="Plan from this Prometheus's history of --series.")
@click.option("--series", metavar="SELECTOR", help="As in an experiment file: a histogram, or a counter.")
@click.option("--per", metavar="SELECTOR", help="The counter by which a counter is divided.")
@click.option("--scale", type=float, default=1.0, metavar="N", help="Multiplies --series.")
@click.option("--by", metavar="LABEL", default="cluster", show_default=True, help="Names a series' cluster.")
@click.option(
    "--lookback",
    "lookback_us",
    metavar="TIME",
    default="14d",
    show_default=True,
    callback=read_duration_us,
    help="How much of Prometheus's history to read.",
)
@click.option(
    "--effect", metavar="SIZE", help="The smallest effect worth finding: 0.5 in the metric's units, or 2%."
)
@click.option(
    "--duration",
    "duration_us",
    metavar="TIME",
    callback=read_duration_us,
    help="Show what this duration can find.",
)
@click.option(
    "--history-block",
    "history_block_us",
    metavar="TIME",
    callback=read_duration_us,
    help="How long one block of FILE is.",
)
@click.option(
    "--washout-slices",
    type=click.IntRange(min=0),
    metavar="N",
    help="For a FILE with both arms: its washout.",
)
@click.option(
    "--block",
    "block_us",
    metavar="TIME",
    callback=read_duration_us,
    help="Use this block, not the recommended one.",
)
@click.option("--washout", "washout_us", metavar="TIME", callback=read_duration_us, help="Use this washout.")
@click.option(
    "--hold",
    "hold_us",
    metavar="TIME",
    callback=read_duration_us,
    help="Use long holds of this length, or 0 for none.",
)
@click.option(
    "--coin",
    type=click.Choice(get_args(Coin)),
    help="With --settles-within, matched is quicker if the clusters share nothing that the change acts on.",
)
@click.option(
    "--settles-within",
    "settles_within_us",
    metavar="TIME",
    callback=read_duration_us,
    help="How soon the change settles, if you know. The plan is then shorter.",
)
@click.option(
    "--converges-within",
    "converges_us",
    metavar="TIME",
    callback=read_duration_us,
    help="How long a flip may take. The washout covers it. [default: ask agents, for --history or --from]",
)
@click.option(
    "--candidates",
    type=click.IntRange(1, MAX_CANDIDATES),
    default=1,
    help="How many arms there are beside control. The plan leaves time to screen them.",
)
@json_option
def plan_command(
    file: Path | None,
    name: str | None,
    metric: str | None,
    clusters: tuple[str, ...],
    prometheus: str | None,
    series: str | None,
    per: str | None,
    scale: float,
    by: str,
    lookback_us: int,
    effect: str | None,
    duration_us: int | None,
    history_block_us: int | None,
    washout_slices: int | None,
    block_us: int | None,
    washout_us: int | None,
    hold_us: int | None,
    coin: Coin | None,
    settles_within_us: int | None,
    converges_us: int | None,
    candidates: int,
    as_json: bool,
) -> None:
    """Recommend a block, washout and duration, from history, an A/A run or a pilot.

    FILE is CSV or Parquet with the columns cluster, block, count and sum, and optionally slice and arm.
    With neither --effect nor --duration, it shows what 14 days can find.
    """
    if [bool(file), bool(name), bool(metric), bool(prometheus)].count(True) != 1:
        raise InputError(
            "Give either a FILE of history, --history with a metric that nodes record, "
            "--prometheus with its URL, or --from with the name of an experiment."
        )
    if bool(prometheus) != bool(series) or (per and not series):
        raise InputError("--prometheus and --series go together: --series http_request_duration_seconds.")
    if clusters and not metric:
        raise InputError("--cluster goes with --history.")
    if file:
        past = _from_file(file, history_block_us, washout_slices)
    elif prometheus and series:
        past = _from_prometheus(prometheus, series, per, scale, by, lookback_us)
    elif name:
        past = _from_pilot(Client().get(f"/v1/experiments/{segment(name)}/pilot", type=pilot.Pilot))
    else:
        lengths_us = (block_us or 0, (block_us or 0) // 2 if washout_us is None else washout_us)
        minutes = (
            1
            if any(length_us % (_HISTORY_MINUTES * MINUTE_US) for length_us in lengths_us)
            else _HISTORY_MINUTES
        )
        query = {"metric": metric, "cluster": clusters, "minutes": minutes}
        past = _from_totals(Client().get(f"/v1/totals?{urlencode(query, doseq=True)}", type=TotalsView))

    notes = [past.advice] if block_us is None and washout_us is None else []
    if converges_us is None:
        converges_us = _ask_agents(past.clusters, notes) if name or metric else 0
    block_us, washout_us = _lengths_us(past, block_us, washout_us, converges_us)
    question = Question(
        block_us=block_us,
        washout_us=washout_us,
        effect=None if effect is None else _effect(effect, past),
        duration_us=14 * UNITS_US["d"] if effect is None and duration_us is None else duration_us,
        coin=coin or past.coin,
        hold_us=hold_us,
        settles_within_us=past.settles_within_us if settles_within_us is None else settles_within_us,
        measured_us=past.measured_us,
        resolution=past.resolution,
    )
    chosen, shortest = recommend(past.counts, past.sums, past.step_us, after_screen(question, candidates))
    notes += _notes(chosen, shortest, len(past.clusters))
    if screen_us := screen_us_before(chosen, question, candidates):
        chosen = with_screen(chosen, screen_us)
        notes.append(
            f"The duration includes up to {format_duration(screen_us)} to screen {candidates} candidates. "
            "The power is for the winner's own test after that. Shorter blocks rank them more surely."
        )
    names = _valid_names(past.clusters)
    weights = dict(zip(names.values(), chosen.weights, strict=True))
    if renamed := [f"{old[:60]!r} is {new}" for old, new in names.items() if old != new]:
        more = f", and {len(renamed) - _NAMED:,} more are changed" * (len(renamed) > _NAMED)
        notes.append(
            "A cluster's name has only ASCII letters, digits and the marks _ . : - so here "
            f"{', '.join(renamed[:_NAMED])}{more}. Nodes and agents must give the same names."
        )
    if as_json:
        least = {"shortest_us": shortest and shortest.duration_us + screen_us, "screen_us": screen_us}
        print_json(msgspec.structs.asdict(chosen) | least | {"weights": weights, "notes": notes})
    else:
        _show(chosen, past.statistic, weights, notes, hold_us)


def _ask_agents(clusters: tuple[str, ...], notes: list[str]) -> int:
    """How long the slowest of their targets may take."""
    try:
        checks = ask_clusters(Client(patience_s=2), clusters, CheckRequest({}, {}))
    except SwitchbackError:
        notes.append("The agents could not be asked. If a flip takes time, give --converges-within.")
        return 0
    targets = ((each.converges_us, each.cache) for check in checks.values() for each in check.caches)
    converges_us, name = max(targets, default=(0, ""))
    if converges_us:
        notes.append(
            f"The washout covers the {format_duration(converges_us)} that a change of {name} may take. "
            "If this experiment leaves that alone, give --converges-within 0."
        )
    return converges_us


def _lengths_us(
    past: _Past, block_us: int | None, washout_us: int | None, converges_us: int
) -> tuple[int, int]:
    """The block and the washout. A washout that must grow takes nothing from a block that was not given."""
    if washout_us is None:
        usual_us = past.washout_us if block_us in (None, past.block_us) else (block_us or 0) // 2
        washout_us = max(usual_us, converges_us)
        if block_us is None:
            block_us = past.block_us + -((usual_us - washout_us) // past.step_us) * past.step_us
    block_us = past.block_us if block_us is None else block_us
    if converges_us and not converges_us <= washout_us < block_us:
        raise InputError(
            f"A flip may take {format_duration(converges_us)}, so the washout must be that long, and the "
            "block longer. Change those, or give a shorter --converges-within."
        )
    return block_us, washout_us


def _from_file(file: Path, block_us: int | None, washout_slices: int | None) -> _Past:
    if file.suffix == ".toml":
        raise InputError(
            f"A plan needs past measurements, and {file.name} is TOML. Give a CSV or Parquet file with the "
            "columns cluster, block, count and sum, or --from with the name of an experiment that has run."
        )
    grid = read_grid(file, optional=("arm",))
    for line in grid.notes:
        note(line)
    block_us = grid.block_length_us(block_us, file, "--history-block")
    slices = grid.counts.shape[2]
    if (grid.arms == 0).any() and (grid.arms == 1).any():
        if washout_slices is None:
            raise InputError(f"{file.name} has both arms, so it is a pilot. Give its --washout-slices too.")
        table = replace(grid.table(washout_slices, "metric", Metric("lower")), block_us=block_us)
        return _from_pilot(
            pilot.from_table(table, block_us, [block_us * i // slices for i in range(slices + 1)])
        )
    if block_us % slices:
        raise InputError(
            f"--history-block {format_duration(block_us)} does not divide into {slices} equal slices."
        )
    step_us = block_us // slices
    counts, sums = (array.reshape(len(grid.clusters), -1) for array in (grid.counts, grid.sums))
    planned_us = -(-DEFAULT_BLOCK_US // step_us) * step_us
    return _Past(grid.clusters, counts, sums, step_us, planned_us, planned_us // 2, _DEFAULT_ADVICE)


def _from_totals(totals: TotalsView) -> _Past:
    """The longest stretch with no experiment on any cluster. The first and last steps are not whole."""
    start_us, step_us = totals.start_us, totals.step_us
    counts, sums = np.array(totals.counts, float), np.array(totals.sums)
    last = int(np.flatnonzero(counts.sum(axis=0))[-1])
    busy = union(
        ((from_us - start_us) // step_us, -((start_us - to_us) // step_us))
        for from_us, to_us in totals.experiments_us
    )
    first, end = max(minus(union([(1, last)]), busy), key=lambda span: span[1] - span[0], default=(0, 0))
    if first == end and not busy:
        raise InputError(
            f"The servers have too little history yet: not one whole {format_duration(step_us)}. "
            "Let the nodes record for five days."
        )
    if first == end:
        raise InputError(
            f"The servers have no {format_duration(step_us)} of history in which none of these clusters had "
            "an experiment. Let the nodes record for five days, or choose clusters with --cluster."
        )
    when = f"{format_second(start_us + first * step_us)} to {format_second(start_us + end * step_us)}"
    advice = f"This history runs from {when}. {_DEFAULT_ADVICE}"
    clusters, block_us = tuple(totals.clusters), DEFAULT_BLOCK_US
    return _Past(clusters, counts[:, first:end], sums[:, first:end], step_us, block_us, block_us // 2, advice)


def _from_prometheus(
    url: str, series: str, per: str | None, scale: float, by: str, lookback_us: int
) -> _Past:
    from switchback.cli import prometheus  # Its HTTP client is slow to import.

    history = prometheus.read_history(prometheus.Query(url, series, per, scale, by, lookback_us))
    return _Past(*history, prometheus.STEP_US, DEFAULT_BLOCK_US, DEFAULT_BLOCK_US // 2, _DEFAULT_ADVICE)


def _from_pilot(found: pilot.Pilot) -> _Past:
    counts, sums = np.array(found.counts), np.array(found.sums)
    past = _Past(found.clusters, counts, sums, found.step_us, found.block_us, found.washout_us, found.advice)
    past = replace(past, settles_within_us=found.settles_within_us, measured_us=found.measured_us)
    past = replace(past, statistic=found.statistic, resolution=found.resolution)
    return replace(past, coin="fleet") if found.fleet_coin else past


def _effect(text: str, past: _Past) -> float:
    try:
        size = abs(float(text.strip().removesuffix("%")))
    except ValueError:
        size = math.nan
    if text.strip().endswith("%"):
        size *= abs(float(past.sums.sum())) / max(float(past.counts.sum()), 1) / 100
    if not 0 < size < math.inf:
        raise InputError(
            f"--effect {text[:40]!r} is not a size above 0. Write 0.5 in the metric's units, or 2%."
        )
    is_share = past.counts.any() and ((past.sums >= 0) & (past.sums <= past.counts)).all()
    if is_share and size >= WIDEST_MARGIN and not text.strip().endswith("%"):
        raise InputError(
            f"This metric is a share from 0 to 1, so --effect {size:g} is half of it or more. Write "
            f"{size / 100:g} for that many percentage points, or {size:g}% for that much of its level."
        )
    return size


def _valid_names(clusters: tuple[str, ...]) -> dict[str, str]:
    """For each, a name of its own that an experiment may have."""
    names, taken = {}, {each for each in clusters if re.match(NAME_PATTERN, each)}
    for cluster in clusters:
        name = cluster
        if not re.match(NAME_PATTERN, cluster):
            stem = re.sub(r"[^A-Za-z0-9_.:-]+", "-", cluster).strip(".:-")[:120] or "cluster"
            name = next(
                each for each in chain([stem], (f"{stem}-{n}" for n in count(2))) if each not in taken
            )
            taken.add(name)
        names[cluster] = name
    return names


def _notes(plan: Plan, shortest: Plan | None, clusters: int) -> list[str]:
    notes = []
    if shortest and shortest.pairs < plan.pairs:
        notes.append(
            f"{format_duration(shortest.duration_us)} would give 80% power. "
            "The plan is longer, to cover whole days."
        )
    if plan.short_run_only:
        notes.append(
            "This plan finds only the short-run effect, so its verdict would be `undecided`. "
            "Give --settles-within if you know how soon the change settles, or run 14 days on `staged`."
        )
    if plan.history_pairs < 50:
        notes.append(
            f"With {plan.history_pairs} pairs of history, the duration may be off by about "
            f"{math.sqrt(2 / plan.history_pairs):.0%}. More history gives a firmer plan."
        )
    return [*notes, _SHARED_ADVICE] if plan.coin == "matched" and clusters > 1 else notes


def _show(
    plan: Plan, statistic: str, weights: dict[str, float], notes: list[str], hold_us: int | None
) -> None:
    relative = (
        f" ({plan.detectable / abs(plan.level):.2%} of the {statistic}, {plan.level:.4g})"
        if plan.level
        else ""
    )
    rounded = size(plan.disk_bytes_with_precision)
    rows = [
        ["duration", f"{format_duration(plan.duration_us)}: {plan.pairs:,} pairs of blocks"],
        ["long holds", format_duration(plan.hold_us) if plan.hold_us else "none"],
        ["smallest effect found", f"{plan.detectable:.3g}{relative}, with 80% power"],
        ["disk", f"{size(plan.disk_bytes)} for each copy of {plan.measurements:,} measurements"],
        ["", f"at {BYTES_PER_MEASUREMENT} bytes each, for an exact latency and two flags"],
        ["", f'or {rounded}, at {BYTES_WITH_PRECISION}, if the latency has precision = "0.1%"'],
        ["", "`create` forecasts it from what your nodes really send"],
    ]
    if plan.power is not None:
        rows.insert(2, [f"power for {plan.effect:.3g}", f"{plan.power:.0%}"])
    print_table(["plan", ""], rows)
    say("\nFor the experiment file:\n")
    lengths = {
        "block": plan.block_us,
        "washout": plan.washout_us,
        "duration": plan.duration_us,
        "hold": hold_us,
        "settles_within": plan.settles_within_us,
    }
    for key, value_us in lengths.items():
        if value_us is not None:
            say(f'{key} = "{format_duration(value_us)}"')
    if plan.coin != DEFAULT_COIN:
        say(f'coin = "{plan.coin}"')
    shares = (
        f"{msgspec.json.encode(name).decode()} = {share:.3g}" for name, share in weights.items() if share
    )
    say(f"clusters = {{ {', '.join(shares)} }}")
    for line in notes:
        say(f"\n{line}")


COMMANDS = [plan_command]
