"""The words for the direct effect, which the first line and the page share. It must load no numpy."""

from switchback.analysis.report import Results
from switchback.analysis.verdicts.amounts import amount

_TESTS = {"launch": "shared or slow effects", "slow_harm": "leaks", "rare_harm": "rare stalls"}


def direct_change(results: Results) -> str:
    """Such as `within a cluster, treatment lowers latency_ms by 1% (0.7% to 1.3%)`."""
    direct, row = results.direct, results.metrics[0]
    assert direct
    is_relative = direct.relative.low is not None
    ends = direct.relative if is_relative else direct
    effect, low, high = (each or 0.0 for each in (ends.effect, ends.low, ends.high))

    def size(value: float) -> str:
        return f"{amount(100 * value, digits=2)}%" if is_relative else amount(value, row.unit)

    if low <= 0 <= high:
        return f"within a cluster, treatment has no clear effect on {row.name} ({size(low)} to +{size(high)})"
    least, most = sorted((abs(low), abs(high)))
    change = f"{('lowers', 'raises')[effect > 0]} {row.name} by {size(abs(effect))}"
    return f"within a cluster, treatment {change} ({size(least)} to {size(most)})"


def tests_to_come(results: Results) -> str:
    """A sentence, or nothing."""
    if not (testing := results.still_testing):
        return ""
    *tests, last = (_TESTS[name] for name in testing.tests)
    listed = f"{', '.join(tests)} and {last}" if tests else last
    return f"Until the end of day {testing.until_day}, the run tests for {listed}."
