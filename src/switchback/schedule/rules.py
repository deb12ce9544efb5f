"""What makes an experiment valid, whoever built it. Errors name fields as an experiment file does."""

import difflib
import math
import re
from collections.abc import Iterable
from typing import Any
from urllib.parse import urlsplit

import msgspec

from switchback.errors import InputError
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.experiment import Experiment, Metric, parts_over_time
from switchback.schedule.implied import without_implied
from switchback.schedule.plan import KEPT_SLICES
from switchback.schedule.selectors import parse_selectors
from switchback.wire import labels
from switchback.wire.limits import MAX_CANDIDATES, MAX_LABEL_CHARACTERS, MAX_METRICS, NAME_PATTERN

MAX_CLUSTERS = 2000
MAX_BLOCKS = 1_000_000
MAX_SEALED_METRICS_PER_S = 2000
"""Clusters times metrics, for each second of a block. Every server reads every seal, so more do not help."""
MAX_QUANTILES = 16
MAX_LISTED_VALUES = 100
MAX_SERIES_RULES = 16
"""Every grant carries them."""
MAX_SETTINGS_BYTES = 4096
"""Of one arm, as JSON."""
MAX_SETTINGS_DEPTH = 8
MAX_START_US = 7_258_118_400_000_000
"""The year 2200."""
MIN_KEPT_US = KEPT_SLICES * UNITS_US["ms"]
BLOCK_RANGE_US = (500 * UNITS_US["ms"], 30 * UNITS_US["d"])
LEASE_RANGE_US = (UNITS_US["s"], UNITS_US["d"])
MISSING_AFTER_RANGE_US = (UNITS_US["s"], 30 * UNITS_US["d"])
SETTLES_WITHIN_RANGE_US = (0, 30 * UNITS_US["d"])
KEEP_RAW_RANGE_US = (5 * UNITS_US["s"], 3650 * UNITS_US["d"])
PRECISION_RANGE_PERCENT = (1e-9, 10.0)
MAX_UNIT_CHARACTERS = 32
MAX_WEBHOOK_CHARACTERS = 2000
MAX_DURATION_US = 730 * UNITS_US["d"]
_INT64 = range(-(1 << 63), 1 << 63)


def refuse(field: str, problem: str) -> InputError:
    return InputError(f"`{field[:160]}`: {problem}")


def suggestion(word: str, choices: Iterable[str]) -> str:
    """A sentence to append to an error, or nothing."""
    by_lower = {choice.lower(): choice for choice in choices}
    close = difflib.get_close_matches(word[:160].lower(), by_lower, n=1)
    return f" Did you mean `{by_lower[close[0]]}`?" if close else ""


def check_name(field: str, name: str) -> None:
    if not re.match(NAME_PATTERN, name):
        raise refuse(
            field,
            f"{name[:160]!r} is not a valid name. Use up to 128 ASCII letters, digits and the marks _ . : - "
            "and begin with a letter, a digit or _.",
        )


def check_range(field: str, value_us: int, range_us: tuple[int, int]) -> None:
    if not range_us[0] <= value_us <= range_us[1]:
        low, high = map(format_duration, range_us)
        raise refuse(field, f"{format_duration(value_us)} is out of range. Use from {low} to {high}.")


def check(experiment: Experiment) -> None:
    """Raise InputError for the first rule that the experiment breaks."""
    check_name("name", experiment.name)
    _check_clusters(experiment.weights)
    _check_times(experiment)
    if not 0 <= experiment.seed < _INT64.stop:
        raise refuse("seed", "use a whole number from 0 to 2^63 - 1.")
    _check_candidates(experiment)
    for arm, settings in (("control", experiment.control), *experiment.treatments.items()):
        _check_setting(f"arms.{arm}", settings, 0)
        if len(msgspec.json.encode(settings)) > MAX_SETTINGS_BYTES:
            raise refuse(
                f"arms.{arm}",
                f"the settings are over the limit of {MAX_SETTINGS_BYTES} bytes. "
                "Keep large values elsewhere, and name them here.",
            )
    if not 0 < len(experiment.metrics) <= MAX_METRICS:
        raise refuse("metrics", f"there are {len(experiment.metrics)}. List from 1 to {MAX_METRICS}.")
    for name, metric in experiment.metrics.items():
        _check_metric(name, metric)
        _check_ratio(name, experiment.metrics)
        _check_series(name, experiment.metrics)
    if len(experiment.series_rules) > MAX_SERIES_RULES:
        raise refuse("metrics", f"up to {MAX_SERIES_RULES} may have a `series`.")
    if (recorded := len(experiment.recorded_metrics)) > MAX_METRICS:
        raise refuse(
            "metrics", f"with the parts of the ratios there are {recorded}. Use up to {MAX_METRICS}."
        )
    _check_labels(experiment)
    _check_primary(experiment)
    _ = experiment.design.hold_blocks  # Raises for a `hold` that does not fit.


