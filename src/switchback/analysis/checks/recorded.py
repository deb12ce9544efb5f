"""Is a metric recorded on the requests that it stands for: in both arms, and in every cluster?"""

import numpy as np
from msgspec.structs import replace

from switchback.analysis.checks.absent import LARGE_SHIFT, bearable_share
from switchback.analysis.checks.by_arm import gap_by_arm
from switchback.analysis.checks.traffic import TRAFFIC_ERROR, harmless_shift
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, over_slices, ratio
from switchback.analysis.report import Check
from switchback.wire.stamp import Arm

EVERYWHERE = "recorded_everywhere"
SURELY_SOME = 100
"""A cluster that would have had so many values, at the others' rate, does not lack them by chance."""
NEARLY_ALL = 0.9
BUCKET_ERROR = 0.0005
_NAMED = 3


def check_recorded(measure: Measure, ahead: Arm = Arm.TREATMENT) -> Check | None:
    """None if every request records the metric."""
    if measure.series.metric.gauge or measure.series.of_lookups:
        return None  # Its rows are instants or lookups, and not requests.
    schedule, requests = measure.table.schedule, measure.confirmed
    shares = ratio(measure.recorded + measure.invalid, requests)
    if np.allclose(shares, requests > 0, rtol=1e-12):
        return None
    control, treatment = _for_each_request(measure, measure.recorded + measure.invalid)
    finding = f"It is recorded on {treatment:.2%} of requests in treatment and {control:.2%} in control"
    gap = gap_by_arm(schedule, shares, requests)
    harmless = harmless_shift(measure, ahead, gap.value if gap else 0.0)
    if gap and gap.value < 0 and measure.enough and ahead == Arm.TREATMENT:
        harmless = min(harmless, bearable_share(measure))
    failure = gap and measure.judge(
        "recorded",
        gap,
        TRAFFIC_ERROR,
        harmless * max(treatment, control),
        f"Treatment changes which requests record {measure.name}. {finding}, so its means are over "
        "different requests.",
        f"Record {measure.name} on every request. If it is meant to cover only some, such as hits, "
        "declare it as a ratio, with a `numerator` and a `denominator`.",
    )
    if not failure:
        return Check("recorded", "passed", f"{finding}.")
    return replace(failure, explains_loss=is_change_of_mix(measure))


def is_change_of_mix(measure: Measure) -> bool:
    """Whether one arm's valid values could be some of the other's, so that no request need have done worse.

    A cache spares the database its cheapest queries, or a shop gains small orders. Values that treatment adds
    must be a gain, since more slow queries, or more failures, are harm.
    """
    control, treatment = _for_each_request(measure, measure.recorded)
    # What control records nearly always is meant for all, so treatment's gaps are only missing evidence.
    if not (treatment > 0 and 0 < control < NEARLY_ALL and _clear_sign(measure, measure.recorded)):
        return False
    if treatment < control:
        return _are_among_the_others(measure, Arm.TREATMENT, control / treatment)
    gains = measure.series.metric.better == "higher" and (
        _clear_sign(measure, over_slices(measure.series.sums, measure.kept)) > 0
    )
    return gains and _are_among_the_others(measure, Arm.CONTROL, treatment / control)


def _for_each_request(measure: Measure, counts: Floats) -> list[float]:
    """By arm."""
    arms, requests = measure.table.schedule.arms, measure.confirmed
    blocks = [(arms == arm) & (requests > 0) for arm in Arm]
    return [float(counts[own].sum() / max(requests[own].sum(), 1)) for own in blocks]


def _clear_sign(measure: Measure, totals: Floats) -> float:
    """Of treatment's effect on these, for each request. 0 if that could be chance."""
    gap = gap_by_arm(measure.table.schedule, ratio(totals, measure.confirmed), measure.confirmed)
    return float(np.sign(gap.value)) if gap and abs(gap.value) > gap.half_width(TRAFFIC_ERROR) else 0


