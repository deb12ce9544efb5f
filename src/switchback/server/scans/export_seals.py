"""The columns of an export's seals. docs/reference.md describes them."""

from collections.abc import Container, Mapping, Sequence
from typing import Any

import msgspec
import pyarrow as pa

from switchback.ledger.seal import Seal
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.blocks import detail, summarize, with_names

_TIME = pa.timestamp("us", "UTC")
_INT = pa.int64()


def sealed_schema() -> Any:
    text, real = pa.string(), pa.float64()
    metric = {
        "count": _INT,
        "sum": real,
        "confirmed_count": _INT,
        "confirmed_sum": real,
        "invalid": _INT,
        "slice_counts": pa.list_(_INT),
        "slice_sums": pa.list_(real),
        "slice_invalid": pa.list_(_INT),
        "histogram": pa.list_(pa.struct({"low": real, "high": real, "count": _INT})),
    }
    by_label = dict.fromkeys(("metric", "label", "value"), text) | {
        name: kind for name, kind in metric.items() if not name.startswith(("confirmed", "invalid"))
    }
    gap = {"stream": text, "node": text, "from_us": _INT, "to_us": _INT, "reason": text, "count": _INT}
    return pa.schema(
        {
            "experiment": text,
            "cluster": text,
            "block": _INT,
            "arm": text,
            "version": _INT,
            "digest": text,
            **dict.fromkeys(("start_time", "end_time", "sealed_time"), _TIME),
            **dict.fromkeys(("included", "washout", "excluded", "late"), _INT),
            "raw_expired": pa.bool_(),
            "excluded_by_reason": pa.map_(text, _INT),
            "missing": pa.list_(pa.struct(gap)),
            "doubts": pa.list_(pa.struct({"cache": text, "from_us": _INT, "to_us": _INT, "shard": text})),
            "roster": pa.list_(pa.struct({"stream": text, "node": text, "role": text})),
            "unlisted": _INT,
            "gone": pa.list_(pa.struct({"stream": text, "node": text, "since_us": _INT})),
            "unlisted_gone": _INT,
            **dict.fromkeys(("deaths", "unwatched", "begun", "recorded", "unrecorded"), _INT),
            "died": pa.list_(pa.struct({"stream": text, "node": text, "alive_us": _INT, "dead_us": _INT})),
            "vanished": _INT,
            "vanishings": pa.list_(pa.struct({"last_us": _INT, "selector": text, "series": _INT})),
            "outlasting": pa.map_(text, _INT),
            "causes": pa.list_(pa.struct({"target": text, "from_us": _INT, "to_us": _INT, "cause": text})),
            "versions_seen": pa.list_(_INT),
            "slice_edges_us": pa.list_(_INT),
            "slice_confirmed": pa.list_(_INT),
            "slice_excluded": pa.map_(text, pa.list_(_INT)),
            "metrics": pa.map_(text, pa.struct(metric)),
            "by_label": pa.list_(pa.struct(by_label)),
        }
    )


def sealed_table(
    seals: Sequence[Seal],
    late: Mapping[int, int],
    whole_blocks: Container[int],
    record: ExperimentRecord | None = None,
) -> Any:
    rows = []
    for seal in seals:
        block = summarize(seal, late.get(seal.plan.block, 0))
        brief = msgspec.to_builtins(with_names(block, record) if record else block)
        rest = msgspec.to_builtins(detail(seal))
        rows.append(
            {
                **brief,
                **rest,
                **brief["counts"],
                **(brief["requests"] or {}),
                "deaths": seal.deaths and seal.deaths.count,
                "unwatched": seal.deaths and seal.deaths.unwatched,
                **{f"{name}_time": brief[f"{name}_us"] for name in ("start", "end", "sealed")},
                "experiment": seal.plan.experiment,
                "raw_expired": seal.plan.block not in whole_blocks,
                "excluded_by_reason": brief["excluded"],
                "metrics": {
                    name: totals | rest["metrics"][name] for name, totals in brief["metrics"].items()
                },
            }
        )
    return pa.Table.from_pylist(rows, sealed_schema())