def _check_candidates(experiment: Experiment) -> None:
    names = experiment.candidates
    if len(names) > MAX_CANDIDATES:
        raise refuse("arms", f"there are {len(names):,} beside control. List up to {MAX_CANDIDATES}.")
    for name in names:
        check_name("arms", name)
        if name.lower() == "control":
            raise refuse(f"arms.{name}", "a candidate needs another name than control's.")
    if (names and experiment.treatment and not experiment.screen) or (experiment.screen and not names):
        raise refuse("arms", "give either `treatment` or `candidates`.")
    for name in experiment.keep:
        if name not in names:
            raise refuse("keep", f"{name[:160]!r} is not one of several candidates.{suggestion(name, names)}")


def check_stored(experiment: Experiment) -> None:
    """Only what no release has admitted. A limit is for `create` and `edit`, and may change."""
    if not (
        re.match(NAME_PATTERN, experiment.name)
        and experiment.weights
        and all(0 < weight < math.inf for weight in experiment.weights.values())
        and min(experiment.block_us, experiment.blocks, experiment.lease_us) > 0
        and experiment.blocks % 2 == 0
        and 0 <= experiment.washout_us < experiment.block_us
        and 0 <= experiment.seed < _INT64.stop
        and experiment.primary_metric in experiment.metrics
    ):
        check(experiment)
    _ = experiment.design.hold_blocks


def with_like_arms(experiment: Experiment) -> Experiment:
    """With each setting of one type in both arms, since a typed flag can be read in only one way.

    Apart from `check`, because a stored experiment that breaks this rule can still be edited.
    """
    control, others = dict(experiment.control), {arm: dict(its) for arm, its in experiment.treatments.items()}
    for setting in sorted(experiment.driven_settings):
        for arm, own in others.items():
            if (setting in control) != (setting in own):
                named, other = ("control", arm) if setting in control else (arm, "control")
                raise refuse(
                    f"arms.{other}",
                    f"{'' if experiment.candidates else 'only '}{named} names the setting {setting[:160]!r}, "
                    f"so nothing would put it back when {other} begins, and a flag would have no value "
                    "there. Give it a value in both arms.",
                )
        for arm, own in others.items():
            if len(types := {type(control[setting]), type(own[setting])}) > 1 and types != {int, float}:
                raise refuse(
                    f"arms.{arm}.{setting}",
                    "its type differs from control's, so reading it as a flag would fail in one arm. "
                    "Use one type in both arms, such as text in quotes.",
                )
        if any(type(each[setting]) is float for each in (control, *others.values())):
            for each in control, *others.values():
                each[setting] = float(each[setting])
    if experiment.candidates:
        return msgspec.structs.replace(experiment, control=control, candidates=others)
    return msgspec.structs.replace(experiment, control=control, treatment=others["treatment"])


def check_counters(experiment: Experiment, stored: Experiment | None = None) -> None:
    """Apart from `check`, because a stored metric may stay as it is. A histogram's parts need no word."""
    for name, metric in experiment.metrics.items():
        old = stored.metrics.get(name) if stored else None
        is_kept = old and (old.series, old.per, old.counter) == (metric.series, metric.per, None)
        if not metric.per or metric.counter or is_kept:
            continue
        for selector in (() if metric.gauge else parse_selectors(metric.series)) + parse_selectors(
            metric.per
        ):
            if selector.name == selector.family:
                raise refuse(
                    f"metrics.{name}.counter",
                    f'say how {selector.name} counts. Write counter = "added" if each process adds to its '
                    'counters from 0, as with inc() or add(). Write counter = "observed" if any is read from '
                    "elsewhere, by an exporter or a callback, so that its first value may hold a past.",
                )


