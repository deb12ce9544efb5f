"""One agent's word never stands in for another's, though they have the same name."""

import pytest

from switchback.ledger.holders import HANDOVER_US, duplicate_of
from switchback.ledger.targets import Targets
from switchback.schedule.grants import Schedule
from switchback.wire.vouch import CacheReport, CacheState, Vouch
from tests.agent.test_doubts import new_owner as new_owner
from tests.reports.logs import BLOCK_S, T0, S, new_record

PLANS = Schedule(new_record()).plans("a", 0, T0 + 100 * S)
VERSION = (("e", 1),)


def report(caches, second, vouched=False, unaffected=(), retired=False, **state):
    at_us = T0 + second * S
    vouches = tuple(Vouch("e", 1, plan.arm, plan.start_us, min(at_us, plan.end_us)) for plan in PLANS)
    said = CacheReport(
        vouches * vouched, unaffected, T0, at_us if retired else None, (), CacheState(at_us, **state)
    )
    caches.take(duplicate_of("v") if retired else "v", said, PLANS, at_us)


def doubted_s(caches):
    return sum(each.to_us - each.from_us for plan in PLANS[:5] for each in caches.doubts(plan)) / S


def test_an_agent_that_is_restarted_with_the_setting_is_held_to_its_vouches():
    caches = Targets()
    report(caches, 1, unaffected=VERSION)
    assert doubted_s(caches) == 0
    report(caches, 30, vouched=True, driven=VERSION)
    assert doubted_s(caches) == 5 * BLOCK_S - 30


def test_an_agent_that_is_restarted_without_the_setting_clears_no_doubt():
    caches = Targets()
    report(caches, 30, vouched=True, driven=VERSION)
    report(caches, 40, vouched=False, unaffected=VERSION)
    assert doubted_s(caches) == 5 * BLOCK_S - 30


@pytest.mark.parametrize(
    ("instances", "overlap_s", "doubted"),
    [((7, 7), 80, 0), ((7, 8), 5, 90), ((0, 0), 5, 5), ((0, 0), HANDOVER_US // S + 1, 90), ((7, 8), -1, 0)],
    ids=["one-server", "two-servers", "a-hand-over", "for-good", "one-after-the-other"],
)
def test_two_agents_at_once_put_their_cluster_in_doubt(instances, overlap_s, doubted):
    caches = Targets()
    for second in range(101):
        if second <= 10 + overlap_s:
            report(caches, second, vouched=True, agent=1, instance=instances[0])
        if second >= 10:
            report(caches, second, vouched=True, agent=2, instance=instances[1])
    assert doubted_s(caches) == doubted
    troubles = caches.troubles("a", {"v"}, PLANS, T0 + 100 * S)
    assert ["--name" in each.detail for each in troubles] == [True] * (doubted == 90)


def test_a_duplicate_s_pending_restore_stands_until_it_is_retired():
    caches = Targets()
    for second in range(5):
        report(caches, second, agent=1, instance=7, pending_restore=b"owed")
        report(caches, second, agent=2, instance=8)
    assert caches.state_of(duplicate_of("v")).pending_restore == b"owed"
    report(caches, 6, retired=True)
    report(caches, 7, agent=2, instance=8)
    assert not caches.troubles("a", {"v"}, PLANS, T0 + 7 * S)
