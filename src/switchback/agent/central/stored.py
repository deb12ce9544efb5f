"""A store's answer, as it comes."""

from functools import lru_cache

import msgspec

from switchback.agent.series.points import MAX_SERIES, Series

Address = tuple[str, str]
"""A job and an instance. VictoriaMetrics keeps those of OTLP under the names of their attributes."""


@lru_cache(2 * MAX_SERIES)
def address_of(series: Series) -> Address:
    labels = dict(series.labels)
    if not labels.get("instance") and (instance := labels.get("service_instance_id")):
        return labels.get("job") or labels.get("service_name", ""), instance
    return labels.get("job", ""), labels.get("instance", "")


class _Sample(msgspec.Struct, array_like=True, gc=False):
    time_s: float
    value: str


class NativeSample(msgspec.Struct, array_like=True, gc=False):
    time_s: float
    histogram: msgspec.Raw


class Stored(msgspec.Struct, gc=False):
    """One series, as the store has it."""

    metric: msgspec.Raw
    values: list[_Sample] = []
    histograms: list[NativeSample] = []

    @property
    def samples(self) -> list[_Sample] | list[NativeSample]:
        return self.values or self.histograms


class Matrix(msgspec.Struct):
    result: list[Stored]