def check_sealing_rate(experiment: Experiment, stored: Experiment | None = None) -> None:
    """Apart from `check`, because a stored experiment may keep the rate that it has."""

    def least_block_us(of: Experiment) -> int:
        return len(of.weights) * without_implied(of).summaries * UNITS_US["s"] // MAX_SEALED_METRICS_PER_S

    needed_us = least_block_us(experiment)
    kept = stored and needed_us * stored.block_us <= least_block_us(stored) * experiment.block_us
    if experiment.block_us < needed_us and not kept:
        raise refuse(
            "block",
            f"{len(experiment.weights):,} clusters would each seal {without_implied(experiment).summaries} "
            f"metrics every {format_duration(experiment.block_us)}, and slow every other experiment. "
            f"Use blocks of at least {format_duration(needed_us)}, or fewer clusters or metrics.",
        )


def check_webhook(url: str) -> None:
    """The error does not repeat the address, which may be a secret."""
    try:
        parts = urlsplit(url)
        usable = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        usable = False
    if not usable or len(url) > MAX_WEBHOOK_CHARACTERS or not url.isprintable() or " " in url:
        raise refuse(
            "webhook",
            f"use an http:// or https:// address with no spaces, up to {MAX_WEBHOOK_CHARACTERS} long.",
        )


def _check_labels(experiment: Experiment) -> None:
    if len(experiment.labels) > labels.MAX_LABELS:
        raise refuse("labels", f"there are {len(experiment.labels)}. List up to {labels.MAX_LABELS}.")
    for label, values in experiment.labels.items():
        if not labels.is_name(label):
            raise refuse(f"labels.{label}", f"it is not a valid name. {labels.NAME_RULE}")
        if not 0 < len(set(values)) == len(values) <= MAX_LISTED_VALUES:
            raise refuse(f"labels.{label}", f"list from 1 to {MAX_LISTED_VALUES} values, each once.")
        for value in values:
            if not labels.is_value(value):
                raise refuse(f"labels.{label}", f"{value[:160]!r} is not a valid value. {labels.VALUE_RULE}")
    if experiment.summaries > MAX_METRICS:
        raise refuse(
            "labels",
            f"each metric is tallied by value, which makes {experiment.summaries:,} tallies in a block. "
            f"The limit is {MAX_METRICS}. List fewer values or metrics.",
        )


def _check_primary(experiment: Experiment) -> None:
    if experiment.primary_metric not in experiment.metrics:
        raise refuse(
            "primary",
            f"{experiment.primary_metric[:160]!r} is not under [metrics]. Add it there, or name one that is."
            + suggestion(experiment.primary_metric, experiment.metrics),
        )
    if (quantile := experiment.primary_quantile) is None:
        return
    metric = experiment.metrics[experiment.primary_metric]
    if metric.ratio:
        raise refuse(
            "primary", f"{experiment.primary_metric} is a ratio of two sums, which has no quantiles."
        )
    if not 0 < quantile < 1:
        raise refuse("primary", "use a percentile between p0 and p100, such as p50, p99 or p99.9.")
    if quantile not in metric.quantiles:
        raise refuse("primary", f"add {quantile} to the `quantiles` of {experiment.primary_metric}.")


def _check_clusters(weights: dict[str, float]) -> None:
    if not 0 < len(weights) <= MAX_CLUSTERS:
        raise refuse("clusters", f"there are {len(weights)}. List from 1 to {MAX_CLUSTERS}.")
    for cluster, weight in weights.items():
        check_name("clusters", cluster)
        if not 0 < weight < math.inf:
            raise refuse(f"clusters.{cluster}", f"the weight is {weight}. Use a finite number above 0.")


