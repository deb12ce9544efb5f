"""Reads an experiment file. Every error names the file, the field, the cause and the fix."""

import difflib
import re
import tomllib
from collections import Counter
from collections.abc import Collection
from datetime import UTC, date, datetime, time
from typing import Any, NamedTuple, TypeVar, get_args

import msgspec

from switchback.errors import InputError
from switchback.schedule import rules, shares
from switchback.schedule.assignment import Coin
from switchback.schedule.durations import format_duration, format_instant, instant_us, parse_duration_us
from switchback.schedule.experiment import (
    DEFAULT_COIN,
    DEFAULT_LEASE_US,
    DEFAULT_MISSING_AFTER_US,
    MINUTE_US,
    Experiment,
    Metric,
    parts_over_time,
    split_quantile,
)
from switchback.schedule.implied import IMPLIED
from switchback.schedule.rules import refuse, suggestion

MAX_FILE_BYTES = 512 << 10
DEFAULT_BLOCK_US = 60 * MINUTE_US
EXAMPLES = {
    "name": 'name = "eviction"',
    "clusters": 'clusters = ["cache-01", "cache-02"]',
    "start": 'start = 2027-02-01T00:00:00Z, or start = "now"',
    "block": 'block = "20m"',
    "washout": 'washout = "5m"',
    "duration": 'duration = "14d"',
    "seed": "seed = 8271",
    "primary": 'primary = "latency_ms"',
    "lease": 'lease = "15m"',
    "missing_after": 'missing_after = "30m"',
    "coin": 'coin = "matched"',
    "hold": 'hold = "12h"',
    "settles_within": 'settles_within = "2m"',
    "keep_raw": 'keep_raw = "2d"',
    "keep": 'keep = ["lfu"]',
    "auto_halt": "auto_halt = false",
    "may_evict": "may_evict = true",
    "webhook": 'webhook = "https://alerts.example.com/switchback"',
    "arms": '[arms], then control = { policy = "allkeys-lru" } and treatment = { policy = "allkeys-lfu" }',
    "metrics": '[metrics], then latency_ms = { better = "lower" }',
    "labels": '[labels], then route = ["search", "book"]',
}
"""Every field of a file."""
REQUIRED = ("name", "clusters", "start", "duration", "seed", "primary", "metrics")
METRIC_EXAMPLES = {
    "better": 'better = "lower"',
    "quantiles": "quantiles = [0.5, 0.99]",
    "margin": 'margin = 0.1, or margin = "2%"',
    "unit": 'unit = "ms"',
    "numerator": 'numerator = "cost"',
    "denominator": 'denominator = "bookings"',
    "halt_above": "halt_above = 0.05",
    "halt_below": "halt_below = 0.8",
    "precision": 'precision = "0.1%"',
    "series": "series = 'http_request_duration_seconds{route=\"/search\"}'",
    "per": 'per = "http_requests_total"',
    "scale": "scale = 1000",
    "gauge": 'gauge = "mean", or gauge = "sum"',
    "counter": 'counter = "added", or counter = "observed"',
}
_KINDS = {
    str: "text",
    int: "a whole number",
    float: "a decimal number",
    bool: "true or false",
    list: "a list",
    dict: "a table",
    datetime: "a date and time",
    date: "a date with no time",
    time: "a time with no date",
}

T = TypeVar("T")


class ExperimentFile(NamedTuple):
    experiment: Experiment
    notes: list[str]
    """For the user, on what may surprise them."""
    webhook: str
    names_coin: bool
    starts_now: bool
    """The servers then choose the start, and that of `experiment` is only this machine's present."""


def parse_experiment(content: bytes, source: str) -> ExperimentFile:
    """`source` names the file."""
    try:
        fields = _load(content)
        experiment = _experiment(fields)
        rules.check(experiment)
        for name, metric in experiment.metrics.items():
            shares.check(name, metric)
        if webhook := _typed("webhook", fields.get("webhook", ""), str):
            rules.check_webhook(webhook)
    except InputError as error:
        raise InputError(f"{source}: {error}") from error
    return ExperimentFile(
        experiment,
        _notes(experiment, _duration_us(fields, "duration")),
        webhook,
        "coin" in fields,
        _is_now(fields["start"]),
    )


