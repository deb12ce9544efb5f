"""A metric's history from Prometheus, by range queries."""

import asyncio
import contextlib
import math
import time
from functools import cache
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from switchback.agent.central.queries import Spellings, quoted, spellings, spelt
from switchback.agent.central.store import Store
from switchback.analysis.inputs.table import Floats
from switchback.cli.output import note
from switchback.clock import SECOND_US
from switchback.errors import InputError, SwitchbackError
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.selectors import Selector, parse_selectors, plain_name

STEP_US = 5 * UNITS_US["m"]
"""`increase` needs two samples in a step, and the default is one a minute."""
MAX_HISTORY_US = 90 * UNITS_US["d"]
_STEPS_A_QUERY = 288
"""A day. A longer query of a large fleet would pass Prometheus's limit on samples."""

Data = TypeVar("Data")


class Query(NamedTuple):
    url: str
    series: str
    per: str | None
    scale: float
    by: str
    """The label that tells clusters apart."""
    history_us: int


class _Result(msgspec.Struct):
    metric: dict[str, str]
    values: list[tuple[float, str]] = []


class _Data(msgspec.Struct):
    result: list[_Result]


def read_history(query: Query) -> tuple[tuple[str, ...], Floats, Floats]:
    """The clusters, and their counts and sums by step, from the first step that has any."""
    if not 2 * STEP_US <= query.history_us <= MAX_HISTORY_US:
        raise InputError(f"--lookback must be from 10m to {format_duration(MAX_HISTORY_US)}.")
    if not 1e-12 <= query.scale <= 1e12:
        raise InputError("--scale must be from 1e-12 to 1e12, such as 1000 for seconds to ms.")
    tops = _selectors("--series", query.series)
    bottoms = _selectors("--per", query.per) if query.per else tops
    if not query.per and tops[0].name.endswith(("_total", "_count", "_sum")):
        raise InputError(f"{tops[0].name} is a total, so say what it is divided by, with --per.")
    counts, sums, unmatched = asyncio.run(_read(query, bottoms, tops))
    if not (clusters := tuple(sorted(name for name, steps in counts.items() if steps.any()))):
        raise InputError(
            f"Prometheus has no increase of {query.per or query.series} in the last "
            f"{format_duration(query.history_us)}. Check the name, and that it is a counter, or a histogram "
            "with _sum and _count series. A native histogram has those only if Prometheus also scrapes its "
            "classic form."
        )
    if not sums:
        raise InputError(f"Prometheus has no series that match {query.series}. Check the name and labels.")
    if unmatched:
        raise InputError(
            f"Prometheus has no series that match {unmatched[0]}. Spell it as it is stored, or leave it out."
        )
    if "" in clusters:
        raise InputError(
            f"Some of these series have no label {query.by!r}. Name the label that tells clusters apart, "
            "with --by."
        )
    counted = np.array([counts[name] for name in clusters])
    summed = np.array([sums.get(name, counted[0] * 0) for name in clusters]) * (counted > 0)
    used = np.flatnonzero(counted.any(axis=0))
    steps = np.s_[:, used[0] : used[-1] + 1]
    return clusters, counted[steps], summed[steps] * query.scale


def _selectors(option: str, text: str) -> tuple[Selector, ...]:
    try:
        return parse_selectors(text)
    except InputError as error:
        raise InputError(f"{option}: {error}") from error


async def _read(
    query: Query, bottoms: tuple[Selector, ...], tops: tuple[Selector, ...]
) -> tuple[dict[str, Floats], dict[str, Floats], list[str]]:
    """The counts and the sums by cluster, and the terms that matched nothing."""
    step_s, steps = STEP_US // SECOND_US, query.history_us // STEP_US
    first_s = (int(time.time()) // step_s - steps + 1) * step_s
    counts, sums, matched = dict[str, Floats](), dict[str, Floats](), list[Selector]()
    async with Store(query.url) as store:
        labels = await _stored_names(store, "labels")
        metrics = await _stored_names(store, "label/__name__/values")
        by = labels.get(plain_name(query.by), plain_name(query.by))
        for into, selectors, suffix in (counts, bottoms, "_count"), (sums, tops, "_sum"):
            for selector in selectors:
                # A name with no suffix may be a histogram's or a counter's.
                named = selector.name.endswith(("_total", "_count", "_sum"))
                names = [selector.name + suffix] * (not named) + [selector.name] * (named or bool(query.per))
                names += [f"{selector.name}_total"] if query.per and not named else []
                *increases, whole = (
                    f"increase({_spelt(selector, metrics.get(name, name), labels)}[{step_s}s])"
                    for name in (*names, selector.family)
                )
                part = names[0].removeprefix(selector.family)
                if part and selector.family in metrics and await _has_native_histograms(store):
                    increases[0] += f" or histogram{part}({whole})"
                text = " or ".join(f"sum by ({quoted(by)}) ({each})" for each in increases)
                for at in range(0, steps, _STEPS_A_QUERY):
                    last = min(at + _STEPS_A_QUERY, steps) - 1
                    span = {"start": first_s + at * step_s, "end": first_s + last * step_s, "step": step_s}
                    data = await _ask(store, "query_range", {"query": text, **span}, _Data)
                    matched += [selector] * bool(data.result)
                    for result in data.result:
                        row = into.setdefault(result.metric.get(by, ""), np.zeros(steps))
                        for time_s, value in result.values:
                            step = round((time_s - first_s) / step_s)
                            if at <= step <= last and math.isfinite(number := float(value)):
                                row[step] += number
    return counts, sums, [_spelt(each, each.name, {}) for each in (*bottoms, *tops) if each not in matched]


async def _stored_names(store: Store, path: str) -> Spellings:
    """A query tells of any fault."""
    with contextlib.suppress(SwitchbackError):
        return spellings(await _ask(store, path, {}, list[str]))
    return {}


async def _has_native_histograms(store: Store) -> bool:
    """A store without them refuses their functions. A summary also has series under its bare name."""
    with contextlib.suppress(InputError):
        return bool(await store.ask("query", {"query": "histogram_count(vector(0))"}, msgspec.Raw))
    return False


def _spelt(selector: Selector, name: str, labels: Spellings) -> str:
    matchers = spelt(selector.matchers, labels)
    if name != plain_name(name):
        name, matchers = "", [quoted(name), *matchers]
    return f"{name}{{{','.join(matchers)}}}" if matchers else name


@cache
def _tell(warning: str) -> None:
    """Once, though every query may repeat it."""
    note(f"Prometheus warns: {warning}")


async def _ask(store: Store, path: str, fields: dict[str, str | int], kind: type[Data]) -> Data:
    answer = await store.ask(path, {name: str(value) for name, value in fields.items()}, kind)
    for warning in answer.warnings:
        _tell(warning[:300])
    return answer.data
