"""Which look-alike targets are one process."""

import pytest

from switchback.agent.series.duplicate_probe import counts_of, duplicate_targets_among, likeness_of
from switchback.agent.series.exposition import parse_exposition
from tests.agent.series.meters import ERROR, T, rules


def page(count, cpu_s):
    lines = [f'asked_total{{code="{code}"}} {count + code}' for code in (200, 300, 400, 500)]
    lines += [f"process_cpu_seconds_total {cpu_s}"] * bool(cpu_s)
    return "\n".join([f"process_start_time_seconds {T}", *lines, ""]).encode()


@pytest.mark.parametrize(
    ("ahead", "cpu_s", "duplicate_targets"), [(0, 7.31, {"b": True}), (0, None, {"b": False}), (50, None, {})]
)
def test_targets_with_one_start_are_compared_and_only_cpu_time_rules_out_a_fork(
    ahead, cpu_s, duplicate_targets
):
    likeness = likeness_of(parse_exposition(page(0, cpu_s), rules(ERROR)))
    first, second = (
        {"a": counts_of(page(at, cpu_s), likeness), "b": counts_of(page(at + 1 + ahead, cpu_s), likeness)}
        for at in (1000, 1010)
    )
    assert dict(duplicate_targets_among(first, second, "a", likeness)) == duplicate_targets
