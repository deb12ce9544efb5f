"""The policy deletes only what the settings allowed at the time, whatever they were before."""

import random

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.log import policy as policies
from switchback.log.policy import Policy, RetentionPeriod
from switchback.segments import pack as packs
from switchback.segments.store import Lane, PackGroup

LANES = Lane(), Lane(7, False), Lane(7, True), Lane(900, False), Lane(900, True)


def begun(policy, needed, needs_from=None):
    """With one more period of a second, which needs those packs."""
    number = policy.period + 1
    period = RetentionPeriod(number, number * SECOND_US, number if needs_from is None else needs_from)
    older = [pack for pack in needed if packs.period_of(pack) < period.needs_from]
    pinned = policy.pinned | dict.fromkeys(older, number)
    return replace(policy, periods=(*policy.periods, period), pinned=pinned).aged(number * SECOND_US)


def may_go(policy, pack, last_needed):
    lane, age_us = packs.lane_of(pack), (policy.period - last_needed - 1) * SECOND_US
    by_install = policy.keep_us is not None and age_us >= policy.keep_us
    return (by_install or not lane.or_install) and age_us >= policy.own_keep_us(lane.keep_s)


@pytest.mark.parametrize("seed", range(12))
def test_nothing_expires_sooner_than_the_settings_of_that_moment_allow(seed, monkeypatch):
    monkeypatch.setattr(policies, "_IDLE_PINS", 4)
    monkeypatch.setattr(policies, "MAX_PINS", 30, raising=False)
    rng, policy = random.Random(seed), Policy(own={7: 0, 900: 0})
    tails, last_needed, deleted = [[] for _ in range(6)], {}, 0
    for _ in range(1500):
        if rng.random() < 0.01:
            keep_us = rng.choice([None, None, 5 * SECOND_US, 60 * SECOND_US, 400 * SECOND_US])
            policy = replace(policy, keep_us=keep_us, limits_own=rng.random() < 0.1)
        for tail, busy in zip(tails, (1, 1, 0.3, 0.05, 0.01, 0.003), strict=True):
            if rng.random() < busy:
                tail[:] = *tail[-2:], packs.new_name("raw", rng, PackGroup(policy.period, rng.choice(LANES)))
        needed, before = [pack for tail in tails for pack in tail], policy.expiry
        policy = begun(policy, needed)
        last_needed |= dict.fromkeys(needed, policy.period)
        expiry = policy.expiry
        assert policy.keep_us or expiry.before_period == before.before_period
        for pack in list(filter(expiry.covers, last_needed)):
            assert may_go(policy, pack, last_needed.pop(pack)), pack
            deleted += 1
    assert deleted > 500 and len(policy.periods) < 500


def test_pins_of_shards_that_have_moved_on_never_stop_expiry(monkeypatch):
    monkeypatch.setattr(policies, "MAX_PINS", 100, raising=False)
    rng, policy = random.Random(1), Policy(keep_us=50 * SECOND_US)
    idle = [packs.new_name("raw", rng) for _ in range(60)]
    for _ in range(200):
        policy = begun(
            policy, idle + [packs.new_name("raw", rng, PackGroup(policy.period)) for _ in range(20)]
        )
        assert len(policy.pinned) <= 100
    assert policy.expiry.before_period >= 200 - 52 and policy.expiry.pinned >= set(idle)
