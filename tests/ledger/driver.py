"""Drives a ledger as an owner would, and keeps the log that it would have written."""

from array import array

import msgspec

from switchback.ledger.ledger import Ledger
from switchback.ledger.migration import LAST_FROZEN_FORMAT, stored_ledger
from switchback.ledger.records import Deliver, Join, Open, Sealed, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.state import State
from switchback.schedule.plan import BlockPlan
from switchback.wire.batch import Rows, decode_batch, encode_batch
from switchback.wire.stamp import Arm, Stamp, Status

S = 1_000_000
T0 = 1_800_000_000 * S
BLOCK = 60 * S


def us(second):
    return T0 + round(second * S)


def plan(block, experiment="e", block_us=BLOCK, missing_after_us=1800 * S):
    start_us = T0 + block * block_us
    return BlockPlan(
        experiment,
        block,
        1,
        Arm(block % 2),
        start_us,
        start_us + block_us,
        block_us // 4,
        S,
        missing_after_us,
        ("x",),
    )


def stamp(block, experiment="e", status=Status.CONFIRMED):
    return Stamp(experiment, 1, block, Arm(block % 2), status)


def rows(stamps, seconds, values=None, kind="d"):
    times_us = [T0 + round(second * S) for second in seconds]
    return Rows(
        tuple(stamps), times_us, {"x": array(kind, [1] * len(times_us) if values is None else values)}
    )


def empty_ledger(format):
    if format <= LAST_FROZEN_FORMAT:
        return stored_ledger("c", None)
    return Ledger(State(format, "c"), is_unlogged=True)


class Driver:
    def __init__(self, format=LATEST_FORMAT):
        self.ledger = empty_ledger(format)
        self.log = []
        self.reports = []
        self.seqs = {}
        self.clock_in_doubt = False
        self.at(0).apply(Upgrade(format))

    def at(self, second, worked=None):
        self.ledger.advance(T0 + round(second * S), round((second if worked is None else worked) * S))
        return self

    def apply(self, record):
        state = self.ledger.state
        self.log.append(Step(state.at_us, state.worked_us, [record]))
        reports = self.ledger.apply(record)
        self.reports += reports
        return reports

    def open(self, *args, **kwargs):
        self.apply(Open(plan(*args, **kwargs)))

    def join(self, stream, born=None):
        born_us = self.ledger.state.at_us if born is None else T0 + born * S
        self.apply(Join(stream, f"node-{stream}", "app", born_us))

    def send(self, stream, watermark, *groups, dropped=(), shift_us=0, skip=0, **fields):
        seq = self.seqs.get(stream, 0) + skip
        self.seqs[stream] = seq + 1
        watermark_us = None if watermark is None else T0 + round(watermark * S)
        batch = decode_batch(encode_batch(stream, seq, watermark_us, groups, dropped))
        data = msgspec.msgpack.encode(msgspec.structs.replace(batch, **fields))
        return self.apply(Deliver(data, shift_us, skip > 0, clock_in_doubt=self.clock_in_doubt))

    def seal(self):
        return [self.apply(Sealed(due.experiment, due.block, ""))[0] for due in self.ledger.due()]

    def settle(self, second):
        """Move past any hold, and seal what is due."""
        return self.at(second + 4).seal()
