"""More experiments on one cluster than 0.5.0 takes."""

import pytest
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.replacements import as_meant, as_sent
from tests.schedule.world import World, experiment
from tests.wire.test_candidates import GRANT, SEVERAL, TWO


def test_an_older_node_gets_the_64_that_began_first_and_a_newer_one_all():
    entries = [replace((TWO, SEVERAL)[n % 2], name=f"e{n:03}", start_us=-n) for n in range(MAX_EXPERIMENTS)]
    sent = as_sent(grant := replace(GRANT, experiments=tuple(entries)))
    assert [each.name for each in sent.experiments] == [each.name for each in entries[-64:]]
    assert as_meant(sent) == grant


async def test_the_65th_waits_for_the_upgrade_to_finish():
    async def earlier_releases(format=7):
        return earlier

    def numbered(number):
        return experiment(name=f"e{number}", control={f"s{number}": 0}, treatment={f"s{number}": 1})

    catalog, earlier = World().server(), ["s3"]
    catalog._of_earlier_releases = earlier_releases
    for number in range(64):
        await catalog.create(numbered(number))
    with pytest.raises(InputError, match="Finish upgrading s3"):
        await catalog.create(numbered(64))
    earlier.clear()
    await catalog.create(numbered(64))
