"""When the servers lose one cluster's blocks, what the others sealed meanwhile still counts."""

from functools import cache

import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.schedule import changes
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, SetAside
from switchback.web.overview import findings
from switchback.wording.verdicts import evidence, left_out, omissions
from tests.analysis.worlds import experiment, seals

PLAN = experiment(pairs=40, weights={"eu": 1, "us": 1}, coin="fleet", hold_us=0)
RUN = replace(ExperimentRecord.begin(PLAN), horizon=PLAN.blocks)
FIRST, END = 11, 56
DURING_US = PLAN.start_of(END - 1)


def restored(first_blocks):
    return changes.end_by_restore(RUN, first_blocks, PLAN.start_of(END - 2))


LOSSES = {
    "give-up": changes.with_gap(RUN, {"eu": FIRST}, "lost_segment", DURING_US, "me"),
    "rollback": changes.with_rollback(RUN, {"eu": FIRST}, DURING_US),
    "resumed": changes.resume({}, restored({"eu": FIRST, "us": END - 2}), DURING_US, "me"),
}


@cache
def drawn(factor, plan):
    return seals(PLANS[plan], factor=factor)


PLANS = {"mean": PLAN, "tail": replace(PLAN, metrics={"latency_ms": Metric("lower", quantiles=(0.9,))})}


def panel(record, meanwhile, plan="mean", first=FIRST):
    """Treatment lowers latency by a fifth. While `eu` is lost, it multiplies that of `us` by `meanwhile`."""
    both = zip(drawn(0.8, plan), drawn(meanwhile, plan), strict=True)
    sealed = (during if first < seal.plan.block < END else seal for seal, during in both)
    return Panel.of(seal for seal in sealed if not record.is_lost(seal.cluster, seal.plan.block))


@pytest.mark.parametrize("record", LOSSES.values(), ids=LOSSES)
@pytest.mark.parametrize(("meanwhile", "verdict"), [(0.8, "better"), (1.3, "undecided"), (2.5, "worse")])
def test_a_verdict_for_shipping_must_stand_with_what_other_clusters_sealed(record, meanwhile, verdict):
    found = findings(panel(record, meanwhile), record).results
    assert (found.verdict, found.headline.startswith("Ship it")) == (verdict, verdict == "better")
    assert "The servers lost blocks of eu" in found.headline and "in 23 of 40 pairs." in found.headline
    used = 17 if verdict != "worse" else 39 if record is LOSSES["resumed"] else 40
    assert evidence(found).startswith(f"From {used} of 40 pairs")
    if verdict != "worse":
        assert omissions(found) == "This leaves out 23 pairs in which blocks were lost."
        assert left_out(found) == [(10, END, "with lost blocks")]


@pytest.mark.parametrize(("meanwhile", "verdict"), [(0.8, "better"), (4, "worse")])
def test_so_must_that_of_a_run_which_a_restore_has_stopped(meanwhile, verdict):
    record = restored({"eu": 27, "us": END - 2})
    found = findings(panel(record, meanwhile, first=25), record).results
    assert found.verdict == verdict
    assert "A restore lost blocks of eu, us, from block 27 on." in found.headline


def test_a_sound_run_with_a_quantile_still_ships():
    record = replace(ExperimentRecord.begin(PLANS["tail"]), horizon=PLAN.blocks, gaps=LOSSES["give-up"].gaps)
    assert results(panel(record, 0.8, "tail"), record).headline.startswith("Ship it")


def test_blocks_that_every_cluster_lost_are_named_and_cost_only_their_pairs():
    record = changes.resume({}, restored({"eu": FIRST, "us": FIRST}), DURING_US, "me")
    found = results(panel(record, 2.5), record)
    assert found.headline.startswith("Ship it") and found.unseen[0] == "harm in lost blocks"
    assert found.headline.endswith("The servers lost blocks of eu, us in 23 of 40 pairs.")


def test_a_lost_block_s_second_seal_and_its_late_data_decide_nothing():
    record = LOSSES["rollback"]
    both = zip(drawn(0.8, "mean"), drawn(9, "mean"), strict=True)
    again = Panel.of(bad if record.is_lost(bad.cluster, bad.plan.block) else seal for seal, bad in both)
    again.set_late({"eu": dict.fromkeys(range(FIRST, END), 10_000)})
    found, clean = results(again, record), results(panel(record, 0.8), record)
    assert found.verdict == "better" and found.notes == clean.notes


def test_a_pair_that_is_both_lost_and_set_aside_is_taken_off_once():
    aside = SetAside(from_us=PLAN.start_of(8), to_us=PLAN.start_of(14), reason="r", created_us=0, author="")
    record = replace(LOSSES["give-up"], set_asides=(aside,))
    assert evidence(results(panel(record, 0.8), record)).startswith("From 16 of 40 pairs")
