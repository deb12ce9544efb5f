"""The timing of batches cannot be passed by a slow answer, a fault that meets no batch, or a late cut."""

import pytest

from switchback.clock import SECOND_US
from switchback.fleet.recorder import Counts, Diary
from switchback.timing import BATCH_INTERVAL_US
from verification.scenarios.findings import BUSIEST
from verification.scenarios.waits import Span, Waits

FAULT_S, END_S = 100, 160
INTERVAL_S = BATCH_INTERVAL_US / SECOND_US


def diary(cuts_s, answer_s):
    """Of a node that records all the time, and is looked at ten times a second."""
    looks = []
    for tenth in range(900, 10 * END_S):
        cut = max([0, *(round(at_s * 10) for at_s in cuts_s if at_s * 10 <= tenth)])
        answered = max([0, *(round(at_s * 10) for at_s in cuts_s if answer_s(at_s) * 10 <= tenth)])
        looks.append(Counts((tenth - 1) * 100_000, tenth * 100_000, tenth + 1, cut, answered))
    return Diary(BUSIEST, "node", "app", 0, counts=looks)


def cuts_from(first_s):
    return [first_s + turn * INTERVAL_S for turn in range(-100, 100)]


def missed(*diaries):
    findings = Waits(diaries).of_a_fault("kill", Span(FAULT_S * SECOND_US, END_S * SECOND_US), 5)
    return [finding.what.strip() for finding in findings if not finding.met]


def resuming_after(outage_s):
    return lambda cut_s: cut_s + 0.5 if cut_s < FAULT_S else max(cut_s + 0.5, FAULT_S + outage_s)


def test_silence_between_batches_is_no_wait():
    assert missed(diary(cuts_from(FAULT_S), resuming_after(4.8))) == []


@pytest.mark.parametrize(
    "answer_s",
    [
        pytest.param(resuming_after(5.2), id="late"),
        pytest.param(lambda cut_s: cut_s + 0.5 if cut_s < 150 else 1000, id="never"),
        pytest.param(lambda cut_s: cut_s + 5.2, id="steady answers to old batches"),
    ],
)
def test_one_slow_node_among_quick_ones_misses_the_limit(answer_s):
    quick = diary(cuts_from(FAULT_S), resuming_after(1))
    assert missed(quick, diary(cuts_from(FAULT_S), answer_s)) == [
        "kill: longest wait from a batch's cut to its answer"
    ]


def test_a_fault_that_meets_no_batch_proves_nothing():
    cuts_s = [at_s for at_s in cuts_from(FAULT_S + 1.5) if not FAULT_S - 1 < at_s < FAULT_S + 1.5]
    assert "until the first batch met it" in missed(diary(cuts_s, resuming_after(6)))


def test_a_node_cannot_shorten_its_wait_by_cutting_late():
    back_s = FAULT_S + 2 * INTERVAL_S + 2
    cuts_s = [at_s for at_s in cuts_from(FAULT_S) if not FAULT_S <= at_s < back_s]
    quick = diary(cuts_from(FAULT_S), resuming_after(1))
    assert missed(quick, diary(cuts_s, resuming_after(back_s - FAULT_S))) == ["longest wait for a cut"]
