"""Which experiments get `error` and `abandoned` as guardrails."""

import pytest
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule import changes
from switchback.schedule.experiment import Metric
from switchback.schedule.implied import with_implied
from tests.schedule.test_files import TEXT, parse
from tests.schedule.world import T0, experiment

MS = {"ms": Metric("lower")}


def implied(experiment):
    return [name for name, metric in experiment.metrics.items() if metric.implied]


def stored(catalog):
    return catalog.records["eviction"].experiment


async def test_a_new_experiment_seals_both_and_is_the_same_as_its_file(world):
    await (catalog := world.server()).create(experiment())
    assert catalog.plans("a", {}, T0)[0].metrics == ("abandoned", "error", "ms")
    assert not (await catalog.create(experiment())).changed and not (await catalog.edit(experiment())).changed
    assert changes.unchanged(catalog.records["eviction"], experiment())


async def test_an_edit_keeps_them_until_it_turns_one_off_and_can_turn_it_on_again(world):
    await (catalog := world.server()).create(experiment())
    for unguarded, left in [((), 2), (("error",), 1), ((), 2)]:
        await catalog.edit(experiment(seed=2, unguarded=unguarded))
        assert implied(stored(catalog)) == ["error", "abandoned"][-left:]


@pytest.mark.parametrize(
    "own", [{"error": Metric("lower", margin=0.1)}, {"rate": Metric("lower", ratio=("error", "calls"))}]
)
def test_the_file_s_own_use_of_the_name_stands(own):
    found = with_implied(experiment(metrics=MS | own), None)
    assert implied(found) == ["abandoned"] and own.items() <= found.metrics.items()


def test_an_experiment_of_an_earlier_release_gains_none():
    assert with_implied(experiment(seed=2), experiment()) == experiment(seed=2)


async def test_none_is_stored_while_an_earlier_release_must_read_it(world):
    async def earlier_releases(format=7):
        return ["s3"]

    catalog = world.server()
    catalog._of_earlier_releases = earlier_releases
    await catalog.create(experiment())
    assert implied(stored(catalog)) == []
    for field in {"unguarded": ("error",)}, {"may_evict": True}:
        with pytest.raises(InputError, match="Finish upgrading s3"):
            await catalog.edit(experiment(**field))


async def test_a_neighbour_may_make_its_errors_from_series(world):
    await (catalog := world.server()).create(experiment())
    scraped = {"error": Metric("lower", series="failed_total", per="requests_total", counter="added")}
    other = replace(experiment(metrics=MS | scraped), name="other", control={}, treatment={})
    assert (await catalog.create(other)).changed


def test_the_file_turns_one_off_with_false():
    read, _ = parse(TEXT + "abandoned = false\n")
    assert read.unguarded == ("abandoned",) and implied(with_implied(read, None)) == ["error"]
    with pytest.raises(InputError, match=r"`metrics\.other`: expected a table"):
        parse(TEXT + "other = false\n")
