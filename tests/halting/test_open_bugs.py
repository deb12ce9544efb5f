"""Open bugs in stopping treatment, each beside the case that is right."""

import contextlib
from types import SimpleNamespace

import pytest

from switchback.errors import InputError
from switchback.node.grant_holder import GrantHolder
from switchback.wire.stops import pause_name
from tests.schedule.world import S, World, experiment


def wrong(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("count", [1, wrong(6, "The limit on sealing is for each experiment by itself.")])
async def test_experiments_together_stay_within_the_limit_on_sealing(count):
    """Each has 1,000 clusters and blocks of half a second, which is all that the limit allows."""
    catalog, weights = World().server(), {f"c{number}": 1.0 for number in range(1000)}
    for name in map("e{}".format, range(count)):
        arms = {"control": {name: 0}, "treatment": {name: 1}}
        with contextlib.suppress(InputError):
            await catalog.create(
                experiment(name=name, weights=weights, block_us=S // 2, washout_us=0, **arms)
            )
    assert list(catalog.records) == ["e0"]


@pytest.mark.parametrize("pauses", [1000, wrong(1200, "A node's receipts are cut at 1,024 names.")])
def test_a_node_has_a_receipt_for_every_stop_that_it_has_heard_of(pauses):
    heard_us = {pause_name(f"e{number % 40}", str(number // 40)): 0 for number in range(pauses)}
    holder = SimpleNamespace(_clock=SimpleNamespace(monotonic_us=lambda: S), _halts_heard_us=heard_us)
    assert set(GrantHolder.halts(holder)) == heard_us.keys()


def test_the_receipts_that_are_left_out_are_those_of_the_oldest_pauses():
    heard_us = {pause_name(f"e{number % 40}", str(number // 40)): number // 40 for number in range(1200)}
    holder = SimpleNamespace(
        _clock=SimpleNamespace(monotonic_us=lambda: S), _halts_heard_us=heard_us | {"e": 0}
    )
    assert {"e", *(name for name, at_us in heard_us.items() if at_us >= 5)} <= set(GrantHolder.halts(holder))
