"""A change that reached only some of treatment's measurements gets no verdict."""

import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import experiment, seals

FLAG = experiment(1, pairs=24)
PLAN = replace(FLAG, control={"size": 1}, treatment={"size": 2})


def judged(fields_of, plan=PLAN):
    panel = Panel.of([replace(seal, **fields_of(seal.plan.block)) for seal in seals(plan)])
    found = results(panel, ExperimentRecord.begin(plan))
    return found.verdict, " ".join([*found.reasons, *found.notes])


@pytest.mark.parametrize("plan", [FLAG, PLAN])
@pytest.mark.parametrize(("unasked", "share", "verdict"), [(285, "95.0%", "withheld"), (3, "1.0%", "better")])
def test_one_node_that_asks_for_the_arm_does_not_vouch_for_others(plan, unasked, share, verdict):
    found, said = judged(lambda _: {"driven": (), "unasked": unasked}, plan)
    assert found == verdict and share in said and "never asked for the arm" in said


def test_no_node_need_ask_for_what_an_agent_drives():
    found, said = judged(lambda block: {"driven": ("size",) if block % 3 else None, "unasked": 285})
    assert found == "better" and "Nothing applied" not in said


@pytest.mark.parametrize(("first_block", "verdict"), [(12, "withheld"), (2, "better")])
def test_blocks_that_sealed_before_their_agent_started_lacked_its_setting(first_block, verdict):
    found, said = judged(lambda block: {"driven": ("size",) * (block >= first_block)})
    assert found == verdict and "the agent that drives it was not running" in said