def _check_times(experiment: Experiment) -> None:
    if not 0 <= experiment.start_us < MAX_START_US:
        raise refuse("start", "the year is out of range. Use a time from now to 2199.")
    check_range("block", experiment.block_us, BLOCK_RANGE_US)
    check_range("lease", experiment.lease_us, LEASE_RANGE_US)
    check_range("missing_after", experiment.missing_after_us, MISSING_AFTER_RANGE_US)
    check_range("settles_within", experiment.settles_within_us or 0, SETTLES_WITHIN_RANGE_US)
    if experiment.keep_raw_us is not None:
        check_range("keep_raw", experiment.keep_raw_us, KEEP_RAW_RANGE_US)
    if not 0 <= experiment.washout_us <= experiment.block_us - experiment.guard_us - MIN_KEPT_US:
        raise refuse(
            "washout",
            f"{format_duration(experiment.washout_us)} leaves nothing to measure in a block of "
            f"{format_duration(experiment.block_us)}, whose last {format_duration(experiment.guard_us)} is a "
            "guard window. Shorten `washout` or lengthen `block`.",
        )
    check_range(
        "duration", experiment.blocks * experiment.block_us, (2 * experiment.block_us, MAX_DURATION_US)
    )
    if experiment.blocks % 2:
        raise refuse(
            "duration", f"it is {experiment.blocks} blocks. Blocks come in pairs: use an even number."
        )
    if experiment.blocks > MAX_BLOCKS:
        raise refuse(
            "duration",
            f"it is {experiment.blocks:,} blocks, and the limit is {MAX_BLOCKS:,}. "
            "Shorten `duration` or lengthen `block`.",
        )


def _check_metric(name: str, metric: Metric) -> None:
    if not 0 < len(name) <= MAX_LABEL_CHARACTERS:
        raise refuse(f"metrics.{name}", f"use a name of 1 to {MAX_LABEL_CHARACTERS} characters.")
    if len(metric.quantiles) > MAX_QUANTILES:
        raise refuse(f"metrics.{name}.quantiles", f"list at most {MAX_QUANTILES}.")
    for quantile in metric.quantiles:
        if not 0 < quantile < 1:
            raise refuse(
                f"metrics.{name}.quantiles", f"{quantile:g} is not between 0 and 1. Write 0.99 for the p99."
            )
    margins = [margin for margin in (metric.margin, metric.margin_percent) if margin is not None]
    if len(margins) > 1 or not all(0 < margin < math.inf for margin in margins):
        raise refuse(
            f"metrics.{name}.margin",
            'use one finite number above 0, in the metric\'s units or as a percentage such as "2%".',
        )
    if len(metric.unit) > MAX_UNIT_CHARACTERS or not metric.unit.isprintable():
        raise refuse(f"metrics.{name}.unit", f"use up to {MAX_UNIT_CHARACTERS} characters, on one line.")
    if (precision := metric.precision_percent) is not None:
        if metric.ratio:
            raise refuse(f"metrics.{name}.precision", "nodes do not record a ratio. Give its two parts one.")
        if not PRECISION_RANGE_PERCENT[0] <= precision <= PRECISION_RANGE_PERCENT[1]:
            raise refuse(
                f"metrics.{name}.precision",
                f"{precision:g}% is out of range. Use from {PRECISION_RANGE_PERCENT[0]:.9f}% to "
                f"{PRECISION_RANGE_PERCENT[1]:g}%, or leave it out to keep exact values.",
            )
    for field, limit in (("halt_above", metric.halt_above), ("halt_below", metric.halt_below)):
        if limit is not None and not math.isfinite(limit):
            raise refuse(f"metrics.{name}.{field}", "use a finite number, in the metric's units.")
    if (
        metric.halt_above is not None
        and metric.halt_below is not None
        and metric.halt_below >= metric.halt_above
    ):
        raise refuse(
            f"metrics.{name}.halt_below", "it is not below `halt_above`, so no value is within both limits."
        )


def _check_ratio(name: str, metrics: dict[str, Metric]) -> None:
    if not (ratio := metrics[name].ratio):
        return
    if metrics[name].quantiles:
        raise refuse(f"metrics.{name}.quantiles", "a ratio of two sums has no quantiles. Remove them.")
    if ratio[0] == ratio[1]:
        raise refuse(f"metrics.{name}.denominator", "it is the numerator too. Name two different metrics.")
    for field, part in zip(("numerator", "denominator"), ratio, strict=True):
        if not 0 < len(part) <= MAX_LABEL_CHARACTERS:
            raise refuse(f"metrics.{name}.{field}", f"use a name of 1 to {MAX_LABEL_CHARACTERS} characters.")
        if part in metrics and metrics[part].ratio:
            raise refuse(f"metrics.{name}.{field}", f"{part!r} is a ratio. Name a metric that nodes record.")


