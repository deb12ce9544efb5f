"""A cache that stops vouching near the end of block 1, whose guard window is from 119 s to 120 s."""

import pytest

from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.ledger.records import Deliver
from switchback.ledger.refold import Refold
from switchback.ledger.seal import CACHE_UNCONFIRMED
from tests.ledger.driver import plan, rows, stamp
from tests.ledger.test_callbacks import Cluster


def sealed(vouched_until):
    (cluster := Cluster()).join("app")
    cluster.report("cache", (50, 125), (60, vouched_until))
    cluster.send("app", 125, rows([stamp(1)], [70, 100, 118.9, 119.9], [1, 2, 4, 1000]))
    if doubts := cluster.ledger.doubts(plan(1)):
        refold = Refold(plan(1), doubts)
        for step in cluster.log:
            if isinstance(step.records[0], Deliver):
                refold.add(step.records[0], step.at_us)
        cluster.apply(refold.finish())
    return cluster.settle(130)[0]


def analysed(seal):
    (builder := PartBuilder()).add(seal, "")
    part = builder.build()
    return part.rows, part.metrics


@pytest.mark.parametrize(("vouched_until", "excluded"), [(118.8, 2), (118.99, 1), (119, 0), (119.5, 0)])
def test_only_a_doubt_that_begins_before_the_guard_window_excludes_its_rows(vouched_until, excluded):
    assert sum(sealed(vouched_until).excluded.get(CACHE_UNCONFIRMED, ())) == excluded


def test_the_analysis_gets_the_same_numbers_whether_or_not_a_row_of_the_guard_window_is_excluded():
    assert analysed(sealed(119.5)) == analysed(sealed(118.99)) != analysed(sealed(118.8))
