"""A row has a setting only if its own process asked for it."""

from collections import Counter

import pytest

from switchback.wire.batch import decode_batch
from tests.node.servers import rows_of
from tests.waiting import until


def rows_with_the_setting(platform):
    found = []
    for stream in list(platform.streams.values()):
        for batch in map(decode_batch, list(stream.batches.values())):
            report = batch.cache
            asked = report and (
                report.node and report.node.asked if report.rows_asked is None else report.rows_asked
            )
            if asked is None or "eviction" in asked:
                found += [row.values["n"] for row in rows_of(batch) if row.stamps]
    return Counter(found)


@pytest.mark.parametrize("other_asks_for", ["other", "eviction"])
def test_one_that_asks_vouches_for_no_other_s_rows(fleet, platform, other_asks_for):
    """Its first row counts as asked, whenever the cut comes."""
    clients = [fleet.client(name=name) for name in "ab"]
    for _ in range(3):
        for n, experiment in enumerate(["eviction", other_asks_for]):
            clients[n].begin(experiment=experiment)
            clients[n].record(values={"n": n})
    assert all(client.flush() for client in clients)
    until(lambda: platform.values() == [0, 0, 0, 1, 1, 1])
    assert rows_with_the_setting(platform) == Counter({0: 3, 1: 3 * (other_asks_for == "eviction")})
