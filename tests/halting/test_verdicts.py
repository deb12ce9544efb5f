"""Suspended time is evidence about treatment, and never neutral loss."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.verdicts.suspicion import touched
from switchback.ledger.seal import ExcludedSummary
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import SetAside, Suspension, Trip
from switchback.server.halting.announcements import Announced
from switchback.wire.stamp import Arm
from tests.analysis.test_results import BEGUN, PLAN, SEALS, answer

FIRST = min(PLAN.weights)
WENT = Suspension(
    trip=Trip(metric="latency_ms", rule="twice_as_bad"),
    from_us=PLAN.start_of(10) + 5,
    until_us=PLAN.start_of(11) + 5,
    worst_cluster=FIRST,
    treated_us=PLAN.start_of(10),
    harmed_us=PLAN.start_of(10),
    recovered_us=PLAN.start_of(10) + 9,
)


def suspended(seal):
    """The same requests, all excluded."""
    own, none = seal.metrics["latency_ms"], (0,) * SLICES
    empty = replace(own, count=0, sum=0, buckets=(), bucket_counts=(), slice_counts=none, slice_sums=none)
    return replace(
        seal,
        confirmed=none,
        excluded={"suspended": seal.confirmed},
        metrics={"latency_ms": empty},
        excluded_metrics={"latency_ms": ExcludedSummary(own.slice_counts, own.slice_sums)},
    )


def test_a_short_suspension_costs_its_pairs_and_not_the_verdict():
    sealed = [suspended(s) if s.plan.arm == Arm.TREATMENT and s.plan.block < 4 else s for s in SEALS]
    aside = SetAside(from_us=0, to_us=PLAN.start_of(4), reason="", created_us=0, author="")
    found, plain = answer(sealed), answer(SEALS, replace(BEGUN, set_asides=(aside,)))
    assert found.verdict == plain.verdict == "better"
    assert (found.effect, found.low, found.high) == pytest.approx((plain.effect, plain.low, plain.high))


def test_harm_that_went_with_treatment_stops_a_launch_until_it_is_explained():
    found = answer(SEALS, replace(BEGUN, suspensions=(WENT,)))
    assert found.verdict == "undecided" and "ended once treatment was withdrawn" in found.headline
    assert answer(SEALS, replace(BEGUN, suspensions=(replace(WENT, suspect=False),))).verdict == "better"


def test_a_suspension_touches_its_own_clusters_and_blocks():
    record = replace(BEGUN, suspensions=(replace(WENT, clusters=(FIRST,)),))
    assert np.argwhere(touched(record, sorted(PLAN.weights), range(4, 20))).tolist() == [[0, 6], [0, 7]]


def test_the_webhook_hears_of_a_suspension_once():
    record = replace(BEGUN, webhook="https://example.com", suspensions=(replace(WENT, until_us=None),))
    told = Announced().after_suspension(record, WENT.from_us)
    assert [(event.event, event.trip) for event in told.undelivered] == [("suspended", WENT.trip)]
    assert told.after_suspension(record, WENT.from_us + 1) == told


@pytest.mark.parametrize("blocks", [2, PLAN.blocks - 2])
def test_the_headline_tells_of_a_suspension_that_is_in_force_and_ships_nothing(blocks):
    """It is not suspect, as when it covers little of the traffic."""
    sealed = [seal for seal in SEALS if seal.plan.block < blocks]
    in_force = replace(WENT, until_us=None, recovered_us=None, suspect=False, clusters=(FIRST,))
    found = answer(sealed, replace(BEGUN, suspensions=(in_force,)))
    assert found.verdict == "undecided" and f"treatment is suspended on {FIRST}, because" in found.headline


def test_a_run_that_ends_while_suspended_is_not_advised_to_run_again():
    found = answer(SEALS, replace(BEGUN, suspensions=(replace(WENT, until_us=None),)))
    assert (
        found.headline.startswith("Do not ship. Treatment may be harmful") and "at its end" in found.headline
    )
    assert "run it again" not in " ".join((found.headline, *found.next_steps))
