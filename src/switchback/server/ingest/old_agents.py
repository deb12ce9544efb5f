"""A running program may be one release old at most. An older agent is given no experiment on series.

It names sources otherwise than its successor, so both would count an app that sends to both. Its Hello does
not say its release, but each release's reports have more fields than the last one's. What it has spooled is
still stored.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from switchback.wire.batch import Batch
from switchback.wire.messages import ExperimentGrant, Hello
from switchback.wording.format import listed

_FIELDS_OF_THE_LAST_RELEASE = 14
"""In a `CacheReport` of 0.7.0."""
_PLACE = Batch.__struct_fields__.index("cache")


def reads_series(hello: Hello, batch: Batch) -> bool:
    if (report := batch.cache) is None or hello.is_forwarder:
        return False
    return bool(report.source or (report.node and report.node.reads_series))


def is_too_old(data: bytes) -> bool:
    """Of a batch that has been decoded, and has a report."""
    report = msgspec.msgpack.decode(data, type=list[msgspec.Raw])[_PLACE]
    return len(msgspec.msgpack.decode(report, type=list[msgspec.Raw])) < _FIELDS_OF_THE_LAST_RELEASE


def without_series(grants: Iterable[ExperimentGrant]) -> tuple[ExperimentGrant, ...]:
    """Under an expired one it runs control, and its rows are excluded."""
    return tuple(replace(one, expires_us=0) if any(run.rules for run in one.runs) else one for one in grants)


def advice(cluster: str, names: Iterable[str]) -> str:
    return (
        f"In {cluster}, an agent from before 0.7.0 reads series, so none of those count: "
        f"{listed(sorted(names))}. Upgrade it."
    )
