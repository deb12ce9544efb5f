"""Among thirty experiments on one cluster, the one that does harm is found, and the others hardly notice."""

import pytest

from tests.halting.test_suspending import LIMITED, PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import S

ONSET_S, END_S = 300, 2400


def serve(at, _, treated):
    return {"x": (100, 0.4 if "culprit" in treated and at >= ONSET_S else 0.002)}


async def test_a_readers_death_moves_only_its_own_experiments_and_their_harm_is_still_withdrawn():
    def watched():
        living = (each for number, each in enumerate(rig.watches) if number not in rig.dead)
        found = [pair for watch in living for pair in watch._watched.items()]
        assert sorted(name for name, _ in found) == sorted(names)
        return dict(found)

    rig, names = Rig(serve, servers=3), ["culprit", *(f"harmless-{number}" for number in range(8))]
    for name in names:
        await rig.catalog.create(plan(name, 0, {"x": PLAIN}))
    await rig.run_until(ONSET_S + 10)
    before, its = watched(), {name for name in names if rig.dealt_to(name) == rig.dealt_to("culprit")}
    rig.dead.add(rig.dealt_to("culprit"))
    await rig.run_until(ONSET_S + 60)
    assert {name for name, one in watched().items() if one is not before[name]} == its != set(names)
    assert rig.suspended_s("culprit")


@pytest.mark.parametrize(
    ("metric", "servers"), [(PLAIN, 1), (LIMITED, 1), (PLAIN, 5)], ids=["default", "limit", "dealt"]
)
@pytest.mark.parametrize(
    ("culprit_from_s", "others_from_s"),
    [(ONSET_S, 60), (60, 60), (ONSET_S, ONSET_S)],
    ids=["it-flips-alone", "nothing-flips", "all-flip"],
)
async def test_only_the_culprit_halts_and_the_others_are_soon_back(
    metric, culprit_from_s, others_from_s, servers
):
    rig = Rig(serve, servers=servers)
    await rig.catalog.create(plan("before", 0, {"x": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("culprit", culprit_from_s, {"x": metric}, washout_us=300 * S))
    harmless = [f"harmless-{number}" for number in range(29)]
    for number, name in enumerate(harmless):
        first = "TC"[number % 2]
        await rig.catalog.create(plan(name, others_from_s, {"x": metric}, first=first, washout_us=300 * S))
    await rig.run_until(END_S)
    assert list(rig.trips) == ["culprit"] and rig.suspended_s("culprit")[0] <= ONSET_S + 60
    for record in map(rig.catalog.record_of, harmless):
        assert all(one.until_us and one.until_us - one.from_us <= 300 * S for one in record.suspensions)
        assert len(record.suspensions) <= 3 and record.suspicion() is None


async def test_the_suspensions_of_one_look_are_stored_in_one_write():
    """Between regions, a write for each would leave every experiment unwatched for a minute."""
    rig, names = Rig(serve), ["culprit", *(f"harmless-{number}" for number in range(9))]
    await rig.catalog.create(plan("before", 0, {"x": PLAIN}, first="C", auto_halt=False))
    for name in names:
        await rig.catalog.create(plan(name, ONSET_S, {"x": PLAIN}))
    await rig.run_until(ONSET_S)
    while not (suspended := [name for name in names if rig.suspended_s(name)]):
        await rig.run_until(rig.second + 1)
    revisions = {rig.world.store.entries[f"experiments/{name}"].revision for name in suspended}
    assert len(suspended) > 1 and len(revisions) == 1
