"""The order in which a step takes batches."""

from itertools import groupby

import pytest

from switchback.server.ingest import limits
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.turns import take_turns
from switchback.wire.messages import PROTOCOL, Close, Hello, Send
from tests.ledger.driver import BLOCK, Driver, us

BLOCKS = 30


class Backlogs:
    """A shard after an outage. Each batch has one block's rows, and costs a byte."""

    def __init__(self):
        self.driver, self.senders, self.taken = Driver(), Senders(), []
        for block in range(BLOCKS):
            self.driver.open(block)
        self.state = self.driver.at(BLOCKS * 60).ledger.state

    def add(self, stream, from_block, *messages):
        self.driver.join(stream, born=from_block * 60)
        self.senders.add(sender := Sender(Hello(PROTOCOL, "", "c", stream, stream, "app", 0, 0), 0))
        sender.take()
        for message in messages or [Send(b"")] * (BLOCKS - from_block):
            self.senders.put(sender, message)

    def step(self, budget_bytes):
        self.senders.unpark()
        return take_turns(self.senders, 1, self.state, budget_bytes, self._take)

    def _take(self, sender):
        stream = self.state.roster.streams[sender.hello.stream]
        self.taken.append((sender.hello.stream, (stream.watermark_us - us(0)) // BLOCK))
        stream.watermark_us += BLOCK
        sender.take()
        return 1


@pytest.fixture
def far_behind(monkeypatch):
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 5)
    return Backlogs()


def test_a_shard_with_room_gives_whole_turns():
    shard = Backlogs()
    for stream in "abc":
        shard.add(stream, 0)
    assert shard.step(1000) == (3 * BLOCKS, False)
    assert [stream for stream, _ in groupby(stream for stream, _ in shard.taken)] == list("abc")


def test_one_that_is_far_behind_goes_through_its_blocks_once(far_behind):
    for stream, from_block in ("a", 10), ("b", 0), ("c", 5):
        far_behind.add(stream, from_block)
    assert far_behind.step(7) == (7, True)
    while far_behind.senders.waiting():
        far_behind.step(7)
    blocks = [block for _, block in far_behind.taken]
    assert blocks == sorted(blocks) and len(blocks) == 75


def test_nobody_waits_for_a_stream_that_has_sent_no_more(far_behind):
    far_behind.add("slow", 0, Send(b""))
    far_behind.add("ahead", 20)
    assert far_behind.step(1000) == (11, False)


@pytest.mark.parametrize(
    ("from_block", "messages"),
    [(BLOCKS, [Send(b"")]), (20, [Send(b""), Close()]), (20, [Send(b"", is_closing=True)] * 3)],
    ids=["up to date", "closed", "closing with more to come"],
)
def test_no_backlog_holds_up_a_stream_that_is_up_to_date_or_closing(far_behind, from_block, messages):
    for stream in "abc":
        far_behind.add(stream, 0)
    far_behind.add("urgent", from_block, *messages)
    far_behind.step(len(messages))
    assert {stream for stream, _ in far_behind.taken} == {"urgent"}