def _are_among_the_others(measure: Measure, arm: Arm, times: float) -> bool:
    """Treatment has no more bad values than control, or control no more good ones than treatment.

    The other arm has that many `times` this one's values, for each request. Treatment may add no failures,
    which are values of 0 or less.
    """
    if not (histograms := measure.series.histograms):
        return False
    counts = histograms.short[histograms.short.sum(axis=2).min(axis=1) > 0]
    if (pairs := len(counts)) < MIN_PAIRS:
        return False
    from_the_top = (measure.series.metric.better == "lower") == (arm == Arm.TREATMENT)
    as_extreme = counts[..., :: -1 if from_the_top else 1].cumsum(axis=2)
    shares = as_extreme / as_extreme[..., -1:]
    more = shares[:, arm] - times * shares[:, 1 - arm]
    if arm == Arm.CONTROL:
        failed = counts[..., histograms.keys <= 0].sum(axis=2) / counts.sum(axis=2)
        more_failed = times * failed[:, Arm.TREATMENT] - failed[:, Arm.CONTROL]
        if more_failed.mean() > more_failed.std(ddof=1) / pairs**0.5:
            return False
    reach = Estimate(0.0, pairs**-0.5, pairs - 1).half_width(BUCKET_ERROR)
    return bool((more.mean(axis=0) <= np.maximum(reach * more.std(axis=0, ddof=1), LARGE_SHIFT)).all())


def check_recorded_everywhere(measure: Measure) -> Check | None:
    """None unless clusters or sources with enough traffic to matter served requests without recording it."""
    if measure.series.metric.implied:
        return None  # It guards wherever it is recorded.
    bearable = bearable_share(measure) if measure.guardrails else LARGE_SHIFT
    return _in_clusters(measure, bearable) or _in_sources(measure, bearable)


def _in_sources(measure: Measure, bearable: float) -> Check | None:
    """That both arms lack them is no comfort, since what treatment does there is never seen."""
    if (blind := measure.series.blind) is None:
        return None
    treated = measure.table.schedule.arms == Arm.TREATMENT
    share = float(blind[treated].sum() / max((measure.recorded + measure.invalid)[treated].sum(), 1))
    if share <= bearable:
        return None
    where = measure.table.clusters[int((blind * treated).sum(axis=1).argmax())]
    finding = (
        f"{share:.2%} of treatment's values, most of all in {where}, were due from processes from whose "
        f"series {measure.name} cannot be made, as after a deploy that renames a series or a label."
    )
    step = "`switchback create --check` and the agent's log say what they lack. Fix that, and run again."
    return Check(EVERYWHERE, measure.table.doubt, finding, step)


def _in_clusters(measure: Measure, bearable: float) -> Check | None:
    table, requests, values = measure.table, measure.confirmed, _values(measure)
    measured, served = (
        (each.reshape(len(each), -1, 2) > 0).any(axis=2).sum(axis=1) for each in (values, requests)
    )
    lacking = measured < np.minimum(MIN_PAIRS, served / 2)
    rates = ratio(values[~lacking].sum(axis=0), requests[~lacking].sum(axis=0))
    shares = ratio(requests.sum(axis=1), requests.sum()) * (lacking & (requests @ rates >= SURELY_SOME))
    if shares.sum() <= bearable:
        return None
    names = [table.clusters[row] for row in np.argsort(-shares) if shares[row]]
    where = ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)
    finding = (
        f"Hardly any value of {measure.name} came from {where}, with {shares.sum():.2%} of the requests."
    )
    step = f"Record a number named exactly {measure.name} there, or leave that out of `clusters`."
    return Check(EVERYWHERE, table.doubt, finding, step)


def _values(measure: Measure) -> Floats:
    """A ratio needs its denominator, and its numerator too if that always comes with it elsewhere."""
    if not measure.series.parts:
        return measure.recorded
    top, bottom = (over_slices(part.counts, measure.kept) for part in measure.series.parts)
    return np.minimum(top, bottom) if (top >= bottom)[top > 0].all() else bottom