def _load(content: bytes) -> dict[str, Any]:
    if len(content) > MAX_FILE_BYTES:
        raise InputError(f"it is over the limit of {MAX_FILE_BYTES >> 10} KiB. Is it an experiment file?")
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"byte {error.start} is not UTF-8. Save the file as UTF-8.") from error
    try:
        return tomllib.loads(text)
    except RecursionError as error:
        raise InputError("its lists or tables nest too deep. Flatten them.") from error
    except ValueError as error:
        place = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(place[1]) - 1].strip() if place else ""
        raise InputError(
            f"it is not valid TOML: {error}{f', in {line[:80]!r}' if line else ''}. Write each field "
            'once, on its own line, with text and durations in straight quotes: block = "20m".'
        ) from error


def _experiment(fields: dict[str, Any]) -> Experiment:
    _check_known("", fields, EXAMPLES)
    _check_placement(fields)
    for field in REQUIRED:
        if field not in fields:
            raise refuse(field, f"it is missing. Add it: {EXAMPLES[field]}")
    block_us = _duration_us(fields, "block", DEFAULT_BLOCK_US)
    rules.check_range("block", block_us, rules.BLOCK_RANGE_US)
    duration_us = _duration_us(fields, "duration")
    if duration_us < 2 * block_us:
        raise refuse(
            "duration",
            f"{format_duration(duration_us)} is less than one pair of blocks "
            f"({format_duration(2 * block_us)}). Lengthen `duration` or shorten `block`.",
        )
    control, others = _arms(_typed("arms", fields.get("arms", {}), dict))
    has_two_arms = others.keys() == {"treatment"}
    primary = _typed("primary", fields["primary"], str)
    tables = _typed("metrics", fields["metrics"], dict)
    unguarded = tuple(name for name in IMPLIED if tables.get(name) is False)
    metrics = {name: _metric(f"metrics.{name}", tables[name]) for name in tables if name not in unguarded}
    return Experiment(
        name=_typed("name", fields["name"], str),
        weights=_weights(fields["clusters"]),
        start_us=_start_us(fields["start"]),
        block_us=block_us,
        washout_us=_duration_us(fields, "washout", block_us // 2),
        blocks=duration_us // (2 * block_us) * 2,
        seed=_typed("seed", fields["seed"], int),
        primary=primary,
        metrics=_with_primary_quantile(metrics, primary),
        control=control,
        treatment=others["treatment"] if has_two_arms else {},
        candidates={} if has_two_arms else others,
        keep=tuple(
            sorted({_typed("keep", name, str) for name in _typed("keep", fields.get("keep", []), list)})
        ),
        lease_us=_duration_us(fields, "lease", DEFAULT_LEASE_US),
        missing_after_us=_duration_us(fields, "missing_after", DEFAULT_MISSING_AFTER_US),
        coin=_choice("coin", fields.get("coin", DEFAULT_COIN), get_args(Coin)),
        hold_us=_hold_us(fields),
        settles_within_us=_duration_us(fields, "settles_within") if "settles_within" in fields else None,
        auto_halt=_typed("auto_halt", fields.get("auto_halt", True), bool),
        keep_raw_us=_keep_raw_us(fields),
        labels=_labels(_typed("labels", fields.get("labels", {}), dict)),
        unguarded=unguarded,
        may_evict=_typed("may_evict", fields.get("may_evict", False), bool),
    )


def _with_primary_quantile(metrics: dict[str, Metric], primary: str) -> dict[str, Metric]:
    name, quantile = split_quantile(primary)
    if primary in metrics or name not in metrics or metrics[name].ratio or not 0 < (quantile or 0) < 1:
        return metrics
    quantiles = tuple(sorted({*metrics[name].quantiles, quantile or 0}))
    return metrics | {name: msgspec.structs.replace(metrics[name], quantiles=quantiles)}


def _notes(experiment: Experiment, duration_us: int) -> list[str]:
    notes = []
    if (runs_us := experiment.blocks * experiment.block_us) != duration_us:
        notes.append(
            f"`duration` is not a whole number of pairs of blocks, so the experiment runs for "
            f"{format_duration(runs_us)} and ends at {format_instant(experiment.end_us)}. "
            f"For one more pair, use {format_duration(runs_us + 2 * experiment.block_us)}."
        )
    design = experiment.newly_laid_out().design
    if design.hold_blocks and not design.may_ship:
        notes.append(
            "Without `settles_within`, only a run of 11 days or more, on a coin that flips the whole fleet, "
            "can get a verdict for shipping. This one can only find a loss."
        )
    return [*notes, *(note for each in experiment.metrics.items() for note in shares.notes(*each))]


def _check_known(prefix: str, table: dict[str, Any], known: Collection[str]) -> None:
    for key in table:
        if key not in known:
            remedy = suggestion(key, known) or f" The fields here are {', '.join(known)}."
            raise refuse(prefix + key, f"there is no such field.{remedy}")


def _check_placement(fields: dict[str, Any]) -> None:
    """In TOML, a line added at the end of a file belongs to the last table."""
    for table in ("clusters", "arms", "metrics", "labels"):
        for key, value in fields[table].items() if isinstance(fields.get(table), dict) else ():
            could_be_weight = table == "clusters" and key in fields and type(value) in (int, float)
            could_be_label = table == "labels" and isinstance(value, list)
            if key in EXAMPLES and not isinstance(value, dict) and not (could_be_weight or could_be_label):
                raise refuse(
                    key, f"it stands under [{table}], so it belongs to that. Move it above the tables."
                )


def _typed(field: str, value: Any, kind: type[T], example: str = "") -> T:
    if type(value) is not kind:
        raise _mistyped(field, value, _KINDS[kind], example)
    return value


def _mistyped(field: str, value: Any, wanted: str, example: str = "") -> InputError:
    return refuse(
        field, f"expected {wanted}, found {_KINDS[type(value)]}. Write: {example or EXAMPLES[field]}"
    )


def _number(field: str, value: Any, example: str) -> float:
    if type(value) not in (int, float):
        raise _mistyped(field, value, "a number", example)
    try:
        return float(value)
    except OverflowError as error:
        raise refuse(field, f"the number is too large. Write: {example}") from error


def _choice(field: str, value: Any, choices: Collection[str]) -> Any:
    if isinstance(value, str) and value.lower() in choices:
        return value.lower()
    listed = " or ".join(f'"{choice}"' for choice in choices)
    raise refuse(
        field, f"{str(value)[:40]!r} is not a choice. Use {listed}.{suggestion(str(value), choices)}"
    )


def _duration_us(fields: dict[str, Any], field: str, default_us: int = 0) -> int:
    if field not in fields:
        return default_us
    value = fields[field]
    if type(value) is int and value == 0:
        return 0
    if not isinstance(value, str):
        raise _mistyped(field, value, "a duration with a unit, in quotes")
    try:
        return parse_duration_us(value)
    except InputError as error:
        raise refuse(field, str(error)) from error


def _hold_us(fields: dict[str, Any]) -> int | None:
    if "hold" not in fields:
        return None
    return 0 if str(fields["hold"]).lower() == "none" else _duration_us(fields, "hold")


def _keep_raw_us(fields: dict[str, Any]) -> int | None:
    if "keep_raw" not in fields:
        return None
    if number := re.fullmatch(r"\s*([0-9.]+)\s*m\s*", str(fields["keep_raw"])):
        raise refuse(
            "keep_raw",
            f"{number[1]}m could mean minutes or months, and raw measurements are deleted for good. "
            f'Write "{number[1]}min" for minutes, or give days, such as "180d" for six months.',
        )
    return _duration_us(fields, "keep_raw")


def _is_now(value: Any) -> bool:
    return str(value).strip().lower() == "now"


def _start_us(value: Any) -> int:
    if _is_now(value):
        return instant_us(datetime.now(UTC).replace(microsecond=0))
    if isinstance(value, str):
        try:
            value = datetime.fromisoformat(value.strip().upper())
        except ValueError as error:
            raise refuse(
                "start", f"{value[:40]!r} is not an ISO 8601 date and time. Write: {EXAMPLES['start']}"
            ) from error
    moment = _typed("start", value, datetime)
    if moment.tzinfo is None:
        raise refuse(
            "start",
            f"{moment.isoformat()} has no UTC offset, so it could be in any time zone. "
            f"Write {moment.isoformat()}Z for UTC, or add an offset such as +01:00.",
        )
    return instant_us(moment)


def _weights(value: Any) -> dict[str, float]:
    if isinstance(value, dict):
        example = (
            'clusters = { "cache-01" = 3.5, "eu.cache-02" = 1 }, with quotes around a name that has a dot'
        )
        return {name: _number(f"clusters.{name}", weight, example) for name, weight in value.items()}
    if not isinstance(value, list):
        raise _mistyped("clusters", value, "a list of names or a table of weights")
    names = Counter(_typed("clusters", name, str) for name in value)
    for name, count in names.items():
        if count > 1:
            raise refuse("clusters", f"{name[:160]!r} is listed {count} times. List each cluster once.")
    return dict.fromkeys(names, 1.0)


def _arms(table: dict[str, Any]) -> tuple[dict[str, Any], dict[str, dict[str, Any]]]:
    """Control's settings, and each other arm's."""
    if lacking := "control" if "control" not in table else "treatment" if len(table) == 1 else "":
        if not table:
            return {}, {"treatment": {}}
        raise refuse(
            f"arms.{lacking}", f"it is missing. Add its settings, or {lacking} = {{}} if it has none."
        )
    if len(table) == 2 and difflib.get_close_matches("treatment", map(str.lower, table), cutoff=0.85):
        _check_known("arms.", table, ("control", "treatment"))  # An app would never match a misspelt name.
    arms = {
        arm: _typed(f"arms.{arm}", table[arm], dict, f'{arm[:64]} = {{ policy = "..." }}')
        for arm in sorted(table)
    }
    return arms.pop("control"), arms


def _labels(table: dict[str, Any]) -> dict[str, tuple[str, ...]]:
    example = EXAMPLES["labels"]
    return {
        label: tuple(
            str(value) if type(value) is int else _typed(f"labels.{label}", value, str, example)
            for value in _typed(f"labels.{label}", values, list, example)
        )
        for label, values in table.items()
    }


def _metric(field: str, value: Any) -> Metric:
    table = _typed(field, value, dict, 'latency_ms = { better = "lower" }')
    if any(isinstance(inner, dict) and key not in METRIC_EXAMPLES for key, inner in table.items()):
        raise refuse(field, 'it holds a table. Quote a name that has a dot: "db.ms" = { better = "lower" }')
    _check_known(f"{field}.", table, METRIC_EXAMPLES)
    if "better" not in table:
        raise refuse(f"{field}.better", 'it is missing. Add better = "lower" or better = "higher".')
    example = METRIC_EXAMPLES["quantiles"]
    quantiles = _typed(f"{field}.quantiles", table.get("quantiles", []), list, example)
    percent, precision = _percent(table.get("margin")), _percent(table.get("precision"))
    if precision is None and "precision" in table:
        raise refuse(
            f"{field}.precision",
            f"{str(table['precision'])[:40]!r} is not a percentage. Write {METRIC_EXAMPLES['precision']}, "
            "or leave it out to keep exact values.",
        )

    def number(key: str) -> float | None:
        return _number(f"{field}.{key}", table[key], METRIC_EXAMPLES[key]) if key in table else None

    def text(key: str) -> str:
        return _typed(f"{field}.{key}", table.get(key, ""), str, METRIC_EXAMPLES[key])

    absent = [key for key in ("numerator", "denominator") if key not in table]
    is_over_time = "gauge" in table and "numerator" in absent and bool(text("per") or text("denominator"))
    if len(absent) == 1 and not is_over_time:
        raise refuse(f"{field}.{absent[0]}", f"a ratio needs it too. Add it: {METRIC_EXAMPLES[absent[0]]}")
    percents = {key: _percent(table.get(key)) for key in ("halt_above", "halt_below")}
    ratio = None if absent else (text("numerator"), text("denominator"))
    if is_over_time:
        ratio = parts_over_time(field.removeprefix("metrics."), text("denominator"))
    metric = Metric(
        better=_choice(f"{field}.better", table["better"], ("lower", "higher")),
        quantiles=tuple(sorted({_number(f"{field}.quantiles", q, example) for q in quantiles})),
        margin=number("margin") if percent is None else None,
        margin_percent=percent,
        unit=text("unit"),
        ratio=ratio,
        precision_percent=precision,
        series=text("series"),
        per=text("per"),
        scale=number("scale"),
        gauge=_choice(f"{field}.gauge", table["gauge"], ("mean", "sum")) if "gauge" in table else None,
        counter=_choice(f"{field}.counter", table["counter"], ("added", "observed"))
        if "counter" in table
        else None,
    )
    limits = {
        key: number(key) if given is None else shares.from_percent(field, key, metric, given)
        for key, given in percents.items()
    }
    return msgspec.structs.replace(metric, **limits)


def _percent(value: Any) -> float | None:
    match = re.fullmatch(r"\s*(-?[0-9]*\.?[0-9]+)\s*%\s*", str(value))
    return float(match[1]) if match else None