def _check_series(name: str, metrics: dict[str, Metric]) -> None:
    metric, field = metrics[name], f"metrics.{name}"
    if not metric.series:
        if metric.per or metric.gauge or metric.counter or metric.scale is not None:
            remedy = "`per`, `gauge`, `counter` and `scale` apply to a series. Add one, or remove them."
            raise refuse(f"{field}.series", remedy)
        return
    for key, text in ("series", metric.series), ("per", metric.per or metric.series):
        try:
            parse_selectors(text)
        except InputError as error:
            raise refuse(f"{field}.{key}", str(error)) from error
    if metric.ratio and not metric.gauge:
        raise refuse(f"{field}.series", "a ratio is made from two metrics. To divide series, use `per`.")
    if metric.gauge and metric.quantiles:
        raise refuse(f"{field}.gauge", "a gauge gives its mean over time. Remove `quantiles`.")
    if metric.gauge and (metric.per or metric.ratio):
        _check_gauge_over_counter(name, metrics)
    if metric.gauge and metric.counter and not metric.per:
        raise refuse(f"{field}.counter", "a gauge is no counter. Remove this.")
    if metric.gauge == "sum" and (metric.halt_above, metric.halt_below) != (None, None):
        raise refuse(
            f"{field}.gauge",
            "a sum is known only once every source has reported, which is too late for a limit. "
            'Put the limit on another metric, with gauge = "mean".',
        )
    for selector in () if metric.per or metric.gauge else parse_selectors(metric.series):
        if selector.name.endswith(("_total", "_count", "_sum")):
            raise refuse(
                f"{field}.per",
                f'{selector.name} is a total, so say what it is divided by: per = "http_requests_total". '
                "For the mean of a histogram, name the histogram with no suffix. "
                'For a gauge, add gauge = "mean".',
            )
    if metric.per and metric.quantiles:
        raise refuse(f"{field}.quantiles", "only a histogram has quantiles. Remove them, or remove `per`.")
    if metric.precision_percent is not None:
        raise refuse(f"{field}.precision", "a series takes almost no room as it is. Remove this.")
    if metric.scale is not None and not 1e-12 <= metric.scale <= 1e12:
        raise refuse(f"{field}.scale", "use a number from 1e-12 to 1e12, such as 1000 for seconds to ms.")
    if (marker := metric.unmatched_name(name)) in metrics:
        raise refuse(field, f"it needs the name {marker!r}, which is taken. Rename it.")
    for edge in metric.edge_names(name) or ():
        if edge in metrics or len(edge) > MAX_LABEL_CHARACTERS:
            raise refuse(field, f"its buckets need the name {edge!r}, which is taken or too long. Rename it.")


def _check_gauge_over_counter(name: str, metrics: dict[str, Metric]) -> None:
    metric, field = metrics[name], f"metrics.{name}"
    denominator = metric.ratio[1] if metric.ratio and not metric.per else ""
    if metric.ratio != (parts := parts_over_time(name, denominator)):
        raise refuse(
            f"{field}.gauge", "divide a gauge by `per` or by `denominator`, and give no `numerator`."
        )
    if metric.gauge != "sum":
        raise refuse(f"{field}.gauge", 'the count is of the whole cluster, so write gauge = "sum".')
    if denominator in metrics and metrics[denominator].series:
        raise refuse(f"{field}.denominator", "name a metric that nodes record. For a series, use `per`.")
    if taken := {*parts} & metrics.keys() - {denominator}:
        raise refuse(field, f"it needs the name {min(taken)!r}, which is taken. Rename it.")


def _check_setting(field: str, value: Any, depth: int) -> None:
    """Settings reach nodes through JSON and MessagePack, so they hold only what both carry unchanged."""
    if depth > MAX_SETTINGS_DEPTH:
        raise refuse(field, f"settings nest more than {MAX_SETTINGS_DEPTH} deep. Flatten them.")
    if isinstance(value, dict):
        for key, inner in value.items():
            _check_setting(f"{field}.{key}", inner, depth + 1)
    elif isinstance(value, list):
        for inner in value:
            _check_setting(field, inner, depth + 1)
    elif not (
        isinstance(value, str)
        or (isinstance(value, int) and value in _INT64)
        or (isinstance(value, float) and math.isfinite(value))
    ):
        raise refuse(
            field,
            "a setting must be text, true or false, a finite number of 64 bits, or a list or table of those. "
            "Put this value in quotes.",
        )
