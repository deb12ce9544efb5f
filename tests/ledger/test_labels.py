"""A seal's tallies by label are exact, through doubts and splits, and cost nothing without labels."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Open
from switchback.ledger.refold import Refold, everything, withdraw
from switchback.ledger.seal import UnconfirmedSpan
from switchback.ledger.shards import FIRST
from switchback.schedule.plan import label_key
from switchback.wire.batch import encode_batch
from switchback.wire.labels import LabelLimit, with_labels
from switchback.wire.stamp import Status
from tests.ledger.driver import T0, S, plan, rows, stamp
from tests.ledger.test_split import Cluster

PLAN = replace(plan(0), labels=(("route", ("a", "b=c", "unused")), ("tier", ("1",))))
DOUBTS = (UnconfirmedSpan("cache", T0 + 20 * S, T0 + 31 * S),)


def delivered(splits, block=PLAN, labelled=True):
    random, cluster, sent = Random(1), Cluster(), []
    for start in splits:
        cluster.split(start)
    cluster.everywhere(Open(block))
    cluster.advance(60)
    for _ in range(60):
        stream, groups = random.randbytes(16).hex(), []
        for _ in range(5):
            labels = {"route": random.choice(["a", "b=c", "z", None]), "tier": random.choice([1, 2])}
            seconds = sorted(random.randrange(60) for _ in range(6))
            values = [random.choice([1e99, -1e99, 1e-9, math.nan, 1]) * random.random() for _ in seconds]
            confirmed = random.random() < 0.8
            group = rows([stamp(0, status=Status.CONFIRMED if confirmed else Status.CLOCK)], seconds, values)
            names = LabelLimit().columns(labels) if labelled else ()
            groups.append(group._replace(columns=with_labels(group.columns, names, 6)))
            sent += [(labels, at, value) for at, value in zip(seconds, values, strict=True) if confirmed]
        cluster.apply(stream, Join(stream, "node", "app", T0))
        cluster.apply(stream, Deliver(encode_batch(stream, 0, T0 + 60 * S, groups), 0, False))
    return cluster, sent


def sealed(cluster, block=PLAN):
    return cluster.close(block) or cluster.merge(block)


@pytest.mark.parametrize("doubts", [(), DOUBTS])
def test_each_value_has_exactly_its_measurements_however_the_cluster_is_split(doubts):
    seals = []
    for splits in ((), ("40", "c0")):
        cluster, sent = delivered(splits)
        for start, ledger in cluster.ledgers.items() if doubts else ():
            refold = Refold(PLAN, doubts)
            for record, at_us in cluster.delivered[start]:
                if isinstance(record, Deliver):
                    refold.add(record, at_us)
            ledger.apply(refold.finish())
        seals.append(sealed(cluster))
    seal = seals[0]
    assert seal.digest() == seals[1].digest() != replace(seal, by_label={}).digest()
    expected = {}
    for labels, at, value in sent:
        if 15 <= at < 59 and not (doubts and 20 <= at < 31) and not math.isnan(value):
            for label, listed in PLAN.labels:
                given = str(labels[label])
                expected.setdefault(label_key("x", label, given if given in listed else ""), []).append(value)
    assert len(expected) == 5
    assert {key: (one.count, one.sum, sum(one.bucket_counts)) for key, one in seal.by_label.items()} == {
        key: (len(values), math.fsum(values), len(values)) for key, values in expected.items()
    }
    assert set(seal.metrics) == set(seal.excluded_metrics) == {"x"}


def test_a_doubt_over_the_whole_block_leaves_none():
    (tally,) = Ledger.restore(delivered(())[0].ledgers[FIRST].checkpoint()).state.tallies
    assert tally.finish("c", 0, [], [], []).by_label
    withdraw(tally, everything(tally))
    assert tally.finish("c", 0, [], [], []).by_label == {}


def test_labels_that_no_experiment_lists_change_no_seal():
    with_them, without = (sealed(delivered((), plan(0), each)[0], plan(0)) for each in (True, False))
    assert with_them.digest() == without.digest()
