"""A store's answer, as it comes."""

import msgspec

from switchback.agent.series.points import Series

Process = tuple[str, str]
"""A job and an instance."""


def process_of(series: Series) -> Process:
    labels = dict(series.labels)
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
