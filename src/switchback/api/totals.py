"""The JSON of totals by the minute."""

import msgspec


class TotalsView(msgspec.Struct, frozen=True):
    """One metric's valid values, of measurements that finished outside all of their cluster's experiments."""

    clusters: list[str]
    start_us: int
    step_us: int
    counts: list[list[int]]
    sums: list[list[float]]
    """By cluster, and then by step from `start_us`."""
    experiments_us: list[tuple[int, int]]
    """When an experiment ran on any of these clusters. That cluster has no totals then."""
