"""An increase that an agent cannot place in the kept window is excluded, but did not run the other arm."""

import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.ledger.seal import Member, Outlasting, Requests, UnconfirmedSpan
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Arm
from tests.analysis.worlds import experiment, seals

PLAN = experiment()
SOURCE = Member("c" * 32, "pod", "source")


def in_slice(index, count):
    return tuple(count * (each == index) for each in range(SLICES))


def with_new_process(seal, doubt_until_us=0, excluded=(), **changes):
    """Its flip is unconfirmed until so long after the washout."""
    plan = seal.plan
    fields = {
        "roster": (*seal.roster, SOURCE),
        "outlasting": (),
        "doubts": (
            UnconfirmedSpan("cache", plan.start_us, plan.start_us + plan.washout_us + doubt_until_us),
        ),
        "excluded": {"mixed": in_slice(KEPT.start, 6), "cache_unconfirmed": in_slice(0, 2), **dict(excluded)},
    }
    return replace(seal, **fields | changes)


def judged(**changes):
    found = results(
        Panel.of(with_new_process(seal, **changes) for seal in seals(PLAN)), ExperimentRecord.begin(PLAN)
    )
    return found, next(check for check in found.metrics[0].checks if check.name == "contamination")


def test_new_processes_contaminate_nothing_while_the_whole_kept_window_is_vouched_for():
    found, check = judged()
    assert found.verdict == "better" and "on 0.00% of" in check.finding


@pytest.mark.parametrize(
    "changes",
    [
        {"doubt_until_us": 1},
        {"roster": ()},
        {"outlasting": None},
        {"outlasting": (Outlasting(Arm.CONTROL, 1, {}),)},
        {"requests": Requests(1, 0)},
        {"excluded": {"halted": in_slice(SLICES - 1, 1)}},
    ],
    ids=["a doubt", "no source", "an old seal", "a long request", "stamped requests", "a halt"],
)
def test_any_other_sign_of_the_wrong_arm_makes_them_count(changes):
    found, check = judged(**changes)
    assert (found.verdict, check.status) == ("withheld", "failed")


@pytest.mark.parametrize(("until_us", "cause"), [(0, "as `mixed`"), (1, "cache was down or unconfirmed")])
def test_a_doubt_in_the_washout_is_not_blamed_for_the_kept_window(until_us, cause):
    assert any(cause in step for step in judged(doubt_until_us=until_us, roster=())[0].next_steps)
