"""Seals that end together store their roster about once."""

import random

from msgspec import msgpack
from msgspec.structs import replace

from switchback.log.chain import Reports, decode_reports, encode_reports
from switchback.log.reports import Link
from tests.ledger.driver import Driver


def test_ten_experiments_take_less_room_than_one_did():
    driver, luck = Driver(), random.Random(1)
    driver.open(0)
    streams = [luck.randbytes(16).hex() for _ in range(500)]
    for stream in streams:
        driver.join(stream)
    for stream in streams:
        driver.at(61).send(stream, 61)
    (seal,) = driver.at(70).seal()
    seals = [replace(seal, plan=replace(seal.plan, experiment=f"e{number}")) for number in range(10)]
    stored = encode_reports(Reports(2, None, seals))
    assert len(stored) < len(msgpack.encode(seal))
    assert decode_reports(stored).reports == Link(stored).reports() == seals
    assert Link(stored).encoded_seal("e7", 0).decoded() == seals[7]
