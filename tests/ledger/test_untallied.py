"""A block's seal depends neither on the other experiments, nor on when its tally takes its rows."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from switchback.errors import FormatError
from switchback.ledger.ledger import Ledger
from switchback.ledger.payload import read_batch, unpack_payload
from switchback.ledger.records import Open
from switchback.ledger.tally import Reach
from switchback.wire.batch import LongRequests, Unrecorded, decode_batch, encode_batch
from switchback.wire.packing import smaller_copy, without_rows
from switchback.wire.rounding import Rounding
from tests.ledger.driver import BLOCK, Driver, S, plan, rows, stamp, us

OFFSETS_S = {"a": 0, "b": 7, "c": 31, "d": 31}


def plan_of(name, block):
    made, shift_us = plan(block, name), OFFSETS_S[name] * S
    return replace(made, start_us=made.start_us + shift_us, end_us=made.end_us + shift_us)


def run(seed, names, between=lambda driver: None):
    """Each block's long requests and seal, and every group that was sent."""
    random, driver, sealed, sent = Random(seed), Driver(), {}, []
    driver.join("s")
    for second in range(200):
        driver.at(second)
        for name in names:
            block, into_s = divmod(second - OFFSETS_S[name], BLOCK // S)
            if block >= 0 and into_s == 0:
                driver.apply(Open(plan_of(name, block)))
            if block >= 1 and into_s == 9:
                reaches = dict(driver.ledger.tally(name, block - 1).long_requests)
                sealed[name, block - 1] = reaches, driver.ledger.seal(name, block - 1)
        began_s = max(0, second - random.uniform(0, 6))
        stamps = [stamp(int(began_s - at) // 60, name) for name, at in OFFSETS_S.items() if began_s >= at]
        times_s = sorted(random.uniform(began_s, second) for _ in range(20))
        group = rows(stamps, times_s, [random.lognormvariate(0, 3) for _ in times_s])
        long = LongRequests(us(began_s) - random.randrange(S), random.randrange(9 * S))
        sent.append(group._replace(long_requests=long if random.random() < 0.7 else None))
        changes = tuple(Unrecorded(each.experiment, each.block, random.randint(-1, 3)) for each in stamps)
        driver.send("s", second, sent[-1], unrecorded=changes)
        between(driver)
    return sealed, sent


@pytest.mark.parametrize("seed", range(3))
def test_a_seal_is_the_same_alone_or_among_others_and_whenever_tallies_are_needed(seed):
    def restart(driver):
        driver.ledger = Ledger.restore(driver.ledger.checkpoint())

    def need_one(driver):
        driver.ledger.tally(*driver.ledger.state.tallies[-1].plan.place)

    sealed, _ = run(seed, OFFSETS_S)
    assert len(sealed) == 10 and all(seal.outlasting for (_, block), (_, seal) in sealed.items() if block)
    assert run(seed, OFFSETS_S, restart)[0] == run(seed, OFFSETS_S, need_one)[0] == sealed
    for name in OFFSETS_S:
        assert run(seed, [name])[0] == {place: each for place, each in sealed.items() if place[0] == name}


@pytest.mark.parametrize("seed", range(3))
def test_a_long_request_counts_in_the_part_where_its_run_ends(seed):
    sealed, sent = run(seed, OFFSETS_S)
    for (name, block), (reaches, seal) in sealed.items():
        parts = {}
        for group in (each for each in sent if each.long_requests and stamp(block, name) in each.stamps):
            if group.times_us[0] < seal.plan.end_us:
                part = min(32, (group.times_us[-1] - seal.plan.start_us) * 32 // BLOCK)
                parts.setdefault(part, []).append(
                    (*msgspec.structs.astuple(group.long_requests), group.times_us[-1])
                )
        columns = {part: list(zip(*some, strict=True)) for part, some in parts.items()}
        assert reaches == {part: Reach(min(a), max(b), max(c)) for part, (a, b, c) in columns.items()}


NAMES = "abcdef"
CHANGES = (*(Unrecorded(name, 0, 5) for name in "abcd"), Unrecorded("e", 0, 2), Unrecorded("other", 3, 5))


def counted_batch():
    data = encode_batch("s", 0, us(20), [rows([stamp(0, name) for name in NAMES], [18, 19])])
    return msgspec.msgpack.encode(replace(decode_batch(data), unrecorded=CHANGES))


@pytest.mark.parametrize("keeps_rows", [True, False])
def test_one_count_for_all_experiments_gives_each_its_own(keeps_rows):
    copy = decode_batch(smaller_copy(counted_batch(), Rounding(reads_unrecorded_each=True), 0, us(20)))
    assert (copy.unrecorded_each, len(copy.unrecorded)) == (5, 3)
    driver = Driver()
    driver.join("s")
    for name in NAMES:
        driver.open(0, name)
    fields = msgspec.structs.asdict(copy if keeps_rows else without_rows(copy, 1))
    driver.at(20).send(fields.pop("stream"), 20, **fields)
    assert [driver.ledger.tally(name, 0).unrecorded for name in NAMES] == [5, 5, 5, 5, 2, 0]


def test_a_server_that_does_not_offer_that_gets_every_count():
    copy = decode_batch(smaller_copy(counted_batch(), Rounding(), 0, us(20)))
    assert (copy.unrecorded_each, copy.unrecorded) == (0, CHANGES)


@pytest.mark.parametrize("fields", [{"groups": ()}, {"unrecorded": None}, {"unrecorded": CHANGES * 170}])
def test_a_count_for_each_stamp_is_refused_where_it_cannot_stand(fields):
    with pytest.raises(FormatError, match="a count for each stamp"):
        unpack_payload(replace(decode_batch(counted_batch()), unrecorded_each=1, **fields))


def test_stamps_are_decoded_once_and_still_checked():
    data = counted_batch()
    assert read_batch(data) == decode_batch(data)
    assert read_batch(data).groups[0].stamps is read_batch(data).groups[0].stamps
    with pytest.raises(FormatError, match="malformed batch"):
        read_batch(encode_batch("s", 0, us(20), [rows([stamp(-1)], [18])]))
    with pytest.raises(FormatError, match="two stamps"):
        unpack_payload(read_batch(encode_batch("s", 0, us(20), [rows([stamp(0), stamp(1)], [18])])))
